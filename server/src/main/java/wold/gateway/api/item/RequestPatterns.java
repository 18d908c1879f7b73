package wold.gateway.api.item;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.expression.ExpressionCompiler;
import wold.gateway.api.ApiContext;
import wold.gateway.api.ApiException;
import wold.gateway.json.JsonPattern;
import wold.gateway.json.JsonReader;
import wold.gateway.json.MalformedJsonException;
import wold.item.KeySchema;
import wold.item.ScalarList;
import wold.item.ValidationException;
import wold.item.Value;

/**
 * Reads one kind of JSON object that names an item. An application sends the same few objects with different attribute
 * values, so a loop learns their patterns, as a database parameterizes statements, and then only compares the text and
 * encodes the values. An object that matches no pattern or is invalid is parsed, so results and errors do not depend on
 * what was learned.
 */
final class RequestPatterns<T> {
    /** Learning costs a few parses, which adds a few percent for objects that never repeat. A prime avoids a client's cycles. */
    private static final int MISSES_PER_SAMPLE = 61;

    private static final int BUCKET_COUNT = 64;
    private static final int MAX_PATTERNS_PER_BUCKET = 16;
    private static final int MAX_TEXT_BYTES = 8 << 10;

    /** The limit on the text of all patterns, each of which retains up to 16 times its text. Beyond it, learning restarts. */
    private static final int MAX_TOTAL_TEXT_BYTES = 32 << 10;

    /** An object with larger values may exceed a size limit, which only the compiler checks. */
    private static final int MAX_VARIABLE_BYTES = ExpressionCompiler.MAX_SMALL_VALUE_BYTES - 2 * MAX_TEXT_BYTES;

    private static final int NO_VARIABLE = -1;

    private final Syntax<T> syntax;
    private final int hashedBytes;
    private final ScalarList variables;

    /** By the hash of the text's first bytes, newest first. */
    @SuppressWarnings("unchecked")
    private final Pattern<T>[][] buckets = (Pattern<T>[][]) new Pattern<?>[BUCKET_COUNT][0];

    private int missCount;
    private int totalTextBytes;

    /** The two ways to obtain a {@code T}, which must agree. */
    interface Syntax<T> {
        /** Parses the current object of the context's reader. */
        T parseObject(ApiContext context);

        /** Compiles an object whose values are {@code markers}. Returns null if its validity depends on the values. */
        @Nullable
        Statement<T> compileStatement(ApiContext context, JsonReader json, ScalarList markers);
    }

    /** {@code attributes} is an encoded map that includes the key attributes. */
    record Statement<T>(KeySchema schema, byte[] attributes, Binder<T> binder) {}

    interface Binder<T> {
        T bindVariables(byte[] key, ScalarList variables);
    }

    private record Pattern<T>(
            JsonPattern text, Binder<T> binder, KeySchema schema, int partitionVariable, int sortVariable) {}

    /**
     * @param hashedBytes a multiple of eight; no attribute value can start within so many bytes of the object
     * @param variables scratch space
     */
    RequestPatterns(Syntax<T> syntax, int hashedBytes, ScalarList variables) {
        this.syntax = syntax;
        this.hashedBytes = hashedBytes;
        this.variables = variables;
    }

    T readObject(ApiContext context) {
        JsonReader json = context.json();
        int start = json.findNextToken();
        int bucket = json.hashNextBytes(hashedBytes) & (BUCKET_COUNT - 1);
        for (Pattern<T> pattern : buckets[bucket]) {
            T result = matchPattern(context, pattern);
            if (result != null) {
                return result;
            }
            json.setPosition(start);
        }
        T result = syntax.parseObject(context);
        if (++missCount % MISSES_PER_SAMPLE == 0 && json.getPosition() - start <= MAX_TEXT_BYTES) {
            learnPattern(context, bucket, json.createRecorder(start));
        }
        return result;
    }

    private @Nullable T matchPattern(ApiContext context, Pattern<T> pattern) {
        try {
            if (!context.json().matchPattern(pattern.text(), variables, MAX_VARIABLE_BYTES)
                    || !context.tables().isCurrent(pattern.schema())) {
                return null;
            }
            byte[] key = pattern.schema()
                    .encodeKey(
                            variables.getValue(pattern.partitionVariable()),
                            pattern.sortVariable() == NO_VARIABLE ? null : variables.getValue(pattern.sortVariable()));
            return pattern.binder().bindVariables(key, variables);
        } catch (ValidationException | MalformedJsonException e) {
            return null;
        }
    }

    private void learnPattern(ApiContext context, int bucket, JsonPattern.Recorder recorder) {
        ScalarList markers = recorder.getMarkers();
        Statement<T> statement;
        try {
            statement = syntax.compileStatement(context, recorder.getReader(), markers);
        } catch (ValidationException | ApiException e) {
            return;
        }
        if (statement == null) {
            return;
        }
        JsonPattern text = recorder.createPattern();
        totalTextBytes += text.getLiteralBytes();
        if (totalTextBytes > MAX_TOTAL_TEXT_BYTES) {
            Arrays.fill(buckets, Arrays.copyOf(buckets[bucket], 0));
            totalTextBytes = text.getLiteralBytes();
        }
        Value attributes = Value.wrap(statement.attributes());
        Pattern<T>[] patterns =
                Arrays.copyOf(buckets[bucket], Math.min(buckets[bucket].length + 1, MAX_PATTERNS_PER_BUCKET));
        System.arraycopy(patterns, 0, patterns, 1, patterns.length - 1);
        patterns[0] = new Pattern<>(
                text,
                statement.binder(),
                statement.schema(),
                findVariable(attributes, statement.schema().getPartitionKey(), markers),
                findVariable(attributes, statement.schema().getSortKey(), markers));
        buckets[bucket] = patterns;
    }

    private static int findVariable(Value attributes, KeySchema.@Nullable Attribute key, ScalarList markers) {
        return key == null ? NO_VARIABLE : markers.findIndex(Objects.requireNonNull(attributes.findMember(key.name())));
    }
}
