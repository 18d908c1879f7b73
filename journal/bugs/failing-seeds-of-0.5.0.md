# Three seeds end a node or time out

**Open. Found by** the simulator, on f458f3fc, among the seeds from 20,100,000. No fix has been tried, and the causes are not confirmed.

| seed | failure | what the trace shows |
| --- | --- | --- |
| 20102882 | A node ends with `NullPointerException` | `LedgerExport.readSegments` resumes after reading a spilled outcome, and finds no segment below its end offset. Perhaps the ledger was replaced meanwhile |
| 20139262 | No commit within 60 s of a power loss during a site outage | The rebooted node's replica of shard 5 waits with `TERM_OF_MEMBER`. A split and the finalization had shortly preceded the outage |
| 20150815 | Votes and attempts remain after 75 s | One follower is 1,284 entries behind its leader, after a long site outage |
