# Catching up after a short outage

## Problem

A follower was killed at 35,000 transactions/s and started 3 s later. With the JVM's start and its replay it was away for
about 8 s. A purchase adds about 800 bytes to the logs, and a 4 GiB node keeps 107 MB of them on its heap, which lasted 4 s.
The leader had sent 546 snapshots 25 s later, and was not finished.

## Options

| option | result |
| --- | --- |
| A larger share of the heap | Not built: 8 s would take over a quarter of the heap, and a reboot far more |
| Read the write-ahead log | Not built: it interleaves all shards, so each needs an index of its records on the commit path, and checkpoints recycle it |
| Write evicted entries to an unsynced ring file | Chosen. It does nothing while all members keep up, and reads spans of about 50 KB of one shard |

Followers spill too, because one of them may lead when the member returns. A damaged or overwritten span falls back on a
snapshot. The ring replaces the doubled memory budget during a catch-up, and also keeps the entries that follow a slow snapshot.

## Result

Exploratory, one run each: three nodes of two loops and 4 GiB on six cores of a shared machine, 300,000 members, 35,000/s
offered. That overloads the cluster, which answered 76% and 79% in time. Both audits passed.

| build | snapshots | caught up, after the kill |
| --- | --- | --- |
| Before | 546 and more | not within 36 s |
| With the ring | 0 | 24 s |
