package wold.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import wold.crypto.MasterKey;
import wold.node.StartupException;

/** Where master keys come from. No error message quotes a key or the command, which may hold a credential. */
public sealed interface MasterKeySource {
    int MAX_BYTES = 64 << 10;
    Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);

    /** Blocks. Throws {@link StartupException} if the source fails or has no valid keys. */
    List<MasterKey> readKeys();

    /** The node's files are plaintext. */
    record None() implements MasterKeySource {
        @Override
        public List<MasterKey> readKeys() {
            return List.of();
        }
    }

    /** {@code master_key_file}. */
    record KeyFile(Path path) implements MasterKeySource {
        @Override
        public List<MasterKey> readKeys() {
            try (InputStream input = Files.newInputStream(path)) {
                return MasterKey.parseKeys(readText(input));
            } catch (IOException e) {
                throw new StartupException("cannot read the key file " + path + ": " + e, e);
            } catch (IllegalArgumentException e) {
                throw new StartupException("the key file " + path + " is invalid: " + e.getMessage(), e);
            }
        }
    }

    /** {@code master_key_command}, which the shell runs in {@code directory}. */
    record KeyCommand(String command, Path directory, Duration timeout) implements MasterKeySource {
        @Override
        public List<MasterKey> readKeys() {
            try {
                return MasterKey.parseKeys(runCommand());
            } catch (TimeoutException e) {
                throw new StartupException("master_key_command did not finish within " + timeout.toSeconds() + " s", e);
            } catch (IOException | ExecutionException | InterruptedException e) {
                throw new StartupException(
                        "master_key_command failed: " + (e.getCause() == null ? e : e.getCause()).getMessage(), e);
            } catch (IllegalArgumentException e) {
                throw new StartupException("the output of master_key_command is invalid: " + e.getMessage(), e);
            }
        }

        private String runCommand() throws IOException, InterruptedException, ExecutionException, TimeoutException {
            Process process = new ProcessBuilder("/bin/sh", "-c", command)
                    .directory(directory.toFile())
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            try {
                process.getOutputStream().close();
                var output = new FutureTask<>(() -> {
                    String text = readText(process.getInputStream());
                    if (process.waitFor() != 0) {
                        throw new IOException("exit status " + process.exitValue());
                    }
                    return text;
                });
                Thread.ofPlatform().name("key-command").daemon().start(output);
                return output.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            } finally {
                List<ProcessHandle> descendants = process.descendants().toList();
                process.destroyForcibly();
                descendants.forEach(ProcessHandle::destroyForcibly);
            }
        }
    }

    private static String readText(InputStream input) throws IOException {
        byte[] bytes = input.readNBytes(MAX_BYTES + 1);
        if (bytes.length > MAX_BYTES) {
            throw new IOException("the keys exceed " + MAX_BYTES + " bytes");
        }
        return new String(bytes, UTF_8);
    }
}
