package wold.gateway.signature;

import io.netty.util.AsciiString;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.Set;
import wold.gateway.header.HeaderName;

/** The names and fixed values of the headers of a signed request. */
public final class SignatureHeaders {
    public static final AsciiString DATE = HeaderName.DATE.text();
    public static final AsciiString TARGET = HeaderName.TARGET.text();

    /** What precedes the operation's name in {@link #TARGET}. */
    public static final String TARGET_PREFIX = "DynamoDB_20120810.";

    private static final Set<String> STREAM_OPERATIONS =
            Set.of("ListStreams", "DescribeStream", "GetShardIterator", "GetRecords");

    public static final String JSON_CONTENT_TYPE = "application/x-amz-json-1.0";

    /** The format of {@link #DATE}, whose first {@link #DAY_CHARS} characters are the day of the scope. */
    static final DateTimeFormatter TIMESTAMP_FORMAT = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'")
            .withZone(ZoneOffset.UTC)
            .withResolverStyle(ResolverStyle.STRICT);

    static final int DAY_CHARS = 8;

    private SignatureHeaders() {}

    /** Returns the value of {@code x-amz-target} for {@code operation}. */
    public static String formatTarget(String operation) {
        return (STREAM_OPERATIONS.contains(operation) ? "DynamoDBStreams_20120810." : TARGET_PREFIX) + operation;
    }
}
