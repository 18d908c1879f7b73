package wold.client.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one stream in consecutive intervals of commit timestamps, and within an interval in any order. Unlike {@link
 * TransactionReader}, it does no work for a record on a shared thread, so its rate grows with the cores. One thread at a time may call it.
 */
public final class IntervalReader {
    private static final int THREAD_COUNT = 32;

    /** The limit of GetRecords. */
    private static final int MAX_SHARDS_PER_REQUEST = 16;

    /** A node's loop writes a response at once, so this bounds the delay of its other requests. */
    private static final int MAX_RECORDS_PER_REQUEST = 4_096;

    /** Each page takes a round trip between sites, so only full pages keep up with a busy shard. */
    private static final int MAX_BUSY_SHARDS_PER_REQUEST = MAX_RECORDS_PER_REQUEST / ShardCursor.MAX_PAGE_LIMIT;

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_RESPONSE_BYTES = 96 << 20;
    private static final long MAX_LATER_BYTES = 128 << 20;

    /** It is called about ten times a second while an interval is incomplete, and can end the read with an exception. */
    public interface ProgressListener {
        /** Every record through {@code timestamp} was delivered. {@code isReadingBacklog} means that only the reading of records limits it. */
        void reportProgress(long timestamp, boolean isReadingBacklog);
    }

    /** The reader's monitor guards the mutable fields. */
    private static final class Shard {
        final ShardCursor cursor;
        long resolvedTimestamp;
        boolean hasBacklog = true;
        boolean isEnded;

        Shard(ShardCursor cursor, long resolvedTimestamp) {
            this.cursor = cursor;
            this.resolvedTimestamp = resolvedTimestamp;
        }
    }

    private final StreamConnection connection;
    private final long maxLaterBytes;
    private final ResponseBudget responseBudget = new ResponseBudget(MAX_RESPONSE_BYTES);

    /** One thread at a time reads a page that did not fit into {@link #responseBudget}. */
    private final Lock largePageLock = new ReentrantLock();

    private final List<Shard> shards = new ArrayList<>();

    // The shards below endTimestamp that no thread is reading: with further records, and without any at their last
    // read.
    private final Deque<Shard> busyShards = new ArrayDeque<>();
    private final Deque<Shard> dueShards = new ArrayDeque<>();
    private final List<Shard> idleShards = new ArrayList<>();

    /** The records that were read with an earlier interval. A pending vote can keep a shard in one for any number of them. */
    private final List<StreamRecord> laterRecords = new ArrayList<>();

    private TableStream stream;
    private long laterBytes;
    private long startTimestamp;
    private long endTimestamp;
    private int activeRequestCount;
    private @Nullable Throwable failure;

    IntervalReader(StreamConnection connection, String streamArn, long timestamp, long maxLaterBytes)
            throws InterruptedException {
        this.connection = connection;
        this.maxLaterBytes = maxLaterBytes;
        stream = TableStream.describeKnownStream(connection, streamArn);
        endTimestamp = timestamp;
        openShards();
    }

    /** The first interval starts after {@code timestamp}. */
    public static IntervalReader openReaderAfter(StreamConnection connection, String streamArn, long timestamp)
            throws InterruptedException {
        return new IntervalReader(connection, streamArn, timestamp, MAX_LATER_BYTES);
    }

    /**
     * Passes each record after the previous interval through {@code timestamp} to {@code consumer}, from several threads, of which none
     * outlives this call. After an exception, the reader is unusable.
     *
     * @return false if the stream was disabled before {@code timestamp}
     */
    public boolean readThrough(long timestamp, Consumer<List<StreamRecord>> consumer, ProgressListener listener)
            throws InterruptedException {
        if (laterBytes > maxLaterBytes) {
            stream = TableStream.describeKnownStream(connection, stream.arn());
            openShards();
        }
        startTimestamp = endTimestamp;
        endTimestamp = timestamp;
        List<StreamRecord> carriedRecords = List.copyOf(laterRecords);
        laterRecords.clear();
        laterBytes = 0;
        shards.forEach(this::scheduleShard);
        ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT, task -> {
            var thread = new Thread(task, "wold-interval-reader");
            thread.setDaemon(true);
            return thread;
        });
        try {
            startRequests(executor, consumer, true);
            deliverRecords(carriedRecords, consumer);
            while (!awaitShards(executor, consumer)) {
                listener.reportProgress(computeResolvedTimestamp(), isReadingBacklog());
            }
        } finally {
            executor.shutdownNow();
            awaitTermination(executor);
        }
        return computeResolvedTimestamp() >= timestamp;
    }

    private void openShards() {
        laterRecords.clear();
        laterBytes = 0;
        shards.clear();
        stream.listRootIds()
                .forEach(id -> shards.add(new Shard(new ShardCursor(stream, id, endTimestamp + 1), endTimestamp)));
    }

    /** Returns whether the interval is complete, and otherwise false after a poll interval. */
    private synchronized boolean awaitShards(ExecutorService executor, Consumer<List<StreamRecord>> consumer)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + POLL_INTERVAL_NANOS;
        startRequests(executor, consumer, true);
        while (failure == null && (activeRequestCount > 0 || !idleShards.isEmpty())) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
        if (failure instanceof RuntimeException exception) {
            throw exception;
        }
        if (failure != null) {
            throw new IllegalStateException("cannot read stream " + stream.arn(), failure);
        }
        return true;
    }

    private synchronized void startRequests(
            ExecutorService executor, Consumer<List<StreamRecord>> consumer, boolean pollsIdleShards) {
        if (pollsIdleShards) {
            dueShards.addAll(idleShards);
            idleShards.clear();
        }
        while (activeRequestCount < THREAD_COUNT && !(dueShards.isEmpty() && busyShards.isEmpty())) {
            Deque<Shard> queue = dueShards.isEmpty() ? busyShards : dueShards;
            int maxCount = dueShards.isEmpty() ? MAX_BUSY_SHARDS_PER_REQUEST : MAX_SHARDS_PER_REQUEST;
            List<Shard> batch = new ArrayList<>();
            while (batch.size() < maxCount && !queue.isEmpty()) {
                batch.add(queue.removeFirst());
            }
            activeRequestCount++;
            executor.execute(() -> runRequest(batch, executor, consumer));
        }
    }

    private void runRequest(List<Shard> batch, ExecutorService executor, Consumer<List<StreamRecord>> consumer) {
        try {
            try (ResponseBudget.Reservation reservation = responseBudget.openReservation()) {
                readPages(batch, reservation, consumer);
            } catch (ResponseBudget.ExceededException e) {
                for (Shard shard : batch) {
                    readLargePage(shard, consumer);
                }
            }
            synchronized (this) {
                activeRequestCount--;
                startRequests(executor, consumer, false);
                notifyAll();
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            synchronized (this) {
                failure = failure == null ? e : failure;
                notifyAll();
            }
        }
    }

    private void readLargePage(Shard shard, Consumer<List<StreamRecord>> consumer) throws InterruptedException {
        largePageLock.lockInterruptibly();
        try {
            readPages(List.of(shard), ResponseBudget.openUnlimited(), consumer);
        } finally {
            largePageLock.unlock();
        }
    }

    private void readPages(
            List<Shard> batch, ResponseBudget.Reservation reservation, Consumer<List<StreamRecord>> consumer)
            throws InterruptedException {
        List<ShardPage> pages = ShardCursor.readPages(
                batch.stream().map(shard -> shard.cursor).toList(),
                Math.min(ShardCursor.MAX_PAGE_LIMIT, MAX_RECORDS_PER_REQUEST / batch.size()),
                reservation);
        for (int index = 0; index < batch.size(); index++) {
            Shard shard = batch.get(index);
            ShardPage page = pages.get(index);
            deliverRecords(page.records(), consumer);
            advanceShard(shard, page, page.nextIterator() == null ? shard.cursor.openChildren() : List.of());
        }
    }

    private void deliverRecords(List<StreamRecord> records, Consumer<List<StreamRecord>> consumer) {
        List<StreamRecord> current = new ArrayList<>();
        List<StreamRecord> later = new ArrayList<>();
        for (StreamRecord record : records) {
            if (record.commitTimestamp > startTimestamp) {
                (record.commitTimestamp <= endTimestamp ? current : later).add(record);
            }
        }
        keepForLater(later);
        consumer.accept(current);
    }

    /** Beyond the limit, the next interval reads them again. */
    private synchronized void keepForLater(List<StreamRecord> records) {
        for (StreamRecord record : records) {
            laterBytes += record.getJson().length;
        }
        if (laterBytes <= maxLaterBytes) {
            laterRecords.addAll(records);
        }
    }

    private synchronized void advanceShard(Shard shard, ShardPage page, List<ShardCursor> children) {
        shard.resolvedTimestamp = Math.max(shard.resolvedTimestamp, page.resolvedTimestamp());
        shard.hasBacklog = page.hasMore() && !page.records().isEmpty();
        shard.isEnded = page.nextIterator() == null;
        scheduleShard(shard);
        if (!children.isEmpty()) {
            shards.remove(shard);
        }
        for (ShardCursor cursor : children) {
            var child = new Shard(cursor, shard.resolvedTimestamp);
            shards.add(child);
            scheduleShard(child);
        }
    }

    private synchronized void scheduleShard(Shard shard) {
        if (!shard.isEnded && shard.resolvedTimestamp < endTimestamp) {
            (shard.hasBacklog ? busyShards : idleShards).add(shard);
        }
    }

    private synchronized long computeResolvedTimestamp() {
        return shards.stream().mapToLong(shard -> shard.resolvedTimestamp).reduce(endTimestamp, Math::min);
    }

    private synchronized boolean isReadingBacklog() {
        long timestamp = computeResolvedTimestamp();
        return shards.stream()
                .filter(shard -> shard.resolvedTimestamp == timestamp)
                .allMatch(shard -> shard.hasBacklog);
    }

    private static void awaitTermination(ExecutorService executor) {
        boolean isInterrupted = Thread.interrupted();
        while (!executor.isTerminated()) {
            try {
                executor.awaitTermination(1, TimeUnit.MINUTES);
            } catch (InterruptedException e) {
                isInterrupted = true;
            }
        }
        if (isInterrupted) {
            Thread.currentThread().interrupt();
        }
    }
}
