package wold.tools.bench;

import static wold.tools.bench.TableSetup.defineAttribute;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.report.Report;
import wold.tools.bench.workload.Dataset;

/** A global index of the event rows by merchant and time, as a settlement needs it. */
final class EventIndex {
    static final String NAME = "by-merchant";

    private static final int POLL_MILLIS = 100;

    enum Mode {
        ABSENT,
        ACTIVE,
        /** The index is added when the measured period starts. */
        BACKFILL;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private record Backfill(long itemCount, double seconds) {}

    private final BlockingClient client;
    private final Dataset dataset;
    private final String tableName;
    private final Mode mode;
    private @Nullable CompletableFuture<Backfill> backfill;

    /** Gives the index the state in which a run of {@code mode} starts. */
    EventIndex(BlockingClient client, Dataset dataset, Mode mode) {
        this.client = client;
        this.dataset = dataset;
        this.mode = mode;
        tableName = dataset.getTable(Dataset.Entity.EVENT).name();

        boolean exists = !awaitIndex().isMissingNode();
        if (exists && mode != Mode.ACTIVE) {
            updateIndex(Map.of("Delete", Map.of("IndexName", NAME)));
            var _ = awaitIndex();
        } else if (!exists && mode == Mode.ACTIVE) {
            backfill = CompletableFuture.completedFuture(createIndex());
        }
    }

    void startMeasurement() {
        if (mode == Mode.BACKFILL) {
            backfill = CompletableFuture.supplyAsync(this::createIndex, Thread.ofVirtual()::start);
        }
    }

    /** Waits for the backfill, and returns whether the index exists. */
    boolean awaitBackfill() {
        var _ = backfill == null ? null : backfill.join();
        return mode != Mode.ABSENT;
    }

    void addFigures(Report report) {
        Report.Line line = report.addLine("index").add("mode", mode.toString());
        if (backfill != null) {
            Backfill result = Objects.requireNonNull(backfill.join());
            line.add("backfill_items", result.itemCount)
                    .addDecimal("backfill_seconds", result.seconds, 1)
                    .add("backfill_items_per_second", Math.round(result.itemCount / result.seconds));
        }
    }

    private Backfill createIndex() {
        long startNanos = System.nanoTime();
        var index = new HashMap<>(TableSetup.describeIndex(NAME, List.of("merchant_id", "created_at"), "INCLUDE"));
        index.put("Projection", Map.of("ProjectionType", "INCLUDE", "NonKeyAttributes", List.of("amount")));
        updateIndex(Map.of("Create", index));
        long itemCount = awaitIndex().at("/BackfillSummary/IndexedItemCount").asLong();
        return new Backfill(itemCount, (System.nanoTime() - startNanos) / 1e9);
    }

    private void updateIndex(Map<String, Object> update) {
        TableSetup.updateGlobalIndex(
                client,
                tableName,
                List.of(
                        defineAttribute("merchant_id", dataset.keyType().getAttributeType()),
                        defineAttribute("created_at", "N")),
                update);
    }

    /** Returns the description of the index once it is neither being created nor deleted. */
    private JsonNode awaitIndex() {
        while (true) {
            JsonNode index = TableSetup.fetchGlobalIndex(client, tableName, NAME);
            if (!List.of("CREATING", "DELETING")
                    .contains(index.path("IndexStatus").asString(""))) {
                return index;
            }
            BlockingClient.sleepMillis(POLL_MILLIS);
        }
    }
}
