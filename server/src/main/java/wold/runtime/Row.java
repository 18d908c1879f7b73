package wold.runtime;

/** A stored key and its value. */
public record Row(byte[] key, byte[] value) {}
