package wold.node.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.node.StartupException;
import wold.raft.log.CommitWitness;
import wold.storage.file.Directories;

/** Stores a node's {@link CommitWitness}, on a thread of its own so that no loop waits for that file system. */
final class WitnessFile {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
    private static final long WRITE_INTERVAL_MILLIS = 500;
    private static final int INTERVALS_PER_SYNC = 10;

    private final Path path;

    final CommitWitness witness;

    private boolean hasUnsyncedWrite;

    /** Imports {@code format2Path}, the file of release 0.2.0, if it exists. */
    WitnessFile(Path path, Path format2Path, int groupCount) throws IOException {
        this.path = path;
        Directories.createDirectories(path.toAbsolutePath().resolveSibling(""));
        FileChannel.open(path, CREATE, WRITE).close();
        witness = CommitWitness.decodeRecords(groupCount, Files.readAllBytes(path));
        byte[] format2Records = Files.notExists(format2Path) ? new byte[0] : Files.readAllBytes(format2Path);
        if (format2Records.length > 0) {
            witness.importFormat2Records(format2Records);
            // The previous process may have crashed before its sync.
            hasUnsyncedWrite = true;
            writeChanges(true);
        }
    }

    /** Reads or creates the file, and keeps it up to date until the process ends. */
    static WitnessFile openWitness(Path path, Path format2Path, int groupCount) {
        try {
            var file = new WitnessFile(path, format2Path, groupCount);
            Thread.ofPlatform().name("witness").daemon().start(file::writePeriodically);
            return file;
        } catch (IOException exception) {
            throw new StartupException(
                    "cannot open the witness file " + path + "; set witness_directory to a writable directory that"
                            + " survives a reboot and is not on the volume of data_directory: " + exception,
                    exception);
        }
    }

    private void writePeriodically() {
        try {
            for (long intervalCount = 0; ; intervalCount++) {
                Thread.sleep(WRITE_INTERVAL_MILLIS);
                tryWriteChanges(intervalCount % INTERVALS_PER_SYNC == 0);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    private void tryWriteChanges(boolean isSyncDue) {
        try {
            writeChanges(isSyncDue);
        } catch (IOException exception) {
            // The stored positions stay valid lower bounds, so the node can continue.
            if (isSyncDue) {
                LOG.warn("cannot write the witness file {}: {}", path, exception.toString());
            }
        }
    }

    /** Opens the path each time, because a deployment can replace or delete the file while the node runs. */
    void writeChanges(boolean isSyncDue) throws IOException {
        byte[] content = witness.encodeRecords();
        try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
            if (!Arrays.equals(content, Files.readAllBytes(path))) {
                for (ByteBuffer buffer = ByteBuffer.wrap(content); buffer.hasRemaining(); ) {
                    channel.write(buffer, buffer.position());
                }
                channel.truncate(content.length);
                hasUnsyncedWrite = true;
            }
            if (isSyncDue && hasUnsyncedWrite) {
                channel.force(false);
                try (FileChannel directory =
                        FileChannel.open(path.toAbsolutePath().resolveSibling(""), READ)) {
                    directory.force(true);
                }
                hasUnsyncedWrite = false;
            }
        }
    }
}
