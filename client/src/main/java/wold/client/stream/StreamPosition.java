package wold.client.stream;

import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A point in the order of transactions: by commit timestamp, and then by id. {@link #toString} is its form for storage.
 *
 * @param streamsId identifies the set of streams
 */
public record StreamPosition(UUID streamsId, long commitTimestamp, String transactionId) {
    /** Sorts after every id. */
    static final String LAST_ID = "end";

    private static final Pattern FORMAT = Pattern.compile("([0-9a-f-]{36})/([0-9]{1,19})/([0-9-]+|end)");

    public static StreamPosition parseText(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("'" + text + "' is not a stream position");
        }
        return new StreamPosition(
                UUID.fromString(matcher.group(1)), Long.parseLong(matcher.group(2)), matcher.group(3));
    }

    boolean precedesRecord(StreamRecord record) {
        return commitTimestamp != record.commitTimestamp
                ? commitTimestamp < record.commitTimestamp
                : transactionId.compareTo(record.transactionId) < 0;
    }

    @Override
    public String toString() {
        return streamsId + "/" + commitTimestamp + "/" + transactionId;
    }
}
