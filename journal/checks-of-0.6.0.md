# Checks of 0.6.0

A model tester that wrote none of the code recorded clients of real processes while nodes failed, and checked the records against the promises about hot items.
**It found no wrong answer, lost write, crash or stuck item.** All processes shared three cores of a busy machine, so the runs say nothing about speed.
Nodes had one loop each, and most runs used only the C1 compiler. The tester's scripts are not part of the project.

## Method

About 220 calls a second went to 15 hot items and 150 accounts. A transaction had one to three hot items, and often an account, a condition check and a new row.
About three in five updates had the condition `b >= :amount`. Plain updates and every kind of read used the same items. Clients resent to any node until they had an outcome, and again up to 90 s later.

The stream, or a list in the item, only proposed each item's order of writers. The checker recomputed every version from the calls, and compared it with each read, failed condition, stream image and the final scan.
It then searched for a cycle among dependencies and real time. A restored backup counted as one read during its command, and a restore to a time as one within 1 s of that time.
Ten corruptions of a record, such as a stale page, a repeated stream record and a restore without one row, were each reported.

No metric shows that an item is recorded, so a Java agent counted the nodes' fault points. It also halted a leader, or stopped its loop for 2.5 s, at a chosen point.
A run failed unless it had records, records with peers, inherited records, recorded plain writes, window conflicts, failed conditions and replays.

| commit | nodes per site | commits: transactions; plain writes | records; inherited | faults | remark |
| --- | --- | --- | --- | --- | --- |
| 60d05274 | 2 | 3,038; 1,831 | 6,326; 33 | 4 | The recorder dropped cancelled reads, and its split failed on a misspelled member |
| 60d05274 | 2 | 9,207; 5,285 | 18,911; 97 | 7 | The script reported a `key add` that failed while all nodes were down |
| 31b23107 | 2 | 10,188; 5,733 | 21,822; 37 | 3 | The script took two finished splits for running ones |
| 25a095d0 | 2 | 6,473; 4,329 | 14,555; 110 | 9 | Ten splits |
| 25a095d0 | 1 | 4,911; 3,619 | 4,355; 28 | 9 | Started as 0.5.0, upgraded node by node, and finalized under load |
| 752493ef | 3 | 6,649; 4,236 | 15,591; 74 | 7 | |
| 0e72e737 | 2 | 6,704; 3,745 | 11,146; 23 | 7 | `--profile none` |

The 46 faults were 8 halts and 7 stops at a fault point, 9 pauses, 5 kills, 2 SIGTERMs and 4 emptied disks of a node; 3 isolations, 3 pauses and 2 kills of a leader's site; and 3 kills of all nodes.

## Promises

| promise | exercised by, in those seven runs |
| --- | --- |
| A commit is durable and whole, and applies once | 47,170 transactions, of which 18,002 had several hot partitions; 28,778 plain writes |
| A resend gets the first outcome, with its reasons and items | 42,441 replays |
| Another payload is refused | 2,505 refusals |
| Conditions see committed, current state, so no balance is negative | Every commit, and 29,885 failed conditions with their items |
| A loser gets a reason for each item, and applies nothing | 56,590 conflict reasons; the nodes counted 28,809 in a window |
| Plain writes do not conflict with each other | One item had only plain writes, and one had transactions for 1.5 s in 8 s. Neither had a conflict without a transaction |
| Reads are atomic and current | 3,683 `GetItem`, 7,022 `TransactGetItems`, 3,636 `BatchGetItem`, 5,373 `Query`, 5,147 `Scan`; 3,636 pages of local indexes and 1,000 of global ones |
| An isolated site refuses | 1,554 requests got 503, and none succeeded |
| A stream has each version once, in order, in whole transactions | 74,126 lines, from a live reader and from one after the load |
| A restore is a state of the serial order | 7 backups and 8 times, the latter within 0.5 s of a fault's start |
| A key writes only its tables, and nothing after its revocation | 11,319 and 3,393 calls |
| A deleted table takes no write | 194 calls |
| No item stays pending | A final transaction on each hot item |

These changes overlapped a fault: 17 splits, 18 backfills with the index's deletion, 13 backups, 13 series of mode changes, 12 deletions with an undeletion, and 7 revocations.

## Further checks

| check | commits | result |
| --- | --- | --- |
| Two transactions wait in the sockets of a paused leader, and so reach it in one batch; seven shapes of hot items, cold items and checks | 60d05274, 0e72e737 | Exactly one committed, in each of 350 pairs |
| `restore --replace` from an archive and from a backup, then a new stream, each with a kill of a leader, during transfers among six hot items | 60d05274 | The sum held in 241 scans. 240 commits were reverted, and no resend confirmed or repeated a reverted one |
| A table with hot items is deleted, purged and created again, five times, each with a fault | 752493ef | Each of 2,565 commits applied once, and the new table had no older write |
| A site without leaders is paused during splits, eight times | 752493ef | No error; at most 1.0 s between two commits of a key |
| An eighth run as above, with two kills of the leader site and two halts | c9e300ac | Passed, with 4,298 transactions, 40 inherited records and both kinds of restore |
| The recorder that checked earlier releases, with puts, deletions, batches, unique indexes, expiry, old disks and network faults | 648da8e7, 31b23107 | No violation in 133,020 requests and 42 faults. The second run had 1,561 records; the first did not count them |
| `./wold check --conflict-mode exclusive --nodes-per-site 1 --loops 1 --shards 8 --rate 300 --seed 6001` | 752493ef, 0e72e737 | Passed, with 20,349 commits |

## Findings

- **`wold trace` printed a replay as a second commit,** with its time as "unrecorded". It also listed a key twice after its leader had moved, gave sampled cancellations no reason, and counted refusals as fast transactions.
  05a8a258 changed that. In a later run replays were labelled, cancellations had reasons, and no key appeared twice; that run's samples had no refusal. The manual sufficed to use the command.
- **Leaders settle slowly when all nodes are short of CPU.** After a heal, 4 to 9 of 12 shards were at their preferred leader for 60 s, while a second cluster shared the cores. `wold check` waits 90 s for all of them.
  In that run a probe also took 11 s to commit after a follower's isolation. Without the second cluster it took 0.8 s; the cause was not established.
- **Simultaneous calls can both commit.** That happened in 517 of 2,965 pairs that a client sent together to one node. The window applies at the item's leader, and a client cannot observe arrivals there.
  So only its "one batch" clause was checked from outside.

## Not tried

Separate machines, power loss and lost unsynced writes; high rates; hot items that are large; five replicas; TLS; `--profile far`; wrong clocks and full disks; moves of replicas;
resends older than four minutes; a rollback of the upgrade; `cluster recover`; S3; the restores that the cluster runs itself; the Java client and stock SDKs.
