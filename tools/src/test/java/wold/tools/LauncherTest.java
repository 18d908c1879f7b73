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
    @Test
    void startsTheServerWithSighupIgnored(@TempDir Path directory) throws IOException {
        Path launcher = Files.copy(Path.of("../wold"), directory.resolve("wold"));
        Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"25\"\n");
        Path java = Files.writeString(
                Files.createDirectory(directory.resolve("bin")).resolve("java"),
                "#!/bin/sh\nkill -HUP $$\necho running\n");
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
        var command = new ProcessBuilder(
                "env", "--default-signal=HUP", "JAVA_HOME=" + directory, "bash", launcher.toString(), "server");

        assertThat(new String(command.start().getInputStream().readAllBytes(), UTF_8))
                .isEqualTo("running\n");
    }
}
