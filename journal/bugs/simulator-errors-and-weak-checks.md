# Errors of the simulator, and checks that had become weaker

**Found by** a review of the test changes of 0.4.0, and by the diagnosis of failing seeds.

| error of the simulator | seeds | correction |
| --- | --- | --- |
| A frame that waited for a suspended process reached its successor, at any age | 10,077,955 | For a successor, the suspension counts toward the frame's age |
| The transaction on all keys that probes an outage lost against the clients' writes | 10,046,046 and 10,061,766 | A transaction on keys of its own, one for each shard, commits first, while the clients write. They start only reads during the one on all keys |
| A process announced a shutdown, but the end of the faults cancelled its reboot. For 10 s it vouched for no partner, so the next shutdown in an outage pinned no quorum | 1,134, on 672318cd | That shutdown waits until no other process is stopping. The seed passes with only this change |
| One snapshot needed over 60 s, because the seed's limits allowed one small chunk per round trip | 10,043,691 and 10,085,865 | `CatchUpTimer` excludes those round trips, once for each replica. A replay with production's transfer limits must then meet the plain 60 s |
| A resend of `CreateTable` without an invocation id created a deleted table again | 135, on 41202823 | That table is created through the API |

The first correction of the probe paused the clients' writes from the reboot until the first commit, so none raced the recovery. A review found that.
Nothing checks that a transaction on all keys wins under contention, which is not promised.

| check | it accepted | it now requires | seen to fail under |
| --- | --- | --- | --- |
| A rejection for an index | Any, as an unknown outcome | An index that is newer than the request's map. The send applies nothing | Random rejections; `HistoryCheckerTest` |
| A duplicate error | Any | A second first attempt, or the end of the window. Its outcome enters the history | `ONLY_A_COPY_IS_A_DUPLICATE` |
| An empty ledger | One after a day | One at the latest signed date plus the retention and the floor's lag | `SIGNED_RECORD_EXPIRES` |
| Wrong clocks in two sites | Their repair before the last calls | A refusal for a date first. Each refusal for a floor is checked against the dates and clocks | A floor that is too high |
| A plain write in a split | No scenario; the cache had preloaded its item | A load that spans the handover | `SPLIT_RECHECKS_PLAIN_WRITE` |
| Four regression seeds | Other schedules than their bugs' | Scripted scenarios | `QUERY_BESIDE_CERTAIN_CONFLICT`, `TABLE_ID_OVERRIDES_DATE` |
| Ledger capacity of a hot item | A sum over three seeds | The inequality on each; it held on 20 | |
| `./wold check` | No split and no index read | Both, and the end of every split and backfill | |

**Cost.** CI runs five more mutations and one episode of the random schedule.

## The timeout of quiescence

0.3.0 required all work to end within 60 s. 0.4.0 restarted that timeout whenever any lag had fallen by a quarter.

**The plain rule rejects correct nodes.** A sender may have only its window of chunks in flight, and a seed can draw one chunk of 256 bytes. Seed 10,085,865 of b4b46fe8 sends one snapshot of 1,527 chunks, two in each round trip of 71.6 ms.
The network alone takes 55 s, and with the disks it ends after 76 s, without a stall or a repetition. A window of one chunk would need 109 s in any implementation. `QuiescenceCheckTest` has such a transfer.
Raising the small limits was rejected, because slow transfers have found bugs.

**The rule now.** Scripted scenarios have the plain 60 s. A seed may exceed them only if both of these hold; the coverage count `quiescence.replayedWithProductionLimits` shows how many did:

- `CatchUpTimer` counts at most 60 s. It excludes one round trip and 80 ms for each full window of a first transfer; concurrent transfers to different nodes share it. For that seed it counts 0.1 s.
- A replay with production's transfer limits meets the plain 60 s, so the allowance excuses no other work.

**A failed attempt.** The timer first excluded a round trip for each chunk, and for each growth of a log, whatever the window. That excused a slow sender, like [the one](../catch-up.md#the-rate-depended-on-the-tick-interval) that the plain rule had found.
With a sender's rate cut to a sixteenth, that timer counted 0.4 s of one wait of 15.3 s, and the present one 8.7 s. `SlowLogTransferTest` and `CatchUpTimerTest` require such a transfer to fail.
Seeds 1 to 600 pass with every window forced to at most 1.5 KiB and every chunk to at most 1 KiB; their longest wait took 51 s, of which the timer counted 3.6 s.
