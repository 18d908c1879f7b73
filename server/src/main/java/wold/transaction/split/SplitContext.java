package wold.transaction.split;

import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.client.RequestRouter;
import wold.transaction.loop.Admission;

/** The components of one loop that both sides of a split use. */
public record SplitContext(LoopContext loop, TimerWheel timers, Admission admission, RequestRouter requests) {}
