package wold.trace;

import java.util.Arrays;
import wold.item.KeyLayout;

/** Bounds the memory of the item keys that a loop retains for operators. */
public final class TracedKeys {
    public static final int MAX_KEY_BYTES = 256;

    private TracedKeys() {}

    /** Returns {@code key}, or only its prefix if it exceeds {@link #MAX_KEY_BYTES}. */
    public static byte[] limitKey(byte[] key) {
        return key.length <= MAX_KEY_BYTES ? key : Arrays.copyOf(key, KeyLayout.PREFIX_BYTES);
    }
}
