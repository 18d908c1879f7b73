# A catch-up from the disk sent one span for each period of the loop

**Found by** the simulator (seed 20150815 of a1cf2813).

**Symptom.** After a long site outage, a follower was still 1,284 entries behind after 75 s. Its leader sent 50 appends a second, and used about a tenth of its window.

**Cause.** The system, and not `CatchUpTimer`. A shard read one spilled span at a time, and a loop that runs once per period sees each read complete only in its next period.
That seed had a period of 20 ms and spans of 138 bytes. Production's spans are about 50 KB, so it limited one shard of a busy leader to about 6 MB/s, by calculation.

**Fix.** One read covers consecutive spans, up to the bytes that a tick releases and the free part of the window. That is the burst of a catch-up from memory.

**Test.** `SpilledCatchUpTest` needs under 5 s, and took 55 s before (`CATCH_UP_READS_ONE_SPAN`). The seed has the same schedule until the catch-up, and passes.

**Cost.** None. The window and the rate limit are the same.
