package wold.gateway.json;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamContext;
import wold.item.ValidationException;

/** The members of one request that violate a length, range or enum constraint. DynamoDB reports them together. */
public final class Violations {
    public static final String MEMBER_PREFIX = "Member must ";

    private static final int MAX_VIOLATION_COUNT = 10;
    static final int MAX_QUOTED_CHARS = 512;
    private static final String FAILED = "' failed to satisfy constraint: ";

    /** The members whose own member names are table or attribute names. */
    private static final Set<String> MAP_NAMES =
            Set.of("RequestItems", "Expected", "AttributeUpdates", "KeyConditions", "QueryFilter", "ScanFilter");

    private final List<Violation> violations = new ArrayList<>();

    /** If {@code path} is null, it is that of the token at {@code offset}. If it starts with a dot, it continues that path. */
    private record Violation(
            int offset, @Nullable String path, @Nullable String value, String constraint) {}

    Violations() {}

    /** Returns the error for one member. {@code constraint} completes "Member must". */
    public static ValidationException createError(String memberName, @Nullable String value, String constraint) {
        return createError(memberName, value, List.of(MEMBER_PREFIX + constraint));
    }

    /** Each of {@code constraints} is a whole clause. */
    public static ValidationException createError(String memberName, @Nullable String value, List<String> constraints) {
        return new ConstraintException(constraints.stream()
                .map(constraint -> formatViolation(decapitalizeName(memberName), value, constraint))
                .toList());
    }

    /** Returns the constraint that {@code length} violates. */
    public static String formatLengthConstraint(int length, int minimum, int maximum) {
        return "have length " + formatBound(length, minimum, maximum);
    }

    static String formatBound(long value, int minimum, int maximum) {
        return value < minimum ? "greater than or equal to " + minimum : "less than or equal to " + maximum;
    }

    /** Returns false if no more violations fit. */
    boolean addViolation(int offset, @Nullable String memberName, @Nullable String value, String constraint) {
        violations.add(
                new Violation(offset, memberName == null ? null : decapitalizeName(memberName), value, constraint));
        return violations.size() < MAX_VIOLATION_COUNT;
    }

    /** {@code objectOffset} is that of the object that lacks the member. Returns false if no more violations fit. */
    boolean addMissingMember(int objectOffset, String memberName) {
        return addViolation(objectOffset, "." + decapitalizeName(memberName), null, MEMBER_PREFIX + "not be null");
    }

    boolean isEmpty() {
        return violations.isEmpty();
    }

    void clearViolations() {
        violations.clear();
    }

    /** Returns the error and clears the violations. A second parser finds the paths, so valid requests track none. */
    ValidationException takeError(byte[] body, List<String> memberOrder) {
        List<Violation> located = new ArrayList<>();
        violations.sort(Comparator.comparingInt(Violation::offset));
        try (JsonParser parser = Json.FACTORY.createParser(ObjectReadContext.empty(), body)) {
            violations.forEach(violation -> located.add(locateViolation(parser, violation)));
        }
        violations.clear();
        located.sort(Comparator.comparingInt(violation ->
                memberOrder.indexOf(String.valueOf(violation.path()).split("\\.", 2)[0])));
        return new ConstraintException(
                located.stream().map(Violation::constraint).toList());
    }

    /** Returns a violation that has a path, and its whole message as the constraint. */
    private static Violation locateViolation(JsonParser parser, Violation violation) {
        String path = violation.path();
        boolean omitsValue = path == null && violation.value() == null;
        if (path == null || path.startsWith(".")) {
            try {
                path = findPath(parser, violation.offset(), omitsValue) + Objects.requireNonNullElse(path, "");
            } catch (JacksonException _) {
                // That parser has lower limits on the length of names and on nesting.
                path = "byte " + violation.offset();
            }
        }
        return new Violation(
                violation.offset(),
                path,
                violation.value(),
                omitsValue
                        ? "Value at '" + path + FAILED + violation.constraint()
                        : formatViolation(path, violation.value(), violation.constraint()));
    }

    private static String findPath(JsonParser parser, int offset, boolean keepsCase) {
        boolean hasToken = true;
        while (hasToken && parser.currentTokenLocation().getByteOffset() < offset) {
            hasToken = parser.nextToken() != null;
        }
        TokenStreamContext context = parser.streamReadContext();
        return formatPath(
                parser.currentToken() != null && parser.currentToken().isStructStart() ? context.getParent() : context,
                keepsCase);
    }

    private static String formatPath(TokenStreamContext innermost, boolean keepsCase) {
        List<String> steps = new ArrayList<>();
        for (TokenStreamContext context = innermost; !context.inRoot(); context = context.getParent()) {
            if (context.inArray()) {
                steps.add((context.getCurrentIndex() + 1) + ".member");
            } else if (MAP_NAMES.contains(String.valueOf(context.getParent().currentName()))) {
                steps.add(context.currentName() + ".member");
            } else {
                steps.add(keepsCase ? context.currentName() : decapitalizeName(context.currentName()));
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
        return "Value " + quoted + " at '" + path + FAILED + constraint;
    }
}
