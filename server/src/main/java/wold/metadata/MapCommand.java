package wold.metadata;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import wold.item.HashRange;
import wold.item.ShardSplit;
import wold.item.StreamDefinition;
import wold.item.StreamView;
import wold.item.TableDefinition;
import wold.routing.Member;
import wold.routing.Site;
import wold.runtime.VersionRange;

/** A change of the cluster map that any node can send to the metadata group's leader. A {@code UUID} is a {@link TableDefinition#computeUuid}. */
public sealed interface MapCommand {
    /**
     * Changes nothing, except that no other attempt of its call can.
     *
     * @param refusalCode identifies the error with which the gateway refuses the call, and exceeds every table id. It is 0 before cluster version 5
     */
    record RecordCall(int refusalCode) implements MapCommand {
        public RecordCall() {
            this(0);
        }

        public static RecordCall createRefusal(String errorType) {
            return new RecordCall(1 << 30 | errorType.hashCode() >>> 2);
        }
    }

    /** With a {@code streamView}, the table has a stream from its first write on. */
    record CreateTable(TableDefinition definition, @Nullable StreamView streamView) implements MapCommand {}

    /** Every shard has confirmed the stream's {@code state}. */
    record CompleteStream(int streamId, StreamDefinition.State state, StreamDefinition.Bounds bounds)
            implements MapCommand {}

    /**
     * Adds a pending segment after the one with {@code previousMillis}, or sets the start of that pending segment. Otherwise it changes
     * nothing. It needs cluster version 6.
     */
    record StartStreamSegment(int streamId, long previousMillis, long startTimestamp) implements MapCommand {}

    record SetStreamRetention(int retentionSeconds) implements MapCommand {}

    /** A node has expired the stream records below {@code timestamp}. */
    record RecordStreamExpiry(long timestamp) implements MapCommand {}

    record UpdateTable(String name, UUID tableId, TableUpdate update) implements MapCommand {}

    record DeleteTable(String name, UUID tableId) implements MapCommand {}

    record UndeleteTable(String name, UUID tableId) implements MapCommand {}

    record PurgeTable(String name, UUID tableId) implements MapCommand {}

    /** Every shard has confirmed the table's {@code state}. */
    record CompleteTransition(String name, UUID tableId, TableDefinition.State state) implements MapCommand {}

    /** Every shard rejects the tables that these have replaced. */
    record CompleteReplacements(List<UUID> tableIds) implements MapCommand {}

    /** Every shard has dropped the deleted table. */
    record CompletePurge(int tableId) implements MapCommand {}

    record UpdateArchive(ArchiveAction action, ArchiveStatus status) implements MapCommand {}

    /** START opens a new stream of all tables. The others apply only to the stream of the status. */
    enum ArchiveAction {
        START,
        REPORT,
        STOP
    }
    /** A data shard has lost entries in the recovery of {@code generation}. */
    record RebuildIndexes(int generation) implements MapCommand {}

    record PublishTables(List<TablePublication> publications) implements MapCommand {}

    /** It needs cluster version 6. */
    record ChangeBackups(BackupCommand change) implements MapCommand {}

    record AddAccessKey(AccessKey accessKey) implements MapCommand {}

    record RevokeAccessKey(String id) implements MapCommand {}

    record RecordKeyUse(String id, long useMillis) implements MapCommand {}

    record ReportVersions(int nodeId, VersionRange range) implements MapCommand {}

    record FinalizeUpgrade(int version) implements MapCommand {}

    /** Sets those of {@code settings} that have no value yet. */
    record InitializeSettings(ClusterSettings settings) implements MapCommand {}

    record UpdateSettings(ClusterSettings settings) implements MapCommand {}

    /** An automatic split has the {@code measuredRange} to which the shard's size and load refer. */
    record StartSplit(int shard, @Nullable HashRange measuredRange) implements MapCommand {}

    record AdvanceSplit(int child, ShardSplit.Phase phase, long timestamp) implements MapCommand {}

    /** Gives splits the phase PUBLISHED, in which their source shards copy what the children lack after a reset. */
    record ReopenSplits(List<ShardSplit> splits) implements MapCommand {}

    record AddNode(Member member) implements MapCommand {}

    record RemoveNode(String name, @Nullable Member member) implements MapCommand {}

    /** A null component leaves its property unchanged. */
    record UpdateSite(
            String name,
            @Nullable Integer leaderPriority,
            @Nullable Integer capacity) implements MapCommand {
        /** Throws {@link IllegalArgumentException} for a value outside its range. */
        public Site applyTo(Site site) {
            return new Site(
                    name,
                    Objects.requireNonNullElse(leaderPriority, site.leaderPriority()),
                    Objects.requireNonNullElse(capacity, site.capacity()));
        }
    }
}
