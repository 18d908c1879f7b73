package wold.tools.bench;

import java.util.List;
import java.util.Optional;
import wold.item.ConflictMode;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.Dataset.Entity;

/** Creates a data set's tables and writes its opening state, unless an earlier run has. Each generator does a share. */
final class Loader {
    private static final String TOPIC = "dataset";
    private static final String LOADING = "loading ";
    private static final String LOADED = "loaded ";

    private final Target target;
    private final BlockingClient client;
    private final ControlTable controlTable;
    private final Dataset dataset;
    private final String part;
    private final String size;

    Loader(Target target, ControlTable controlTable, Dataset dataset) {
        this.target = target;
        client = target.getClient();
        this.controlTable = controlTable;
        this.dataset = dataset;
        part = dataset.getTable(Entity.ACCOUNT).name();
        size = "--members %d --merchants %d".formatted(dataset.memberCount(), dataset.merchantCount())
                + (dataset.historyRowsPerMember() == 0 ? "" : " --history-rows " + dataset.historyRowsPerMember());
    }

    void loadDataset(
            Rendezvous rendezvous,
            Generator generator,
            int concurrency,
            ConflictMode conflictMode,
            ProgressPrinter progress) {
        if (generator.index() == 0) {
            prepareTables();
            TableSetup.setMerchantConflictMode(client, dataset, conflictMode);
        }
        rendezvous.awaitAll("tables");
        if (controlTable.findValue(TOPIC, part).equals(Optional.of(LOADED + size))) {
            progress.printLine("load: skipped, the tables already hold " + size);
            return;
        }
        try (ShardClients shards = target.connectToReplicas(ShardClients.Role.FOLLOWERS);
                ProgressPrinter.Step step = progress.startStep("load")) {
            var writer = new BulkWriter(shards, dataset, concurrency);
            for (Entity entity : List.of(Entity.ACCOUNT, Entity.MERCHANT, Entity.COUNTER)) {
                writer.writeOpeningState(entity, step);
            }
            if (dataset.historyRowsPerMember() > 0) {
                writer.writeHistory(controlTable, step);
            }
        }
        rendezvous.awaitAll("loaded");
        if (generator.index() == 0) {
            controlTable.putValue(TOPIC, part, LOADED + size);
        }
    }

    private void prepareTables() {
        Optional<String> state = controlTable.findValue(TOPIC, part);
        if (state.isEmpty()) {
            for (Dataset.Table table : dataset.listTables()) {
                checkAbsent(table);
            }
            controlTable.putValue(TOPIC, part, LOADING + size);
        } else if (state.get().equals(LOADED + size)) {
            return;
        } else if (!state.get().equals(LOADING + size)) {
            throw new BenchException("table %s is %s, not %s; use that size or another --table-prefix"
                    .formatted(part, state.get().replaceFirst(" ", " with "), size));
        }
        for (Dataset.Table table : dataset.listTables()) {
            createTable(table);
        }
    }

    private void checkAbsent(Dataset.Table table) {
        if (TableSetup.hasTable(client, table.name())) {
            throw new BenchException(
                    "table " + table.name() + " exists and the benchmark did not create it; use --table-prefix");
        }
    }

    private void createTable(Dataset.Table table) {
        TableSetup.createTable(
                client, table.name(), table.keyNames(), dataset.keyType().getAttributeType());
    }
}
