package wold.runtime;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** Checks that stay enabled in production. A violation stops the node. */
public final class Invariants {
    private Invariants() {}

    /** Returns the error to throw. Call it inside the failing branch, so that a passing check allocates nothing. */
    @FormatMethod
    public static AssertionError createViolation(String format, @Nullable Object... arguments) {
        return new AssertionError(String.format(format, arguments));
    }
}
