# Sockets, TLS and compression

**Problem.** With several nodes per site, TLS and sockets cost 22 µs more per purchase than with one, against a roofline of 0.5 to 3.3. LZ4 adds 7 to 8 µs between machines.

## Libraries

[`PacedSockets.java`](experiments/PacedSockets.java) reads and answers messages on a loop with a period of 3 ms. It needs `netty-transport-native-io_uring` beside `dist/lib`.
"Clients" are 1,000 connections with requests of 1,900 bytes that wait for 45 ms. "Peers" are 12 connections with 6,000 bytes each way in each iteration.
Figures are the loop's CPU µs per exchange in three rounds on a busy machine. A round ran all variants at once, so compare the same position in each row.

| sockets, TLS | clients | peers |
| --- | --- | --- |
| epoll, none | 24.7, 29.4, 27.5 | 25.4, 34.5, 43.1 |
| **epoll, BoringSSL (netty-tcnative)** | 36.2, 42.5, 41.6 | 34.2, 46.2, 57.5 |
| epoll, the JDK's | 51.1, 64.0, 70.2 | 38.9, 51.0, 66.7 |
| io_uring, BoringSSL | 38.1, 38.4, 39.2 | 38.1, 47.3, 62.0 |
| io_uring with a buffer ring, BoringSSL | 39.2, 39.6, 42.4 | 45.3, 56.1, 69.5 |

Wold already used the winner. io_uring saves only the entry into the kernel, and the cost is TCP's work on a cold socket.

## Where TLS spends its time

In one profile of two one-loop nodes per site at 14,000/s, decryption took 6.1 µs per purchase, and 0.8 of that was AES-GCM. Encryption for peers took 4.1, with 0.6.
Copies were about 2 µs in all. The rest is paid per record: calls through JNI, and BoringSSL's and Netty's buffers. So encryption without copies could save 2 µs, and neither library offers it.
Client sockets cost as much as the peers': 13.4 µs for writes, against 12.8.

## What gained nothing

| option | result |
| --- | --- |
| Netty's adaptive allocator | Clients: 29.8 to 32.6 µs, against 29.7 to 33.0 |
| Huge pages for `malloc` | 31.4 to 32.2 |
| No recycler for Netty's objects (added by "Spend less CPU on lossy links", and reverted) | 29.6 to 30.9. On a leader, allocation took 1.2 µs per purchase against 1.0, in one profile each |
| LZ4 acceleration 4, 16 and 32, on 599 frames of an overloaded cluster | 37, 49 and 60% of the size instead of 35%, for 13, 17 and 23% less time in one round and none in the next |

Not built:

- **Compressing a log entry once for both followers** would save about 1.2 µs by arithmetic. Their frames shared under 500 of about 7,000 bytes at their ends, because each `Append` has fields for its receiver.
- **No compression inside a site** would save about 1.5 µs by arithmetic, but doubles the bytes, which [limited leaders on tunnelled networks](forwarding.md#result).

## Conclusion

**A healthy link costs what it did.** Its cost is the number of records, which only the loop periods reduce. [Lossy links](packet-loss.md#the-leaders-loop) became cheaper for the loop.
