package wold.gateway.api.item;

import org.jspecify.annotations.Nullable;
import wold.item.KeySchema;

/** An item's table and encoded key. */
record ItemReference(KeySchema schema, byte[] key) {
    /** How a cancellation reason names an item. {@code keyAttributes} is null if they are invalid or unknown. */
    record Name(String tableName, byte @Nullable [] keyAttributes) {}

    Name getName() {
        return new Name(schema.getTable().name(), schema.decodeKey(key));
    }
}
