# Review of the safety fixes of 0.2.0

## Problem

The new store, the lost-disk rules, cluster time and the memory budgets had been tested only together with their own code. This
review read that code, and then tried each suspicion in a test or on three real nodes of 1 GiB.

## Defects found and fixed

| defect | found by | test |
| --- | --- | --- |
| A load ends at 4 MB, and cached the rows after that as empty values. After one `BatchGetItem` of cold 390 KB items, `GetItem` returned 500; in the simulator, an update ended the node | The test of the next row. Reading had missed it, and so had a test that counted only the nonempty values | `RowLoaderTest` |
| A vote loaded the items of a dropped table. Above 4 MB it never reached its other items, and loaded again indefinitely | Reading | `LargeItemTest` |
| A node that was suspended before it had the metadata group's time applied a token twice | An existing test, once its schedule had shifted. The test is unchanged | `SuspensionTest` |
| `ResetShards` with a null voter ended the node | 9,700 mutated requests; 29,000 more after the fix found nothing | `DisasterRecoveryTest` |
| A device error in two successive starts replaced the quarantined data with the newly formatted state | Reading | `FileDiskTest` |
| When the ring refused a span, the earlier spans of that spill stayed, before a gap. With three replicas the catch-up still ended in a snapshot | Reading | `SpilledLogTest` |

Two suspicions were wrong. LZ4's extracted library does not accumulate in the temporary directory, because the next start deletes
copies older than an hour. Conversion does not change a program's digest, so no retry applies twice across the upgrade.

Reading found no defect in the store's order of syncs, range deletions, merges or key filter, in the lost-disk rules, the last
agent or the snapshot epochs.

## Limits that remain

`docs/guarantees.md` now states them. The first two were observed, and the others follow from the code.

- A token of 0.1.0 gets a mismatch once its table is deleted. Its digest covers the table's id.
- A retry of a 0.1.0 write with `UPDATED_OLD` or `UPDATED_NEW` returns the whole item. The entry does not say whether it is projected.
- A suspension before a node has heard from any peer is undetected.
- A time daemon's slew changes the monotonic clock's rate, and a forward jump of one node's clock makes its peers recover.

## The reported cases, on real nodes

| case | 7f39cdd | now |
| --- | --- | --- |
| Two empty disks, 32 rows committed | Serves 2 rows, also after the disks return | No service, and says why; 32 rows after they return. The same with three empty disks |
| `cluster recover`, then the old disks | | Serves 2 rows; refuses the old disks |
| A disk restored with its marker | Serves 2 rows | No service; 32 rows once the third site returns |
| Two first attempts with one id; a PHP retry | Applied once; twice | Twice; once |
| A token after `DeleteTable`; after `CreateTable` | Not found; mismatch | Committed; committed |
| `transaction cancel` of a paid key; of a token 11 minutes old | `CANCELLED`; `CANCELLED` | `COMMITTED`; `UNKNOWN` |
| The Python example with a reused order id, after 11 minutes | Committed | Refused |
| `REMOVE` of a missing item; a page over recent writes | Creates an item; exceeds 1 MB | Neither |

## Other runs on real nodes

| run | result |
| --- | --- |
| Six kills during the conversion of 133 MB, then 85 requests of 0.1.0 resent | The same items, and nothing applied twice |
| Conditional transactions and range queries against a model, with 0.7 to 1.1 GB per node on tmpfs: full disks at a leader, on all nodes, during a snapshot and at a start; kills, a wiped disk, damaged files, a pause | Two runs, over 49,000 commits and 20,000 queries, no wrong answer. A wiped node took about a minute to catch up under this load; in the second run, on an overloaded machine, the damaged node had not finished after 2 minutes and one more kill |
| 390 KB items in a pipelined table, with batch reads, backups and leader kills, for 150 s | Sums unchanged, nothing left pending |
| `./wold check --nodes-per-site 1 --seconds 150 --seed 13` | Passed, 21,085 commits |

tmpfs and a killed process lose no unsynced write, so power loss was checked only by reading and by the simulator.

## Changes to existing tests since 7f39cdd

The four tests that had been weakened are restored, or replaced by stricter ones.

| change | assessment |
| --- | --- |
| With any pipelined table, the simulator allowed conflicts for 700 ms instead of 200 ms on every table | Weaker for exclusive tables. It is now per table, and 600 seeds pass |
| `siteOrderStaysWhileLeadingMakesTheMachinesSlow` allows five map changes per round instead of none | A looser bound that leader shedding requires. The site order is now asserted every second |
| `dropsMessagesThatWaitedAtStalledHop` deleted | Its mechanism was replaced by cluster time, which `SuspensionTest` covers |
| `failed-seeds.csv` deleted | Replaced by scripts with mutations |

The simulator's clients never declare a first attempt, so only scripted tests cover the nonces of plain writes.
