package wold.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherTest {
    @TempDir
    Path directory;

    @Test
    void startsTheServerWithSighupIgnored() throws IOException {
        assertThat(runLauncher("server", "kill -HUP $$; echo running")).isEqualTo("running\n");
    }

    @Test
    void runsProgramsWithUtf8Arguments() throws IOException {
        assertThat(runLauncher("java", "locale charmap")).isEqualTo("UTF-8\n");
    }

    /** Runs {@code command} with {@code shellScript} in place of the JVM. */
    private String runLauncher(String command, String shellScript) throws IOException {
        Path launcher = Files.copy(Path.of("../wold"), directory.resolve("wold"));
        Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"25\"\n");
        Path java = Files.writeString(
                Files.createDirectory(directory.resolve("bin")).resolve("java"), "#!/bin/sh\n" + shellScript);
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        var process = new ProcessBuilder(
                "env",
                "--default-signal=HUP",
                "LC_ALL=C",
                "JAVA_HOME=" + directory,
                "bash",
                launcher.toString(),
                command);
        return new String(process.start().getInputStream().readAllBytes(), UTF_8);
    }
}
