# The deterministic simulator and the history checker

## Problem

Wold has its own Raft core, log, cache and commit protocol. The protocol models check rules, not code, and leave out
snapshots, timers, range reads and the composition of the layers. Real processes give about one fault per second and no
replay. The goal was to run the production classes through 100,000 fault schedules in minutes, and to replay any of them.

## Design

**What runs.** The whole sans-IO `Node`. The simulator replaces only the clock, the random source, the executors, the
network, the files, the key-value engine and the marker. Each replacement has the weakest behaviour that its interface
allows: the engine loses a suffix of its unsynced puts, and a file any byte ranges of its unsynced writes.

**Threads.** An executor task is one event, which hides every race inside a background task. Virtual threads would
expose them, at the cost of a context switch per disk operation. Instead a disk operation may call the scheduler
recursively: the task stays on the stack while the rest of the cluster runs. Only one task blocks at a time, so an inner
one cannot hold an outer one up. Races between two plain memory accesses stay invisible.

**Faults at protocol steps.** A fixed probability per hit would spend all faults on the log's sync, which 2,000 seeds
reach 3.4 million times, against 2,121 for the erasure of a replica. An armed fault therefore fires with probability
1 / (2 × hits of that point so far). Those two points then got 232 and 31 faults. Sent message types, disk operations and
client replies are points too, so "cut all power at the reply" needs no code in the server.

**Token expiry.** Ten minutes are 120,000 ticks per loop, too many for every seed. 15% of the seeds use a window of
7 s, and the network drops frames older than 2 s, so that a client knows until when it may resend. The scripted scenarios
use the real ten minutes.

**The checker.** A search for a serial order is exponential, so items are lists of write ids and a read reveals the
version order. Real-time edges would need a transitive reduction; instead each operation has an interval, the intervals
are narrowed along the dependency edges, and an empty interval is a violation. Deletes are the hard part, because a read
of an absent item names no version. Each delete is conditional on a version that was read, and each absent read adds a
choice, before the creation or after the delete, which is resolved when one side is impossible. Three of the first
failures were visible only through such reads. A test checks 600,000 overlapping calls on 100 keys.

**Cost.** A seed simulates about 9 s. 10,000 seeds took 51 s on 10 threads, 0.05 s of a thread each, before the longer
safety phase of the short-window seeds was added. The profile is flat: no method has more than 3.5%.

## Bugs found

Seeds refer to the commit before each fix.

| seeds | symptom | cause |
| --- | --- | --- |
| 3, 22, 74 (9 or more of the first 200) | A Scan page showed part of a transaction | The page treated an empty shard that it had skipped as read, without a second pass |
| 60, 180 | After a failover, transactions stayed "in progress" for good | The coordinator postponed work for a shard whose presumed leader was suspected, and so never sent the message whose answer would have named the new leader |
| 338 | A read of several shards always reported a conflict, without any writer | The second pass consumed its record. When the quorum took longer than the resend interval, the second copy failed at once and overtook the valid answer |
| 1307 | A shard stopped for good when a site was lost during a move | Four voters with two in one site have no majority without that site. Moves now use a joint quorum |
| 1392, under two unrelated mutations | No leader after a reboot of all sites | A restored disk named only members that had since been removed. The replica waited for their terms, and the others for its vote. It now asks the candidate |
| 2534, under an unrelated mutation | An isolated site answered a read, which could be stale | The leader did not know a just-added node of its own site, took it for a remote one and sent a notice. That node's site replica was the leader itself, which confirmed its own term. A watch that confirms a term now needs a follower |
| 3974 | Shards waited for good for a node that was listed as removed | A leader with an older cluster map reversed a finished move; the node was switched off, and a reboot made its term necessary. A configuration now records the map version that led to it, and an older map changes no member |
| 1403 | A request applied after it was refused | A duplicated frame arrived after the disk had space again. A refusal is not recorded, so it needs a transport without duplicates, like a write without a request id. TCP is one. Seeds with duplicates now treat a refusal as unknown; the others stay strict |

The first two were found at the same time by reading the code and by a test on real storage. Seeds 1392 and 2534 passed on
the unchanged code: mutants failed there for reasons that had nothing to do with them. So the reason for each caught
mutation is worth reading.

### Failures that were the simulator's

- Formatting an empty disk goes through the quarantine, which the simulated disk took for a false alarm (every seed).
- A failed sync deletes the marker on purpose, so it counts as a reboot in seeds that destroy a site (14).
- The clients' backoff grew with their backlog to 50 s (75, 111), and 800 retries through a limit of 8 attempts took
  longer than the liveness timeout while making steady progress (5515). Both are now bounded; the timeout is unchanged.
- An erased disk must catch up, but not if a copy with everything that it had acknowledged is restored next (16585, 17138).
- Settings under which no correct system progresses: a vote timeout of 300 ms with votes that take 300 ms (810, 828),
  and 5 KB/s of snapshot bandwidth for a 23 KB row (1204, 1809).
