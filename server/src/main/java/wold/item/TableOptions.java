package wold.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings of a table that only gateways use.
 *
 * @param tags sorted by key
 * @param requiresInvocationId whether a write is refused if its resend could not be recognized
 * @param logsAccess whether the access log records each request that names the table
 */
public record TableOptions(
        Map<String, String> tags, boolean requiresInvocationId, boolean logsAccess, WarmThroughput warmThroughput) {
    /** The throughput is that which DynamoDB reports for a new table. */
    public static final TableOptions DEFAULT =
            new TableOptions(Map.of(), false, false, new WarmThroughput(12_000, 4_000));

    /** Units per second. They have no effect, and are kept because provisioning tools compare them with their configuration. */
    public record WarmThroughput(int readUnits, int writeUnits) {}

    public TableOptions {
        tags = Collections.unmodifiableMap(new TreeMap<>(tags));
    }

    public TableOptions withTags(Map<String, String> newTags) {
        return new TableOptions(newTags, requiresInvocationId, logsAccess, warmThroughput);
    }

    public int sumTagBytes() {
        return tags.entrySet().stream()
                .mapToInt(tag -> (tag.getKey() + tag.getValue()).getBytes(UTF_8).length)
                .sum();
    }
}
