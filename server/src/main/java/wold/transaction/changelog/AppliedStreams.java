package wold.transaction.changelog;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.KeyLayout;
import wold.item.StreamDefinition;
import wold.runtime.SeriesKeys;
import wold.runtime.ShardStore;
import wold.transaction.protocol.Capture;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.FieldCodec;
import wold.transaction.protocol.ItemChange;

/**
 * The streams of one replica. Each is a {@link SeriesKeys series} of rows, whose key is the position of the row's last record. A
 * value has a timestamp that the commits of all later rows exceed, the position of the preceding record, and the records. Replicas
 * have the same records, but divide them into rows differently.
 */
public final class AppliedStreams {
    /** A row ends with the record that reaches this size. */
    public static final int TARGET_ROW_BYTES = 32 << 10;

    private static final class Series {
        final int streamId;
        RecordPosition lastPosition = RecordPosition.START;
        WallTimeIndex wallTimes = new WallTimeIndex();
        int lastRowBytes;

        /** The unfinished row. */
        @Nullable
        ByteWriter row;

        Series(int streamId) {
            this.streamId = streamId;
        }
    }

    private final ShardStore store;
    private final LongSupplier computeResolvedTimestamp;
    private final StreamStates states = new StreamStates();
    private final Int2ObjectHashMap<Series> seriesByStreamId = new Int2ObjectHashMap<>();
    private final List<Series> unfinishedSeries = new ArrayList<>();

    /** The shard's resolved timestamp at some earlier time between two commits. */
    private long resolvedTimestamp;

    public AppliedStreams(ShardStore store, LongSupplier computeResolvedTimestamp) {
        this.store = store;
        this.computeResolvedTimestamp = computeResolvedTimestamp;
    }

    public StreamStates getStates() {
        return states;
    }

    /** Returns the position of the stream's last record, which may have expired. */
    public RecordPosition getLastPosition(int streamId) {
        Series series = seriesByStreamId.get(streamId);
        return series == null ? RecordPosition.START : series.lastPosition;
    }

    public WallTimeIndex getWallTimes(int streamId) {
        Series series = seriesByStreamId.get(streamId);
        return series == null ? new WallTimeIndex() : series.wallTimes;
    }

    /** Appends the records of one shard's part of a commit. {@code lastTimestamp} is the shard's highest. If the vote {@code isInherited} from an earlier leader, an outage may separate it from the origin's wall time, so the archive gets none. */
    public void appendRecords(
            ChangeRecord.Origin origin, boolean isInherited, List<ItemChange> changes, long lastTimestamp) {
        Command.SetStream archive = findArchiveState();
        boolean hasFinishedRow = false;
        for (ItemChange change : changes) {
            Capture capture = change.capture();
            if (capture != null) {
                hasFinishedRow |= appendRecord(capture, origin, change, lastTimestamp);
            }
            if (archive != null
                    && change.isWrite()
                    && KeyLayout.getTableId(change.key()) >= KeyLayout.FIRST_USER_TABLE_ID
                    && !KeyLayout.isIndexEntry(change.key())) {
                hasFinishedRow |= appendRecord(
                        new Capture(archive.streamId(), false, false, true, null),
                        isInherited ? origin.withoutWallMillis() : origin,
                        change,
                        lastTimestamp);
            }
        }
        if (hasFinishedRow) {
            resolvedTimestamp = computeResolvedTimestamp.getAsLong();
        }
    }

    /** Returns whether every write has a record, in the stream of a continuous backup. */
    public boolean recordsAllWrites() {
        return findArchiveState() != null;
    }

    private Command.@Nullable SetStream findArchiveState() {
        return states.findOpenState(StreamDefinition.ALL_TABLES.id());
    }

    /** Returns whether that has finished a row. */
    private boolean appendRecord(Capture capture, ChangeRecord.Origin origin, ItemChange change, long lastTimestamp) {
        Series series = seriesByStreamId.computeIfAbsent(capture.streamId(), Series::new);
        ByteWriter row = series.row != null ? series.row : startRow(series);
        var position = new RecordPosition(lastTimestamp, series.lastPosition.ordinal() + 1);
        new ChangeRecord(
                        position,
                        origin,
                        getKind(change, capture),
                        change.key(),
                        capture.oldImage(),
                        capture.hasNewImage() ? change.value() : null)
                .writeTo(row, series.lastPosition);
        series.wallTimes.addRecord(series.lastPosition, lastTimestamp, origin.wallMillis());
        series.lastPosition = position;
        if (row.getLength() < TARGET_ROW_BYTES) {
            return false;
        }
        finishRow(series);
        return true;
    }

    /** Puts all appended records into the store. */
    public void finishRows() {
        if (!unfinishedSeries.isEmpty()) {
            resolvedTimestamp = computeResolvedTimestamp.getAsLong();
            unfinishedSeries.forEach(this::finishRow);
            unfinishedSeries.clear();
        }
    }

    /** The child of a split starts without records. */
    public void resetPositions() {
        seriesByStreamId.clear();
    }

    /** Forgets the streams that the cluster map no longer has. Their rows expire with their files. */
    public void removeStreams(IntPredicate isRetired) {
        states.removeStreams(isRetired);
        seriesByStreamId.keySet().removeIfInt(isRetired);
    }

    public void writeState(ByteWriter writer) {
        finishRows();
        FieldCodec.writeList(writer, states.listStates(), (target, state) -> {
            CommandCodec.writeSetStream(target, state);
            getLastPosition(state.streamId()).writeTo(target);
        });
    }

    public void readState(ByteReader reader) {
        for (int count = reader.readCount(); count > 0; count--) {
            int streamId =
                    states.applyCommand(CommandCodec.readSetStream(reader)).streamId();
            RecordPosition position = RecordPosition.readFrom(reader);
            if (!position.equals(RecordPosition.START)) {
                seriesByStreamId.computeIfAbsent(streamId, Series::new).lastPosition = position;
            }
        }
    }

    /** The child of a split does not inherit this part of the state. */
    public void writeWallTimes(ByteWriter writer) {
        FieldCodec.writeList(
                writer,
                states.listStates(),
                (target, state) -> getWallTimes(state.streamId()).writeTo(target.writeVarint(state.streamId())));
    }

    public void readWallTimes(ByteReader reader) {
        for (int count = reader.readCount(); count > 0; count--) {
            Series series = seriesByStreamId.get(reader.readVarint());
            WallTimeIndex wallTimes = WallTimeIndex.readFrom(reader);
            if (series != null) {
                series.wallTimes = wallTimes;
            }
        }
    }

    /** {@code value} is that of a row, which has at least one record. */
    public static List<ChangeRecord> readRecords(byte[] value) {
        var row = new ByteReader(value);
        row.readLong();
        List<ChangeRecord> records = new ArrayList<>(List.of(ChangeRecord.readFrom(row, RecordPosition.readFrom(row))));
        while (row.hasRemaining()) {
            records.add(ChangeRecord.readFrom(row, records.getLast().position()));
        }
        return records;
    }

    private ByteWriter startRow(Series series) {
        var row = new ByteWriter(Math.min(series.lastRowBytes, TARGET_ROW_BYTES) * 9 / 8);
        series.row = series.lastPosition.writeTo(row.writeLong(0));
        unfinishedSeries.add(series);
        return row;
    }

    private void finishRow(Series series) {
        ByteWriter row = series.row;
        if (row != null) {
            ByteBuffer.wrap(row.getArray()).putLong(resolvedTimestamp);
            store.appendSeriesRow(
                    SeriesKeys.createKey(
                            series.streamId, series.lastPosition.timestamp(), series.lastPosition.ordinal()),
                    row.getArray(),
                    row.getLength());
            series.lastRowBytes = row.getLength();
            series.row = null;
        }
    }

    private static ChangeRecord.Kind getKind(ItemChange change, Capture capture) {
        if (change.value() == null) {
            return capture.isExpiry() ? ChangeRecord.Kind.EXPIRE : ChangeRecord.Kind.REMOVE;
        }
        return capture.isInsert() ? ChangeRecord.Kind.INSERT : ChangeRecord.Kind.MODIFY;
    }
}
