# `cluster status` reported a lossy link on loopback after a start

**Found by** a model that tried Wold as a payments team would: 0.07% and 0.09%, just after a node had started.

**Cause.** The rate counted every retransmission. With six nodes on three cores, `ss` showed up to four on each of 23 connections, most of them new, and the peer reported every one as a duplicate.
That run stayed below the limit, so the warning itself was not reproduced.

**Fix.** The reported rate subtracts the duplicates, `tcpi_dsack_dups`. Netty's copy of `tcp_info` ends before that field, so `TcpInfo` makes the same system call itself. The rates that steer the stripes are unchanged.

**Rejected.** A higher minimum count, which would also hide real loss on a quiet link.

**Test.** `MeteredSocketTest` failed before.
