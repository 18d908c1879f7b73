package wold.runtime;

/** A task for which an executor ends the pause that it makes to batch work. It still runs after earlier tasks. */
public record PriorityTask(Runnable action) implements Runnable {
    @Override
    public void run() {
        action.run();
    }
}
