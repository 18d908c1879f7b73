package wold.node.backup;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;
import wold.metadata.BackupCommand;
import wold.metadata.BackupRunner;
import wold.metadata.Backups;
import wold.metadata.ClusterMap;
import wold.metadata.MapCommand;
import wold.node.Node;
import wold.node.admin.CommandSender;
import wold.node.config.NodeConfig;
import wold.routing.Member;
import wold.routing.NodeEntry;

/**
 * Claims the runner of the cluster's backups, and runs it while the cluster map names this node. It is a child process with a low
 * priority, so that neither its memory nor its collections can delay or end the node.
 */
public final class RunnerSupervisor {
    /** In the directory of {@code cluster.toml}, in the format of {@code ~/.aws/credentials}. */
    public static final String CREDENTIALS_FILE = "backup-credentials";

    private static final Logger LOG = LoggerFactory.getLogger(RunnerSupervisor.class);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Node node;
    private final NodeConfig config;
    private final Member self;
    private final CommandSender sender;
    private final RunnerElection election;

    /** That of every claim of {@link #claimedEpoch}, since any of them can be the one that applies. */
    private String secret = "";

    private long claimedEpoch = -1;
    private boolean isStarted;
    private @Nullable Process process;

    public RunnerSupervisor(Node node, NodeConfig config) {
        this.node = node;
        this.config = config;
        self = config.identity().self();
        sender = new CommandSender(node);
        election = new RunnerElection(self.id());
    }

    /** Blocks, so no loop may call it. */
    public void pollRunner() {
        ClusterMap map = node.getMap();
        BackupRunner runner = map.backups().runner();
        boolean isOwn = runner.nodeId() == self.id() && runner.secret().equals(secret);
        if (isOwn && !isStarted) {
            isStarted = true;
            startProcess(map);
        } else if (!isOwn) {
            stopProcess();
        }
        if (election.isClaimDue(map, isOwn, System.nanoTime())) {
            if (claimedEpoch != runner.epoch()) {
                // A report can still make this claim fail, and then the process has lost its secret and is claimed
                // again.
                stopProcess();
                claimedEpoch = runner.epoch();
                secret = HexFormat.of().formatHex(createSecretBytes());
            }
            sender.sendUnlessBusy(new MapCommand.ChangeBackups(
                    new BackupCommand.ClaimRunner(runner.epoch(), runner.reportCount(), self.id(), secret)));
        }
    }

    private static byte[] createSecretBytes() {
        byte[] bytes = new byte[20];
        RANDOM.nextBytes(bytes);
        return bytes;
    }

    private void startProcess(ClusterMap map) {
        Path directory =
                config.clusterFile().toAbsolutePath().resolveSibling("").normalize();
        var builder = new ProcessBuilder(createCommand())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        if (Files.exists(directory.resolve(CREDENTIALS_FILE))) {
            builder.environment()
                    .put(
                            "AWS_SHARED_CREDENTIALS_FILE",
                            directory.resolve(CREDENTIALS_FILE).toString());
        }
        BackupRunner runner = map.backups().runner();
        Stream<Member> others = map.topology().getNodes().stream()
                .filter(other -> other.state() != NodeEntry.State.REMOVED
                        && other.getId() != self.id()
                        && other.getSite().equals(self.site()))
                .map(NodeEntry::member);
        var start = new RunnerStart(
                config.cluster().clusterId(),
                config.cluster().region(),
                runner.getKeyId(),
                secret,
                config.tls() == null
                        ? null
                        : config.tls().caFile().toAbsolutePath().toString(),
                directory.toString(),
                Stream.concat(Stream.of(self), others).toList(),
                Backups.isOneMachine(map.topology()));
        try {
            process = builder.start();
            LOG.info("started the backup runner with epoch={} as pid={}", runner.epoch(), process.pid());
            process.outputWriter(StandardCharsets.UTF_8)
                    .append(JsonMapper.shared().writeValueAsString(start))
                    .append('\n')
                    .flush();
        } catch (IOException exception) {
            LOG.warn("cannot start the backup runner: {}", exception.getMessage());
        }
    }

    private static List<String> createCommand() {
        List<String> command = new ArrayList<>(List.of(
                "nice",
                "-n",
                "5",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms32m",
                "-Xmx1g",
                "-XX:+UseG1GC",
                "-XX:+ExitOnOutOfMemoryError"));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.matches("--(add-opens|enable-native-access|sun-misc-unsafe-memory-access)=.*"))
                .forEach(command::add);
        command.addAll(List.of("wold.tools.Main", "backups", "run"));
        return command;
    }

    /** Its successor deletes what it leaves. */
    private void stopProcess() {
        isStarted = false;
        if (process != null) {
            process.destroyForcibly();
            process = null;
        }
    }
}
