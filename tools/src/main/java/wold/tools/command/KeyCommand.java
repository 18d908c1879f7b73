package wold.tools.command;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wold.gateway.signature.AccessKeys;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.CommandException;

@Command(name = "key", description = "Manage access keys.")
public final class KeyCommand {
    enum Rights {
        READ,
        DATA,
        ADMIN,
        ALL
    }

    @Command(name = "add", description = "Create a key and print it as JSON. Its secret is never shown again.")
    void addKey(
            @Mixin ClusterFileOption cluster,
            @Option(
                            names = "--rights",
                            paramLabel = "read|data|admin|all",
                            defaultValue = "data",
                            description =
                                    "read: reads, backups and status. data: reads and writes (default). admin: tables, keys and nodes.")
                    Rights rights) {
        // With a fixed id, a resend after a lost response cannot create a second key.
        String id = AccessKeys.generateId();
        try {
            cluster.printResponse(
                    "CreateAccessKey",
                    Map.of(
                            "AccessKeyId",
                            id,
                            "DataRights",
                            rights != Rights.ADMIN,
                            "AdminRights",
                            rights == Rights.ADMIN || rights == Rights.ALL,
                            "ReadOnly",
                            rights == Rights.READ));
        } catch (CommandException exception) {
            if (hasMessagePrefix(exception, "ResourceInUseException")) {
                deleteKey(cluster, id);
                throw new CommandException(
                        "the response with the secret was lost, so key " + id + " was revoked; repeat the command",
                        exception);
            }
            if (hasMessagePrefix(exception, "no node answered")) {
                throw new CommandException(
                        exception.getMessage() + "\nKey " + id + " may exist with an unknown secret; revoke it.",
                        exception);
            }
            throw exception;
        }
    }

    @Command(name = "list", description = "Print the id and rights of every key, as JSON.")
    void listKeys(@Mixin ClusterFileOption cluster) {
        cluster.printResponse("ListAccessKeys", Map.of());
    }

    @Command(name = "revoke", description = "Delete a key.")
    void revokeKey(@Mixin ClusterFileOption cluster, @Parameters(paramLabel = "ACCESS_KEY_ID") String id) {
        if (id.equals(cluster.readFile().accessKeyId())) {
            throw new CommandException(
                    cluster.path + " uses key " + id + "; first put another key with admin rights into that file");
        }
        deleteKey(cluster, id);
        System.out.println("Revoked " + id + ".");
    }

    private static void deleteKey(ClusterFileOption cluster, String id) {
        boolean existed = cluster.callCluster("ListAccessKeys", Map.of())
                .findValuesAsString("AccessKeyId")
                .contains(id);
        try {
            cluster.callCluster("DeleteAccessKey", Map.of("AccessKeyId", id));
        } catch (CommandException exception) {
            // A resend finds no key if the first request has applied.
            if (!existed || !hasMessagePrefix(exception, "ResourceNotFoundException")) {
                throw exception;
            }
        }
    }

    private static boolean hasMessagePrefix(CommandException exception, String prefix) {
        return String.valueOf(exception.getMessage()).startsWith(prefix);
    }
}
