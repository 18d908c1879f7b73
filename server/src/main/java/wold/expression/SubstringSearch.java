package wold.expression;

import wold.item.Value;

/** Knuth-Morris-Pratt: a naive search of 400 KB for 200 KB would stall the event loop for seconds. */
final class SubstringSearch {
    private SubstringSearch() {}

    /** Returns whether the payload of {@code pattern} occurs in that of {@code text}. */
    static boolean containsPayload(Value text, Value pattern) {
        byte[] patternBytes = pattern.getArray();
        int patternOffset = pattern.getPayloadOffset();
        int patternLength = pattern.getPayloadLength();
        int[] borders = new int[patternLength + 1];
        for (int index = 1; index < patternLength; index++) {
            borders[index + 1] = extendMatch(
                    patternBytes, patternOffset, borders, borders[index], patternBytes[patternOffset + index]);
        }
        byte[] textBytes = text.getArray();
        int matched = 0;
        for (int position = text.getPayloadOffset(); position < text.getEnd() && matched < patternLength; position++) {
            matched = extendMatch(patternBytes, patternOffset, borders, matched, textBytes[position]);
        }
        return matched == patternLength;
    }

    /** Returns the length of the longest prefix of the pattern that ends with {@code next}. */
    private static int extendMatch(byte[] pattern, int patternOffset, int[] borders, int matchedLength, byte next) {
        for (int length = matchedLength; ; length = borders[length]) {
            if (pattern[patternOffset + length] == next) {
                return length + 1;
            }
            if (length == 0) {
                return 0;
            }
        }
    }
}
