# Restarts during a site outage

**Problem.** A replica without its marker asked every member, so a reboot during an outage stopped its shards until the site returned
([H5](bugs/h5-reboot-during-site-outage.md)). With 64 machines that each reboot twice a year, that happens on 30% of the days of an outage. A container loses its marker at every start.

Let a be absent. Replica c can vouch for b only if b cannot have committed with a. So b must give up a beforehand, and needs c to take that back.
Every safe design without a clock therefore stops the shard if c is lost before a returns. The designs differ in when they accept that risk.

## Options

Commit 42e12164 has the prototypes and `OutageCosts`. The figures are simulated milliseconds from the last step until a commit, for one shard with 500 KB/s
and round trips of 80 ms. "Waits" means no commit in 60 s. The prototype of the removal has no vouching, so it shows only costs.

| fault sequence | 0.3.0 | pin (chosen) | pin at every shutdown | remove the voter |
| --- | --- | --- | --- | --- |
| b crashes and reboots 60 s into the outage | waits | 480 | 480 | not built |
| b shuts down and reboots 3 s into it | waits | 340 | 340 | not built |
| b crashes and reboots 3 s into it | waits | waits | waits | not built |
| b shuts down without an outage | 160 | 160 | waits | 160 |
| b shuts down, c is lost, and b's process starts | 160 | 160 | waits | 160 |
| b shuts down 3 s into the outage, and a returns | 340 | waits | waits | 340 |
| c is lost 20 s into it, and a returns | 340 | 340 | 340 | 340 |
| c is lost 60 s into it, and a returns | 780 | waits | waits | waits |
| a returns after 60 s, and c is lost 100 ms later | 800 | waits | waits | 1,220 |
| The same, 200 ms later | 740 | 880 | 880 | 1,120 |

- **Removing the absent voter by a log entry** has the same main cost. Its lead in the second-last row is unsafe: a and b committed the readmission without c, which would still
  have vouched. It would need a joint configuration for that, a second mechanism for shutdowns, and two-voter cases in placement and in the followers' inference of commits.
- **A promise at every shutdown** would also cover an outage that begins during the reboot, if the node chose the right peer. The prototype pins both sides, and so stops a healthy shard.
  A one-sided promise was not built. It would avoid that, but would still wait in the fifth row, in every rolling restart.
- **A pin that expires** would bound the cost, but safety would then depend on c's clock.
- **The timeout** is 30 s. At the rate above, one in 8,000 outages has a reboot in that time. Shorter partitions cost nothing, however they alternate.

An incomplete replica could safely use its partners' word too, if only one site has lost state. It does not, because the absent member may know that a second one has.

## Checks

`ReplicaModel` has ten rules for pins. Its first search found only seven of their mutations, each in about one of 20,000 schedules, because few schedules lose a disk at the right
moment. It now checks after each step what a recovery would rely on, and finds all ten within 20,000. With all rules, 300,000 schedules pass, and 150,000 with resets.
These longer schedules first showed an error of the model, which gave a disk that was replaced after a reset the generation's first term.

The simulator failed three of its first 5,000 seeds:

- One replica had pinned alone with an outdated configuration, and ignored the only possible candidate forever. A request of a voter that it does not know now starts the release.
- Two seeds with short timeouts destroyed a site of a pinned quorum. That is the design's cost, so the simulated operator now applies the documented remedy, but only
  if a status names a destroyed partner. It restarted four nodes in 8,000 seeds.

Three real nodes with 120 shards ran under eight writers, once for each case, and every count was right afterwards. The times include the start of the JVM.

| case | from the start until every writer commits |
| --- | --- |
| SIGTERM 3 s into the outage, without the marker | 4.1 s |
| SIGKILL 35 s into it, without the marker | 4.7 s |
| SIGKILL, and a mount namespace with a new `/dev/shm`, twice | 3.6 s and 5.1 s |
| SIGKILL 3 s into it, without the marker | waits for the site |
| The site returns while a partner is down | waits for the partner |

## Two errors of the first version

A test on real processes found both. The figures above are from that version.

- `--trust-disk` discarded the pin, as a way out if a partner is lost. That partner returned, still vouched, and a copy of the trusted node then lost a commit. The option now keeps
  the pin, even after an unfinished recovery, and vouching is no longer stored. The only way out is to start the partner, on an empty disk if necessary.
- A shutdown pinned after any suspicion. A pause of 2 s in the third site then stopped every shard until the node returned. A shutdown now waits until the absence has lasted 5 s, or has ended.

`QuorumPinTest.trustedDiskKeepsItsPin` and `pinsNothingInAShutdownDuringAShortAbsence` cover them.

## Open

With five replicas and one absent, four remain and pin nothing. One of them can reboot without a stop, but it counts again only when the site returns, so a second reboot stops the shard.
