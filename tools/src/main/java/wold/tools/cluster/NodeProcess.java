package wold.tools.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wold.node.config.NodeConfig;

/** The operating system process of a local node, which an earlier command may have started. */
record NodeProcess(long pid, Path configFile) {
    private static final Pattern CONFIG_ARGUMENT = Pattern.compile("\0--config\0([^\0]+)\0");

    /** Starts the node in its own session, so that it outlives the command and its terminal. */
    static NodeProcess startProcess(Path configFile, Path logFile, boolean trustDisk) {
        List<String> command = new ArrayList<>();
        command.add("setsid");
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(NodeConfig.readFile(configFile).createJvmOptions());
        command.addAll(System.getenv()
                .getOrDefault("WOLD_JAVA_OPTIONS", "")
                .replace(' ', '\n')
                .lines()
                .filter(option -> !option.isEmpty())
                .toList());
        command.addAll(List.of("wold.tools.Main", "server", "--config", configFile.toString()));
        if (trustDisk) {
            command.add("--trust-disk");
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        try {
            return new NodeProcess(builder.start().pid(), configFile);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot start the node of " + configFile, exception);
        }
    }

    /** Returns false for a zombie, and for another program that has since been given the same pid. */
    boolean isRunning() {
        Path processDirectory = Path.of("/proc", Long.toString(pid));
        try {
            String arguments =
                    new String(Files.readAllBytes(processDirectory.resolve("cmdline")), StandardCharsets.UTF_8);
            // An exit between two reads of the file truncates the arguments.
            if (arguments.endsWith("\0")) {
                Matcher config = CONFIG_ARGUMENT.matcher(arguments);
                // The argument may use a symbolic link. After a rename of the directory, only the open log follows it.
                return config.find()
                        && (isInNodeDirectory(Path.of(config.group(1)))
                                || isInNodeDirectory(Files.readSymbolicLink(processDirectory.resolve("fd/1"))));
            }
            // The arguments are unreadable during exec, and while the last threads still hold ports and locks.
            List<String> status = Files.readAllLines(processDirectory.resolve("status"));
            return (status.contains("Name:\tjava") || status.contains("Name:\tsetsid"))
                    && !status.contains("State:\tX (dead)")
                    && !status.contains("Threads:\t0")
                    && !(status.contains("State:\tZ (zombie)") && status.contains("Threads:\t1"));
        } catch (IOException exception) {
            return false;
        }
    }

    private boolean isInNodeDirectory(Path file) {
        try {
            return Files.isSameFile(file.resolveSibling("."), configFile.resolveSibling("."));
        } catch (IOException _) {
            return false;
        }
    }

    /** Takes the name of a signal without its prefix. Does nothing if the node is not running. */
    void sendSignal(String signal) {
        if (!isRunning()) {
            return;
        }
        try {
            new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signal, Long.toString(pid))
                    .start()
                    .onExit()
                    .join();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot send signal=" + signal + " to pid=" + pid, exception);
        }
    }
}
