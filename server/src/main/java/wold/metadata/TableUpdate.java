package wold.metadata;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.item.ConflictMode;
import wold.item.IndexDefinition;
import wold.item.Provisioning;
import wold.item.StreamView;
import wold.item.TableDefinition;
import wold.item.TableOptions;

/** A change of an existing table's settings. */
public sealed interface TableUpdate {
    TableDefinition applyTo(TableDefinition table);

    /** Returns false if {@link #applyTo} ignores this update, which the gateway then reports as invalid. */
    default boolean appliesTo(TableDefinition table) {
        return true;
    }

    /** A null component leaves its property unchanged. */
    record Settings(
            @Nullable Boolean deletionProtected,
            @Nullable ConflictMode conflictMode,
            @Nullable Boolean requiresInvocationId,
            @Nullable Boolean logsAccess,
            Provisioning provisioning)
            implements TableUpdate {
        @Override
        public TableDefinition applyTo(TableDefinition table) {
            TableOptions options = table.options();
            return table.withSettings(
                            Objects.requireNonNullElse(deletionProtected, table.deletionProtected()),
                            table.timeToLiveAttribute(),
                            Objects.requireNonNullElse(conflictMode, table.conflictMode()))
                    .withOptions(new TableOptions(
                            options.tags(),
                            Objects.requireNonNullElse(requiresInvocationId, options.requiresInvocationId()),
                            options.requiresIdempotency(),
                            Objects.requireNonNullElse(logsAccess, options.logsAccess()),
                            options.provisioning().withChanges(provisioning)));
        }
    }

    /** Sets {@link TableOptions#requiresIdempotency}, together with {@code otherUpdate}. */
    record IdempotencyChange(boolean isRequired, TableUpdate otherUpdate) implements TableUpdate {
        @Override
        public TableDefinition applyTo(TableDefinition table) {
            return otherUpdate.applyTo(table.withOptions(table.options().withIdempotencyRequired(isRequired)));
        }
    }

    /** Enables a stream, or without a {@code view} disables it, together with {@code otherUpdate}. */
    record StreamChange(@Nullable StreamView view, TableUpdate otherUpdate) implements TableUpdate {
        @Override
        public TableDefinition applyTo(TableDefinition table) {
            return otherUpdate.applyTo(table);
        }
    }

    /**
     * Changes one global index, together with {@code otherUpdate}, which can update further ones.
     *
     * @param index for an update, its provisioning is a change
     * @param expectedStorageIds the {@link TableDefinition#listStorageIds} of the definition against which the change was validated
     */
    record IndexChange(Action action, IndexDefinition index, List<Integer> expectedStorageIds, TableUpdate otherUpdate)
            implements TableUpdate {
        public enum Action {
            CREATE,
            UPDATE,
            DELETE
        }

        @Override
        public TableDefinition applyTo(TableDefinition table) {
            return otherUpdate.applyTo(table);
        }
    }

    record TimeToLive(boolean enabled, String attributeName) implements TableUpdate {
        /** Replacing or disabling another attribute than the one named is more likely a mistake than intended. */
        @Override
        public boolean appliesTo(TableDefinition table) {
            return table.timeToLiveAttribute() == null || attributeName.equals(table.timeToLiveAttribute());
        }

        @Override
        public TableDefinition applyTo(TableDefinition table) {
            return appliesTo(table)
                    ? table.withSettings(
                            table.deletionProtected(), enabled ? attributeName : null, table.conflictMode())
                    : table;
        }
    }

    /** Changes nothing if the table would have over {@link #MAX_TAG_COUNT} tags. */
    record Tags(Map<String, String> addedTags, List<String> removedKeys) implements TableUpdate {
        public static final int MAX_TAG_COUNT = 50;

        @Override
        public boolean appliesTo(TableDefinition table) {
            return applyTo(table).options().tags().keySet().containsAll(addedTags.keySet());
        }

        @Override
        public TableDefinition applyTo(TableDefinition table) {
            var tags = new HashMap<>(table.options().tags());
            tags.putAll(addedTags);
            removedKeys.forEach(tags::remove);
            return tags.size() > MAX_TAG_COUNT
                    ? table
                    : table.withOptions(table.options().withTags(tags));
        }
    }
}
