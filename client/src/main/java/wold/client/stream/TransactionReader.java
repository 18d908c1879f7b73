package wold.client.stream;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;

/**
 * Delivers the whole transactions of some tables in timestamp order. Background threads read all shards, and a transaction is complete once
 * every shard's resolved timestamp has reached it. One thread at a time may call it. A table is given by its name, or by the ARN of one of its streams.
 */
public final class TransactionReader implements AutoCloseable {
    private static final int THREAD_COUNT = 32;

    /** The limit of GetRecords. */
    private static final int MAX_SHARDS_PER_REQUEST = 16;

    /** A node's loop writes a response at once, so this bounds the delay of its other requests. */
    private static final int MAX_RECORDS_PER_REQUEST = 4_096;

    /** A shard without further records is read again after this time. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Polls start at multiples of it, so that many shards share a request. */
    private static final long POLL_ALIGNMENT_NANOS = POLL_INTERVAL_NANOS / 4;

    /** Over all shards. A shard that holds back the next transaction can exceed its share. */
    private static final int MAX_BUFFERED_RECORD_COUNT = 200_000;

    /** Further records are kept only as ranges. Shards reach it if they cannot pause, as while a vote is pending. */
    private static final int MAX_ENTRY_COUNT = 500_000;

    private static final int BYTES_PER_RECORD = 500;

    // The JSON of undelivered records, of the responses that the threads hold, and of one result of pollTransactions.
    private static final long MAX_BUFFERED_BYTES = 192 << 20;
    private static final long MAX_RESPONSE_BYTES = 64 << 20;
    private static final long MAX_RESULT_BYTES = 16 << 20;

    private static final Comparator<StreamRecord> ORDER = Comparator.<StreamRecord>comparingLong(
                    record -> record.commitTimestamp)
            .thenComparing(record -> record.transactionId);

    /** Where a reader without a saved position starts. */
    public enum Start {
        /** Once all tables had a stream, but no earlier than 30 s after the oldest time within the retention. */
        OLDEST,
        /** One second before the reader is opened. */
        LATEST
    }

    /** The reader's monitor guards the mutable fields. */
    private static final class Shard {
        final ShardCursor cursor;
        final List<RecordBuffer.Entry> records = new ArrayList<>();
        final List<RecordRange> ranges = new ArrayList<>();

        /** The element of {@code ranges} that ends with the last record that was read. */
        @Nullable
        RecordRange openRange;

        /** The JSON of {@code records} and {@code ranges}. */
        long bufferedBytes;

        long resolvedTimestamp = -1;

        /** Whether the last page had records and announced further ones, or the first has yet to arrive. */
        boolean hasBacklog = true;

        /** The {@link System#nanoTime} before the last request that has found no further record. */
        OptionalLong emptyReadNanos = OptionalLong.empty();

        boolean isPaused;
        boolean isEnded;

        Shard(ShardCursor cursor) {
            this.cursor = cursor;
        }
    }

    private record ShardRange(Shard shard, RecordRange range) {}

    /** A shard that no thread is reading.  */
    private record Read(Shard shard, long dueNanos) implements Delayed {
        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }

        @Override
        public int compareTo(Delayed other) {
            return Long.signum(dueNanos - ((Read) other).dueNanos);
        }
    }

    private final ExecutorService executor = createExecutor();
    private final ExecutorService rangeExecutor = createExecutor();
    private final DelayQueue<Read> reads = new DelayQueue<>();

    /** One thread at a time takes reads, so that they share a request. */
    private final Lock batchLock = new ReentrantLock();

    /** One thread at a time reads a page that did not fit into {@link #responseBudget}. */
    private final Lock largePageLock = new ReentrantLock();

    private final ResponseBudget responseBudget = new ResponseBudget(MAX_RESPONSE_BYTES);
    private final RecordBuffer buffer = new RecordBuffer(MAX_BUFFERED_BYTES);
    private final List<Shard> shards = new ArrayList<>();
    private final int pageLimit;
    private final int maxEntryCount;
    private StreamPosition position;

    /** Every transaction through this timestamp was delivered. */
    private long deliveredTimestamp;

    /** The highest install timestamp of the records up to the position. */
    private long maxInstallTimestamp;

    /** The next transaction waits until every shard has resolved this timestamp. */
    private long requiredTimestamp;

    private @Nullable Throwable failure;

    private TransactionReader(List<TableStream> streams, StreamPosition position) {
        this(streams, position, MAX_ENTRY_COUNT);
    }

    TransactionReader(List<TableStream> streams, StreamPosition position, int maxEntryCount) {
        this.position = position;
        this.maxEntryCount = maxEntryCount;
        deliveredTimestamp = position.completeTimestamp();
        maxInstallTimestamp = deliveredTimestamp;
        for (TableStream stream : streams) {
            stream.listRootIds()
                    .forEach(
                            shardId -> shards.add(new Shard(new ShardCursor(stream, shardId, deliveredTimestamp + 1))));
        }
        pageLimit = Math.max(1, Math.min(ShardCursor.MAX_PAGE_LIMIT, MAX_BUFFERED_RECORD_COUNT / shards.size()));
        long nowNanos = System.nanoTime();
        shards.forEach(shard -> reads.add(new Read(shard, nowNanos)));
        for (int index = 0; index < THREAD_COUNT; index++) {
            executor.execute(this::readShards);
        }
    }

    public static TransactionReader openReader(StreamConnection connection, List<String> tables, Start start)
            throws InterruptedException {
        List<TableStream> streams = describeStreams(connection, tables);
        long minTimestamp = start == Start.LATEST
                ? streams.get(0).currentTimestamp() - TimeUnit.SECONDS.toMicros(1)
                : streams.get(0).retainedTimestamp();
        long timestamp = streams.stream().mapToLong(TableStream::startTimestamp).reduce(minTimestamp, Math::max);
        return new TransactionReader(
                streams, new StreamPosition(computeStreamsId(streams), timestamp, StreamPosition.LAST_ID));
    }

    /** Starts with the first transaction whose commit timestamp exceeds {@code timestamp}. */
    public static TransactionReader openReaderAfter(StreamConnection connection, List<String> tables, long timestamp)
            throws InterruptedException {
        List<TableStream> streams = describeStreams(connection, tables);
        return new TransactionReader(
                streams, new StreamPosition(computeStreamsId(streams), timestamp, StreamPosition.LAST_ID));
    }

    /** Continues after {@code position}. */
    public static TransactionReader resumeReader(
            StreamConnection connection, List<String> tables, StreamPosition position) throws InterruptedException {
        List<TableStream> streams = describeStreams(connection, tables);
        // The position can be from before the cluster's account_id was set.
        Stream<String> defaultArns =
                streams.stream().map(stream -> stream.arn().replaceFirst(":[0-9]{12}:table/", ":000000000000:table/"));
        if (!computeStreamsId(streams).equals(position.streamsId())
                && !hashArns(defaultArns).equals(position.streamsId())) {
            throw new IllegalArgumentException("position " + position + " belongs to other streams than "
                    + streams.stream().map(TableStream::arn).toList());
        }
        return new TransactionReader(streams, position);
    }

    /**
     * Returns the next transactions, or none after {@code timeout} or at the end. Throws the SDK's exception if a request has failed for a
     * minute or cannot succeed, such as TrimmedDataAccessException. The reader is then unusable, and its position stays valid.
     */
    public synchronized List<StreamTransaction> pollTransactions(Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            List<StreamTransaction> transactions = takeTransactions();
            if (!transactions.isEmpty() || isEnded()) {
                return transactions;
            }
            if (failure != null) {
                throw convertFailure(failure);
            }
            long remainingNanos = deadlineNanos - System.nanoTime();
            if (remainingNanos <= 0) {
                return transactions;
            }
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
    }

    /** Returns the position after all delivered transactions. It also advances without any. */
    public synchronized StreamPosition getPosition() {
        return position;
    }

    /**
     * Returns whether the position waits only for records that are being read. That can take long if a transaction was
     * installed long after its commit, as after an outage.
     */
    public synchronized boolean isReadingBacklog() {
        List<Shard> awaitedShards = shards.stream()
                .filter(shard -> !shard.isEnded && isAwaited(shard))
                .toList();
        return !awaitedShards.isEmpty() && awaitedShards.stream().allMatch(shard -> shard.hasBacklog);
    }

    /** Returns whether every transaction that was confirmed before {@code nanos}, a {@link System#nanoTime}, was delivered. */
    public synchronized boolean hasDeliveredThrough(long nanos) {
        return shards.stream()
                .allMatch(shard -> shard.records.isEmpty()
                        && shard.ranges.isEmpty()
                        && (shard.isEnded
                                || shard.emptyReadNanos.stream().anyMatch(readNanos -> readNanos - nanos >= 0)));
    }

    /** Returns whether one of the streams is disabled, and all transactions before that were delivered. */
    public synchronized boolean isEnded() {
        return shards.stream().anyMatch(shard -> shard.isEnded && shard.resolvedTimestamp <= deliveredTimestamp);
    }

    @Override
    public void close() {
        executor.shutdownNow();
        rangeExecutor.shutdownNow();
    }

    private List<StreamTransaction> takeTransactions() throws InterruptedException {
        if (computeResolvedTimestamp() <= deliveredTimestamp) {
            return List.of();
        }
        long resolvedTimestamp = computeResolvedTimestamp();
        long lastTimestamp = selectLastTimestamp(limitToInstalledRecords(resolvedTimestamp));
        if (computeLoadedTimestamp() < lastTimestamp) {
            loadRanges(lastTimestamp);
            lastTimestamp =
                    selectLastTimestamp(Math.min(limitToInstalledRecords(resolvedTimestamp), computeLoadedTimestamp()));
        }
        return takeTransactionsThrough(lastTimestamp, resolvedTimestamp);
    }

    private List<StreamTransaction> takeTransactionsThrough(long lastTimestamp, long resolvedTimestamp)
            throws InterruptedException {
        resumeShards();
        if (lastTimestamp <= deliveredTimestamp
                || !buffer.loadEntries(streamEntries(lastTimestamp).toList())) {
            return List.of();
        }
        List<StreamRecord> records = new ArrayList<>();
        for (Shard shard : shards) {
            shard.records.removeIf(entry -> {
                boolean isComplete = entry.getRecord().commitTimestamp <= lastTimestamp;
                if (isComplete) {
                    records.add(entry.getRecord());
                    buffer.removeEntry(entry);
                    shard.bufferedBytes -= entry.jsonLength;
                }
                return isComplete;
            });
        }
        records.sort(ORDER);
        long maxCompleteTimestamp = streamEntries(Long.MAX_VALUE)
                .mapToLong(entry -> entry.getRecord().commitTimestamp - 1)
                .reduce(Math.min(resolvedTimestamp, computeLoadedTimestamp()), Math::min);
        List<StreamTransaction> transactions = new ArrayList<>();
        for (int start = 0, end = 0; start < records.size(); start = end) {
            StreamRecord first = records.get(start);
            while (end < records.size() && ORDER.compare(first, records.get(end)) == 0) {
                maxInstallTimestamp = Math.max(maxInstallTimestamp, records.get(end++).installTimestamp);
            }
            long completeTimestamp = Math.min(
                    maxInstallTimestamp,
                    end < records.size() ? records.get(end).commitTimestamp - 1 : maxCompleteTimestamp);
            transactions.add(new StreamTransaction(
                    new StreamPosition(
                            position.streamsId(), first.commitTimestamp, first.transactionId, completeTimestamp),
                    first.recordCount,
                    List.copyOf(records.subList(start, end))));
        }
        deliveredTimestamp = Math.max(lastTimestamp, Math.min(maxInstallTimestamp, maxCompleteTimestamp));
        position = new StreamPosition(position.streamsId(), deliveredTimestamp, StreamPosition.LAST_ID);
        resumeShards();
        return transactions;
    }

    /**
     * Returns the timestamp through which the transactions' records were also installed by {@code resolvedTimestamp}. Only then
     * is it known whether a position can pass those records. A disabled stream resolves nothing further, so it sets no limit.
     */
    private long limitToInstalledRecords(long resolvedTimestamp) {
        if (shards.stream().anyMatch(shard -> shard.isEnded && shard.resolvedTimestamp == resolvedTimestamp)) {
            return resolvedTimestamp;
        }
        if (maxInstallTimestamp > resolvedTimestamp) {
            requiredTimestamp = maxInstallTimestamp;
            return deliveredTimestamp;
        }
        StreamRecord first = streamEntries(resolvedTimestamp)
                .map(RecordBuffer.Entry::getRecord)
                .filter(record -> record.installTimestamp > resolvedTimestamp)
                .min(ORDER)
                .orElse(null);
        if (first == null) {
            return resolvedTimestamp;
        }
        requiredTimestamp = first.installTimestamp;
        return first.commitTimestamp - 1;
    }

    /** Returns the timestamp through which no range has a record. */
    private long computeLoadedTimestamp() {
        return shards.stream()
                .flatMap(shard -> shard.ranges.stream())
                .mapToLong(range -> range.getMinCommitTimestamp() - 1)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /**
     * Replaces the ranges with the earliest records through {@code maxTimestamp} by entries: about one result, but all that have the
     * earliest commit timestamp. A range that a replica does not have yet stays.
     */
    private void loadRanges(long maxTimestamp) throws InterruptedException {
        List<ShardRange> candidates = shards.stream()
                .flatMap(shard -> shard.ranges.stream()
                        .filter(range -> range.getMinCommitTimestamp() <= maxTimestamp)
                        .map(range -> new ShardRange(shard, range)))
                .sorted(Comparator.comparingLong(candidate -> candidate.range().getMinCommitTimestamp()))
                .toList();
        long firstTimestamp = candidates.get(0).range().getMinCommitTimestamp();
        long byteCount = 0;
        List<ShardRange> batch = new ArrayList<>();
        for (ShardRange candidate : candidates) {
            if (byteCount >= MAX_RESULT_BYTES && candidate.range().getMinCommitTimestamp() > firstTimestamp) {
                break;
            }
            batch.add(candidate);
            byteCount += candidate.range().getJsonBytes();
            if (batch.size() == THREAD_COUNT || byteCount >= MAX_RESULT_BYTES) {
                loadBatch(batch);
                batch.clear();
            }
        }
        loadBatch(batch);
    }

    /** Fetches the ranges concurrently, since each takes round trips between sites. */
    private void loadBatch(List<ShardRange> batch) throws InterruptedException {
        List<Future<Optional<List<StreamRecord>>>> results = rangeExecutor.invokeAll(batch.stream()
                .<Callable<Optional<List<StreamRecord>>>>map(candidate -> candidate.range()::fetchRecords)
                .toList());
        for (int index = 0; index < batch.size(); index++) {
            Shard shard = batch.get(index).shard();
            RecordRange range = batch.get(index).range();
            try {
                results.get(index).get().ifPresent(records -> {
                    records.forEach(record -> shard.records.add(buffer.addRecord(range.source, record)));
                    shard.ranges.remove(range);
                    if (range.equals(shard.openRange)) {
                        shard.openRange = null;
                    }
                });
            } catch (ExecutionException e) {
                throw convertFailure(Objects.requireNonNullElse(e.getCause(), e));
            }
        }
    }

    private void resumeShards() {
        List<Read> resumedReads = new ArrayList<>();
        for (Shard shard : shards) {
            if (shard.isPaused && !mustPause(shard)) {
                shard.isPaused = false;
                resumedReads.add(new Read(shard, System.nanoTime()));
            }
        }
        reads.addAll(resumedReads);
    }

    /** Returns the highest timestamp up to {@code resolvedTimestamp} through which the records fit into one result, but at least that of the first record. */
    private long selectLastTimestamp(long resolvedTimestamp) {
        long byteCount = 0;
        for (RecordBuffer.Entry entry : streamEntries(resolvedTimestamp)
                .sorted(Comparator.comparingLong(other -> other.getRecord().commitTimestamp))
                .toList()) {
            byteCount += entry.jsonLength;
            if (byteCount >= MAX_RESULT_BYTES) {
                return entry.getRecord().commitTimestamp;
            }
        }
        return resolvedTimestamp;
    }

    private Stream<RecordBuffer.Entry> streamEntries(long maxTimestamp) {
        return shards.stream()
                .flatMap(shard -> shard.records.stream())
                .filter(entry -> entry.getRecord().commitTimestamp <= maxTimestamp);
    }

    private long computeResolvedTimestamp() {
        return shards.stream().mapToLong(shard -> shard.resolvedTimestamp).min().orElseThrow();
    }

    private boolean mustPause(Shard shard) {
        return shard.bufferedBytes >= (long) pageLimit * BYTES_PER_RECORD && !isAwaited(shard);
    }

    /** Returns whether the next transaction needs a further page of {@code shard}. */
    private boolean isAwaited(Shard shard) {
        return shard.resolvedTimestamp <= deliveredTimestamp || shard.resolvedTimestamp < requiredTimestamp;
    }

    private void readShards() {
        try {
            while (true) {
                List<Shard> batch = takeDueShards();
                try (ResponseBudget.Reservation reservation = responseBudget.openReservation()) {
                    readBatch(batch, reservation);
                } catch (ResponseBudget.ExceededException e) {
                    for (Shard shard : batch) {
                        readLargePage(shard);
                    }
                }
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            recordFailure(e);
        }
    }

    private void readLargePage(Shard shard) throws InterruptedException {
        largePageLock.lockInterruptibly();
        try {
            readBatch(List.of(shard), ResponseBudget.openUnlimited());
        } finally {
            largePageLock.unlock();
        }
    }

    private void readBatch(List<Shard> batch, ResponseBudget.Reservation reservation) throws InterruptedException {
        long startNanos = System.nanoTime();
        List<ShardPage> pages = ShardCursor.readPages(
                batch.stream().map(shard -> shard.cursor).toList(),
                Math.min(pageLimit, MAX_RECORDS_PER_REQUEST / batch.size()),
                reservation);
        List<List<ShardCursor>> children = new ArrayList<>();
        for (int index = 0; index < batch.size(); index++) {
            children.add(
                    pages.get(index).nextIterator() == null
                            ? batch.get(index).cursor.openChildren()
                            : List.of());
        }
        addPages(batch, pages, children, startNanos);
    }

    private List<Shard> takeDueShards() throws InterruptedException {
        batchLock.lockInterruptibly();
        try {
            List<Read> due = new ArrayList<>(List.of(reads.take()));
            // The monitor is held while the reads of one response are added.
            synchronized (this) {
                reads.drainTo(due, MAX_SHARDS_PER_REQUEST - 1);
            }
            return due.stream().map(Read::shard).toList();
        } finally {
            batchLock.unlock();
        }
    }

    private synchronized void addPages(
            List<Shard> batch, List<ShardPage> pages, List<List<ShardCursor>> children, long startNanos) {
        for (int index = 0; index < batch.size(); index++) {
            addPage(batch.get(index), pages.get(index), children.get(index), startNanos);
        }
        if (isEnded() || computeResolvedTimestamp() > deliveredTimestamp) {
            notifyAll();
        }
    }

    private void addPage(Shard shard, ShardPage page, List<ShardCursor> children, long startNanos) {
        for (StreamRecord record : page.records()) {
            if (position.precedesRecord(record)) {
                addRecord(shard, record);
            } else {
                shard.openRange = null;
                maxInstallTimestamp = Math.max(maxInstallTimestamp, record.installTimestamp);
            }
        }
        shard.resolvedTimestamp = Math.max(shard.resolvedTimestamp, page.resolvedTimestamp());
        if (!children.isEmpty()) {
            replaceShard(shard, children);
            return;
        }
        shard.hasBacklog = page.hasMore() && !page.records().isEmpty();
        if (page.records().isEmpty() && !page.hasMore()) {
            shard.emptyReadNanos = OptionalLong.of(startNanos);
        }
        shard.isEnded = page.nextIterator() == null;
        shard.isPaused = !shard.isEnded && mustPause(shard);
        if (!shard.isEnded && !shard.isPaused) {

            reads.add(new Read(
                    shard,
                    page.hasMore()
                            ? startNanos
                            : startNanos + POLL_INTERVAL_NANOS - Math.floorMod(startNanos, POLL_ALIGNMENT_NANOS)));
        }
    }

    private void addRecord(Shard shard, StreamRecord record) {
        shard.bufferedBytes += record.getJson().length;
        if (buffer.getEntryCount() < maxEntryCount) {
            shard.records.add(buffer.addRecord(shard.cursor, record));
            shard.openRange = null;
            return;
        }
        RecordRange range = shard.openRange;
        if (range == null || range.isFull(pageLimit)) {
            range = new RecordRange(shard.cursor, record);
            shard.ranges.add(range);
            shard.openRange = range;
        }
        range.addRecord(record);
    }

    private void replaceShard(Shard parent, List<ShardCursor> children) {
        shards.remove(parent);
        for (ShardCursor cursor : children) {
            var child = new Shard(cursor);
            child.resolvedTimestamp = parent.resolvedTimestamp;
            shards.add(child);
            reads.add(new Read(child, System.nanoTime()));
        }
        Shard lastChild = shards.get(shards.size() - 1);
        lastChild.records.addAll(parent.records);
        lastChild.ranges.addAll(parent.ranges);
        lastChild.bufferedBytes = parent.bufferedBytes;
    }

    private synchronized void recordFailure(Throwable cause) {
        failure = failure == null ? cause : failure;
        notifyAll();
    }

    private static SdkException convertFailure(Throwable cause) {
        return cause instanceof SdkException error
                ? error
                : SdkClientException.create("cannot read a stream: " + cause, cause);
    }

    private static List<TableStream> describeStreams(StreamConnection connection, List<String> tables)
            throws InterruptedException {
        Map<String, TableStream> streamByArn = new TreeMap<>();
        for (String table : tables) {
            TableStream stream = TableStream.describeStream(connection, table);
            // A position's id needs one account, although the nodes can differ in account_id.
            stream = stream.copyWithAccountOf(
                    streamByArn.values().stream().findFirst().orElse(stream));
            streamByArn.put(stream.arn(), stream);
        }
        if (streamByArn.isEmpty()) {
            throw new IllegalArgumentException("tables is empty");
        }
        return List.copyOf(streamByArn.values());
    }

    private static UUID computeStreamsId(List<TableStream> streams) {
        return hashArns(streams.stream().map(TableStream::arn));
    }

    private static UUID hashArns(Stream<String> arns) {
        return UUID.nameUUIDFromBytes(arns.collect(Collectors.joining(" ")).getBytes(StandardCharsets.UTF_8));
    }

    private static ExecutorService createExecutor() {
        return Executors.newFixedThreadPool(THREAD_COUNT, task -> {
            var thread = new Thread(task, "wold-stream-reader");
            thread.setDaemon(true);
            return thread;
        });
    }
}
