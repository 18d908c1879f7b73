package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The exclusive hold that one yes vote has on its items. Readers may wait for it; writers never do. */
final class Mark {
    final List<ItemChange> changes;
    private @Nullable List<Runnable> readers;
    private boolean cleared;

    Mark(List<ItemChange> changes) {
        this.changes = changes;
    }

    /** Runs {@code reader} at the moment that the mark is cleared, before another writer can take the items. */
    void addReader(Runnable reader) {
        if (cleared) {
            reader.run();
            return;
        }
        if (readers == null) {
            readers = new ArrayList<>();
        }
        readers.add(reader);
    }

    void resumeReaders() {
        cleared = true;
        if (readers != null) {
            readers.forEach(Runnable::run);
            readers = null;
        }
    }
}
