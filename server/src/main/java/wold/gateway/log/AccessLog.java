package wold.gateway.log;

import java.io.ByteArrayOutputStream;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;
import wold.time.Clock;

/** Formats the access log of one loop as JSON lines, and passes them on in batches. It never blocks. */
public final class AccessLog {
    public static final int MAX_DENIALS_PER_SECOND = 100;

    private static final int BATCH_BYTES = 64 << 10;
    private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
            .rootValueSeparator((String) null)
            .build();
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(3).toFormatter();

    private static final SerializedString REQUEST_ID = new SerializedString("request_id");
    private static final SerializedString CLIENT = new SerializedString("client");
    private static final SerializedString STATUS = new SerializedString("status");
    private static final SerializedString OUTCOME = new SerializedString("outcome");
    private static final SerializedString DURATION_US = new SerializedString("duration_us");
    private static final SerializedString DROPPED_LINES = new SerializedString("dropped_lines");
    private static final SerializedString GAP = new SerializedString("gap");
    private static final SerializedString TIME = new SerializedString("time");
    private static final SerializedString KEY = new SerializedString("key");
    private static final SerializedString OPERATION = new SerializedString("operation");
    private static final SerializedString TOKEN = new SerializedString("token");
    private static final SerializedString TABLES = new SerializedString("tables");

    private final Clock clock;
    private final Sink sink;
    private final PendingLineCounter pendingLines;
    private final ByteArrayOutputStream batch = new ByteArrayOutputStream();
    private final JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), batch);
    private final int[] denialCounts = new int[Denial.values().length];
    private final AtomicLong droppedTotal = new AtomicLong();
    private final AtomicLong unreportedDropCount = new AtomicLong();
    private final AtomicBoolean hasUnreportedGap = new AtomicBoolean();
    private final AtomicInteger submittedLineCount = new AtomicInteger();
    private int batchLineCount;
    private long batchStartNanos;
    private long secondStartNanos;
    private long timeMillis = Long.MIN_VALUE;
    private String timeText = "";

    /** Each has its own rate limit, so that anonymous requests cannot hide the denials of a valid key. */
    public enum Denial {
        UNAUTHENTICATED,
        UNAUTHORIZED
    }

    /** The destination of a node's lines. */
    public interface Sink {
        /** Must not block. Calls {@code callback} once, from any thread. */
        void writeLines(byte[] lines, WriteCallback callback);
    }

    public interface WriteCallback {
        /** {@code isStored} means that the lines survive a power loss. */
        void completeWrite(boolean isStored);
    }

    public AccessLog(Clock clock, Sink sink, PendingLineCounter pendingLines) {
        this.pendingLines = pendingLines;
        countDrops(pendingLines.takeInheritedCount());
        hasUnreportedGap.set(pendingLines.takeInheritedGap());
        this.clock = clock;
        this.sink = sink;
        batchStartNanos = clock.getNanos();
        secondStartNanos = batchStartNanos;
    }

    public AccessRecord createRecord() {
        return new AccessRecord(pendingLines);
    }

    /** Returns whether the answered request of {@code record} needs {@link #writeLine}. */
    public boolean admitRecord(AccessRecord record, @Nullable Denial denial) {
        if (denial != null) {
            record.enableLogging();
        }
        return record.finishRecord() && (denial == null || tryAdmitDenial(denial));
    }

    /** Returns whether the rate limit permits a line, and otherwise counts that line as dropped. */
    private boolean tryAdmitDenial(Denial denial) {
        if (denialCounts[denial.ordinal()] == MAX_DENIALS_PER_SECOND) {
            countDrops(1);
            return false;
        }
        denialCounts[denial.ordinal()]++;
        return true;
    }

    public void writeLine(
            AccessRecord record,
            long requestId,
            String clientAddress,
            int status,
            String outcome,
            long durationMicros) {
        beginLine();
        json.writeName(REQUEST_ID).writeString(HexFormat.of().toHexDigits(requestId));
        json.writeName(CLIENT).writeString(clientAddress);
        writeIfPresent(KEY, record.accessKeyId);
        writeIfPresent(OPERATION, record.operation);
        json.writeName(TABLES).writeStartArray();
        for (String name : record.tableNames) {
            json.writeString(name);
        }
        json.writeEndArray();
        writeIfPresent(TOKEN, record.token);
        json.writeName(STATUS).writeNumber(status);
        json.writeName(OUTCOME).writeString(outcome);
        json.writeName(DURATION_US).writeNumber(durationMicros);
        json.writeEndObject().writeRaw('\n');
        batchLineCount++;
        if (batch.size() >= BATCH_BYTES) {
            flushBatch(0, false);
        }
    }

    /** Call it every few milliseconds. */
    public void tick() {
        long nowNanos = clock.getNanos();
        if (nowNanos - secondStartNanos >= TimeUnit.SECONDS.toNanos(1)) {
            secondStartNanos = nowNanos;
            Arrays.fill(denialCounts, 0);
            reportDrops();
        }
        if (batchLineCount > 0 && nowNanos - batchStartNanos >= BATCH_NANOS) {
            flushBatch(0, false);
        }
    }

    /** Returns the number of lines that the sink has neither stored nor refused. */
    public int countUnfinishedLines() {
        return batchLineCount + submittedLineCount.get();
    }

    public long getDroppedTotal() {
        return droppedTotal.get();
    }

    private void reportDrops() {
        long dropCount = unreportedDropCount.getAndSet(0);
        boolean hasGap = hasUnreportedGap.getAndSet(false);
        if (dropCount > 0 || hasGap) {
            beginLine();
            json.writeName(DROPPED_LINES).writeNumber(dropCount);
            if (hasGap) {
                json.writeName(GAP).writeBoolean(true);
            }
            json.writeEndObject().writeRaw('\n');
            flushBatch(dropCount, hasGap);
        }
    }

    private void flushBatch(long reportedDropCount, boolean reportsGap) {
        json.flush();
        int lineCount = batchLineCount;
        submittedLineCount.addAndGet(lineCount);
        sink.writeLines(batch.toByteArray(), isStored -> {
            if (isStored) {
                pendingLines.addLines(-lineCount - reportedDropCount);
                if (reportsGap) {
                    pendingLines.recordGapReport();
                }
            } else {
                countDrops(lineCount);
                unreportedDropCount.addAndGet(reportedDropCount);
                hasUnreportedGap.compareAndSet(false, reportsGap);
            }
            submittedLineCount.addAndGet(-lineCount);
        });
        batch.reset();
        batchLineCount = 0;
        batchStartNanos = clock.getNanos();
    }

    private void countDrops(long lineCount) {
        droppedTotal.addAndGet(lineCount);
        unreportedDropCount.addAndGet(lineCount);
    }

    private void beginLine() {
        long wallMillis = clock.getWallMillis();
        if (wallMillis != timeMillis) {
            timeMillis = wallMillis;
            timeText = TIME_FORMAT.format(Instant.ofEpochMilli(wallMillis));
        }
        json.writeStartObject().writeName(TIME).writeString(timeText);
    }

    private void writeIfPresent(SerializedString name, @Nullable String value) {
        if (value != null) {
            json.writeName(name).writeString(value);
        }
    }
}
