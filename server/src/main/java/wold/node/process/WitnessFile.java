package wold.node.process;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.node.StartupException;
import wold.runtime.CommitWitness;

/** Stores a node's {@link CommitWitness}, on a thread of its own so that no loop waits for that file system. */
final class WitnessFile {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
    private static final long WRITE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
    private static final int INTERVALS_PER_SYNC = 10;

    private final Path path;
    private final FileChannel channel;
    private final CommitWitness witness;
    private byte[] writtenContent = {};
    private boolean hasUnsyncedWrite;

    private WitnessFile(Path path, int groupCount) throws IOException {
        this.path = path;
        Path directory = Files.createDirectories(path.toAbsolutePath().getParent());
        channel = FileChannel.open(path, CREATE, WRITE);
        witness = CommitWitness.decodeRecords(groupCount, Files.readAllBytes(path));
        try (FileChannel directoryChannel = FileChannel.open(directory, READ)) {
            directoryChannel.force(true);
        }
    }

    /** Reads or creates the file, and keeps it up to date until the process ends. */
    static CommitWitness openWitness(Path path, int groupCount) {
        try {
            var file = new WitnessFile(path, groupCount);
            Thread.ofPlatform().name("witness").daemon().start(file::writePeriodically);
            return file.witness;
        } catch (IOException exception) {
            throw new StartupException(
                    "cannot open the witness file " + path + "; set witness_directory to a writable directory that"
                            + " survives a reboot and is not on the volume of data_directory: " + exception,
                    exception);
        }
    }

    private void writePeriodically() {
        for (long intervalCount = 0; ; intervalCount++) {
            LockSupport.parkNanos(WRITE_INTERVAL_NANOS);
            boolean isSyncDue = intervalCount % INTERVALS_PER_SYNC == 0;
            try {
                writeChanges(isSyncDue);
            } catch (IOException exception) {
                // The stored positions stay valid lower bounds, so the node can continue.
                if (isSyncDue) {
                    LOG.warn("cannot write the witness file {}: {}", path, exception.toString());
                }
            }
        }
    }

    private void writeChanges(boolean isSyncDue) throws IOException {
        byte[] content = witness.encodeRecords();
        if (!Arrays.equals(content, writtenContent)) {
            for (ByteBuffer buffer = ByteBuffer.wrap(content); buffer.hasRemaining(); ) {
                channel.write(buffer, buffer.position());
            }
            writtenContent = content;
            hasUnsyncedWrite = true;
        }
        if (isSyncDue && hasUnsyncedWrite) {
            channel.force(false);
            hasUnsyncedWrite = false;
        }
    }
}
