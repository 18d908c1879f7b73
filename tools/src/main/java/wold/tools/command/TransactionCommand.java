package wold.tools.command;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "transaction", description = "Look up or cancel a transaction by its client request token.")
public final class TransactionCommand {
    @Command(name = "describe", description = "Print COMMITTED, CANCELLED, IN_PROGRESS or NOT_FOUND, as JSON.")
    void describeTransaction(@Mixin ClusterFileOption cluster, @Parameters(paramLabel = "TOKEN") String token) {
        cluster.printResponse("DescribeTransaction", Map.of("ClientRequestToken", token));
    }

    @Command(name = "cancel", description = "Cancel a token that has no outcome, or print the outcome that it has.")
    void cancelTransaction(@Mixin ClusterFileOption cluster, @Parameters(paramLabel = "TOKEN") String token) {
        cluster.printResponse("CancelTransaction", Map.of("ClientRequestToken", token));
    }
}
