package wold.tools.bench;

import java.util.Locale;

/** A named change to the workload. */
enum Variant {
    STANDARD,
    SINGLE_TABLE,
    NO_JITTER,
    SKEWED_HOT,
    BURST,
    SINGLE_COUNTER,
    OPERATIONS;

    /** The spelling on the command line and in the report. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
