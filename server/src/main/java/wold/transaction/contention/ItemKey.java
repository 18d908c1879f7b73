package wold.transaction.contention;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An item key as a map key. It is comparable so that keys chosen to collide cost a tree search, not a list scan. */
public record ItemKey(byte[] bytes) implements Comparable<ItemKey> {
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ItemKey key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }

    @Override
    public int compareTo(ItemKey other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }
}
