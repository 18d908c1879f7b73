# A cluster for users' tests

**Problem.** Users need production behavior in one process that starts in 3 s and needs under 300 MB.

| option | result |
| --- | --- |
| One node with one replica | Not built. Quorums, placement and the sites' median clock would each need a second mode |
| Three `Server`s in one JVM, with the minimum `memory_mib` | 266 MB when idle, and the caches become resident with the first writes |
| The same with 32 MiB for each node, and native heap trimming | Chosen. 172 to 176 MB when idle, and 291 MB after 20 s at 1,000 audited purchases/s |

On six cores of a busy host it was ready after 2.7 s with the second option, and 3.3, 3.3 and 3.6 s with the third. About 1 s passes before the nodes start, 1 s while they load classes and open
their files, and 0.6 s in the bootstrap's polling. Just after its start, an idle process used 0.3 cores.
