package wold.gateway.api;

import wold.item.KeySchema;

/** An item's table and encoded key, for error messages. */
record ItemReference(KeySchema schema, byte[] key) {}
