package wold.gateway.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.expression.ProgramPattern;
import wold.gateway.json.JsonPattern;
import wold.gateway.json.JsonReader;
import wold.gateway.json.MalformedJsonException;
import wold.item.ItemWriter;
import wold.item.KeySchema;
import wold.item.ScalarList;
import wold.item.ValidationException;
import wold.item.Value;
import wold.transaction.Operation;

/**
 * Reads the actions of transactions. An application sends the same few actions with different values, so one loop learns
 * their patterns, as a database parameterizes statements, and then only compares the text and encodes the values. An
 * action that matches no pattern or is invalid is parsed, so results and errors do not depend on what was learned.
 */
final class ActionPatterns {
    /** Learning costs a few parses, so actions that never repeat pay a few percent. A prime avoids a client's cycles. */
    static final int MISSES_PER_SAMPLE = 61;

    private static final int BUCKET_COUNT = 64;
    private static final int MAX_PATTERNS_PER_BUCKET = 8;
    private static final int MAX_TEXT_BYTES = 8 << 10;

    /** An action with larger values may exceed a size limit, which only the compiler checks. */
    private static final int MAX_VARIABLE_BYTES = 32 << 10;

    private static final int NO_VARIABLE = -1;

    /** By the hash of the text's first bytes, newest first. */
    private final Pattern[][] buckets = new Pattern[BUCKET_COUNT][0];

    private final ScalarList variables = new ScalarList();
    private final ItemWriter programWriter = new ItemWriter();
    private int missCount;

    private record Pattern(
            JsonPattern text, ProgramPattern program, KeySchema schema, int partitionVariable, int sortVariable) {}

    TransactAction readAction(ApiContext context) {
        JsonReader json = context.json();
        int start = json.findNextToken();
        int bucket = json.hashNextBytes() & (BUCKET_COUNT - 1);
        for (Pattern pattern : buckets[bucket]) {
            TransactAction action = matchPattern(context, pattern);
            if (action != null) {
                return action;
            }
            json.setPosition(start);
        }
        TransactAction action = TransactAction.Parsed.readAction(json);
        if (++missCount % MISSES_PER_SAMPLE == 0 && json.getPosition() - start <= MAX_TEXT_BYTES) {
            learnPattern(context, bucket, json.createRecorder(start));
        }
        return action;
    }

    private @Nullable TransactAction matchPattern(ApiContext context, Pattern pattern) {
        try {
            if (!context.json().matchPattern(pattern.text(), variables)
                    || variables.getEncodedLength() > MAX_VARIABLE_BYTES
                    || !context.tables().isCurrent(pattern.schema())) {
                return null;
            }
            byte[] key = pattern.schema()
                    .encodeKey(
                            variables.getValue(pattern.partitionVariable()),
                            pattern.sortVariable() == NO_VARIABLE ? null : variables.getValue(pattern.sortVariable()));
            return new TransactAction.Compiled(
                    pattern.schema(), new Operation(key, pattern.program().createProgram(variables, programWriter)));
        } catch (ValidationException | MalformedJsonException e) {
            return null;
        }
    }

    private void learnPattern(ApiContext context, int bucket, JsonPattern.Recorder recorder) {
        ItemWrite write;
        try {
            TransactAction.Parsed action = TransactAction.Parsed.readAction(recorder.getReader());
            write = ItemWrite.compile(context, action.kind(), action.parameters(), 1);
        } catch (ValidationException | ApiException e) {
            return;
        }
        if (context.compiler().checksValueContent(write.action())) {
            return;
        }
        ScalarList markers = recorder.getMarkers();
        Value attributes = Value.wrap(write.action().getAttributes());
        Pattern[] patterns = new Pattern[Math.min(buckets[bucket].length + 1, MAX_PATTERNS_PER_BUCKET)];
        patterns[0] = new Pattern(
                recorder.createPattern(),
                new ProgramPattern(write.operation().program(), markers),
                write.schema(),
                findVariable(attributes, write.schema().getPartitionKey(), markers),
                findVariable(attributes, write.schema().getSortKey(), markers));
        System.arraycopy(buckets[bucket], 0, patterns, 1, patterns.length - 1);
        buckets[bucket] = patterns;
    }

    private static int findVariable(Value attributes, KeySchema.@Nullable Attribute key, ScalarList markers) {
        return key == null ? NO_VARIABLE : markers.findIndex(Objects.requireNonNull(attributes.findMember(key.name())));
    }
}
