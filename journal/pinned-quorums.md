# Restarts during a site outage

**Problem.** A replica without its marker asked every member, so a reboot during an outage stopped its shards until the site returned
([H5](bugs/h5-reboot-during-site-outage.md)). With 64 machines that each reboot twice a year, that happens on 30% of the days of an outage. A container loses its marker at every start.

Let a be absent. Replica c can vouch for b only if b cannot have committed with a. So b must give up a beforehand, and needs c to take that back.
Every safe design without a clock therefore stops the shard if c is lost before a returns. The designs differ in when they accept that risk.

## Options of the first design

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
  A one-sided promise would avoid that, but would still wait in the fifth row, in every rolling restart. It is therefore made [only in an outage](#one-sided-pins).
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

## One-sided pins

In 0.4.0 a replica vouched only while it was pinned itself, and pinned on its own suspicion. [A lossy link](bugs/lossy-link-pins-quorum.md) or [two planned stops](bugs/known-pinned-quorum.md)
then stopped shards that 0.3.0 served. Only the replica that may lose its state needs the pin, so vouching is now independent of it.

Each cell of rows 1 to 10 is one run of three real nodes with five shards. "Waits" means no commit in 20 s. The cells of 0.3.0 and 0.4.0 in the first row are the tester's. Those of 0.5.0 are from commit 32aaae55.

| | fault sequence | 0.3.0 | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- |
| 1 | The link between a and b loses 15% for 50 s, and c crashes | serves | waits | serves |
| 2 | c stops, b stops 6 s later, and c starts | serves | waits | serves |
| 3 | The same, 40 s later | serves | waits | serves |
| 4 | As 2; then a stops, and b starts | serves | waits | serves |
| 5 | c crashes; 6 s later b stops and reboots | waits | serves | serves |
| 6 | c crashes; 40 s later b crashes and reboots | waits | serves | serves |
| 7 | c crashes; 6 s later b crashes and reboots | waits | waits | waits |
| 8 | c crashes; 40 s later b crashes, and c starts | serves | waits | waits |
| 9 | c stops, b stops 6 s later, a crashes, and b and c start | serves | waits | waits |
| 10 | c crashes; 20 s later a and b restart; 12 s after they serve, b crashes and reboots | waits | waits | serves |
| 11 | a crashes; 35 s later d replaces it; during those moves c crashes and reboots | waits | waits | serves |
| 12 | Five replicas: b0 and b1 crash; 8 s later a0 stops; b0 starts; a0 reboots; 30 s later b0 stops and reboots | waits | waits | serves |

Rows 11 and 12 ran on commit c8a9a426, and waited for 45 and 30 s. Row 11 has 120 shards and is a race: 0.4.0 waited in one of two runs, and 0.5.0 served in three of three. In row 12, 0.4.0 already waits after the start of b0.

**No safe design serves both 6 and 8.** Take sequence 8, but let b only be cut off. a and c cannot tell the difference, so they commit. Now a returns to a copy of its disk from before c
started, and reboots. Let a reach only b. Both then see sequence 6 with their roles exchanged, so they serve, without that commit. The same argument excludes serving both 5 and 9.
Only a clock, or trust in a rebooted disk, could tell these executions apart. Sequence 8 needs the crash of a second site during an outage, and ends when that node starts, even on an empty disk.
Sequence 6 needs only a reboot or a replaced container, and would last as long as the outage, so it is the one that is served.

None of these ways around the argument is safe within the fault model:

| idea | the execution that loses a commit |
| --- | --- |
| a drops its pin after b's silence for a time T, and b vouches only for less than T | b's machine is suspended, with its clock, instead of being cut off. Its only peer, a, has a new process, whose clock stamps show nothing |
| a drops its pin when b's address refuses connections, since vouching ends with b's process | b runs behind a firewall or proxy that refuses them |
| a drops its pin, and records that on c | a asks only b in sequence 6, and c is absent |
| a records it in its witness | The witness is restored with the disk, which one site may do |

One way is safe, but only for a partner outside the metadata group: a records in the cluster map that b's word no longer counts, and every recovery that relies on a partner first reads the current map.
The metadata group cannot do that for itself, so a cluster with one node per site gains nothing. Sequence 6 would then need the metadata group too. It was not built: in sequence 8 the shards have already stopped
during the outage, and starting b ends both stops.

**Sequence 7 (H5) is the same choice at an earlier time.** The argument uses no property of the 40 s. For any delay t, a design can serve "b crashes t into the outage and reboots" or "b crashes t into the outage, and c starts", but not both.
It holds with a suspension and a memory snapshot in place of the reboot and the copy ([H5](bugs/h5-reboot-during-site-outage.md)). So a shorter timeout fixes no sequence without breaking another that 0.3.0 served, and
short outages are far more frequent than long ones. Before a and b have noticed the outage, b has promised nothing, and no timeout helps.
`DegradedMajorityTest` and `PinAvailabilityTest` keep both sides as expected failures.

`ReplicaModel` got these rules before the code did, with five more mutations and with schedules of five voters. It passes 100,000 schedules of each of its four kinds with pins, and a scripted scenario fails without each new rule.
The longer search first showed two errors of the model. It let a replica return to its original disk after its vouched vote had counted, which is a second old copy.
It also compared the generation of a reply before an empty replica had learned its own.

## Absent members

A recovering voter waited for every member, because it may have voted for an absent one. [That blocked reboots](bugs/dead-learner-blocks-reboots.md) with a dead learner, or with one of five voters absent.

- **Chosen:** after a quorum has confirmed the leader in term T, no candidate can have been above T + 1, since it needs a quorum's pre-votes. The voter gives up T + 1 too.
- **Pinning four of five** would stop the shard if a site with two voters were lost and the fifth returned.
- **Removing a dead learner** would not help five voters, and a recovery could then skip it on the word of one uncommitted entry.

That needs a serving leader. Without one, a voter skips only learners, and only if every other voter is complete and has the same voters V in its log.

- A configuration further from V would have needed a commit in one next to it. Each quorum of those includes two voters of V, and only the recovering one may have lost state. So another has every commit.
- The learner can be a voter in its own log, and a candidate with the recovering voter's forgotten vote. It needed another voter's pre-vote, so the highest term plus one covers it.

`ReplicaModel` checks both claims after every step, and a scripted scenario loses a commit if the voter keeps the next term. The model's own schedules rarely change the voters twice, so `SynchronousSchedule` was added.
It passes 1,500,000 seeds.
The check first failed twice on pre-votes that the model allows and the code does not: one that the candidate never requested, and one for a shorter log. It now omits those campaigns, which the other invariants still cover.
No search has shown that the voters must be equal or complete, so these two conditions are precautions.

## Moves during an outage

Let d replace the absent a. The pin {b, c} is a minimal quorum of the old voters, of the joint configuration and of the new voters, so every commit still reaches a partner. Vouching now
survives exactly such changes ([the bug](bugs/reboot-during-replacement.md)). Once the new voters have committed, any two of b, c and d can elect a leader, and the pin ends.

| design | why not |
| --- | --- |
| Demote a first, then promote d | Two voters are an even configuration, which placement and the inference of commits exclude. It changes the voters too, so it needs the same rule |
| Exchange a for d in one entry | {a, b} and {c, d} are disjoint quorums |
| Only postpone promotions during a shutdown | It covers no crash. It is used for the other moves |
| Keep vouching while the pin's members are voters | `ReplicaModel` violates the invariant of vouching in 191 of 15,000 schedules (`VOUCHING_NEEDS_A_QUORUM`) |

`ReplicaModel` got the rule first, and a sixth node, so that five voters change too. `SynchronousSchedule.runScheduleAfterPin` starts from a pinned quorum, which few schedules reach before a move.
With three and with five voters, 300,000 schedules of each start pass, and so do 20,000 of each of the model's own four kinds with pins.
With six nodes, the check of liveness first failed because the model's pre-votes did not spread the candidate's term, as the code's do.
