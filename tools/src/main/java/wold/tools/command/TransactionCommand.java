package wold.tools.command;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFileOption;

@Command(name = "transaction", description = "Look up or cancel a transaction by its token or idempotency key.")
public final class TransactionCommand {
    /** Identifies the transaction. */
    static final class Selector {
        @Mixin
        ClusterFileOption cluster = new ClusterFileOption();

        @Parameters(paramLabel = "ID", description = "A client request token, or a key of the Java client.")
        String id = "";

        @Option(
                names = "--idempotency-table",
                paramLabel = "TABLE",
                description = "Treat ID as a key of this table only. Default: search every idempotency table.")
        @Nullable
        String idempotencyTable;

        void printStatus(boolean cancels) {
            try (var client = new AdminClient(cluster.readFile())) {
                System.out.println(new TransactionResolver(client::callCluster, id)
                        .resolveTransaction(idempotencyTable, cancels)
                        .toPrettyString());
            }
        }
    }

    @Command(name = "describe", description = "Print COMMITTED, CANCELLED, IN_PROGRESS, NOT_FOUND or UNKNOWN, as JSON.")
    void describeTransaction(@Mixin Selector selector) {
        selector.printStatus(false);
    }

    @Command(
            name = "cancel",
            description =
                    "Print the recorded outcome. Without one, keep the transaction from applying and print UNKNOWN.")
    void cancelTransaction(@Mixin Selector selector) {
        selector.printStatus(true);
    }
}
