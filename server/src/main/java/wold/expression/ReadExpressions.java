package wold.expression;

import org.jspecify.annotations.Nullable;

/** The expression parameters of a read. {@code names} and {@code values} are encoded maps. */
public record ReadExpressions(
        @Nullable String keyCondition,
        @Nullable String filter,
        @Nullable String projection,
        byte @Nullable [] names,
        byte @Nullable [] values,
        Dialect dialect) {
    public ReadExpressions(
            @Nullable String keyCondition,
            @Nullable String filter,
            @Nullable String projection,
            byte @Nullable [] names,
            byte @Nullable [] values) {
        this(keyCondition, filter, projection, names, values, Dialect.STANDARD);
    }
}
