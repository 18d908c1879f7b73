# A model's trial of the manual

## Method

A model that had read only README.md and docs/ followed them with the release archive of commit 0e5a1f21. Three nodes ran on three loopback addresses of one
busy machine, with TLS, one loop and 768 MiB each, under a shell loop as their supervisor. The client was the AWS CLI 1.45.11, and the tables had fewer than ten items.
Each step ran once. The trial did not cover systemd, the commands that need a user `wold`, a load balancer or a restore into another cluster.

| step | result |
| --- | --- |
| `deploy`, `cluster found`, a purchase, a table with a global index and a stream | Passed |
| A backup, and its restore under a new name | The index had the expected items |
| Two restores to a time with `--replace`, one before and one after a split | The table and its index had exactly the earlier writes |
| `cluster restart` and `finalize` | Each node exited once, with status 75. `finalize` had nothing to do, since 0.4.0 has one cluster version |
| An upgrade of a deployed 0.3.0 | The items were intact, a token from before it did not apply again, and a backup of 0.3.0 was restored |
| The rollback to 0.3.0 | It had the items of the copies, and not the later one |
| The 32 classes of [a purchase's path](../docs/contributors/architecture.md#the-path-of-a-purchase) | All exist. JFR's method timing counted over 1,100 calls of a method of each during about 1,100 transactions. That does not check their order, and timers also call some of them |

## Defects in the product

- SIGTERM during `restore --to-time` left the merged items in the temporary directory, in plaintext unless the archive was encrypted. A shutdown hook deletes them. `PointInTimeRestoreTest` checks it.
- `deploy` accepted the line `a 10.0.1.1` as the host `a` in the site `10.0.1.1`. It refuses that line. With DNS names, swapped columns remain undetectable.

`hosts.txt`, a node's file, `cluster.toml` and `cluster.json` were also saved in 86 other forms, such as with a byte order mark, CRLF or quoted numbers. 65 gave the same result, 21 were refused with their cause, and none crashed.
The TOML files were compared only by the output of `--print-jvm-options`, which shows few of their values. One refused form is ordinary: a space instead of `T` in the generated `access_key_creation_time`.

## Where the manual failed

| page | finding |
| --- | --- |
| Deployment | It did not show how to connect the AWS CLI over TLS, or name `--data-directory`, `--base-port` and the memory setting in its steps. One link was broken |
| Point-in-time restore | The model chose a time before the end of the first base, which was refused. It then stopped the recording before a restore, and met the wait of 22 minutes. Under the recommended supervisor, `--stop-continuous` would have been followed by a new recording |
| Backup | The wait for tokens was mentioned only near the end. A restore's progress table appeared among the deleted tables without an explanation |
| Upgrades | The advice to copy the data followed the irreversible step. The page did not say that no `finalize` follows, or that the files stay plaintext |
| Overload | An inserted row made six rows that say "the same" claim status 503 for a throttled request |
| Placement | It said that a change of `leader_sites` needs restarts |
| API | It lacked the operations of streams and archives, and said that all others are unknown |
| Streams | It said that a restored table never has a stream |
| Architecture, replication | They lacked most sub-packages of `node`, `gateway`, `metadata` and `tools`, and put `Recovery` into the wrong package |

All of these are corrected.
