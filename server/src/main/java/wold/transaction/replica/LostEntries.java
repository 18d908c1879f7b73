package wold.transaction.replica;

import java.util.Map;
import wold.transaction.protocol.Position;

/** The log entries that a recovery loses. {@code logEndsByShard} has the last surviving entry of each shard that it resets. */
public record LostEntries(Map<Integer, Position> logEndsByShard) {
    public LostEntries {
        logEndsByShard = Map.copyOf(logEndsByShard);
    }

    public boolean isReset(int shard) {
        return logEndsByShard.containsKey(shard);
    }

    public boolean isLost(Position entry) {
        Position end = logEndsByShard.get(entry.shard());
        return end != null && (entry.term() > end.term() || entry.index() > end.index());
    }
}
