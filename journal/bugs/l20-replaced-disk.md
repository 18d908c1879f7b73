# A disk that a spare machine had replaced voted at once

**Found by.** A model tester of replication, on real processes: `replication/replaced_machine_returns`.

**Symptom.** b0 returned from a spare to its first machine, and elected a leader with c0 that lacked 50 confirmed items.

**Cause.** Only the machine's own marker and witness decided whether a disk was current.

**Fix.** Each recovery claims a disk epoch, which every other member syncs before it answers the term query (`DiskFence`). Votes
and acknowledgements with an earlier epoch are refused. Appends name the receiver's epoch, because a follower infers commits.
Configuration entries and term replies pass the epochs to new members and replaced disks. A disk is incomplete only if a later one
finished its recovery, so an unmounted volume can still return. The script passes.

**Attempts and limits.** A learner asks only its leader, so its epoch is not proven to exceed that of an earlier learner disk of
the same node that this leader never heard from. No test has shown a loss from that.

**Test.** `ReplacedDiskTest`. The simulator's new `SpareMachineFault` fails at seed 36 with the checks disabled.

**Cost.** Five bytes per append and acknowledgement. A recovery waits for one sync on each member, so a member with a stalled disk
delays it. An empty disk needs one more round trip. Throughput was not measured.
