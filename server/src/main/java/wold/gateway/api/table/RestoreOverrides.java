package wold.gateway.api.table;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import wold.gateway.api.Call;
import wold.gateway.api.table.KeyDefinitions.Attribute;
import wold.gateway.json.JsonReader;
import wold.item.IndexDefinition;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyType;
import wold.item.TableDefinitionBuilder;
import wold.item.TableHistory;
import wold.item.ValidationException;
import wold.metadata.TableUpdate;

/** The members with which a restore changes the definition of its source. */
public final class RestoreOverrides {
    private static final String SUFFIX = "Override";

    private final ProvisioningMembers provisioning = new ProvisioningMembers();
    private final List<IndexSpecification> indexes = new ArrayList<>();

    /** Has true if the global indexes are overridden, and false if the local ones are. */
    private final Set<Boolean> overriddenKinds = new HashSet<>();

    /** Reads the current member, which is called {@code name}. */
    public void readMember(JsonReader json, String name) {
        switch (name) {
            case "GlobalSecondaryIndexOverride" -> readIndexes(json, true);
            case "LocalSecondaryIndexOverride" -> readIndexes(json, false);
            case "BillingModeOverride",
                    "ProvisionedThroughputOverride",
                    "OnDemandThroughputOverride",
                    "SSESpecificationOverride" ->
                provisioning.readMember(json, name.substring(0, name.length() - SUFFIX.length()));
            default -> throw json.createUnsupportedError();
        }
    }

    /** As in DynamoDB, the target has no time to live and no deletion protection, and can only lack indexes of {@code source}. */
    public TableDefinition createTarget(Call call, TableDefinition source, String targetName) {
        List<Attribute<KeyType>> types = KeyDefinitions.listTypes(source);
        List<IndexDefinition> requested = IndexSpecification.resolveIndexes(indexes, source.listKeys(), types);
        for (IndexDefinition index : requested) {
            IndexDefinition original = source.findIndex(index.name());
            if (original == null
                    || original.isGlobal() != index.isGlobal()
                    || !original.listKeys().equals(index.listKeys())
                    || original.projection() != index.projection()
                    || !Set.copyOf(original.includedAttributes()).equals(Set.copyOf(index.includedAttributes()))) {
                throw new ValidationException(
                        "Index " + index.name()
                                + " does not match a secondary index that existed in the source table and cannot be created during the restore operation");
            }
        }
        List<IndexDefinition> kept = source.indexes().stream()
                .filter(index ->
                        index.status().isMaintained() && !index.status().isDeleting())
                .flatMap(index -> overriddenKinds.contains(index.isGlobal())
                        ? requested.stream()
                                .filter(other -> other.name().equals(index.name()))
                                .map(other -> index.withProvisioning(other.provisioning()))
                        : Stream.of(index))
                .toList();
        return new TableUpdate.Settings(
                        null,
                        null,
                        null,
                        null,
                        provisioning.resolveChanges(call.getContext().encryptsFiles()))
                .applyTo(TableDefinitionBuilder.builder(source)
                        .id(0)
                        .name(targetName)
                        .indexes(kept)
                        .creationMillis(call.getContext().loop().clock().getWallMillis())
                        .deletionProtected(false)
                        .timeToLiveAttribute(null)
                        .history(TableHistory.EMPTY)
                        .build());
    }

    private void readIndexes(JsonReader json, boolean isGlobal) {
        overriddenKinds.add(isGlobal);
        indexes.addAll(IndexSpecification.readIndexes(
                json, isGlobal ? IndexSpecification.GLOBAL_LIST_NAME : IndexSpecification.LOCAL_LIST_NAME));
    }
}
