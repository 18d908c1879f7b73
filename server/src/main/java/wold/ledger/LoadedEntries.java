package wold.ledger;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;

/** The results of a loop's latest searches in segments on disk. Such a segment never changes, so no result becomes invalid. */
final class LoadedEntries {
    private static final int MAX_RESULT_COUNT = 1024;

    private record Search(Segment segment, Digest token) {}

    private final SequencedMap<Search, Optional<LedgerEntry>> resultBySearch = new LinkedHashMap<>();

    /** Returns {@link LedgerEntry#NOT_LOADED} without a result. */
    @Nullable
    LedgerEntry findEntry(Segment segment, Digest token) {
        return resultBySearch
                .getOrDefault(new Search(segment, token), Optional.of(LedgerEntry.NOT_LOADED))
                .orElse(null);
    }

    void addResult(Segment segment, Digest token, Optional<LedgerEntry> result) {
        resultBySearch.put(new Search(segment, token), result);
        if (resultBySearch.size() > MAX_RESULT_COUNT) {
            resultBySearch.pollFirstEntry();
        }
    }
}
