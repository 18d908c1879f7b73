package wold.placement;

import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import wold.catalog.ArchiveChanges;
import wold.catalog.BackupChanges;
import wold.catalog.CatalogChanges;
import wold.catalog.GlobalIndexChanges;
import wold.catalog.StreamChanges;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterVersions;
import wold.metadata.MapChange.Outcome;
import wold.metadata.MapCommand;
import wold.metadata.MapRequest;
import wold.metadata.distribution.ControlContext;

/** Passes each {@link MapCommand} to its rule. */
record MapCommandExecutor(
        ControlContext context, LongSupplier clusterMillis, LongSupplier getTimestamp, IntPredicate canHoldNewGroup) {
    Outcome executeCommand(ClusterMap map, MapRequest request) {
        var catalog = new CatalogChanges(context, request.requester(), clusterMillis.getAsLong());
        return switch (request.command()) {
            case MapCommand.RecordCall _ -> Outcome.accept(map);
            case MapCommand.CreateTable create -> catalog.createTable(map, create.definition(), create.streamView());
            case MapCommand.CompleteStream complete -> Outcome.accept(StreamChanges.completeTransition(map, complete));
            case MapCommand.StartStreamSegment start ->
                Outcome.accept(StreamChanges.startSegment(
                        map, start, context.loop().clock().getWallMillis()));
            case MapCommand.SetStreamRetention retention ->
                Outcome.accept(StreamChanges.setRetention(map, retention.retentionSeconds(), getTimestamp.getAsLong()));
            case MapCommand.RecordStreamExpiry expiry ->
                Outcome.accept(map.withStreams(map.streams().withMinRetainedTimestamp(expiry.timestamp())));
            case MapCommand.UpdateTable update ->
                catalog.updateTable(map, update.name(), update.tableId(), update.update());
            case MapCommand.DeleteTable delete -> catalog.markDeleting(map, delete.name(), delete.tableId());
            case MapCommand.UndeleteTable undelete -> catalog.markUndeleting(map, undelete.name(), undelete.tableId());
            case MapCommand.PurgeTable purge -> catalog.markPurging(map, purge.name(), purge.tableId());
            case MapCommand.CompleteTransition complete ->
                Outcome.accept(catalog.completeTransition(map, complete.name(), complete.tableId(), complete.state()));
            case MapCommand.CompleteReplacements complete ->
                Outcome.accept(catalog.completeReplacements(map, complete.tableIds()));
            case MapCommand.CompletePurge complete ->
                Outcome.accept(map.withDeletedTables(map.deletedTables().withoutTable(complete.tableId())));
            case MapCommand.UpdateArchive update ->
                ArchiveChanges.updateArchive(
                        map, update, request.requester(), context.loop().clock().getWallMillis());

            case MapCommand.ChangeBackups backups ->
                BackupChanges.executeCommand(map, backups.change(), request.requester());
            case MapCommand.RebuildIndexes rebuild ->
                Outcome.accept(GlobalIndexChanges.rebuildIndexes(map, rebuild.generation()));
            case MapCommand.PublishTables publish -> catalog.renameTables(map, publish.publications());
            case MapCommand.AddAccessKey add -> catalog.addAccessKey(map, add.accessKey());
            case MapCommand.RevokeAccessKey revoke -> catalog.revokeAccessKey(map, revoke.id());
            case MapCommand.RecordKeyUse use -> catalog.recordKeyUse(map, use.id(), use.useMillis());
            case MapCommand.ReportVersions report ->
                Outcome.accept(
                        map.withVersions(map.versions().withReport(map.topology(), report.nodeId(), report.range())));
            case MapCommand.FinalizeUpgrade upgrade -> ClusterVersions.requireVersion(map, upgrade.version());
            case MapCommand.InitializeSettings initial ->
                Outcome.accept(map.withSettings(initial.settings().withValues(map.settings())));
            case MapCommand.UpdateSettings update ->
                Outcome.accept(map.withSettings(map.settings().withValues(update.settings())));
            case MapCommand.StartSplit start ->
                SplitCommands.startSplit(
                        map, start, canHoldNewGroup, context.loop().clock().getWallMillis());
            case MapCommand.AdvanceSplit advance -> SplitCommands.advanceSplit(map, advance);
            case MapCommand.ReopenSplits reopen -> Outcome.accept(SplitCommands.reopenSplits(map, reopen.splits()));
            case MapCommand.AddNode add -> MembershipChanges.addNode(map, add.member());
            case MapCommand.RemoveNode remove -> MembershipChanges.removeNode(map, remove.name(), remove.member());
            case MapCommand.UpdateSite update -> MembershipChanges.updateSite(map, update);
        };
    }
}
