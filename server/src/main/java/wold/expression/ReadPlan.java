package wold.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.item.IndexSchema;
import wold.item.Value;
import wold.runtime.KeyRange;

/** The compiled expressions of one read. */
public final class ReadPlan {
    private final @Nullable KeyRange keyRange;
    private final byte @Nullable [] filterProgram;
    private final byte @Nullable [] projectionProgram;
    private final @Nullable List<Value> projectedAttributes;
    /** The length of the filter and projection expressions, which is a cost in steps for every item. */
    private final int expressionLength;

    /** The leading items of a page that were evaluated, and those of them that match the filter. */
    public record FilteredPage(int scannedCount, List<byte[]> matches) {}

    ReadPlan(
            @Nullable KeyRange keyRange,
            byte @Nullable [] filterProgram,
            byte @Nullable [] projectionProgram,
            @Nullable List<Value> projectedAttributes,
            int expressionLength) {
        this.keyRange = keyRange;
        this.filterProgram = filterProgram;
        this.projectionProgram = projectionProgram;
        this.projectedAttributes = projectedAttributes;
        this.expressionLength = expressionLength;
    }

    /** Returns whether the projection names an attribute that the entries of {@code index} lack. */
    public boolean needsItems(IndexSchema index) {
        return projectedAttributes != null && !projectedAttributes.stream().allMatch(index::projectsAttribute);
    }

    public List<String> listUnprojectedNames(IndexSchema index) {
        return Objects.requireNonNullElse(projectedAttributes, List.<Value>of()).stream()
                .filter(name -> !index.projectsAttribute(name))
                .map(Value::getString)
                .toList();
    }

    /** Returns the keys that satisfy the key condition, which the read must have. */
    public KeyRange getKeyRange() {
        return Objects.requireNonNull(keyRange, "the read has no key condition");
    }

    /**
     * Filters {@code items} until the request's work limit is reached. Throws {@link wold.item.ValidationException} if one item alone exceeds it.
     */
    public FilteredPage filterPage(List<byte[]> items) {
        WorkMeter meter = new WorkMeter();
        ProgramReader reader = new ProgramReader(meter);
        ConditionInterpreter conditions = new ConditionInterpreter(reader, meter);
        List<byte[]> matches = new ArrayList<>();
        int scannedCount = 0;
        for (int stepCount = 0;
                scannedCount < items.size() && stepCount < WorkMeter.MAX_REQUEST_STEPS;
                scannedCount++) {
            byte[] item = items.get(scannedCount);
            if (filterProgram != null) {
                reader.open(filterProgram, item);
            }
            if (filterProgram == null || conditions.evaluateCondition()) {
                matches.add(item);
            }
            stepCount += expressionLength + meter.getStepCount();
        }
        return new FilteredPage(scannedCount, matches);
    }

    /** Returns the projected attributes of {@code item}, of which there may be none. */
    public byte[] projectItem(byte[] item) {
        return createProjector().apply(item);
    }

    /** Returns {@link #projectItem} for many items. It is large, so the caller must not retain it. */
    public UnaryOperator<byte[]> createProjector() {
        if (projectionProgram == null) {
            return UnaryOperator.identity();
        }
        ProgramReader reader = new ProgramReader(new WorkMeter());
        reader.open(projectionProgram, null);
        return PathTree.readTargets(reader)::projectItem;
    }
}
