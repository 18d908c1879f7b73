package wold.trace;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The latest spans, in slots of one cache line. An addition leaves no object for the garbage collector to copy. */
final class SpanRing {
    private static final int SLOT_BYTES = 64;
    private static final int END_OFFSET = Long.BYTES;
    private static final int ROLE_OFFSET = 2 * Long.BYTES;
    private static final int INITIAL_CAPACITY = 16;
    private static final Span.Status[] STATUSES = Span.Status.values();

    private static final byte GATEWAY = 0;
    private static final byte COORDINATOR = 1;
    private static final byte PARTICIPANT = 2;

    private final int maxCapacity;
    private ByteBuffer slots = ByteBuffer.allocate(INITIAL_CAPACITY * SLOT_BYTES);
    private @Nullable Rejection[] rejections = new Rejection[INITIAL_CAPACITY];
    private long addedCount;

    /** {@code maxCapacity} is a power of two. The ring grows to it with its use. */
    SpanRing(int maxCapacity) {
        this.maxCapacity = maxCapacity;
    }

    void addSpan(long traceId, long endNanos, Span.Gateway span, @Nullable Rejection rejection) {
        int slot = beginSlot(traceId, endNanos, GATEWAY);
        slots.put((byte) span.status().ordinal())
                .putLong(span.requestId())
                .putInt(span.coordinatorId())
                .putInt(span.sendCount())
                .putInt(span.firstSendMicros())
                .putInt(span.lastSendMicros())
                .putInt(span.noticeMicros())
                .putInt(span.totalMicros());
        rejections[slot] = rejection;
    }

    void addSpan(long traceId, long endNanos, Span.Coordinator span) {
        var _ = beginSlot(traceId, endNanos, COORDINATOR);
        slots.put((byte) span.status().ordinal())
                .putInt(span.gatewayId())
                .putLong(span.requestId())
                .putShort((short) span.sendCount())
                .putLong(span.attemptId())
                .putInt(span.lastVoteShard())
                .putInt(span.startMicros())
                .putInt(span.lastRoundMicros())
                .putInt(span.noticeMicros())
                .putInt(span.totalMicros());
    }

    void addSpan(long endNanos, Span.Participant span) {
        var _ = beginSlot(span.attemptId(), endNanos, PARTICIPANT);
        slots.putInt(span.shard())
                .putInt(span.appendMicros())
                .putInt(span.syncMicros())
                .putInt(span.totalMicros());
    }

    /** Returns the spans whose id matches and that ended at most {@code maxAgeNanos} ago, oldest first. */
    List<RecordedSpan> listSpans(
            LongPredicate matchesTraceId, LongPredicate matchesAttemptId, long nowNanos, long maxAgeNanos) {
        List<RecordedSpan> spans = new ArrayList<>();
        for (long count = Math.max(0, addedCount - rejections.length); count < addedCount; count++) {
            int slot = (int) (count & (rejections.length - 1));
            long ageNanos = nowNanos - slots.getLong(slot * SLOT_BYTES + END_OFFSET);
            LongPredicate matchesId =
                    slots.get(slot * SLOT_BYTES + ROLE_OFFSET) == PARTICIPANT ? matchesAttemptId : matchesTraceId;
            if (ageNanos <= maxAgeNanos && matchesId.test(slots.getLong(slot * SLOT_BYTES))) {
                spans.add(new RecordedSpan(ageNanos / 1_000_000, readSlot(slot), rejections[slot]));
            }
        }
        return spans;
    }

    private int beginSlot(long traceId, long endNanos, byte role) {
        if (addedCount == rejections.length && addedCount < maxCapacity) {
            rejections = Arrays.copyOf(rejections, 2 * rejections.length);
            slots = ByteBuffer.wrap(Arrays.copyOf(slots.array(), rejections.length * SLOT_BYTES));
        }
        int slot = (int) (addedCount++ & (rejections.length - 1));
        slots.position(slot * SLOT_BYTES).putLong(traceId).putLong(endNanos).put(role);
        return slot;
    }

    private Span readSlot(int slot) {
        long traceId = slots.getLong(slot * SLOT_BYTES);
        byte role = slots.position(slot * SLOT_BYTES + ROLE_OFFSET).get();
        if (role == PARTICIPANT) {
            return new Span.Participant(traceId, slots.getInt(), slots.getInt(), slots.getInt(), slots.getInt());
        }
        Span.Status status = STATUSES[slots.get()];
        return role == GATEWAY
                ? new Span.Gateway(
                        slots.getLong(),
                        status,
                        slots.getInt(),
                        slots.getInt(),
                        slots.getInt(),
                        slots.getInt(),
                        slots.getInt(),
                        slots.getInt())
                : new Span.Coordinator(
                        slots.getInt(),
                        slots.getLong(),
                        slots.getShort(),
                        slots.getLong(),
                        status,
                        slots.getInt(),
                        slots.getInt(),
                        slots.getInt(),
                        slots.getInt(),
                        slots.getInt());
    }
}
