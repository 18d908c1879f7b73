package wold.tools.bench;

/** This process's position among the {@code count} processes that generate one run's load. */
public record Generator(int index, int count) {
    /** Parses {@code I/N}. */
    static Generator parse(String text) {
        if (text.matches("[0-9]{1,4}/[0-9]{1,4}")) {
            String[] parts = text.split("/", -1);
            var generator = new Generator(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
            if (generator.index < generator.count) {
                return generator;
            }
        }
        throw new BenchException("--generator must be I/N with 0 <= I < N, got '" + text + "'");
    }

    /** Returns how many of the indexes below {@code total} this generator owns. */
    public long countOwned(long total) {
        return (total - index + count - 1) / count;
    }

    /** Returns the {@code ordinal}th index that this generator owns. */
    public long getOwnedIndex(long ordinal) {
        return ordinal * count + index;
    }
}
