package wold.expression;

/**
 * The instructions of a program, in prefix order. An opcode is one byte; counts and indexes are varints. Ordinals cross the
 * network and enter payload digests, so the order is fixed.
 */
enum Opcode {
    /** Followed by a step count and the steps: twice a name index, or twice a list index plus one. */
    PATH("path"),
    /** Followed by a value index. */
    CONSTANT("value"),
    SIZE("size"),
    IF_NOT_EXISTS("if_not_exists"),
    LIST_APPEND("list_append"),
    PLUS("+"),
    MINUS("-"),

    EQUAL("="),
    NOT_EQUAL("<>"),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    BETWEEN("BETWEEN"),
    /** Followed by the number of operands, the left one included. */
    IN("IN"),
    ATTRIBUTE_EXISTS("attribute_exists"),
    ATTRIBUTE_NOT_EXISTS("attribute_not_exists"),
    ATTRIBUTE_TYPE("attribute_type"),
    BEGINS_WITH("begins_with"),
    CONTAINS("contains"),
    AND("AND"),
    OR("OR"),
    NOT("NOT"),

    SET("SET"),
    REMOVE("REMOVE"),
    ADD("ADD"),
    DELETE("DELETE"),
    /** Followed by a count and that many pairs of name index and update, sorted by name. */
    UPDATE_MEMBERS("map"),
    /** Followed by a count and that many pairs of list index and update, sorted by index. */
    UPDATE_ELEMENTS("list");

    static final Opcode[] CONSTANTS = values();

    private final String symbol;

    Opcode(String symbol) {
        this.symbol = symbol;
    }

    String getSymbol() {
        return symbol;
    }

    boolean isCondition() {
        return compareTo(EQUAL) >= 0 && compareTo(NOT) <= 0;
    }
}
