package wold.node.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.transport.netty.InjectedConditions;

/** Follows a local test cluster's list of isolated sites and nodes. It polls, because inotify allows 128 users. */
public final class IsolationWatcher {
    public static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final Logger LOG = LoggerFactory.getLogger(IsolationWatcher.class);

    private final Path file;
    private final InjectedConditions conditions;
    private Set<String> names = Set.of();

    private IsolationWatcher(Path file, InjectedConditions conditions) {
        this.file = file;
        this.conditions = conditions;
    }

    static void startWatching(Path file, InjectedConditions conditions) {
        IsolationWatcher watcher = new IsolationWatcher(file, conditions);
        watcher.applyFile();
        Thread.ofPlatform().name("isolation").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
                watcher.applyFile();
            }
        });
    }

    private void applyFile() {
        Set<String> newNames;
        try {
            newNames = Files.size(file) == 0 ? Set.of() : Set.copyOf(Files.readAllLines(file));
        } catch (NoSuchFileException exception) {
            newNames = Set.of();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        if (!newNames.equals(names)) {
            names = newNames;
            conditions.setIsolatedNames(names);
            LOG.info("isolated sites and nodes: {}", names);
        }
    }
}
