package wold.simulation.workload;

import java.util.List;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;

/** Gives a seed's tables their conflict modes: all exclusive, a fixed choice for each, or changes throughout the run. */
public final class ConflictModeDriver {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private boolean changing;

    public ConflictModeDriver(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.scheduler;
    }

    /** Returns the tables that will be pipelined. */
    public List<TableDefinition> startChanges(List<TableDefinition> tables) {
        if (scheduler.random.nextBoolean()) {
            return List.of();
        }
        changing = scheduler.drawChance(0.3);
        List<TableDefinition> pipelinedTables = tables.subList(0, 1 + scheduler.random.nextInt(tables.size()));
        for (TableDefinition table : pipelinedTables) {
            changeMode(table, ConflictMode.PIPELINED);
        }
        return pipelinedTables;
    }

    public void stopChanges() {
        changing = false;
    }

    private void changeMode(TableDefinition table, ConflictMode mode) {
        cluster.setConflictMode(
                table,
                mode,
                () -> scheduler.scheduleTask(
                        scheduler.drawLogUniform(50 * Scheduler.MILLISECOND, 3 * Scheduler.SECOND), () -> {
                            if (changing) {
                                changeMode(
                                        table,
                                        mode == ConflictMode.PIPELINED
                                                ? ConflictMode.EXCLUSIVE
                                                : ConflictMode.PIPELINED);
                            }
                        }));
    }
}
