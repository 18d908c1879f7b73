package wold.catalog;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.HashRange;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.ShardRanges;
import wold.item.TableDefinition;
import wold.item.Value;
import wold.item.ValueType;
import wold.metadata.distribution.ControlContext;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.time.RetentionPolicy;
import wold.transaction.client.Database;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

/**
 * Deletes expired items of the shards that this loop leads. A delete is an ordinary write, conditional on the expiry
 * time that was scanned, so it loses against a mark or a newer value; the next pass retries whatever failed.
 */
public final class ItemExpiry {
    private static final int MAX_CONCURRENT_PAGES = 8;
    private static final int PAGE_ROWS = 128;

    /** What the read of a page costs, in rows, even if it is empty. */
    private static final int PAGE_OVERHEAD_ROWS = 8;

    /** Each expired item lets a lightly loaded loop read this many further rows at a multiple of the configured rate. */
    private static final int FAST_ROWS_PER_EXPIRED_ITEM = 10_000;

    private static final int MAX_FAST_ROWS = 10 * FAST_ROWS_PER_EXPIRED_ITEM;
    private static final int FAST_RATE_FACTOR = 10;
    private static final int FAST_PAGE_FACTOR = 4;

    /** A conflict reserves a retry slot, without which the marks of continuous condition checks reject every delete. */
    private static final int MAX_CONFLICT_RETRIES = 3;

    /** Older times are interpreted as values in another unit, and never expire. */
    private static final long MAX_AGE_SECONDS = DAYS.toSeconds(5 * 365 + 1);

    /** One pass over a table's rows in a shard. {@code ranges} are those that it has not read yet, in that order. */
    private record Scan(
            String tableName, int tableId, String attribute, int shard, long passNumber, ArrayDeque<KeyRange> ranges) {
        ScanId getId() {
            return new ScanId(tableId, shard);
        }
    }

    record ScanId(int tableId, int shard) {}

    private record ExpiryWrite(Row row, Operation operation, boolean isDelete) {}

    private final ControlContext context;
    private final SiteClocks siteClocks;
    private final Database database;
    private final ExpressionCompiler compiler;
    private final IntPredicate isLeader;
    private final BooleanSupplier isLightlyLoaded;
    private final BooleanSupplier isClusterTimeSynchronized;
    private final ArrayDeque<Scan> scans = new ArrayDeque<>();

    /** A pass over a large table takes hours, and must not delay the next pass over another table or shard. */
    private final Set<ScanId> unfinishedScanIds = new HashSet<>();

    private final RefusedStamps refusedStamps = new RefusedStamps();

    private int activePageCount;
    private long passNumber;
    private long nextPassNanos;
    private long nextPageNanos;
    private long deletedCount;
    private int fastRowCount;
    private int nextPageRowCount = PAGE_ROWS;

    public ItemExpiry(
            ControlContext context,
            SiteClocks siteClocks,
            Database database,
            ExpressionCompiler compiler,
            IntPredicate isLeader,
            BooleanSupplier isLightlyLoaded,
            BooleanSupplier isClusterTimeSynchronized) {
        this.context = context;
        this.siteClocks = siteClocks;
        this.database = database;
        this.compiler = compiler;
        this.isLeader = isLeader;
        this.isLightlyLoaded = isLightlyLoaded;
        this.isClusterTimeSynchronized = isClusterTimeSynchronized;
    }

    public long getDeletedCount() {
        return deletedCount;
    }

    public void tick() {
        long nowNanos = context.getNanos();
        if (nowNanos >= nextPassNanos) {
            nextPassNanos = nowNanos + context.settings().expiryPassIntervalNanos();
            passNumber++;
            context.getMap().tables().values().forEach(this::enqueueScans);
            refusedStamps.retainScans(unfinishedScanIds);
        }
        while (!scans.isEmpty() && activePageCount < MAX_CONCURRENT_PAGES && nowNanos >= nextPageNanos) {
            Scan scan = scans.remove();
            if (findEnabledTable(scan) != null && isLeader.test(scan.shard())) {
                activePageCount++;
                database.readRange(
                        scan.ranges().element(), false, nextPageRowCount, result -> handlePage(scan, result));
            } else {
                endScan(scan);
            }
        }
    }

    private void enqueueScans(TableDefinition table) {
        String attribute = table.timeToLiveAttribute();
        ShardRanges shardRanges = context.getTopology().getRanges();
        for (int shard = 0; attribute != null && shard < shardRanges.getGroupCount(); shard++) {
            if (shardRanges.isDataShard(shard)
                    && isLeader.test(shard)
                    && unfinishedScanIds.add(new ScanId(table.id(), shard))) {
                // A leader change or a refused page ends a pass. With a fixed start, a large shard's last rows might
                // never be read.
                HashRange hashes = shardRanges.getRange(shard);
                long startHash = context.loop().random().nextLong(hashes.start(), hashes.end());
                List<KeyRange> ranges = Stream.of(
                                new HashRange(startHash, hashes.end()), new HashRange(hashes.start(), startHash))
                        .filter(part -> part.start() < part.end())
                        .map(part -> part.createKeyRange(table.id()))
                        .toList();
                scans.add(new Scan(table.name(), table.id(), attribute, shard, passNumber, new ArrayDeque<>(ranges)));
            }
        }
    }

    private void endScan(Scan scan) {
        unfinishedScanIds.remove(scan.getId());
    }

    /** Returns the current definition, since a shard rejects a write that lacks an index added during the pass. */
    private @Nullable TableDefinition findEnabledTable(Scan scan) {
        TableDefinition table = context.getMap().tables().get(scan.tableName());
        return table != null
                        && table.id() == scan.tableId()
                        && table.isActive()
                        && scan.attribute().equals(table.timeToLiveAttribute())
                ? table
                : null;
    }

    private void handlePage(Scan scan, Result result) {
        TableDefinition table = findEnabledTable(scan);
        if (!(result instanceof Result.Page page) || table == null) {
            activePageCount--;
            endScan(scan);
            return;
        }
        List<ExpiryWrite> writes = createWrites(table, scan.attribute(), page.rows());
        // Only unexpired rows are throttled, so a backlog of expired items is deleted as fast as the window allows.
        int chargedRowCount = PAGE_OVERHEAD_ROWS + page.rows().size() - writes.size();
        fastRowCount = Math.clamp(
                fastRowCount + (long) writes.size() * FAST_ROWS_PER_EXPIRED_ITEM - chargedRowCount, 0, MAX_FAST_ROWS);
        int rateFactor = fastRowCount > 0 && isLightlyLoaded.getAsBoolean() ? FAST_RATE_FACTOR : 1;
        // Each page takes a round trip, so a fast scan needs larger ones. They must not raise the number of concurrent
        // deletes.
        nextPageRowCount = PAGE_ROWS
                * (rateFactor > 1
                                && FAST_PAGE_FACTOR * writes.size()
                                        < page.rows().size()
                        ? FAST_PAGE_FACTOR
                        : 1);
        nextPageNanos = Math.max(nextPageNanos, context.getNanos())
                + SECONDS.toNanos(chargedRowCount) / context.settings().expiryRowsPerSecond() / rateFactor;
        if (writes.isEmpty()) {
            finishPage(scan, page);
        }
        int[] remainingCount = {writes.size()};
        for (ExpiryWrite write : writes) {
            sendWrite(scan, write, MAX_CONFLICT_RETRIES, () -> {
                if (--remainingCount[0] == 0) {
                    finishPage(scan, page);
                }
            });
        }
    }

    /** The scan's table must be enabled in the current map. An item is deleted if its stamp was refused for its whole retention. */
    private void sendWrite(Scan scan, ExpiryWrite write, int remainingRetryCount, Runnable onFinished) {
        long mapVersion = context.getMap().version();
        database.bindMapVersion(() -> mapVersion).writeItem(null, write.operation(), result -> {
            deletedCount += write.isDelete() && result instanceof Result.Written ? 1 : 0;
            TableDefinition table = findEnabledTable(scan);
            if (write.isDelete() || table == null || !isRefusal(result)) {
                // A write that timed out may have applied, and an identical item can follow.
                refusedStamps.removeStamp(write.row());
            } else if (refusedStamps.recordRefusal(
                            scan.getId(), scan.passNumber(), write.row(), database.getClusterMillis())
                    >= RetentionPolicy.IDEMPOTENCY_ITEM_RETENTION.toMillis()) {
                var schema = new KeySchema(table);
                byte[] item = write.row().value();
                WriteAction delete = createDelete(
                        schema.extractKeyAttributes(item),
                        scan.attribute(),
                        Objects.requireNonNull(Value.wrap(item).findMember(scan.attribute())));
                sendWrite(scan, compileWrite(schema, write.row(), delete), 0, onFinished);
                return;
            }
            // The retry of an idempotency item's write could meet a newer item with the same values.
            if (remainingRetryCount > 0
                    && table != null
                    && result instanceof Result.Cancelled cancelled
                    && cancelled.hasConflict()
                    && !IdempotencyRetention.isIdempotencyItem(
                            Value.wrap(write.row().value()), table)) {
                context.scheduleOnce(MILLISECONDS.toNanos(Math.max(1, cancelled.retryAfterMillis())), () -> {
                    if (findEnabledTable(scan) == null) {
                        onFinished.run();
                    } else {
                        sendWrite(scan, write, remainingRetryCount - 1, onFinished);
                    }
                });
                return;
            }
            onFinished.run();
        });
    }

    private static boolean isRefusal(Result result) {
        return result instanceof Result.Refused
                || (result instanceof Result.Cancelled cancelled && cancelled.hasCode(Reason.Code.INVALID));
    }

    private ExpiryWrite compileWrite(KeySchema schema, Row row, WriteAction action) {
        return new ExpiryWrite(
                row, Operation.bind(schema, row.key(), compiler.compileWrite(schema, action)), action.isDelete());
    }

    private List<ExpiryWrite> createWrites(TableDefinition table, String attribute, List<Row> rows) {
        long[] wallSecondsBySite = siteClocks.listWallSeconds();
        KeySchema schema = new KeySchema(table);
        List<ExpiryWrite> writes = new ArrayList<>();
        for (Row row : rows) {
            Value item = Value.wrap(row.value());
            Value time = item.findMember(attribute);
            if (time == null || time.getType() != ValueType.N) {
                continue;
            }
            if (isExpired(time.getDecimal(), wallSecondsBySite)) {
                WriteAction action = createAction(schema, attribute, row, time);
                if (action != null) {
                    writes.add(compileWrite(schema, row, action));
                }
            }
        }
        return writes;
    }

    /** Returns the delete of an expired item, the update that stamps it, or null if it must stay unchanged. */
    private @Nullable WriteAction createAction(KeySchema schema, String attribute, Row row, Value expiryTime) {
        TableDefinition table = schema.getTable();
        Value item = Value.wrap(row.value());
        byte[] keyAttributes = schema.extractKeyAttributes(row.value());
        if (!IdempotencyRetention.isIdempotencyItem(item, table)) {
            return createDelete(keyAttributes, attribute, expiryTime);
        }
        if (!isClusterTimeSynchronized.getAsBoolean()) {
            return null;
        }
        long clusterMillis = database.getClusterMillis();
        Value stamp = item.findMember(IdempotencyRetention.STAMP_ATTRIBUTE);
        OptionalLong ageMillis = IdempotencyRetention.computeStampAgeMillis(stamp, table, clusterMillis);
        byte[] names = Items.encode(Map.of("#expiry", attribute, "#stamp", IdempotencyRetention.STAMP_ATTRIBUTE));
        long retentionMillis = RetentionPolicy.IDEMPOTENCY_ITEM_RETENTION.toMillis();
        if (stamp == null || ageMillis.isEmpty()) {
            return WriteAction.createUpdate(keyAttributes)
                    .setUpdate("SET #stamp = :stamp")
                    .setCondition("#expiry = :scanned")
                    .setNames(names)
                    .setValues(Items.encode(Map.of(
                            ":scanned", expiryTime, ":stamp", IdempotencyRetention.createStamp(table, clusterMillis))));
        }
        if (ageMillis.getAsLong() < retentionMillis) {
            return null;
        }
        return WriteAction.createDelete(keyAttributes)
                .markExpiry()
                .setCondition("#expiry = :scanned AND #stamp = :stamp")
                .setNames(names)
                .setValues(Items.encode(Map.of(":scanned", expiryTime, ":stamp", stamp)));
    }

    private static WriteAction createDelete(byte[] keyAttributes, String attribute, Value expiryTime) {
        return WriteAction.createDelete(keyAttributes)
                .markExpiry()
                .setCondition("#expiry = :scanned")
                .setNames(Items.encode(Map.of("#expiry", attribute)))
                .setValues(Items.encode(Map.of(":scanned", expiryTime)));
    }

    /** Two sites must agree, so that one wrong wall clock deletes nothing. */
    private static boolean isExpired(BigDecimal expirySeconds, long[] wallSecondsBySite) {
        return Arrays.stream(wallSecondsBySite)
                        .filter(nowSeconds -> expirySeconds.compareTo(BigDecimal.valueOf(nowSeconds)) < 0
                                && expirySeconds.compareTo(BigDecimal.valueOf(nowSeconds - MAX_AGE_SECONDS)) >= 0)
                        .count()
                >= 2;
    }

    private void finishPage(Scan scan, Result.Page page) {
        activePageCount--;
        KeyRange range = scan.ranges().remove();
        if (!page.exhausted()) {
            scan.ranges().addFirst(new KeyRange(page.getNextKey(), range.end()));
        }
        if (scan.ranges().isEmpty()) {
            refusedStamps.finishPass(scan.getId(), scan.passNumber());
            endScan(scan);
        } else {
            scans.add(scan);
        }
    }
}
