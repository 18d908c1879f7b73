package wold.simulation.workload;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import wold.catalog.Catalog;
import wold.history.Condition;
import wold.history.Mutation;
import wold.history.WriteRequest;
import wold.item.TableDefinition;
import wold.simulation.ItemModel;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulationFailure;
import wold.transaction.protocol.Result;

/**
 * Creates and deletes tables while transactions write to them and to the main table at once. The history checks that
 * those transactions stay atomic; this class, that none commits once its table is gone.
 */
final class TableChurn {
    private static final int KEYS_PER_TABLE = 3;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final ItemModel model;
    private final List<String> keys = new ArrayList<>();
    private final Set<Integer> tableIds = new HashSet<>();
    private final Set<Long> doomedRequestIds = new HashSet<>();
    private final Set<Long> committedRequestIds = new HashSet<>();
    private int deletedKeyCount;
    private boolean active = true;
    private boolean idle = true;

    TableChurn(SimulatedCluster cluster, ItemModel model) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.model = model;
    }

    void createNextTable() {
        idle = !active;
        if (active) {
            cluster.createTable("temporary-" + tableIds.size(), this::useTable);
        }
    }

    void stopChurn() {
        active = false;
    }

    boolean isIdle() {
        return idle;
    }

    /** Sometimes returns a write to the current temporary table or to the one before it. */
    Optional<Mutation> drawMutation(long requestId) {
        if (keys.isEmpty() || !scheduler.drawChance(0.3)) {
            return Optional.empty();
        }
        int keyIndex = scheduler.random.nextInt(Math.max(0, keys.size() - KEYS_PER_TABLE - 1), keys.size());
        if (keyIndex < deletedKeyCount) {
            doomedRequestIds.add(requestId);
        }
        return Optional.of(new Mutation(keys.get(keyIndex), Mutation.Action.UNTRACKED, 0, new Condition.Always()));
    }

    void checkResult(WriteRequest request, Result result) {
        if (result instanceof Result.Committed) {
            committedRequestIds.add(request.id());
        } else if (result instanceof Result.Cancelled cancelled && cancelled.hasDeletedTable()) {
            doomedRequestIds.add(request.id());
        }
        if (committedRequestIds.contains(request.id()) && doomedRequestIds.contains(request.id())) {
            throw new SimulationFailure(request
                    + " committed although its table was deleted before it started, or was reported as deleted");
        }
    }

    private void useTable(TableDefinition table) {
        if (!tableIds.add(table.id())) {
            throw new SimulationFailure("the id of " + table + " was used before");
        }
        for (int index = 0; index < KEYS_PER_TABLE; index++) {
            keys.add(model.addKey(table, table.name() + "-" + index, 0));
        }
        scheduler.scheduleTask(
                scheduler.drawLogUniform(100 * MILLISECOND, 2 * SECOND),
                () -> cluster.callCatalog(
                        (catalog, answer) -> catalog.deleteTable(table, answer), (_, _) -> pollDeletion(table)));
    }

    private void pollDeletion(TableDefinition table) {
        cluster.callCatalog(Catalog::refresh, (catalog, _) -> {
            TableDefinition current = catalog.getTable(table.name());
            // A delayed creation, whose caller saw no answer, may reuse the name.
            if (current == null || current.id() != table.id()) {
                scheduler.recordEvent("table.deleted", table.name());
                deletedKeyCount = keys.size();
                createNextTable();
            } else if (!current.isActive()) {
                pollDeletion(table);
            } else {
                throw new SimulationFailure("a strong read after the deletion returned " + current);
            }
        });
    }
}
