package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SystemClockTest {
    /** Prints one interval of the node's clock, between the slewed intervals that it contains and that contain it. */
    static final class IntervalPrinter {
        private IntervalPrinter() {}

        static void main() {
            var clock = new SystemClock();
            long outerStartNanos = System.nanoTime();
            long startNanos = clock.getNanos();
            long innerStartNanos = System.nanoTime();
            while (System.nanoTime() - innerStartNanos < 500_000_000) {
                Thread.onSpinWait();
            }
            long innerNanos = System.nanoTime() - innerStartNanos;
            long elapsedNanos = clock.getNanos() - startNanos;
            long outerNanos = System.nanoTime() - outerStartNanos;
            System.out.println(innerNanos + "\n" + elapsedNanos + "\n" + outerNanos);
        }
    }

    @Test
    void ignoresSlewOfMonotonicClock(@TempDir Path directory) throws IOException, InterruptedException {
        String library = directory.resolve("slewed_clock.so").toString();
        String source = "src/test/resources/wold/node/process/slewed_clock.c";
        Process compiler = new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library, source)
                .redirectError(Redirect.INHERIT)
                .start();
        assertThat(compiler.waitFor()).isZero();

        var command = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--class-path=" + System.getProperty("java.class.path"),
                IntervalPrinter.class.getName());
        command.environment().put("LD_PRELOAD", library);
        try (var output = command.redirectError(Redirect.INHERIT).start().inputReader()) {
            long[] nanos = output.lines().limit(3).mapToLong(Long::parseLong).toArray();
            // The exact ratio is 0.8. The tolerance covers a time daemon on the machine that runs the test.
            assertThat((double) nanos[1]).isBetween(0.7 * nanos[0], 0.9 * nanos[2]);
        }
    }
}
