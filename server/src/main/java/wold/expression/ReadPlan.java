package wold.expression;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.item.Value;
import wold.runtime.KeyRange;

/** The compiled expressions of one read. */
public final class ReadPlan {
    private final @Nullable KeyRange keyRange;
    private final byte @Nullable [] filterProgram;
    private final @Nullable PathTree projection;

    ReadPlan(@Nullable KeyRange keyRange, byte @Nullable [] filterProgram, @Nullable PathTree projection) {
        this.keyRange = keyRange;
        this.filterProgram = filterProgram;
        this.projection = projection;
    }

    /** Returns the keys that satisfy the key condition, which the read must have. */
    public KeyRange getKeyRange() {
        return Objects.requireNonNull(keyRange, "the read has no key condition");
    }

    public boolean matchesFilter(byte[] item) {
        return filterProgram == null
                || ConditionInterpreter.evaluateCondition(new ProgramReader(filterProgram, Value.wrap(item)));
    }

    /** Returns the projected attributes of {@code item}, of which there may be none. */
    public byte[] project(byte[] item) {
        return projection == null ? item : projection.projectItem(item, true);
    }
}
