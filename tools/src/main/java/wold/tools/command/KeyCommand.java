package wold.tools.command;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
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
        cluster.printResponse(
                "CreateAccessKey",
                Map.of(
                        "DataRights",
                        rights != Rights.ADMIN,
                        "AdminRights",
                        rights == Rights.ADMIN || rights == Rights.ALL,
                        "ReadOnly",
                        rights == Rights.READ));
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
        cluster.callCluster("DeleteAccessKey", Map.of("AccessKeyId", id));
        System.out.println("Revoked " + id + ".");
    }
}
