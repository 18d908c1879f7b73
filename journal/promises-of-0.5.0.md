# The 55 weak or contradictory statements of 0.4.0

A model listed where the documents of 0.4.0 promised less than the brief, contradicted each other or admitted a fault. Another model checked each against the manual and the code of 42ea9a84, by reading unless a row says otherwise.
*Fixed* means that the product changed, *corrected* that the document was in error, and *open* that [the README](../README.md#known-issues) had the bug after this check. [The review of 0.2.0](promise-review.md) has the reasons for several that are *kept*.

## Less than the brief

| statement | result |
| --- | --- |
| Undetectable faults, `--trust-disk`, `cluster recover` and `--skip-token-wait` lose or repeat commits | Open (L2, L3, L12); [no node can tell](fault-model.md) them from correct use |
| Successive pages, or a stream that is being enabled, show a part of a transaction | Kept. Each response is atomic, and `StartTimestamp` and `EndTimestamp` bound the whole transactions |
| A resend that is delayed for 21 minutes applies twice under wrong clocks | Open (L34) |
| A resend can get 500, 503 or throttling | Status 500 is open (L43, N18). A refusal is kept: it applies nothing |
| "Overlapping" means pending together, and pipelined tables commit both | Kept |
| An isolated site refuses only after detection | Kept; it confirms nothing before that |
| A loser is cancelled "at once", but can be deferred or wait for a query or an index entry | Open (N19). The deferral of a hot item is kept. Waits for entries [form no cycle](bugs/entry-waits-deadlock.md) now |
| Nothing bounds progress, recovery time or latency | Kept. The known cases of starvation are fixed; late requests are open (H1, H10, H11) |
| The peak rate is missed, and streams are not shown to keep up | Unchanged. The README and the manual state these measurements |

## Wrong results, losses and leaks with default settings

| statement | result |
| --- | --- |
| A retry without an invocation id applies twice, although the API's table said "applies once" | [Fixed](bugs/known-l35-cli-retry.md) for increments in new tables (run), otherwise open (L35). The table is corrected |
| Forked workers get a false confirmation | Open (L42) |
| A delayed `DeleteTable` from a fast clock deletes a newer table | Open (L17) |
| A resent batch is refused after an index is added | [Fixed](bugs/known-n1-batch-resend-refused.md) |
| A table's deletion before an upgrade changes replays or doubles a write | [Fixed](bugs/write-repeats-in-rekeyed-table.md) from `finalize` on. The README lacked the remainder, and now has it. The upgrade step for 0.3.0 stays |
| SDKs drop `Unique`, a `CREATING` index accepts duplicates, and a "complete" one omits items | The first two are kept: the manual shows how to send the member, and a duplicate fails the index. "Complete" is corrected |
| A purge removes data "at once", but streams and a failed index keep it | The changelog is corrected; the command names both |
| It is unclear whether a limited key reaches another table's token | security.md says so: that takes a right which must be listed explicitly |
| An upgraded cluster applies foreign ARNs | [Fixed](bugs/n2-foreign-arn-acts-on-local-table.md) (run on a new cluster) |
| A pinned quorum stops although two sites are up | [Fixed](bugs/known-pinned-quorum.md) for planned stops; open for a crash |
| A writer conflicts with a reported transaction | [Fixed](bugs/l25-false-conflicts.md) |

## Contradictions

| statement | result |
| --- | --- |
| The guarantees hold through wrong clocks, but assume bounds; only the ledger depends on a clock, but reads use 2 s | Corrected: the pages name the three assumptions, and the purpose of the 2 s |
| Streams are in "commit order", but timestamps do not order unrelated writes | Corrected to timestamp order, which is a serial order |
| Idle delivery takes 1.5 s, but a loop with over 512 shards logs less often | **The product was wrong** (run): with 1,024 shards on one loop the resolved timestamp lagged 3.3 s, and with 120 shards 1.4 s. [Fixed](bugs/idle-resolved-timestamp-lags.md): 1.4 s. The manual names the wait on a full disk |
| A token changes only after a conflict, or also after `ThrottlingError` | The migration guide is corrected |
| The migration loop's eleventh token is too long | [Fixed](bugs/migration-loop-token-too-long.md) |
| A declined key "cannot apply", and `Outcome` omits unique violations | Both are corrected |
| A pipelined table has "no such limit", except with a global index | Corrected: the limits name it |
| A `ValidationError` names no item, but has `TableName` and `Key` | The changelog is corrected: only the `Message` omits it (run) |

## Caveats that admit a fault

| statement | result |
| --- | --- |
| After a pin, the loss of a partner stops shards, and SIGTERM can pin | As above: fixed for SIGTERM, open for a crash |
| A crash in an outage's first 30 s waits for the absent site | Open (H5) |
| One nearly full disk purges all deleted tables | [Fixed](bugs/lost-disk-purges-deleted-tables.md) |
| `cluster recover` leaves partial transactions, and `--keep-key` can revive a key | Open (L12). The revocation is on the lost disks, so the operator decides |
| After a rollback, two sites with old files serve the abandoned data | Open (L70), and now in the fault model |
| An upgrade doubles retries, changes old clients' outcomes and accepts foreign ARNs | The first and last are as above. Replacing clients of 0.2.0 stays an upgrade step |
| After a restore, surviving writes get status 500 | Open (N18). The README lacked it |
| A restore to a time includes a deleted table, and the archive falls behind at the peak | [Fixed](bugs/clock-step-restores-old-state.md); the lag is a stated measurement |
| Wrong clocks in two sites block writes after their correction | Open (N11). The README lacked it |
| A full follower never catches up, a killed backup blocks splits, and splits delay a purge | Open (H23); [fixed](bugs/known-stuck-snapshot.md); kept, since a split copies rows that the purge must cover |
| Backups are plaintext by default, manifests are unauthenticated, and work files are plaintext | The default needs no key, and is kept. The others are [fixed](bugs/n5-manifests-not-authenticated.md) for encrypted backups |
| Hosts have the master key beside the encrypted secret, upgraded clusters stay plaintext, and renewal revokes nothing | Kept. security.md gives the steps for a key service and for encryption, and removing a node revokes its certificate |
| A purge omits outdated replicas and disks from before a recovery | [Fixed](bugs/f13-purge-omits-outdated-replicas.md) |
| The access log loses lines uncounted, and no example alert covers that or a late purge | [Fixed](bugs/n4-kill-loses-access-log-lines.md) for a kill, and a power loss now leaves a marked gap. monitoring.md has both metrics, but the example still has no such alerts |
| A resending load balancer doubles writes, and a lower `memory_mib` can prevent a start | The first is L35. In the second, **the product was wrong** (run): `cluster restart` stopped a node that then could not start. [Fixed](bugs/restart-accepts-lowered-memory.md): the node refuses that restart (run) |

## Contradictions in the operators' pages

| statement | result |
| --- | --- |
| Failover needs no operator unless a machine reboots | Corrected: it links the second faults that stop shards |
| Every known loss breaks the fault model | The claim is gone, and guarantees.md calls any other wrong result a bug |
| Leaders gather above 5% or 30% of the shards | Corrected to the code's 30% |
| `--skip-token-wait` is safe in one case, or in four | Corrected: guarantees.md links the cases |
| An upgrade needs no change of files, but PKCS #8 and a new systemd unit | Corrected: the steps have both |
| The exit codes omit lossy links, and call a slow node healthy | Corrected |
| `admin` reads no items but creates any key, and `backup` reads all | Corrected: security.md says both |
| The master key and witness belong off the data volume, but the steps use one volume | Corrected: the steps mount a data volume |
| An upgraded host writes its access log to `/etc/wold` | Corrected: the upgrade steps say so |
| A full disk refuses all writes, or accepts deletions; a record lasts 21 or 22 minutes | Both are corrected |
| 80 cores carry the peak through faults, but missed the target | Corrected: sizing.md has the result |
| A drain gives no error, but a rolling restart had 6,135 | Open, as the README's undiagnosed saturation. [An uncompiled successor](bugs/drain-overloads-uncompiled-successor.md) is partly fixed |

## The rest of the manual

Every page was read. Its options and their defaults were compared with the commands' help, its identifiers with the source, its limits with the constants that changed since 0.4.0, and its metric names with a running node.
A local cluster ran the commands for status, settings, sites, shards, streams, backups, restores and purges. The benchmarks and the conformance suite were not repeated.

- Corrected: the heap's limit of 16 GiB, two files of the data directory, the old items that count toward 4 MB, the delay of a writer during a coordinator's recovery, and figures of 0.4.0 that were ascribed to "this release".
- guarantees.md gave a hot item's deferral as a round trip and 35 ms. Since before 0.4.0 it takes no round trip, but up to 40 ms, or 80 ms for an early retry, as protocol.md said.
- The README lacked that a node which is cut off shows its status to a revoked key (X2).
- **The product was wrong** (run): after a complete backup, `purge` named "the snapshot of a running backup". [Fixed](bugs/purge-names-finished-backup.md) (run).
