package wold.simulation.workload;

import java.util.List;
import wold.simulation.SimulatedCluster;

/** Clients that use a table of their own through the gateway, and check it without the history. */
public interface HttpWorkload {
    /** Creates the table, which runs the simulation, and starts the clients. */
    void startClients();

    void stopClients();

    /** Ends the requests that the nodes themselves send for this workload's table. Requires {@link #isIdle}. */
    default void stopBackgroundWork() {}

    /** Requires that no fault is active, and that no request waits in a socket. */
    void auditTable();

    boolean isIdle();

    static List<HttpWorkload> drawWorkloads(SimulatedCluster cluster) {
        // Only with a short token window can a request wait until its ledger entry has expired.
        double probability = cluster.settings.hasShortTokenWindow() ? 0.7 : 0.2;
        return List.of(
                        new CounterWorkload(cluster),
                        new ExpiryWorkload(cluster),
                        new TableCycleWorkload(cluster),
                        new UndeleteWorkload(cluster))
                .stream()
                .filter(_ -> cluster.scheduler.drawChance(probability))
                .toList();
    }
}
