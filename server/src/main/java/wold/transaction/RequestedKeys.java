package wold.transaction;

import java.util.Arrays;
import java.util.List;
import wold.item.KeyLayout;
import wold.runtime.KeyRange;
import wold.trace.BusyKeys;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Request;

/** Tells {@link BusyKeys} which of a leader's items a message reads or writes. */
final class RequestedKeys {
    private RequestedKeys() {}

    static void countKeys(Message.LeaderMessage message, BusyKeys busyKeys) {
        if (message instanceof Message.Prepare prepare && prepare.kind() == Message.Prepare.Kind.FIRST) {
            List<Operation> operations = prepare.operations();
            for (int index = 0; index < operations.size(); index++) {
                busyKeys.countRequest(operations.get(index).key());
            }
        } else if (message instanceof Message.Call call) {
            switch (call.request()) {
                case Request.Write write ->
                    busyKeys.countRequest(write.operation().key());
                case Request.Read read -> countSelection(read.selection(), busyKeys);
                case Request.Collect collect -> countSelection(collect.selection(), busyKeys);
                default -> {}
            }
        }
    }

    private static void countSelection(Request.Selection selection, BusyKeys busyKeys) {
        switch (selection) {
            case Request.Keys keys -> keys.keys().forEach(busyKeys::countRequest);
            case Request.Range range -> {
                KeyRange keys = range.range();
                // A scan covers several partitions.
                if (Arrays.mismatch(keys.start(), keys.end()) >= KeyLayout.PREFIX_BYTES) {
                    busyKeys.countRequest(keys.start());
                }
            }
        }
    }
}
