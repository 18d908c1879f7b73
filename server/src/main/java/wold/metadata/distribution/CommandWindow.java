package wold.metadata.distribution;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import wold.metadata.MapResult;

/**
 * Limits one loop's unanswered commands of clients to what the metadata group answers promptly. The excess waits here, because only
 * a command that was never sent can be refused with a known outcome.
 */
final class CommandWindow {
    private static final int IDLE_SIZE = 32;

    private final ControlContext context;
    private final SequencedSet<Command> waitingCommands = new LinkedHashSet<>();
    private int size = IDLE_SIZE;
    private int sentCount;

    /** Compared by identity. */
    private static final class Command {
        final Consumer<Consumer<MapResult>> transmission;
        final Consumer<MapResult> callback;

        Command(Consumer<Consumer<MapResult>> transmission, Consumer<MapResult> callback) {
            this.transmission = transmission;
            this.callback = callback;
        }
    }

    CommandWindow(ControlContext context) {
        this.context = context;
    }

    /**
     * Runs {@code transmission} once the window has room, or answers THROTTLED while its request is still far from stale.
     *
     * @param ageNanos the time since the request arrived, which includes its reads of the map
     */
    void submitCommand(long ageNanos, Consumer<Consumer<MapResult>> transmission, Consumer<MapResult> callback) {
        var command = new Command(transmission, callback);
        waitingCommands.addLast(command);
        sendCommands();
        if (waitingCommands.contains(command)) {
            context.scheduleOnce(Math.max(0, context.settings().updateTimeoutNanos() * 2 / 5 - ageNanos), () -> {
                if (waitingCommands.remove(command)) {
                    callback.accept(MapResult.THROTTLED);
                }
            });
        }
    }

    private void adjustSize(long responseNanos) {
        if (responseNanos > context.settings().updateTimeoutNanos() / 4) {
            size = Math.max(1, size - 1);
        } else if (size < IDLE_SIZE || !waitingCommands.isEmpty()) {
            size++;
        } else {
            size = Math.max(IDLE_SIZE, size - 1);
        }
    }

    /** The newest command has the most time left. */
    private void sendCommands() {
        while (sentCount < size && !waitingCommands.isEmpty()) {
            Command command = waitingCommands.removeLast();
            long startNanos = context.getNanos();
            sentCount++;
            command.transmission.accept(result -> {
                sentCount--;
                adjustSize(context.getNanos() - startNanos);
                command.callback.accept(result);
                sendCommands();
            });
        }
    }
}
