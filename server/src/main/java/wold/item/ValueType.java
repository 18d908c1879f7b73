package wold.item;

/** The attribute types, named by their JSON tags. Ordinals are stored, so the order is fixed. */
public enum ValueType {
    S,
    N,
    B,
    BOOL,
    NULL,
    SS,
    NS,
    BS,
    L,
    M;

    private static final ValueType[] CONSTANTS = values();

    static ValueType getByOrdinal(int ordinal) {
        return CONSTANTS[ordinal];
    }

    /** Returns whether values of this type have an order and can be keys or set elements. */
    public boolean isOrdered() {
        return this == S || this == N || this == B;
    }

    public boolean isSet() {
        return this == SS || this == NS || this == BS;
    }

    public boolean isDocument() {
        return this == L || this == M;
    }
}
