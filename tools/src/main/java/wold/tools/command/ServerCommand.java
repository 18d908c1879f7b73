package wold.tools.command;

import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import wold.node.config.NodeConfig;
import wold.node.process.Server;
import wold.node.tls.TlsReloader;

@Command(name = "server", description = "Run one node until SIGTERM.")
public final class ServerCommand implements Runnable {
    static final String TRUST_DISK_DESCRIPTION = "After a reboot, vote at once instead of waiting for all other"
            + " replicas. Loses committed data if the disk is an old copy.";

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The node's TOML file.")
    Path configFile = Path.of("");

    @Option(names = "--trust-disk", description = TRUST_DISK_DESCRIPTION)
    boolean trustDisk;

    @Option(
            names = "--print-jvm-options",
            description = "Check the configuration and TLS files, print the node's JVM options and exit.")
    boolean printJvmOptions;

    /** The launcher passes it, because the node repeats that check. */
    @Option(names = "--skip-tls-check", hidden = true)
    boolean skipsTlsCheck;

    @Override
    public void run() {
        NodeConfig config = NodeConfig.readFile(configFile);
        if (printJvmOptions) {
            if (config.tls() != null && !skipsTlsCheck) {
                TlsReloader.checkFiles(config.tls(), config.identity().self());
            }
            System.out.println(String.join(" ", config.createJvmOptions()));
        } else {
            Server.runNode(config, trustDisk);
        }
    }
}
