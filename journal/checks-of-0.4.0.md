# Checks of 0.4.0

## Speed beside 0.3.0

Three alternating runs of f33c1e6 and of a build that still had the [reverted leader moves](slow-leaders.md), on an otherwise idle 32-core virtual machine. Every audit passed.

    CLIENT_CORES=12-31 scripts/benchmark-one-machine.sh data --members 2000000 --rate 140000 --warmup-seconds 25 --seconds 30 --threads 10

| one node per site, 140,000/s | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| CPU µs per transaction | 67.8, 75.5, 70.6 | 71.1, 72.1, 73.5 |
| % within 1 s | 99.998, 99.979, 99.996 | 99.995, 99.996, **99.317** |
| p50 ms | 77, 85, 78 | 80, 81, 84 |
| p99 ms | 196, 295, 212 | 216, 212, 882 |

The cause of the miss is unknown. One run with [commit timestamps](commit-timestamps.md) and three with [slow leaders](slow-leaders.md) also had late purchases without a fault, so a regression is likely.

    CLUSTER_OPTIONS='--nodes-per-site 4 --loops 2 --memory 6144 --tls' SERVER_CORES=0-23 CLIENT_CORES=24-31 \
      scripts/benchmark-one-machine.sh data --members 2000000 --rate 100000 --warmup-seconds 40 --seconds 30 --threads 6

| four nodes per site with TLS, 100,000/s | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| CPU µs per transaction | 123.8, 121.5, 118.0 | 128.7, 116.0, 115.2 |
| % within 1 s | 99.999, 99.998, 99.999 | 99.999 each |
| p50 ms | 81, 84, 83 | 83, 81, 81 |

## Reproduction scripts

Of the 126 scripts that reproduce bugs of 0.2.0 on real processes, 121 passed on 467d5c4. The Java driver of twelve ran as a copy that derives the old tokens itself, since `deriveToken` is gone.

| other script | result |
| --- | --- |
| `operator/upgrade_replay_refused` | A regression, from deleting the lenient expression rules. It passes since 2bd0b00 |
| `leads/deleted_rows_block_reads` | Queries timed out at a load average of over 100. It passed on a later build, with the machine less busy |
| `operator/upgrade_after_rollback` | It follows the old procedure, after which no shard serves. A copy that adds `cluster rollback` passes |
| `clients/known_l6_replayed_plain_write` | Its proxy returns the answer to the second copy, which is now `DuplicateRequestException`. Copies that expect that error, or return the first answer, pass |
| `replication/known_l2_old_copy_and_empty_disk` | It still loses commits, and is outside the [fault model](fault-model.md) |

## Independent model testers

Two models that had written none of the code read the changes, and tried them on real processes. The recorded histories have about 370,000 requests, at a few hundred per second, and no violation.

| find | fix |
| --- | --- |
| A lost commit: `--trust-disk` discarded a pin for which the partner still vouched | ed92bce |
| A pause of 2 s during another node's shutdown stopped all shards | ed92bce. A pause of 6 s still does |
| A loss of 8 to 15% on all links cut every site off | 078dc85 |
| With one site down and one site's clock lagging, a restarted node refused current tokens | df046cf |
| The JavaScript SDK on a host whose clock is ahead cannot delete a table that it has just created, as on 0.3.0 | None; docs/api.md has a remedy |

Not tried on real processes: power loss, unequal ranges, the order of timestamps, and pins with five replicas or with `cluster recover`. Local clusters have one host address, so `./wold check` never stripes a link.

On 58adcd6, the simulator passed 4,000 seeds from 8,000,000, and so did a history of 18,168 requests in which a leader with slow syncs was killed, paused and wiped.

## Tests of the upgrade fixes on f33c1e6

- L11: `UpgradeTest.reportsNoMismatchForATokenWhoseTableLeftNoDefinition` gets the mismatch there.
- H86: `UpgradeTest.movesShardsToTheSameNodeAgainAfterARollbackAndAReboot` times out there, run without the rollback command, which that release lacks. No test rolls back across a recovery.
- L70 and H17: their new tests need that command, so they cannot run on f33c1e6. The expected failures that they replace failed there.
