package wold.tools.bench;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.Dataset.Entity;
import wold.tools.bench.workload.RequestWriter;

/** Creates a data set's tables and writes its opening state, unless an earlier run has. Each generator does a share. */
final class Loader {
    private static final String TOPIC = "dataset";
    private static final String LOADING = "loading ";
    private static final String LOADED = "loaded ";
    private static final int BATCH_ITEMS = 25;

    private final BlockingClient client;
    private final ControlTable controlTable;
    private final Dataset dataset;
    private final String part;
    private final String size;

    Loader(BlockingClient client, ControlTable controlTable, Dataset dataset) {
        this.client = client;
        this.controlTable = controlTable;
        this.dataset = dataset;
        part = dataset.getTable(Entity.ACCOUNT).name();
        size = "--members %d --merchants %d".formatted(dataset.memberCount(), dataset.merchantCount());
    }

    void loadDataset(Rendezvous rendezvous, Generator generator, int concurrency, Progress progress) {
        if (generator.index() == 0) {
            prepareTables();
        }
        rendezvous.awaitAll("tables");
        if (controlTable.findValue(TOPIC, part).equals(Optional.of(LOADED + size))) {
            progress.printLine("load: skipped, the tables already hold " + size);
            return;
        }
        try (Progress.Step step = progress.startStep("load")) {
            for (Entity entity : List.of(Entity.ACCOUNT, Entity.MERCHANT, Entity.COUNTER)) {
                writeItems(entity, generator, concurrency, step);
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
                if (Tables.hasTable(client, table.name())) {
                    throw new BenchException("table " + table.name()
                            + " exists and the benchmark did not create it; use --table-prefix");
                }
            }
            controlTable.putValue(TOPIC, part, LOADING + size);
        } else if (state.get().equals(LOADED + size)) {
            return;
        } else if (!state.get().equals(LOADING + size)) {
            throw new BenchException("table %s is %s, not %s; use that size or another --table-prefix"
                    .formatted(part, state.get().replaceFirst(" ", " with "), size));
        }
        for (Dataset.Table table : dataset.listTables()) {
            Tables.createTable(
                    client, table.name(), table.keyNames(), dataset.keyType().getAttributeType());
        }
    }

    private void writeItems(Entity entity, Generator generator, int concurrency, Progress.Step step) {
        int itemCount = entity == Entity.ACCOUNT ? dataset.memberCount() : dataset.merchantCount();
        var idleWriters = new ConcurrentLinkedQueue<RequestWriter>();
        Parallel.runTasks(generator.countOwned(Math.ceilDiv(itemCount, BATCH_ITEMS)), concurrency, ordinal -> {
            int start = (int) (generator.getOwnedIndex(ordinal) * BATCH_ITEMS);
            int end = Math.min(start + BATCH_ITEMS, itemCount);
            RequestWriter writer = Objects.requireNonNullElseGet(idleWriters.poll(), () -> new RequestWriter(dataset));
            byte[] body = writer.writeOpeningState(entity, start, end, ThreadLocalRandom.current());
            idleWriters.add(writer);
            Tables.writeBatch(client, body);
            step.addItems(end - start);
        });
    }
}
