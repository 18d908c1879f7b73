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
    private static final String FILLER_TOPIC = "filler";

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
        size = "--members %d --merchants %d".formatted(dataset.memberCount(), dataset.merchantCount());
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
        }
        rendezvous.awaitAll("loaded");
        if (generator.index() == 0) {
            controlTable.putValue(TOPIC, part, LOADED + size);
        }
    }

    /** Adds rows to the history table until it has {@code options.fillerItemCount}, or {@code fillerSeconds} are over. */
    void loadFiller(Rendezvous rendezvous, GeneratorOptions options, ProgressPrinter progress) {
        long oldCount = Long.parseLong(rendezvous.agreeOnValue("filler", "", _ -> Long.toString(prepareFillerTable())));
        if (oldCount >= options.fillerItemCount) {
            return;
        }
        long addedCount;
        try (ShardClients shards = target.connectToReplicas(ShardClients.Role.FOLLOWERS);
                ProgressPrinter.Step step = progress.startStep("filler")) {
            addedCount = new BulkWriter(shards, dataset, options.loadConcurrency)
                    .writeHistory(options.fillerItemCount - oldCount, options.fillerSeconds, step);
        }
        String newCount = rendezvous.agreeOnValue("filled", Long.toString(addedCount), counts -> {
            String sum = Long.toString(
                    oldCount + counts.stream().mapToLong(Long::parseLong).sum());
            controlTable.putValue(FILLER_TOPIC, part, sum);
            return sum;
        });
        progress.printLine("filler: the table holds " + newCount + " items");
    }

    /** Returns the acknowledged filler rows of all runs. */
    long countFillerItems() {
        return controlTable.findValue(FILLER_TOPIC, part).map(Long::parseLong).orElse(0L);
    }

    private long prepareFillerTable() {
        if (controlTable.findValue(FILLER_TOPIC, part).isEmpty()) {
            checkAbsent(dataset.getHistoryTable());
            controlTable.putValue(FILLER_TOPIC, part, "0");
        }
        createTable(dataset.getHistoryTable());
        return countFillerItems();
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
