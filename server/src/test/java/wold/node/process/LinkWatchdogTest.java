package wold.node.process;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.ReflectionSupport;
import wold.node.config.NodeConfig;

class LinkWatchdogTest {
    /** Pings between sites bypass the link threads, so the peers would not suspect the node. */
    @Test
    void haltsANodeWhoseLinkThreadBlocks(@TempDir Path directory) throws Exception {
        Process process = NodeProcesses.startProcess(directory, LinkWatchdogTest.class);
        try {
            assertThat(process.waitFor(90, SECONDS)).isTrue();
            assertThat(process.inputReader().readAllLines()).endsWith("blocked");
            assertThat(process.exitValue()).isOne();
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) throws Exception {
        var constructor = Server.class.getDeclaredConstructor(NodeConfig.class, boolean.class);
        constructor.setAccessible(true);
        Server server = constructor.newInstance(NodeConfig.readFile(Path.of(arguments[0])), false);
        ReflectionSupport.invokeMethod(Server.class.getDeclaredMethod("startServing"), server);
        var threads =
                (List<?>) ReflectionSupport.tryToReadFieldValue(Server.class.getDeclaredField("linkThreads"), server)
                        .get();
        ((LoopThread) threads.getFirst()).execute(new CompletableFuture<>()::join);
        System.out.println("blocked");
        ReflectionSupport.invokeMethod(Server.class.getDeclaredMethod("monitorProcess"), server);
    }
}
