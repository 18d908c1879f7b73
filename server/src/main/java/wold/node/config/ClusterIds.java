package wold.node.config;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Derives the {@code cluster_id} of a rollback, which consists of the cluster's prefix and a random suffix. */
public final class ClusterIds {
    private static final String SEPARATOR = "-rollback-";

    /** Every release accepts an id of 64 characters. */
    private static final int MAX_PREFIX_LENGTH = 64 - SEPARATOR.length() - 2 * Long.BYTES;

    private ClusterIds() {}

    public static String createRollbackId(String clusterId) {
        return getPrefix(clusterId) + SEPARATOR + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    }

    /** Returns whether a rollback assigned {@code clusterId} to the cluster that once had {@code earlierId}. */
    public static boolean isRollbackIdOf(String clusterId, String earlierId) {
        return clusterId.startsWith(getPrefix(earlierId) + SEPARATOR);
    }

    private static String getPrefix(String clusterId) {
        String originalId = clusterId.replaceFirst(SEPARATOR + "\\p{XDigit}{16}$", "");
        return originalId.substring(0, Math.min(originalId.length(), MAX_PREFIX_LENGTH));
    }
}
