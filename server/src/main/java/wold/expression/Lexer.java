package wold.expression;

import wold.item.ValidationException;

/** Splits an expression into words, placeholders and symbols, one token ahead of the parser. */
final class Lexer {

    private final ExpressionKind kind;
    private final String text;
    private String token = "";
    private int previousStart;
    private int tokenStart;
    private int tokenIndex = -1;

    Lexer(ExpressionKind kind, String text) {
        this.kind = kind;
        this.text = text;
        advanceToken();
        if (isAtEnd()) {
            throw kind.createError("The expression can not be empty;");
        }
    }

    /** Returns the current token, which is empty at the end. */
    String getToken() {
        return token;
    }

    int getTokenIndex() {
        return tokenIndex;
    }

    boolean isAtEnd() {
        return token.isEmpty();
    }

    /** Returns whether the token after the current one is an opening parenthesis. */
    boolean isAtFunctionName() {
        return isAtWord() && text.startsWith("(", skipWhitespace(tokenStart + token.length()));
    }

    boolean isAtWord() {
        return !isAtEnd() && isLetter(token.charAt(0));
    }

    boolean isAtPlaceholder(char prefix) {
        return token.length() > 1 && token.charAt(0) == prefix;
    }

    /** Returns the current token and moves to the next. */
    String advanceToken() {
        String consumed = token;
        previousStart = tokenStart;
        tokenStart = skipWhitespace(tokenStart + consumed.length());
        token = text.substring(tokenStart, findTokenEnd(tokenStart));
        tokenIndex++;
        return consumed;
    }

    /** Consumes the current token if it is {@code expected}, in any case. */
    boolean acceptToken(String expected) {
        boolean matches = token.equalsIgnoreCase(expected);
        if (matches) {
            advanceToken();
        }
        return matches;
    }

    void expectToken(String expected) {
        if (!acceptToken(expected)) {
            throw createSyntaxError();
        }
    }

    void expectEnd() {
        if (!isAtEnd()) {
            throw createSyntaxError();
        }
    }

    ValidationException createSyntaxError() {
        int contextEnd = findTokenEnd(skipWhitespace(tokenStart + token.length()));
        return kind.createError("Syntax error; token: \"" + (isAtEnd() ? "<EOF>" : token) + "\", near: \""
                + text.substring(previousStart, contextEnd) + "\"");
    }

    private int skipWhitespace(int start) {
        int position = start;
        while (position < text.length() && " \t\r\n".indexOf(text.charAt(position)) >= 0) {
            position++;
        }
        return position;
    }

    private int findTokenEnd(int start) {
        if (start == text.length()) {
            return start;
        }
        char first = text.charAt(start);
        if (first == '#' || first == ':' || (isWordCharacter(first) && first != '_')) {
            int end = start + 1;
            while (end < text.length() && isWordCharacter(text.charAt(end))) {
                end++;
            }
            return end;
        }
        if (text.startsWith("<>", start) || text.startsWith("<=", start) || text.startsWith(">=", start)) {
            return start + 2;
        }
        return text.offsetByCodePoints(start, 1);
    }

    private static boolean isLetter(char character) {
        return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
    }

    private static boolean isWordCharacter(char character) {
        return isLetter(character) || (character >= '0' && character <= '9') || character == '_';
    }
}
