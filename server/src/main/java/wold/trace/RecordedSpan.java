package wold.trace;

import org.jspecify.annotations.Nullable;

/** A span that ended {@code ageMillis} ago. Only that of a gateway can have a {@code rejection}. */
public record RecordedSpan(
        long ageMillis, Span span, @Nullable Rejection rejection) {}
