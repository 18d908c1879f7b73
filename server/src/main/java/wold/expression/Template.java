package wold.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.item.Value;

/** The compiled expressions of a request, independent of its table and values. Immutable. */
final class Template {
    /**
     * Everything that a template depends on.
     *
     * @param condition the ConditionExpression of a write, or the FilterExpression of a read
     */
    record Source(
            ExpressionKind conditionKind,
            @Nullable String condition,
            @Nullable String update,
            @Nullable String keyCondition,
            @Nullable String projection,
            @Nullable Value names,
            Dialect dialect) {

        boolean hasExpression() {
            return condition != null || update != null || keyCondition != null || projection != null;
        }

        int getLength() {
            return getLength(condition)
                    + getLength(update)
                    + getLength(keyCondition)
                    + getLength(projection)
                    + (names == null ? 0 : names.getEncodedLength());
        }

        static int getLength(@Nullable String text) {
            return text == null ? 0 : text.length();
        }
    }

    private final @Nullable KeyCondition keyCondition;
    private final byte @Nullable [] projectionProgram;
    private final Value[] nonKeyAttributes;
    private final @Nullable List<Value> projectedAttributes;
    private final ValueBinder binder;
    private final byte[] preamble;
    private final byte[] code;

    Template(Source source) {
        Placeholders placeholders = new Placeholders(source.names());
        CodeGenerator generator = new CodeGenerator();
        List<Value> attributes = List.of();
        keyCondition = source.keyCondition() == null
                ? null
                : new KeyCondition(
                        new Parser(ExpressionKind.KEY_CONDITION, source.keyCondition(), placeholders, source.dialect())
                                .parseCondition());
        if (source.condition() != null) {
            Parser parser = new Parser(source.conditionKind(), source.condition(), placeholders, source.dialect());
            generator.writeNode(parser.parseCondition());
            if (keyCondition != null) {
                attributes = parser.getPaths().stream()
                        .map(SyntaxNode.Path::getAttributeName)
                        .toList();
            }
        }
        if (source.update() != null) {
            PathTree paths =
                    new Parser(ExpressionKind.UPDATE, source.update(), placeholders, source.dialect()).parseUpdate();
            generator.writeUpdate(paths);
            attributes = List.copyOf(paths.getMembers().keySet());
        }
        PathTree projection = source.projection() == null
                ? null
                : new Parser(ExpressionKind.PROJECTION, source.projection(), placeholders, Dialect.STANDARD)
                        .parseProjection();
        projectionProgram = projection == null ? null : compileProjection(projection);
        projectedAttributes =
                projection == null ? null : List.copyOf(projection.getMembers().keySet());
        nonKeyAttributes = attributes.toArray(Value[]::new);
        binder = placeholders.createBinder();
        preamble = generator.createPreamble(binder.getValueCount());
        code = generator.getCode();
    }

    @Nullable
    KeyCondition getKeyCondition() {
        return keyCondition;
    }

    /** Returns a program without values, whose update targets are the projected paths. */
    byte @Nullable [] getProjectionProgram() {
        return projectionProgram;
    }

    /** Returns the top-level attributes of the projected paths, or null without a projection. */
    @Nullable
    List<Value> getProjectedAttributes() {
        return projectedAttributes;
    }

    /** Returns the attributes that must not be keys: the targets of an update, or those in the filter of a query. */
    Value[] getNonKeyAttributes() {
        return nonKeyAttributes;
    }

    boolean checksValueContent() {
        return binder.checksValueContent();
    }

    Value[] bindValues(byte @Nullable [] valueMap) {
        return binder.bindValues(valueMap);
    }

    /** Returns a program in the format that {@link ProgramReader} describes. */
    byte[] createProgram(int flags, int actionCount, Value[] values, byte[] attributes) {
        return assembleProgram(flags, actionCount, preamble, values, attributes, code);
    }

    private static byte[] assembleProgram(
            int flags, int actionCount, byte[] preamble, Value[] values, byte[] attributes, byte[] code) {
        int length = WritePrograms.HEADER_BYTES + preamble.length + attributes.length + code.length;
        for (Value value : values) {
            length += value.getEncodedLength();
        }
        ByteWriter program =
                new ByteWriter(length).writeByte(flags).writeByte(actionCount).writeRaw(preamble, 0, preamble.length);
        for (Value value : values) {
            program.writeRaw(value.getArray(), value.getOffset(), value.getEncodedLength());
        }
        return program.writeRaw(attributes, 0, attributes.length)
                .writeRaw(code, 0, code.length)
                .getArray();
    }

    private static byte[] compileProjection(PathTree projection) {
        CodeGenerator generator = new CodeGenerator();
        generator.writeUpdate(projection);
        return assembleProgram(0, 1, generator.createPreamble(0), new Value[0], new byte[0], generator.getCode());
    }
}
