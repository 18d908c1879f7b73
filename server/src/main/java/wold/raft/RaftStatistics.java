package wold.raft;

/** One loop's counters since the process started, and the current size of its in-memory logs. */
public record RaftStatistics(
        long electionCount,
        long retransmissionCount,
        long sentSnapshotCount,
        long installedSnapshotCount,
        long logBytes) {}
