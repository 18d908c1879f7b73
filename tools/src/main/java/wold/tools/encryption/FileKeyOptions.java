package wold.tools.encryption;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import wold.node.config.MasterKeySource;
import wold.tools.cluster.CommandException;

/** Names the keys of an encrypted backup. */
public final class FileKeyOptions {
    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The keys of an encrypted backup. The first one encrypts.")
    @Nullable
    Path keyFile;

    @Option(names = "--key-command", paramLabel = "COMMAND", description = "A shell command that prints those keys.")
    @Nullable
    String keyCommand;

    public FileCipher createCipher() {
        if (keyCommand == null) {
            return keyFile == null
                    ? FileCipher.PLAINTEXT
                    : new FileCipher(new MasterKeySource.KeyFile(keyFile).readKeys());
        }
        if (keyFile != null) {
            throw new CommandException("--key-command cannot be combined with --key-file");
        }
        return new FileCipher(
                new MasterKeySource.KeyCommand(keyCommand, Path.of("."), MasterKeySource.COMMAND_TIMEOUT).readKeys());
    }
}
