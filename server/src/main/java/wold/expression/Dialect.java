package wold.expression;

/** Selects the validation rules for the expressions of a request. It never changes the program. */
public enum Dialect {
    STANDARD,
    /** Generated from legacy parameters, whose own limits replace those on bytes and operators. */
    TRANSLATED,
    /** Without the rules that an earlier release lacked. Such a program only identifies an outcome in the ledger. */
    LENIENT
}
