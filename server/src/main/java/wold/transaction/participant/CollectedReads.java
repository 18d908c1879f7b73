package wold.transaction.participant;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.time.TimerWheel;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.support.TransactionSettings;

/**
 * The selections of multi-shard reads between their two passes, on one leader in one term. A selection that is
 * missing, because it was written, expired or evicted, fails its second pass.
 *
 * <p>The installs of records and last agents would fail every round of a read, so they wait here for its second pass. So do
 * plain writes, once a read has failed several rounds, and all Prepares, for a page that would otherwise starve.
 */
public final class CollectedReads {
    private static final int MAX_READ_COUNT = 1024;

    public static final class CollectedRead {
        public Request.Selection selection;
        /** The write marks that the first pass returned. The reader learns their outcomes from their coordinators. */
        public final List<Mark> returnedMarks;

        /** The attempt that must remain without a vote. Its read has an empty selection. */
        public final @Nullable Position excludedAttempt;

        private final long readId;
        private final Position position;
        private final long deadlineMillis;
        private boolean omitsReports;
        private long collectedMillis;
        /** Whether a copy of its second pass has succeeded. Later copies must not fail and overtake that reply. */
        public boolean validated;

        public CollectedRead(
                Request.Collect collect,
                Position position,
                List<Mark> returnedMarks,
                @Nullable Position excludedAttempt,
                long deadlineMillis) {
            readId = collect.readId();
            selection = collect.selection();
            omitsReports = collect.omitsReports();
            this.position = position;
            this.returnedMarks = returnedMarks;
            this.excludedAttempt = excludedAttempt;
            this.deadlineMillis = deadlineMillis;
        }
    }

    private record PostponedWrite(BooleanSupplier wouldFailRead, long deadlineMillis, Runnable resume) {}

    private record WaitingPage(Request.Range range, boolean isStarving) {}

    private final TimerWheel timers;
    private final Supplier<TransactionSettings> settings;
    private final LongSupplier clusterTime;
    private final ArrayDeque<PostponedWrite> postponedPrepares = new ArrayDeque<>();
    private final ArrayDeque<PostponedWrite> postponedPlainWrites = new ArrayDeque<>();
    private final ArrayDeque<PostponedWrite> preparesAfterPages = new ArrayDeque<>();
    private final List<CollectedRead> reads = new ArrayList<>();

    /** The pages that are waiting for the votes of their marks' attempts. */
    private final List<WaitingPage> waitingPages = new ArrayList<>();

    private long highestEvictedIndex = -1;

    public CollectedReads(TimerWheel timers, Supplier<TransactionSettings> settings, LongSupplier clusterTime) {
        this.timers = timers;
        this.settings = settings;
        this.clusterTime = clusterTime;
    }

    public void addRead(CollectedRead read) {
        read.collectedMillis = timers.getNowMillis();
        if (reads.size() == MAX_READ_COUNT) {
            highestEvictedIndex = reads.removeFirst().position.index();
        }
        reads.add(read);
    }

    /** The position tells the first pass that the reader used from a duplicate that was evaluated later. */
    @Nullable
    public CollectedRead findRead(long readId, Position position) {
        for (CollectedRead read : reads) {
            if (read.readId == readId && read.position.equals(position)) {
                return read;
            }
        }
        return null;
    }

    /** Returns whether a first pass at {@code position} can be missing although nothing has written its selection. */
    public boolean mayHaveEvicted(Position position) {
        return position.index() <= highestEvictedIndex;
    }

    /** Limits a first pass to the keys on which its result depends, so that writes of other keys do not fail it. */
    public void narrowRead(long readId, Position position, Request.Range coveredRange) {
        for (CollectedRead read : reads) {
            if (read.readId == readId && read.position.equals(position)) {
                read.selection = coveredRange;
            }
        }
    }

    public void removeRead(long readId) {
        reads.removeIf(read -> read.readId == readId);
    }

    public void recordWrite(ItemChange write, Mark mark) {
        if (!reads.isEmpty()) {
            reads.removeIf(read -> {
                byte[] key = read.selection.getRowKey(write);
                return !read.validated && read.selection.coversKey(key) && !read.returnedMarks.contains(mark);
            });
        }
    }

    /** Until the returned action runs, new votes in {@code range} get no tentative report, or wait if {@code isStarving}. */
    public Runnable omitReports(Request.Range range, boolean isStarving) {
        var page = new WaitingPage(range, isStarving);
        waitingPages.add(page);
        return () -> {
            waitingPages.remove(page);
            resumeQueue(preparesAfterPages, timers.getNowMillis());
        };
    }

    boolean wouldFailStarvingPage(Message.Prepare prepare) {
        for (WaitingPage page : waitingPages) {
            if (page.isStarving && writesSelection(prepare.operations(), page.range)) {
                return true;
            }
        }
        return !reads.isEmpty()
                && expectsSecondPass(read -> read.omitsReports
                        && read.selection instanceof Request.Range
                        && writesSelection(prepare.operations(), read.selection));
    }

    void postponeForPage(Message.Prepare prepare, Runnable resume) {
        postponeWrite(
                preparesAfterPages, settings.get().markWaitMillis(), () -> wouldFailStarvingPage(prepare), resume);
    }

    /** Returns whether a new vote should be reported only when it is durable. Its writer never waits for the read. */
    public boolean omitsReport(Vote vote) {
        for (CollectedRead read : reads) {
            if (read.omitsReports && writesSelection(vote, read.selection)) {
                return true;
            }
        }
        for (WaitingPage page : waitingPages) {
            if (writesSelection(vote, page.range)) {
                return true;
            }
        }
        return false;
    }

    private static boolean writesSelection(List<Operation> operations, Request.Selection selection) {
        for (Operation operation : operations) {
            if (WritePrograms.isWrite(operation.program()) && selection.mayDependOnItem(operation.key())) {
                return true;
            }
        }
        return false;
    }

    private static boolean writesSelection(Vote vote, Request.Selection selection) {
        for (int index = 0; index < vote.itemCount; index++) {
            ItemChange change = vote.getChanges().get(index);
            if (change.isWrite() && selection.coversKey(selection.getRowKey(change))) {
                return true;
            }
        }
        return false;
    }

    public void recordVote(Position attempt) {
        if (!reads.isEmpty()) {
            reads.removeIf(read -> !read.validated && attempt.equals(read.excludedAttempt));
        }
    }

    /** Also removes the duplicates of its first pass. */
    public void recordValidation(CollectedRead validatedRead) {
        validatedRead.validated = true;
        validatedRead.omitsReports = false;
        reads.removeIf(read -> read.readId == validatedRead.readId && !read.validated);
    }

    /** Returns whether installing {@code operations} now, for {@code attempt} or a plain write, could fail a read whose second pass is expected soon. */
    boolean wouldFailRead(@Nullable Position attempt, List<Operation> operations) {
        return expectsSecondPass(read -> writesSelection(operations, read.selection)
                || (attempt != null && attempt.equals(read.excludedAttempt)));
    }

    /** Like {@link #wouldFailRead}, for a plain write of {@code key} and the reads that have failed several rounds. */
    boolean wouldFailRepeatedRead(byte[] key) {
        return expectsSecondPass(read -> read.omitsReports && read.selection.mayDependOnItem(key));
    }

    private boolean expectsSecondPass(Predicate<CollectedRead> filter) {
        long oldestMillis = timers.getNowMillis() - settings.get().markWaitMillis();
        for (CollectedRead read : reads) {
            if (!read.validated && read.collectedMillis >= oldestMillis && filter.test(read)) {
                return true;
            }
        }
        return false;
    }

    void postponeFinalVote(@Nullable Position attempt, List<Operation> operations, Runnable resume) {
        postponeWrite(
                postponedPrepares,
                settings.get().markWaitMillis() / 2,
                () -> wouldFailRead(attempt, operations),
                resume);
    }

    void postponePlainWrite(byte[] key, Runnable resume) {
        postponeWrite(postponedPlainWrites, settings.get().markWaitMillis(), () -> wouldFailRepeatedRead(key), resume);
    }

    /**
     * Runs {@code resume} when no read would fail, or at the next multiple of {@code periodMillis} in cluster
     * time. All shards thus fail their reads at the same moment, and a round between two such moments succeeds.
     */
    private void postponeWrite(
            ArrayDeque<PostponedWrite> queue, int periodMillis, BooleanSupplier wouldFailRead, Runnable resume) {
        int maxDelayMillis = periodMillis - Math.floorMod(clusterTime.getAsLong(), periodMillis);
        long deadlineMillis = timers.getNowMillis() + maxDelayMillis;
        queue.add(new PostponedWrite(wouldFailRead, deadlineMillis, resume));
        // The timer can run a few milliseconds before deadlineMillis.
        timers.scheduleTask(maxDelayMillis, () -> resumeQueue(queue, deadlineMillis));
    }

    /** Resumes, in arrival order, the writes that would fail no read or whose deadline is at most {@code dueMillis}. */
    public void resumeWrites(long dueMillis) {
        resumeQueue(postponedPrepares, dueMillis);
        resumeQueue(postponedPlainWrites, dueMillis);
        resumeQueue(preparesAfterPages, dueMillis);
    }

    private static void resumeQueue(ArrayDeque<PostponedWrite> queue, long dueMillis) {
        while (!queue.isEmpty()) {
            PostponedWrite first = queue.getFirst();
            if (dueMillis < first.deadlineMillis && first.wouldFailRead.getAsBoolean()) {
                return;
            }
            queue.remove().resume.run();
        }
    }

    /** Returns whether none is left. */
    public boolean removeExpired(long nowMillis) {
        reads.removeIf(read -> read.deadlineMillis < nowMillis);
        return reads.isEmpty() && waitingPages.isEmpty();
    }
}
