package wold.simulation.catalog;

import static wold.simulation.Scheduler.SECOND;

import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.ConflictMode;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.metadata.ClusterMap;
import wold.metadata.distribution.MetadataClient;
import wold.simulation.Scenario;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;

/** Stores cluster maps that only an earlier release has written. */
public final class StoredMaps {
    private StoredMaps() {}

    public static void writeMap(Scenario scenario, ClusterMap map) {
        var key = new TableDefinition.KeyAttribute("id", TableDefinition.KeyType.S);
        var schema = new KeySchema(new TableDefinition(
                KeyLayout.METADATA_TABLE_ID, "metadata", key, null, 0, true, null, false, ConflictMode.EXCLUSIVE));
        ItemChange change = MetadataClient.createReplacement(map);
        var operation = new Operation(
                change.key(), new ExpressionCompiler().compileWrite(schema, WriteAction.createPut(change.value())));
        scenario.cluster.connectClient(
                0,
                Scenario.selectSite(Scenario.SITE_A),
                loop -> loop.getNodeLoop().getDatabase().writeItem(null, operation, _ -> {}));
        scenario.scheduler.runFor(3 * SECOND);
    }
}
