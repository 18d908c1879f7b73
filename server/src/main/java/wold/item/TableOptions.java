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
 * @param requiresIdempotency whether such a write is refused unless its repetition changes nothing more
 * @param logsAccess whether the access log records each request that names the table
 */
public record TableOptions(
        Map<String, String> tags,
        boolean requiresInvocationId,
        boolean requiresIdempotency,
        boolean logsAccess,
        Provisioning provisioning) {
    public static final TableOptions DEFAULT = new TableOptions(Map.of(), false, false, false, Provisioning.NONE);

    public TableOptions {
        tags = Collections.unmodifiableMap(new TreeMap<>(tags));
    }

    public TableOptions withTags(Map<String, String> newTags) {
        return new TableOptions(newTags, requiresInvocationId, requiresIdempotency, logsAccess, provisioning);
    }

    public TableOptions withIdempotencyRequired(boolean isRequired) {
        return new TableOptions(tags, requiresInvocationId, isRequired, logsAccess, provisioning);
    }

    /** Turns on the checks and the logging that {@code other} has. */
    public TableOptions withSafeguardsOf(TableOptions other) {
        return new TableOptions(
                tags,
                requiresInvocationId || other.requiresInvocationId,
                requiresIdempotency || other.requiresIdempotency,
                logsAccess || other.logsAccess,
                provisioning);
    }

    public int sumTagBytes() {
        return tags.entrySet().stream()
                .mapToInt(tag -> (tag.getKey() + tag.getValue()).getBytes(UTF_8).length)
                .sum();
    }
}
