package wold.transaction;

/** One item's part of a write: its key, and a program that {@code wold.expression.WritePrograms} evaluates. */
public record Operation(byte[] key, byte[] program) {}
