# The load generator and its audit

## Problem

A headline run is 180 million transactions from machines that share no files. The generator must cost less than the
servers that it measures, and the audit must cover every transaction.

## Audit

A record for each transaction is about 3 GB at 16 bytes each, and would have to reach the machine that scans the
matching rows. An array of sums for each member is 480 MB per generator at full size, and would have to be merged. Neither
was built.

The audit uses linear checksums: for 256 buckets, the sums of quantity, of quantity times key, and of quantity times an
odd 64-bit hash. Replies subtract and scanned rows add, in any order and on any machine, and the four checksums take 24 KB
together. The price is the diagnosis: the audit names a member only if it is the only wrong one in its bucket.

Balances and counters are compared with the event rows of all runs, so a second run needs no opening scan. A 24-bit run
tag in each event id selects the rows that this run's replies must match.

Unknown outcomes are settled during the run. Settling them at the end is wrong for a 20-minute run: the ledger has
forgotten the early tokens, and `CancelTransaction` would report a committed one as cancelled.

## Generator

The generator uses Netty's HTTP/2 connection handler directly, with no channel for each stream. One tick's requests for a
node go to one connection in one write. Against a stub that answers after 50 ms, 7 threads held 200,000 transactions/s
and 20,000 reads/s on 4.2 cores, which is 21 µs per transaction. The largest parts of the profile were signing (13%),
header encoding (11%), response decoding (11%), `writev` (9%) and building bodies (8%), so a hand-written HTTP/2 codec could
save about a quarter. That sufficed until the [overload runs](overload.md), for which the generator got its own codec.

Young collections took 15 to 50 ms in that run, on a machine that other jobs were saturating. A comparison with ZGC was
inconclusive for the same reason. The report prints the scheduling lag, which includes these pauses.

A failed node is restored by a probe that needs a quorum, not by a timer. A paused node still accepts connections, so a
timer would send it a share of the traffic again and again, and each of those requests would miss its second.

## Overload

With most requests refused, the generator fell 5 s behind at 50,000/s. Refusals multiply the requests by about three,
each retry had its own timer and write, and a loop that was behind still sent every old arrival. Retries now leave in the
ticks, a lagging loop skips retries of refusals, and arrivals that are 500 ms late are dropped and reported.

Against a stub that refuses 70% of the requests, with 100,000/s offered from two threads that got about one core of a
busy machine, goodput was 0 to 2,100/s before and 13,600 to 16,500/s after (one run each). At 30,000/s the difference was
within that machine's noise. The three changes were not measured separately.

## Wrong guesses

- `commits_per_s` first counted by arrival time, as goodput does. For the closed-loop `single-counter` variant that also counts
  commits after the arrivals have stopped, when few contenders remain. It now counts by completion time.
- The node list was read once. After all founding nodes had been replaced, the generator had nothing left to talk to. It
  now rereads the cluster file.
- Deriving the client library's tokens from the idempotency key does not by itself guarantee progress. A repeated call
  replays every old conflict, with the same delays, and can reach its deadline at the same token each time. Skipping
  ahead at random would allow two undecided tokens for one key, and so a commit after a reported decline. The client
  remembers where its unresolved calls stopped instead.
