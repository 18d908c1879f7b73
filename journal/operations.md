# Certificates, keys, a load balancer and set-up

## Problem

All certificates expired on one day and could not be renewed. The configuration check ignored the TLS files, a repeated `deploy`
ignored changed settings, `cluster status` exited with 0 while a site was down, and a backup needed a key that can delete tables.

## Decisions

The alternatives were rejected on paper.

| decision | alternative | reason |
| --- | --- | --- |
| Poll the TLS files' contents every 2 s | SIGHUP, or an admin operation | Any tool that replaces the files works, and an expired certificate would block the admin operation |
| Check the key and host names with an in-memory handshake | Compare keys and names in own code | The handshake uses the same libraries as a peer |
| Extend the authority with the same key and serial number | A new authority | Issued certificates name the authority's serial number, so old and new files work in any mix |
| `cluster.json` defines which hosts are deployed | The existence of `hosts/HOST` | A moved directory, or another spelling of the host, created a second node on the same endpoint |
| The read-only flag is a bit in the byte of the data rights | A new map section | Format 1 maps decode without a branch |
| `data` keys cannot take backups | `data` includes `read` | Snapshot reads bypass admission control, and existing keys should gain no rights in an upgrade |
| Log before and after an administrative request | One line with the result | The change can commit while the receiving node crashes |
| `promtool` runs only in `.ci/run` | In `./wold test` | Debian 12 ships it in a package that also starts a Prometheus server |

## HAProxy

`HaproxyClusterTest` sends increments without an invocation id through HAProxy 2.6.12, each to its own item, and kills a node.

| `retry-on` | items incremented twice, in the test's two cases |
| --- | --- |
| `conn-failure`, as in the example | 0 and 0 |
| `all-retryable-errors` | 2 and 6 |

The first version of the test passed with both settings, so it proved nothing. `option http-buffer-request` alone did not change
that. It began to detect replays with 32 writers at unequal delays instead of 16 in lockstep.

## The demo

`./wold demo` at 2,000 purchases/s, three alternating runs each. The 20 cores were shared with builds, so the figures are
exploratory, and the two changes were not measured separately.

| nodes | cores of the three nodes | median latency, ms |
| --- | --- | --- |
| 5 loops, 1,024 shards (121f012) | 3.10, 3.31, 3.27 | 93, 87, 86 |
| 1 loop, 120 shards (on top of 95d482d) | 1.35, 1.55, 2.05 | 83, 57, 57 |

## A fresh machine

In a minimal Debian 13 root, `./wold demo` installed the JDK and Maven, built and passed its audit, and `./wold test` installed
Python, Chromium and HAProxy. Maven's local repository was filled beforehand, and the test suite was not run there. Without root,
`./wold test` printed the install command after 0.08 s. Debian 12 has no JDK 25 package, so there the script names Temurin.

## Files as people save them

Of 103 variants of the five configuration files (line ends, encodings, spacing, empty files), none was misread. `founders.txt`
rejected blank lines and trailing spaces, and errors in `cluster.json` gave only a byte offset. Both are fixed.
