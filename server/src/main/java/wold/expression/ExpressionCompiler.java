package wold.expression;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import wold.expression.WriteAction.Kind;
import wold.item.IndexSchema;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.KeySpace;
import wold.item.ValidationException;
import wold.item.Value;

/**
 * Validates requests and compiles them into programs. Caches templates, least recently used first out, so a repeated
 * expression costs one lookup and a copy. One thread uses an instance. Invalid input throws {@link
 * ValidationException}.
 */
public final class ExpressionCompiler {
    public static final int MAX_EXPRESSION_BYTES = 4096;

    public static final int MAX_SUBSTITUTION_BYTES = 2 * 1024 * 1024;

    /** The total size of the values that {@link #checksValueContent} considers. */
    public static final int MAX_SMALL_VALUE_BYTES = 48 << 10;

    /** The weight of a template is the length of its source plus a constant. It retains up to 32 bytes per unit. */
    static final int MAX_CACHE_WEIGHT = 64 * 1024;

    private static final int ENTRY_WEIGHT = 32;
    private static final byte[] NO_ATTRIBUTES = {};

    private final LinkedHashMap<Template.Source, Template> templates = new LinkedHashMap<>(64, 0.75f, true);
    private int cacheWeight;

    /**
     * Returns the input of {@link WriteEvaluator}. Actions with equal parameters have equal programs.
     * {@code schema} serves to reject an update of a key attribute, and to recognize the metadata table.
     */
    public byte[] compileWrite(@Nullable KeySchema schema, WriteAction action) {
        checkAction(schema, action);
        Template template = getTemplate(createSource(action), action.names, action.values);
        Value[] values = template.bindValues(action.values);
        Value keyAttribute = schema == null ? null : findKeyAttribute(schema, template);
        if (keyAttribute != null) {
            throw ValidationException.createForParameter(
                    "Cannot update attribute " + keyAttribute.getString() + ". This attribute is part of the key");
        }
        boolean storesAttributes = action.kind == Kind.PUT || action.kind == Kind.UPDATE;
        return template.createProgram(
                WritePrograms.encodeFlags(action),
                action.actionCount,
                values,
                storesAttributes ? action.attributes : NO_ATTRIBUTES);
    }

    /** Returns whether a valid {@code action} could become invalid with other values of the same types, up to {@link #MAX_SMALL_VALUE_BYTES}. */
    public boolean checksValueContent(WriteAction action) {
        return getTemplate(createSource(action), action.names, action.values).checksValueContent();
    }

    /** Returns what release 0.1.0 answered for UPDATED_OLD or UPDATED_NEW of {@code action}, given the whole {@code item}. */
    public static byte[] projectUpdatedAttributes(WriteAction action, byte[] item) {
        PathTree targets = action.update == null
                ? new PathTree()
                : new Parser(
                                ExpressionKind.UPDATE,
                                action.update,
                                new Placeholders(wrapNames(action.names)),
                                action.dialect)
                        .parseUpdate();
        if (action.returnValues == ReturnValues.UPDATED_NEW) {
            targets.discardRemovals();
        }
        return targets.projectItem(item);
    }

    /** Throws the errors of {@link #compileRead} that do not depend on the table. */
    public void checkRead(ReadExpressions read) {
        getReadTemplate(read).bindValues(read.values());
    }

    public ReadPlan compileRead(KeySpace schema, ReadExpressions read) {
        Template template = getReadTemplate(read);
        Value[] values = template.bindValues(read.values());
        Value keyAttribute = findKeyAttribute(schema, template);
        if (keyAttribute != null) {
            throw new ValidationException("Filter Expression can only contain non-primary key attributes: "
                    + "Primary key attribute: " + keyAttribute.getString());
        }
        if (schema instanceof IndexSchema index) {
            requireProjectedFilter(index, template);
        }
        KeyCondition keyCondition = template.getKeyCondition();
        return new ReadPlan(
                keyCondition == null ? null : keyCondition.createRange(schema, values),
                read.filter() == null ? null : template.createProgram(0, 1, values, NO_ATTRIBUTES),
                template.getProjectionProgram(),
                template.getProjectedAttributes(),
                Template.Source.getLength(read.filter()) + Template.Source.getLength(read.projection()));
    }

    /** As in DynamoDB, only a Query is refused. The filter of a Scan sees whichever attributes were read. */
    private static void requireProjectedFilter(IndexSchema index, Template template) {
        for (Value name : template.getNonKeyAttributes()) {
            if (!index.projectsAttribute(name)) {
                throw ValidationException.createForParameter(
                        "Secondary index %s does not project one or more filter attributes: [%s]"
                                .formatted(index.getDefinition().name(), name.getString()));
            }
        }
    }

    int getCacheWeight() {
        return cacheWeight;
    }

    private Template getReadTemplate(ReadExpressions read) {
        var source = new Template.Source(
                ExpressionKind.FILTER,
                read.filter(),
                null,
                read.keyCondition(),
                read.projection(),
                wrapNames(read.names()),
                read.dialect());
        return getTemplate(source, read.names(), read.values());
    }

    private static void checkAction(@Nullable KeySchema schema, WriteAction action) {
        // The placement of many shards can make the cluster map larger than any user's item.
        boolean isMetadata = schema != null && schema.getTable().id() == KeyLayout.METADATA_TABLE_ID;
        if (action.kind == Kind.PUT && !isMetadata && Items.exceedsSizeLimit(action.attributes)) {
            throw new ValidationException(Items.ITEM_TOO_LARGE);
        }
        if (action.kind == Kind.CONDITION_CHECK && action.condition == null) {
            throw new ValidationException("A ConditionCheck requires a ConditionExpression");
        }
        if (action.kind != Kind.UPDATE && action.update != null) {
            throw new ValidationException("UpdateExpression can only be specified in an update");
        }
        checkReturnValues(action.kind == Kind.UPDATE, action.returnValues);
    }

    public static void checkReturnValues(boolean isUpdate, ReturnValues returnValues) {
        if (!isUpdate && returnValues != ReturnValues.NONE && returnValues != ReturnValues.ALL_OLD) {
            throw new ValidationException("ReturnValues can only be ALL_OLD or NONE");
        }
    }

    private static Template.Source createSource(WriteAction action) {
        return new Template.Source(
                ExpressionKind.CONDITION,
                action.condition,
                action.update,
                null,
                null,
                wrapNames(action.names),
                action.dialect);
    }

    private static @Nullable Value wrapNames(byte @Nullable [] names) {
        return names == null ? null : Value.wrap(names);
    }

    private static @Nullable Value findKeyAttribute(KeySpace schema, Template template) {
        for (Value name : template.getNonKeyAttributes()) {
            if (schema.isKeyAttribute(name)) {
                return name;
            }
        }
        return null;
    }

    private Template getTemplate(Template.Source source, byte @Nullable [] names, byte @Nullable [] values) {
        Placeholders.checkMap(Placeholders.NAMES_PARAMETER, names, source.hasExpression());
        Placeholders.checkMap(Placeholders.VALUES_PARAMETER, values, source.hasExpression());
        checkSubstitutionSize(names, values);
        Template template = templates.get(source);
        if (template == null) {
            template = new Template(source);
            templates.put(source, template);
            cacheWeight += ENTRY_WEIGHT + source.getLength();
            while (cacheWeight > MAX_CACHE_WEIGHT) {
                cacheWeight -=
                        ENTRY_WEIGHT + templates.pollFirstEntry().getKey().getLength();
            }
        }
        return template;
    }

    private static void checkSubstitutionSize(byte @Nullable [] names, byte @Nullable [] values) {
        int encodedLength = (names == null ? 0 : names.length) + (values == null ? 0 : values.length);
        if (encodedLength > MAX_SUBSTITUTION_BYTES / Items.MAX_SIZE_RATIO) {
            int size = (names == null ? 0 : Items.getSize(names)) + (values == null ? 0 : Items.getSize(values));
            if (size > MAX_SUBSTITUTION_BYTES) {
                throw new ValidationException("ExpressionAttributeNames and ExpressionAttributeValues have exceeded "
                        + "the maximum allowed size of " + MAX_SUBSTITUTION_BYTES + " bytes; size: " + size);
            }
        }
    }
}
