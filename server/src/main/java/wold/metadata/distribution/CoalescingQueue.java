package wold.metadata.distribution;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import wold.metadata.MapStatus;

/** Runs an operation once at a time. The callers that arrive during one run share the next. */
public final class CoalescingQueue {
    private final Consumer<Consumer<MapStatus>> operation;
    private final List<Consumer<MapStatus>> waitingCallbacks = new ArrayList<>();
    private boolean isRunning;

    public CoalescingQueue(Consumer<Consumer<MapStatus>> operation) {
        this.operation = operation;
    }

    /** {@code callback} gets the status of a run that starts no earlier than this call. */
    public void requestRun(Consumer<MapStatus> callback) {
        waitingCallbacks.add(callback);
        startRun();
    }

    public boolean isIdle() {
        return !isRunning && waitingCallbacks.isEmpty();
    }

    private void startRun() {
        if (isRunning || waitingCallbacks.isEmpty()) {
            return;
        }
        isRunning = true;
        List<Consumer<MapStatus>> callbacks = List.copyOf(waitingCallbacks);
        waitingCallbacks.clear();
        operation.accept(status -> {
            isRunning = false;
            callbacks.forEach(callback -> callback.accept(status));
            startRun();
        });
    }
}
