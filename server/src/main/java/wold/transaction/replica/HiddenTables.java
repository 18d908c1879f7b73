package wold.transaction.replica;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wold.transaction.protocol.Command.SetTableHidden;

/** The deciding {@link SetTableHidden} of each table that has one, and is not dropped. */
final class HiddenTables {
    private final Map<Integer, SetTableHidden> commandByTableId = new TreeMap<>();

    /** Returns false if a command from an equal or later cluster map supersedes {@code command}. */
    boolean applyCommand(SetTableHidden command) {
        SetTableHidden previous = commandByTableId.get(command.tableId());
        boolean isNewer = previous == null || previous.mapVersion() < command.mapVersion();
        if (isNewer) {
            commandByTableId.put(command.tableId(), command);
        }
        return isNewer;
    }

    boolean hasCommand(int tableId) {
        return commandByTableId.containsKey(tableId);
    }

    void removeTable(int tableId) {
        commandByTableId.remove(tableId);
    }

    List<SetTableHidden> listCommands() {
        return List.copyOf(commandByTableId.values());
    }
}
