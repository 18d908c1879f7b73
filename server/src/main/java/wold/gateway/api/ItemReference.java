package wold.gateway.api;

import wold.item.KeySchema;

/**
 * An item as a request names it, for error messages.
 *
 * @param attributes the key attributes, and for a put the other attributes too
 */
record ItemReference(KeySchema schema, byte[] attributes) {}
