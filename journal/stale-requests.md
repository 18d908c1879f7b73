# Requests that outlive their token

## Problem

`CLOCK_MONOTONIC` omits suspended time. After a suspension of 10.4 minutes a gateway resent its old requests, whose 2 s
deadlines had not passed on its clock, and 13 of 16 transactions that had committed elsewhere applied again. The only
defence was the sender's: a loop dropped its messages after a stall of 5 s, measured on the same clock.

## Options

Only the last was built. The others were rejected on paper.

| option | finding |
| --- | --- |
| `CLOCK_BOOTTIME` | Still the sender's clock, and a hypervisor can pause it too |
| Compare the signature's date with the leader's wall clock | A skewed leader refuses every write of its shards, and a suspended one accepts everything |
| Stamp with the shard's own clock | A gateway among 1,000 machines rarely has a recent reading of a given shard, so most requests need a second round trip |
| Expire the ledger by a gossiped clock | A jump of that clock would shorten the ten minutes |
| A gossiped maximum of monotonic clocks, used only to refuse | A jump costs 2 s of refusals and never an answer. Chosen |

A request grows by one varint: 4 bytes in a cluster's first three days, 5 for a year. The leader adds one subtraction and
comparison. The CPU cost was not measured.

## What the first design missed

- **Restarts.** If every running node restarts, a purely gossiped time begins at zero, and the suspended node's old stamps
  are in the future. So shards log their offset, and the metadata group logs its clock even when idle.
- **Socket buffers.** A resumed gateway can learn the time from a ping before it reads an old request, and would stamp it as
  new. So the stamp stays old for 2 s after a gap. TCP retransmits for minutes, so the connections are closed too.
- **Starts look like suspensions.** The first time that a node receives is exempt, or each restart would cost 2 s. At first the
  exemption lasted until the metadata group's time arrived, and a node that was suspended before that applied a token twice. Now a
  restart of the whole cluster costs the 2 s.

## What remains

A request that waits outside the cluster, in a client or a proxy, has not arrived. Only its signature's five minutes bound it,
on the gateway's wall clock. The same holds for an unread request of a node that is suspended before it has heard
from any peer, when it is not ready yet.

## Evidence

1,500 seeds with 2,241 suspensions passed. Without the leader's check, random schedules needed 1,282 seeds to show a wrong
answer, so `SuspensionTest` scripts the cases. No real machine was suspended.
