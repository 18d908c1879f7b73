package wold.node.monitoring;

import org.jspecify.annotations.Nullable;

/**
 * A node's release, and the cluster versions in its map.
 *
 * @param maxVersion the highest cluster version that the release supports
 * @param conflict why a peer and this node refuse each other, or null
 */
public record NodeVersions(
        String release,
        int maxVersion,
        int activeVersion,
        int requiredVersion,
        @Nullable String conflict) {}
