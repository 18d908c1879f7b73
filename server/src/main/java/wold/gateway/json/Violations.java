package wold.gateway.json;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamContext;
import wold.item.ValidationException;

/** The members of one request that violate a length, range or enum constraint. DynamoDB reports them together. */
public final class Violations {
    private static final int MAX_VIOLATION_COUNT = 10;
    private static final int MAX_QUOTED_CHARS = 512;

    /** The members whose own member names are table or attribute names. */
    private static final Set<String> MAP_NAMES =
            Set.of("RequestItems", "Expected", "AttributeUpdates", "KeyConditions", "QueryFilter", "ScanFilter");

    private final List<Violation> violations = new ArrayList<>();

    private record Violation(int offset, String value, String constraint) {}

    Violations() {}

    /** Returns the error for one member. {@code constraint} completes "Member must". */
    public static ValidationException createError(String memberName, @Nullable String value, String constraint) {
        return joinMessages(List.of(formatViolation(decapitalizeName(memberName), value, constraint)));
    }

    /** Returns the constraint that {@code length} violates. */
    public static String formatLengthConstraint(int length, int minimum, int maximum) {
        return "have length " + formatBound(length, minimum, maximum);
    }

    static String formatBound(long value, int minimum, int maximum) {
        return value < minimum ? "greater than or equal to " + minimum : "less than or equal to " + maximum;
    }

    /** Records the value that starts at {@code offset} of the body. Returns false if no more violations fit. */
    boolean addViolation(int offset, String value, String constraint) {
        violations.add(new Violation(offset, value, constraint));
        return violations.size() < MAX_VIOLATION_COUNT;
    }

    boolean isEmpty() {
        return violations.isEmpty();
    }

    void clearViolations() {
        violations.clear();
    }

    /** Returns the error and clears the violations. A second parser finds the paths, so valid requests track none. */
    ValidationException takeError(byte[] body) {
        List<String> messages = new ArrayList<>();
        violations.sort(Comparator.comparingInt(Violation::offset));
        try (JsonParser parser = Json.FACTORY.createParser(ObjectReadContext.empty(), body)) {
            for (Violation violation : violations) {
                messages.add(formatViolation(
                        findPath(parser, violation.offset()), violation.value(), violation.constraint()));
            }
        } catch (JacksonException _) {
            // That parser has a lower limit on the length of names.
            for (Violation violation : violations.subList(messages.size(), violations.size())) {
                messages.add(formatViolation("byte " + violation.offset(), violation.value(), violation.constraint()));
            }
        }
        violations.clear();
        return joinMessages(messages);
    }

    private static String findPath(JsonParser parser, int offset) {
        boolean hasToken = true;
        while (hasToken && parser.currentTokenLocation().getByteOffset() < offset) {
            hasToken = parser.nextToken() != null;
        }
        TokenStreamContext context = parser.streamReadContext();
        return formatPath(parser.isExpectedStartArrayToken() ? context.getParent() : context);
    }

    private static String formatPath(TokenStreamContext innermost) {
        List<String> steps = new ArrayList<>();
        for (TokenStreamContext context = innermost; !context.inRoot(); context = context.getParent()) {
            if (context.inArray()) {
                steps.add((context.getCurrentIndex() + 1) + ".member");
            } else if (MAP_NAMES.contains(String.valueOf(context.getParent().currentName()))) {
                steps.add(context.currentName() + ".member");
            } else {
                steps.add(decapitalizeName(context.currentName()));
            }
        }
        return String.join(".", steps.reversed());
    }

    private static String decapitalizeName(String name) {
        return Character.toLowerCase(name.charAt(0)) + name.substring(1);
    }

    private static String formatViolation(String path, @Nullable String value, String constraint) {
        String quoted = value == null
                ? "null"
                : "'"
                        + (value.length() > MAX_QUOTED_CHARS
                                ? value.substring(0, value.offsetByCodePoints(MAX_QUOTED_CHARS + 1, -1)) + "..."
                                : value)
                        + "'";
        return "Value " + quoted + " at '" + path + "' failed to satisfy constraint: Member must " + constraint;
    }

    private static ValidationException joinMessages(List<String> messages) {
        return new ValidationException(messages.size() + " validation error" + (messages.size() == 1 ? "" : "s")
                + " detected: " + String.join("; ", messages));
    }
}
