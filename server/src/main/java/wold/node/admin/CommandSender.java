package wold.node.admin;

import java.util.concurrent.atomic.AtomicBoolean;
import wold.metadata.MapCommand;
import wold.node.Node;
import wold.node.NodeLoop;

/** Sends a node's own map commands from a thread beside the loops, one at a time. */
public final class CommandSender {
    private final NodeLoop loop;
    private final AtomicBoolean isSending = new AtomicBoolean();

    public CommandSender(Node node) {
        loop = node.getLoop(0);
    }

    /** The caller repeats {@code command} until the map shows its effect. */
    public void sendUnlessBusy(MapCommand command) {
        if (isSending.compareAndSet(false, true)) {
            loop.getContext()
                    .executor()
                    .execute(() -> loop.getMembership().sendCommand(null, command, _ -> isSending.set(false)));
        }
    }
}
