# The access log

**Problem.** A data key could change an account and leave no log line. Logging every purchase may cost 3 µs, and must never delay one.

| question | choice | reason |
| --- | --- | --- |
| Where are a request's tables known? | `Tables` reports each name to the request that is being decoded | Parsed requests, ARNs and learned patterns all pass it |
| A logging library for each line? | No. A loop formats lines with Jackson, and passes on 64 KiB or 50 ms of them | One queue operation for each batch. A library was not measured |
| Rotation | The JDK's `FileHandler`, with a batch as one record | No new dependency |
| One rate limit for denials? | One for bad signatures, and one for valid keys | Anonymous requests could otherwise hide a real key's denials |
| The key id of a bad signature | Only if it is known or has the form of an id | A client with swapped settings sends its secret there |
| Default directory | Inside `witness_directory` | It is the only place besides the data that every existing configuration can write |

The request id is now assigned at arrival, because a delayed HTTP/1.1 response got its id only when it was written.

## Cost

**The target is not shown.** These are shares of profiles of 15 s at 20,000 purchases/s on four cores. The host was so busy that a purchase cost about twice its usual CPU.

| build | log, µs per purchase | all threads |
| --- | --- | --- |
| No table is logged | 0.8, 0.8, 0.9 | 126, 118, 111 |
| Every purchase is logged, alternating with the row above | 7.0, 5.8, 5.8 | 153, 130, 125 |
| Member names are encoded once, in another run | 6.6, 5.7, 5.7 | 169, 139, 129 |

No line was dropped in the first run. Jackson's string encoding leads the profile. An untried remedy is to keep the encoded client, key, operation and tables of a connection's previous line.

## Activation

For 47 to 90 ms after `UpdateTable` had enabled the log, other nodes logged nothing, because their map was older. That call now fences every shard, as a key's revocation does.
The fence alone was not enough: `RequestRouter` resends a refused request with the newer map, without resolving its tables again. So a call whose map has changed checks the setting again when it responds.
