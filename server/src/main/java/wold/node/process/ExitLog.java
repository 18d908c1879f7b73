package wold.node.process;

import java.time.Duration;

/** Logs on the paths that end the process, which must continue even if standard error blocks. */
final class ExitLog {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private ExitLog() {}

    static void logWithTimeout(Runnable logStatement) {
        try {
            Thread.ofPlatform()
                    .name("exit-log")
                    .daemon()
                    // The default handler would log again.
                    .uncaughtExceptionHandler((_, _) -> {})
                    .start(logStatement)
                    .join(TIMEOUT);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
