package wold.tools.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import wold.node.monitoring.NodeVersions;
import wold.runtime.Versions;

/** The state of a rolling upgrade, and the step that makes it permanent. */
public record ClusterUpgrade(ClusterStatus status) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** Activates the highest cluster version of the nodes' release, and returns a description of the result. */
    public static String finalizeUpgrade(AdminClient client, Duration timeout) {
        var upgrade = new ClusterUpgrade(ClusterStatus.fetchStatus(client));
        if (upgrade.status.placement() == null) {
            throw new CommandException(upgrade.status.formatSummary());
        }
        int version = upgrade.getHighest(NodeVersions::maxVersion);
        List<String> olderNodes = upgrade.listNodesBelow(version, NodeVersions::maxVersion);
        if (!olderNodes.isEmpty()) {
            throw new CommandException(
                    "finalizing nothing, because every node must answer and run a release with cluster version "
                            + version + "; start, upgrade or remove " + String.join(", ", olderNodes));
        }
        if (upgrade.listNodesBelow(version, NodeVersions::activeVersion).isEmpty()) {
            return "The cluster already has version " + version + ", the highest of its release.";
        }
        sendFinalization(client, version, timeout);
        Supplier<List<String>> listPendingNodes = () -> new ClusterUpgrade(ClusterStatus.fetchStatus(client))
                .listNodesBelow(version, NodeVersions::activeVersion);
        if (!Polling.waitUntil(
                timeout, POLL_INTERVAL, () -> listPendingNodes.get().isEmpty())) {
            throw new CommandException("the upgrade can no longer be rolled back, but cluster version " + version
                    + " is not active on every node after " + timeout.toSeconds()
                    + " s. It will be once every node runs this release or is removed:\n"
                    + ClusterStatus.fetchStatus(client).formatText());
        }
        return "Finalized cluster version " + version + ".";
    }

    /** Throws if a node of this release could not connect to the running ones. */
    public static void requireSupportedVersion(ClusterStatus status) {
        new ClusterUpgrade(status).describeUnsupportedVersion().ifPresent(text -> {
            throw new CommandException("restarting nothing. " + text);
        });
    }

    /** A node of this release reports the lowest supported version even if its peers refuse it. */
    private Optional<String> describeUnsupportedVersion() {
        return status.streamUnremovedNodes()
                .flatMap(view -> view.findVersions().stream())
                .map(NodeVersions::activeVersion)
                .filter(version -> version < Versions.SUPPORTED.min())
                .findFirst()
                .map(version ->
                        "Cluster version: %d, but wold %s needs version %d. First run the previous release on every node, and `wold cluster finalize`."
                                .formatted(version, Versions.RELEASE, Versions.SUPPORTED.min()));
    }

    /** The cluster refuses until a node that has just started has reported its release. */
    private static void sendFinalization(AdminClient client, int version, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            try {
                client.callCluster("FinalizeUpgrade", Map.of("Version", version));
                return;
            } catch (ErrorResponseException exception) {
                if (!exception.hasType("ValidationException") || System.nanoTime() - deadlineNanos > 0) {
                    throw exception;
                }
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        }
    }

    /** Is empty if no node reports its versions. */
    Optional<String> describeVersion() {
        int activeVersion = getHighest(NodeVersions::activeVersion);
        int requiredVersion = getHighest(NodeVersions::requiredVersion);
        int maxVersion = getHighest(NodeVersions::maxVersion);
        String text = "Cluster version: " + activeVersion + ".";
        if (requiredVersion > activeVersion) {
            text += " Version " + requiredVersion
                    + " is finalized, and becomes active once every node has stored it or is removed.";
        } else if (maxVersion > activeVersion) {
            int olderCount =
                    listNodesBelow(maxVersion, NodeVersions::maxVersion).size();
            text += olderCount == 0
                    ? " Every node supports version " + maxVersion
                            + "; a rollback is possible until `wold cluster finalize`."
                    : " An upgrade to version " + maxVersion
                            + " is in progress; nodes that are older or do not answer: " + olderCount + ".";
        }
        return activeVersion == 0
                ? Optional.empty()
                : Optional.of(describeUnsupportedVersion().orElse(text));
    }

    private int getHighest(ToIntFunction<NodeVersions> getVersion) {
        return status.streamUnremovedNodes()
                .flatMap(view -> view.findVersions().stream())
                .mapToInt(getVersion)
                .max()
                .orElse(0);
    }

    private List<String> listNodesBelow(int version, ToIntFunction<NodeVersions> getVersion) {
        return status.streamUnremovedNodes()
                .filter(view -> view.findVersions()
                        .map(versions -> getVersion.applyAsInt(versions) < version)
                        .orElse(true))
                .map(view -> view.node().name())
                .toList();
    }
}
