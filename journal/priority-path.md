# A priority path for hot items

## Where a hold's milliseconds go

Seven, three and four machines ([link-threads.md](link-threads.md)) at 120,000 to 130,000/s. Medians on one leader:

| part | ms |
| --- | --- |
| Injected round trip | 40 |
| The tunnel, by TCP's own round trip on that link | 5 |
| Periods of three loop iterations, two frame budgets and the follower's sync interval | 9 to 15 |
| Waiting for `ConditionalCommit` after the vote is durable | 3 to 6 |

## Options

| option | from mark to durable vote, p50 ms | hold, p50 ms | a leader's frames/s |
| --- | --- | --- | --- |
| None, period 3 ms | 56, 55, 60, 62 | 60, 58, 66, 65 | 2,000 |
| **Priority while three or more retry slots are outstanding** | 50, 49, 49, 53 | 54, 54, 55, 58 | 2,150 |
| Priority for every hot vote | 46, 48, 48, 51 | 50, 52, 53, 57 | 2,285 |
| No priority, but the second site at 0.5 ms and 5,000 frames/s | 49, 51, against 54 | 51, 54, against 56 | 2,000 |

The first three rows alternated in one cluster, for 12 s each. A vote with priority is durable within 1 to 6 ms of the network's round trip.

**The share of hot purchases on time did not show the gain:** 92, 95, 93 and 89% without priority; 92, 77, 89 and 90% with a backlog; 95, 86,
88 and 86% always. The third site's machines were overloaded in several of those phases. In a later run that drew the policy for each shard at
random, so that both saw the same noise, the two forms of priority were equal (12.7 to 25.0% late against 12.6 to 26.9%, by leader). No such
run compared priority with none. The cheaper form stays, because the hold is what the [model](retry-jitter.md) is most sensitive to.

Priority for the attempts' in-site messages was not built. A leader sees about 1,000 hot attempts/s with a dozen messages each, which
would be six times its frame budget, and a larger budget gained nothing.
