package wold.tools.command;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wold.gateway.signature.AccessKeys;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.CommandException;

@Command(name = "key", description = "Manage access keys.")
public final class KeyCommand {

    @Command(name = "add", description = "Create a key and print it as JSON. Its secret is never shown again.")
    void addKey(
            @Mixin ClusterFileOption cluster,
            @Option(
                            names = "--rights",
                            paramLabel = "RIGHTS",
                            split = ",",
                            defaultValue = "data",
                            description = {
                                "Groups or single rights (docs/operators/security.md). The default is data.",
                                "Groups: read, write, data (reads and writes), admin, all.",
                                "Rights: get, query, scan, stream, put, update, delete, condition-check, describe-transaction, cancel-transaction, backup, monitor, manage-tables, manage-keys, manage-cluster."
                            })
                    List<String> rights,
            @Option(
                            names = "--name",
                            paramLabel = "NAME",
                            defaultValue = "",
                            description = "The key's holder or purpose.")
                    String name,
            @Option(
                            names = "--table",
                            paramLabel = "TABLE",
                            description = "Limit the key to this table. Repeat it for several.")
                    @Nullable
                    List<String> tableNames,
            @Option(
                            names = "--expires",
                            paramLabel = "TIME",
                            description = "When the key stops working, such as 2027-01-31T00:00:00Z.")
                    @Nullable
                    String expiryTime) {
        // With a fixed id, a resend after a lost response cannot create a second key.
        String id = AccessKeys.generateId();
        var request = new HashMap<String, Object>(Map.of("AccessKeyId", id, "Rights", rights, "Name", name));
        if (tableNames != null) {
            request.put("TableNames", tableNames);
        }
        if (expiryTime != null) {
            request.put("ExpiryTime", expiryTime);
        }
        try {
            cluster.printResponse("CreateAccessKey", request);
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

    @Command(name = "list", description = "Print the id, name, rights and times of every key, as JSON.")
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
