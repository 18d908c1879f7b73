package wold.metadata.distribution;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.item.TableDefinition;
import wold.metadata.ClusterMap;
import wold.metadata.ExecutedCalls.CallOutcome;
import wold.metadata.MapChange.Outcome;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;

/** Decides what the map records of a client's call, and what its other attempts get: the first outcome, or REPEATED. */
final class CallReplay {
    private CallReplay() {}

    /** {@code outcome} is that of the call's first {@code command}. */
    static CallOutcome createOutcome(MapCommand command, Outcome outcome) {
        if (command instanceof MapCommand.RecordCall(int refusalCode)) {
            return new CallOutcome(MapStatus.REPEATED, refusalCode);
        }
        TableDefinition table = outcome.status() == MapStatus.OK ? findTable(command, outcome.map()) : null;
        return new CallOutcome(
                isInvalidUpdate(command, table) ? MapStatus.REPEATED : outcome.status(),
                table == null ? 0 : table.id());
    }

    /** The gateway refuses such an update after the status OK. */
    private static boolean isInvalidUpdate(MapCommand command, @Nullable TableDefinition table) {
        return command instanceof MapCommand.UpdateTable update
                && table != null
                && !update.update().appliesTo(table);
    }

    /** {@code recorded} is null if it is unknown. {@code current} is what {@code command} would do to {@code map} as a new call. */
    static MapStatus replayCall(MapCommand command, @Nullable CallOutcome recorded, ClusterMap map, Outcome current) {
        if (command instanceof MapCommand.RecordCall(int refusalCode)) {
            return replayRefusal(refusalCode, recorded);
        }
        if (!current.map().equals(map)) {
            return MapStatus.REPEATED;
        }
        TableDefinition table = findTable(command, map);
        if (recorded != null && recorded.status() != MapStatus.OK) {
            return recorded.status() == MapStatus.REPEATED
                            && current.status() == MapStatus.OK
                            && isInvalidUpdate(command, table)
                            && recorded.tableId()
                                    == Objects.requireNonNull(table).id()
                    ? MapStatus.OK
                    : recorded.status();
        }
        if (command instanceof MapCommand.AddAccessKey && current.status() == MapStatus.ALREADY_EXISTS) {
            // The secret is returned only once. This error tells a client that chose the id to revoke the key.
            return MapStatus.ALREADY_EXISTS;
        }
        boolean isRecordedTable = table != null && (recorded == null || table.id() == recorded.tableId());
        // The gateway derives its response from the command and the current table, so both must still describe the
        // success.
        boolean canConfirm = switch (command) {
            case MapCommand.UpdateTable _ -> isRecordedTable && !isInvalidUpdate(command, table);
            case MapCommand.CreateTable _ -> isRecordedTable;
            case MapCommand.DeleteTable _ -> isRecordedTable || table == null;
            case MapCommand.UndeleteTable _,
                    MapCommand.PurgeTable _,
                    MapCommand.PublishTables _,
                    MapCommand.RevokeAccessKey _,
                    MapCommand.RemoveNode _,
                    MapCommand.StartSplit _ -> true;
            default -> current.status() == MapStatus.OK;
        };
        return canConfirm && (recorded != null || current.status() == MapStatus.OK) ? MapStatus.OK : MapStatus.REPEATED;
    }

    /** OK permits the gateway to send its refusal. */
    private static MapStatus replayRefusal(int refusalCode, @Nullable CallOutcome recorded) {
        if (recorded == null || recorded.status() == MapStatus.OK) {
            return MapStatus.REPEATED;
        }
        if (refusalCode == 0) {
            return MapStatus.OK;
        }
        if (recorded.status() != MapStatus.REPEATED) {
            return recorded.status();
        }
        return recorded.tableId() == 0 || recorded.tableId() == refusalCode ? MapStatus.OK : MapStatus.REPEATED;
    }

    private static @Nullable TableDefinition findTable(MapCommand command, ClusterMap map) {
        return switch (command) {
            case MapCommand.CreateTable create ->
                map.tables().get(create.definition().name());
            case MapCommand.UpdateTable update -> map.tables().get(update.name());
            case MapCommand.DeleteTable delete -> map.tables().get(delete.name());
            default -> null;
        };
    }
}
