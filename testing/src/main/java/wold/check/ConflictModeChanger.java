package wold.check;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import wold.item.ConflictMode;
import wold.tools.bench.BenchException;
import wold.tools.bench.TableSetup;

/** Sets the conflict modes of a run's two tables, and changes the second one's under load. */
final class ConflictModeChanger {
    enum Plan {
        EXCLUSIVE,
        PIPELINED,
        /** The first table is exclusive, and the second alternates. */
        MIXED;

        /** Returns the name on the command line, which picocli also accepts. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final int PIPELINED_MILLIS = 4000;
    private static final int EXCLUSIVE_MILLIS = 1000;

    private final NodeClients clients;
    private final List<String> tableNames;
    private final Consumer<String> logProgress;
    private final Thread thread = Thread.ofVirtual().unstarted(this::alternateModes);
    private volatile boolean stopped;

    ConflictModeChanger(NodeClients clients, List<String> tableNames, Consumer<String> logProgress) {
        this.clients = clients;
        this.tableNames = tableNames;
        this.logProgress = logProgress;
    }

    void startPlan(Plan plan) {
        switch (plan) {
            case EXCLUSIVE -> {}
            case PIPELINED -> tableNames.forEach(name -> setMode(name, ConflictMode.PIPELINED));
            case MIXED -> {
                setMode(tableNames.getLast(), ConflictMode.PIPELINED);
                thread.start();
            }
        }
    }

    void stopChanges() {
        stopped = true;
        thread.interrupt();
    }

    private void alternateModes() {
        for (boolean isPipelined = true; !stopped; isPipelined = !isPipelined) {
            try {
                Thread.sleep(isPipelined ? PIPELINED_MILLIS : EXCLUSIVE_MILLIS);
                setMode(tableNames.getLast(), isPipelined ? ConflictMode.EXCLUSIVE : ConflictMode.PIPELINED);
            } catch (BenchException | InterruptedException _) {
                // The node is down, or the run has ended. Either mode keeps every promise that is checked.
            }
        }
    }

    private void setMode(String tableName, ConflictMode mode) {
        TableSetup.setConflictMode(clients.getClient(clients.drawResponsiveNode()), tableName, mode);
        logProgress.accept("table " + tableName + " is " + mode);
    }
}
