package wold.transaction.changelog;

import java.util.ArrayList;
import java.util.List;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.transaction.protocol.FieldCodec;

/**
 * An upper bound of the wall times of one replica's records of a stream, as a function of their positions. It holds whatever the
 * leaders' clocks did. The constants only determine how tight it is. It can lack the records from before cluster version 5.
 */
public final class WallTimeIndex {
    private static final int MAX_SEGMENT_COUNT = 32;
    private static final long TOLERANCE_MILLIS = 100;

    /** A delayed install lowers the offset of a single record, so only a segment of this age ends for a lower offset. */
    private static final long MIN_SEGMENT_MICROS = 1_000_000;

    /** The records after {@code start}, through the next segment's. No wall time exceeds its position's timestamp by more than {@code maxOffsetMillis}. */
    private record Segment(RecordPosition start, long maxOffsetMillis) {}

    private final List<Segment> segments = new ArrayList<>();

    /** Returns {@code position}, or a later one through which all records after it have a wall time below {@code wallMillis}. */
    public RecordPosition skipEarlierRecords(RecordPosition position, long wallMillis) {
        RecordPosition result = position;
        for (int index = 0;
                index < segments.size() && !segments.get(index).start.isAfter(result);
                index++) {
            long minTimestamp = (wallMillis - segments.get(index).maxOffsetMillis) * 1_000;
            RecordPosition end = index + 1 < segments.size() ? segments.get(index + 1).start : RecordPosition.END;
            result = result.max(new RecordPosition(minTimestamp, 0).min(end));
        }
        return result;
    }

    /** Adds the record that follows {@code previous}, and whose position has {@code timestamp}. */
    void addRecord(RecordPosition previous, long timestamp, long wallMillis) {
        long offsetMillis = wallMillis - timestamp / 1_000;
        if (!segments.isEmpty()) {
            Segment last = segments.getLast();
            if (offsetMillis <= last.maxOffsetMillis
                    && (offsetMillis >= last.maxOffsetMillis - 2 * TOLERANCE_MILLIS
                            || timestamp - last.start.timestamp() < MIN_SEGMENT_MICROS)) {
                return;
            }
        }
        if (segments.size() == MAX_SEGMENT_COUNT) {
            mergeSegments(previous.timestamp());
        }
        segments.add(new Segment(previous, offsetMillis + TOLERANCE_MILLIS));
    }

    /** Merges the two adjacent segments for which that lengthens a search least. The cost decreases with the age, since records expire. */
    private void mergeSegments(long lastTimestamp) {
        int selectedIndex = 0;
        double minCost = Double.MAX_VALUE;
        for (int index = 0; index + 1 < segments.size(); index++) {
            Segment first = segments.get(index);
            Segment second = segments.get(index + 1);
            long endTimestamp =
                    index + 2 < segments.size() ? segments.get(index + 2).start.timestamp() : lastTimestamp;
            long raisedMicros = first.maxOffsetMillis < second.maxOffsetMillis
                    ? second.start.timestamp() - first.start.timestamp()
                    : endTimestamp - second.start.timestamp();
            double cost =
                    Math.min((double) raisedMicros, Math.abs(first.maxOffsetMillis - second.maxOffsetMillis) * 1e3)
                            / (1.0 + (lastTimestamp - endTimestamp) / 86_400e6);
            if (cost < minCost) {
                minCost = cost;
                selectedIndex = index;
            }
        }
        Segment second = segments.remove(selectedIndex + 1);
        Segment first = segments.get(selectedIndex);
        segments.set(selectedIndex, new Segment(first.start, Math.max(first.maxOffsetMillis, second.maxOffsetMillis)));
    }

    void writeTo(ByteWriter writer) {
        FieldCodec.writeList(
                writer,
                segments,
                (target, segment) -> segment.start.writeTo(target).writeLong(segment.maxOffsetMillis));
    }

    static WallTimeIndex readFrom(ByteReader reader) {
        var index = new WallTimeIndex();
        index.segments.addAll(
                FieldCodec.readList(reader, source -> new Segment(RecordPosition.readFrom(source), source.readLong())));
        return index;
    }
}
