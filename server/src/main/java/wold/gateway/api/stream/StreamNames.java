package wold.gateway.api.stream;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wold.gateway.api.Call;
import wold.item.StreamDefinition;
import wold.item.ValidationException;
import wold.metadata.StreamSegment;
import wold.transaction.changelog.RecordPosition;

/** The labels, ARNs, shard ids and sequence numbers of the API. */
public final class StreamNames {
    private static final DateTimeFormatter LABEL_FORMAT = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSS", Locale.ROOT)
            .withZone(ZoneOffset.UTC);
    private static final String STREAM_SEPARATOR = "/stream/";
    private static final int TIMESTAMP_END = 20;
    private static final int SEQUENCE_NUMBER_DIGITS = 36;
    private static final long MAX_ORDINAL = 9_999_999_999_999_999L;

    /** The leading 1 keeps the length through a conversion to an integer. A timestamp and an ordinal follow. */
    private static final Pattern SEQUENCE_NUMBER = Pattern.compile("0{0,4}1([0-8][0-9]{18})([0-9]{16})");

    private static final Pattern SHARD_ID =
            Pattern.compile("shardId-(00[0-9]{18})-(0[0-9a-f]{7})(?:-([0-7][0-9a-f]{15}))?");

    private StreamNames() {}

    public static String formatLabel(StreamDefinition stream) {
        return LABEL_FORMAT.format(Instant.ofEpochMilli(stream.creationMillis()));
    }

    public static String formatArn(Call call, StreamDefinition stream) {
        return call.getContext().tables().formatArn(stream.table().name()) + STREAM_SEPARATOR + formatLabel(stream);
    }

    /** Returns the test for the stream that {@code arn} names. */
    static Predicate<StreamDefinition> parseArn(Call call, String arn) {
        int separatorIndex = arn.indexOf(STREAM_SEPARATOR, arn.indexOf('/') + 1);
        if (!arn.startsWith("arn:") || separatorIndex < 0) {
            throw new ValidationException("Invalid StreamArn: " + arn);
        }
        String tableArn = arn.substring(0, separatorIndex);
        String allTables = StreamDefinition.ALL_TABLES.name();
        String tableName = authorizeTable(
                call, tableArn.equals(call.getContext().tables().formatArn(allTables)) ? allTables : tableArn);
        String label = arn.substring(separatorIndex + STREAM_SEPARATOR.length());
        return stream ->
                stream.table().name().equals(tableName) && formatLabel(stream).equals(label);
    }

    /** Checks that the call's key may read the stream of a table, and returns the table's name. */
    static String authorizeTable(Call call, String nameOrArn) {
        if (!nameOrArn.equals(StreamDefinition.ALL_TABLES.name())) {
            return call.getContext().tables().resolveName(nameOrArn);
        }
        ArchiveRequests.authorizeAccess(call);
        call.getAccessRecord().addTable(nameOrArn);
        call.getAccessRecord().addAllTables();
        return nameOrArn;
    }

    static long parseTimestamp(String memberName, String digits) {
        if (!digits.matches("[0-8]?[0-9]{1,18}")) {
            throw ValidationException.createForParameter("Invalid " + memberName + ": " + digits);
        }
        return Long.parseLong(digits);
    }

    /** The ids of the first segment are also those of the whole shards. */
    static String formatShardId(StreamSegment segment, int shard) {
        return String.format(Locale.ROOT, "shardId-%020d-%08x", segment.creationMillis(), shard)
                + (segment.startTimestamp() == 0 ? "" : "-" + HexFormat.of().toHexDigits(segment.startTimestamp()));
    }

    /** {@code shard} is -1 for a malformed id, or one of another stream. */
    record ShardId(int shard, long segmentTimestamp) {}

    static ShardId parseShardId(StreamDefinition stream, String shardId) {
        Matcher matcher = SHARD_ID.matcher(shardId);
        if (!matcher.matches()) {
            return new ShardId(-1, 0);
        }
        long segmentTimestamp = matcher.group(3) == null ? 0 : HexFormat.fromHexDigitsToLong(matcher.group(3));
        return new ShardId(
                segmentTimestamp > 0 || Long.parseLong(matcher.group(1)) == stream.creationMillis()
                        ? HexFormat.fromHexDigits(matcher.group(2))
                        : -1,
                segmentTimestamp);
    }

    static String formatSequenceNumber(RecordPosition position) {
        byte[] digits = new byte[SEQUENCE_NUMBER_DIGITS];
        Arrays.fill(digits, (byte) '0');
        digits[0] = '1';
        writeDigits(digits, TIMESTAMP_END, position.timestamp());
        writeDigits(digits, SEQUENCE_NUMBER_DIGITS, position.ordinal());
        return new String(digits, StandardCharsets.ISO_8859_1);
    }

    /** Returns a position that no record of the disabled {@code stream} exceeds. */
    static RecordPosition getEndingPosition(StreamDefinition stream) {
        return new RecordPosition(stream.bounds().lastTimestamp(), MAX_ORDINAL);
    }

    static RecordPosition parseSequenceNumber(String text) {
        Matcher matcher = SEQUENCE_NUMBER.matcher(text);
        if (!matcher.matches()) {
            throw ValidationException.createForParameter("Invalid SequenceNumber: " + text);
        }
        return new RecordPosition(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
    }

    private static void writeDigits(byte[] digits, int endIndex, long value) {
        int index = endIndex;
        for (long remainder = value; remainder > 0; remainder /= 10) {
            digits[--index] = (byte) ('0' + remainder % 10);
        }
    }
}
