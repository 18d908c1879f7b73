package wold.node.process;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import net.jpountz.lz4.LZ4Factory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessExitTest {
    @TempDir
    Path temporaryDirectory;

    @Test
    void haltsWhileStandardErrorBlocks() throws IOException, InterruptedException {
        assertProcessHalts(4 << 20);
    }

    @Test
    void leavesNoExtractedLibrary() throws IOException, InterruptedException {
        assertProcessHalts(1);
        assertThat(temporaryDirectory).isEmptyDirectory();
    }

    /** Nothing reads the process's standard error. */
    private void assertProcessHalts(int messageLength) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Djava.io.tmpdir=" + temporaryDirectory,
                        "-Dorg.slf4j.simpleLogger.log.wold=error",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ProcessExitTest.class.getName(),
                        String.valueOf(messageLength))
                .start();
        try {
            assertThat(process.inputReader().lines().anyMatch("halting"::equals))
                    .isTrue();
            assertThat(process.waitFor(30, SECONDS)).isTrue();
            assertThat(process.exitValue()).isEqualTo(1);
        } finally {
            process.destroyForcibly();
        }
    }

    public static void main(String[] arguments) {
        assertThat(LZ4Factory.nativeInstance().fastCompressor().compress(new byte[1000]))
                .hasSizeLessThan(100);
        System.out.println("halting");
        Server.haltProcess(Thread.currentThread(), new AssertionError("x".repeat(Integer.parseInt(arguments[0]))));
    }
}
