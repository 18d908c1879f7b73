package wold.tools.command;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.CommandException;

@Command(name = "transaction", description = "Look up or cancel a transaction by its token or idempotency key.")
public final class TransactionCommand {
    /** Identifies the transaction. */
    static final class Selector {
        @Mixin
        ClusterFileOption cluster = new ClusterFileOption();

        @Parameters(paramLabel = "ID", description = "A client request token, or an idempotency key.")
        String id = "";

        @Option(
                names = "--idempotency-table",
                paramLabel = "TABLE",
                description =
                        "Treat ID as a key of this table only. Default: as a token and as a key of every idempotency table.")
        @Nullable
        String idempotencyTable;

        @Option(names = "--token", description = "Treat ID as a client request token only.")
        boolean isToken;

        void printStatus(boolean cancels) {
            if (isToken && idempotencyTable != null) {
                throw new CommandException("--token and --idempotency-table are mutually exclusive");
            }
            // The JVM replaces each byte of an argument that it cannot decode with U+FFFD.
            if (id.isEmpty() || id.indexOf(0xFFFD) >= 0) {
                throw new CommandException("ID must be non-empty UTF-8 text without U+FFFD, got '%s'".formatted(id));
            }
            try (var client = new AdminClient(cluster.readFile())) {
                var resolver = new TransactionResolver(client::callCluster, id);
                JsonNode status = isToken
                        ? resolver.resolveToken(cancels)
                        : resolver.resolveTransaction(idempotencyTable, cancels);
                System.out.println(status.toPrettyString());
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
