package wold.gateway.api.backup;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.json.JsonReader;
import wold.item.ValidationException;
import wold.metadata.BackupConfiguration;

/** Validates the bucket and the prefix of an export or an import, which can become a path below the operator's directory. */
final class BucketMembers {
    static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

    /** A key of S3 has at most 1,024 bytes, and those of an export have under 100 after the prefix. */
    private static final int MAX_PREFIX_BYTES = 900;

    private static final Pattern INVALID_PREFIX_PART = Pattern.compile("^/|//|(^|/)\\.\\.?(/|$)|\\p{Cntrl}");

    private BucketMembers() {}

    static String readPrefix(JsonReader json, String memberName) {
        String prefix = json.readString();
        if (prefix.getBytes(StandardCharsets.UTF_8).length > MAX_PREFIX_BYTES
                || INVALID_PREFIX_PART.matcher(prefix).find()) {
            throw new ValidationException(memberName + " must have at most " + MAX_PREFIX_BYTES
                    + " bytes, no control character, and no path segment that is empty, . or ..");
        }
        return prefix;
    }

    static void requireAllowed(BackupConfiguration configuration, String bucket) {
        if (!BUCKET_NAME.matcher(bucket).matches()) {
            throw new ValidationException("S3Bucket must satisfy regular expression pattern: " + BUCKET_NAME);
        }
        if (!configuration.allowsBucket(bucket)) {
            throw new ApiException(
                    ApiError.ACCESS_DENIED,
                    "The bucket " + bucket
                            + " is not among those of `wold backups configure --bucket`, or holds the cluster's backups");
        }
    }
}
