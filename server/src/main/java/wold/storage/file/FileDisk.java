package wold.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static wold.storage.file.Directories.syncDirectory;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.runtime.Disk;
import wold.runtime.Row;
import wold.runtime.StorageException;

/** A data directory: {@code lock}, the files under {@code state}, and the quarantined states. */
public final class FileDisk implements Disk {
    private static final String PROBE_NAME = "direct-io-probe";
    private static final String QUARANTINE_NAME = "damaged";

    private static final int EIO = 5;
    private static final int ENOSPC = 28;
    private static final int EDQUOT = 122;

    /** File systems report a failed checksum and a corrupt structure with these two. */
    private static final int EBADMSG = 74;

    private static final int EUCLEAN = 117;

    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private final Path dataDirectory;
    private final Path stateDirectory;
    private final FileStore fileStore;

    private final @Nullable OpenOption directOption;
    private final FileChannel lockChannel;
    private final ReadRetrier retrier =
            new ReadRetrier(this::probeDevice, () -> LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1)));

    /** Of {@code stateDirectory}. The lock and the recovered state apply to no other directory. */
    private volatile DirectoryIdentity identity;

    interface FileOperation<T> {
        T run() throws IOException;
    }

    private FileDisk(Path dataDirectory) throws IOException {
        this.dataDirectory = dataDirectory;
        this.stateDirectory = Directories.createDirectories(dataDirectory.resolve("state"), OWNER_ONLY);

        this.fileStore = Files.getFileStore(dataDirectory);
        this.identity = new DirectoryIdentity(stateDirectory);
        syncDirectory(dataDirectory);
        syncDirectory(dataDirectory.resolve(".."));
        this.directOption = findDirectOption(dataDirectory.resolve(PROBE_NAME));
        this.lockChannel = FileChannel.open(dataDirectory.resolve("lock"), CREATE, WRITE);
    }

    /** Returns the option for {@code O_DIRECT}, or null if the file system lacks it, as tmpfs does before Linux 6.6. */
    private static @Nullable OpenOption findDirectOption(Path probeFile) throws IOException {
        try {
            // The compiler warns of any direct reference to this class, and the warning cannot be suppressed.
            OpenOption option = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            FileChannel.open(probeFile, CREATE, WRITE, option).close();
            return Disk.BLOCK_BYTES % Files.getFileStore(probeFile).getBlockSize() == 0 ? option : null;
        } catch (ReflectiveOperationException | IOException | UnsupportedOperationException _) {
            return null;
        } finally {
            Files.deleteIfExists(probeFile);
        }
    }

    /** Writes, syncs and reads one block of a temporary file, past the page cache if possible. */
    private synchronized int probeDevice() throws IOException {
        ByteBuffer block = ByteBuffer.allocateDirect(2 * BLOCK_BYTES)
                .alignedSlice(BLOCK_BYTES)
                .limit(BLOCK_BYTES);
        OpenOption[] options = {CREATE, READ, WRITE, DELETE_ON_CLOSE, Objects.requireNonNullElse(directOption, READ)};
        try (FileChannel channel = FileChannel.open(stateDirectory.resolve(PROBE_NAME), options)) {
            channel.write(block, 0);
            channel.force(false);
            return channel.read(block.rewind(), 0);
        }
    }

    /** Locks the directory, creating it if needed. Throws {@link IllegalStateException} if another node uses it. */
    public static FileDisk open(Path dataDirectory) {
        FileDisk disk = performOperation("open", dataDirectory, () -> new FileDisk(dataDirectory));
        if (!performOperation("lock", dataDirectory, disk::tryLock)) {
            disk.close();
            throw new IllegalStateException("dataDirectory=" + dataDirectory + " is locked by another running node");
        }
        return disk;
    }

    private boolean tryLock() throws IOException {
        try {
            return lockChannel.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    @Override
    public List<String> listFiles() {
        identity.checkUnchanged();
        return performOperation("list", stateDirectory, () -> {
            try (Stream<Path> paths = Files.list(stateDirectory)) {
                return paths.filter(FileDisk::isRegularFile)
                        .map(path -> path.getFileName().toString())
                        .sorted()
                        .toList();
            }
        });
    }

    /** Unlike {@link Files#isRegularFile}, this does not take an I/O error for a missing file. */
    private static boolean isRegularFile(Path path) {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).isRegularFile();
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw translateFailure("cannot read the attributes of path=" + path, e);
        }
    }

    @Override
    public File openFile(String name) {
        File file = openFileWithoutSync(name);
        performOperation("open", stateDirectory.resolve(name), () -> syncDirectory(stateDirectory));
        return file;
    }

    /** A file takes two descriptors, and the files get half of the process's. */
    @Override
    public long getMaxOpenFileCount() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                        .getMaxFileDescriptorCount()
                / 4;
    }

    @Override
    public File openFileWithoutSync(String name) {
        identity.checkUnchanged();
        Path path = stateDirectory.resolve(name);
        return performOperation("open", path, () -> {
            File file = new ChannelFile(path, identity, directOption, retrier);
            // The replacement may have happened during the call.
            identity.checkUnchanged();
            return file;
        });
    }

    @Override
    public void deleteFile(String name) {
        identity.checkUnchanged();
        Path path = stateDirectory.resolve(name);
        performOperation("delete", path, () -> {
            Files.deleteIfExists(path);
            return syncDirectory(stateDirectory);
        });
    }

    @Override
    public void readFormat1Store(Consumer<Row> consumer) {
        identity.checkUnchanged();
        RocksReader.readRows(stateDirectory.resolve("store"), consumer);
    }

    @Override
    public void deleteFormat1Store() {
        identity.checkUnchanged();
        for (Path directory : List.of(stateDirectory.resolve("store"), stateDirectory.resolve("staging"))) {
            performOperation("delete", directory, () -> deleteTree(directory));
        }
        performOperation("sync", stateDirectory, () -> syncDirectory(stateDirectory));
    }

    @Override
    public void quarantineContents() {
        if (listFiles().isEmpty() && Files.notExists(stateDirectory.resolve("store"))) {
            return;
        }
        performOperation("quarantine", stateDirectory, () -> {
            // Any earlier state may hold the last copy of a commit.
            Path quarantineDirectory = dataDirectory.resolve(QUARANTINE_NAME);
            for (int number = 2; Files.exists(quarantineDirectory); number++) {
                quarantineDirectory = dataDirectory.resolve(QUARANTINE_NAME + "-" + number);
            }
            Files.move(stateDirectory, quarantineDirectory);
            Files.createDirectory(stateDirectory, OWNER_ONLY);
            identity.close();
            identity = new DirectoryIdentity(stateDirectory);
            return syncDirectory(dataDirectory);
        });
    }

    public static List<Path> listQuarantinedStates(Path dataDirectory) {
        return performOperation("list", dataDirectory, () -> {
            try (Stream<Path> paths = Files.list(dataDirectory)) {
                return paths.filter(path -> path.getFileName().toString().matches(QUARANTINE_NAME + "(-[0-9]+)?"))
                        .toList();
            }
        });
    }

    public static void deleteQuarantinedStates(Path dataDirectory) {
        listQuarantinedStates(dataDirectory).forEach(path -> performOperation("delete", path, () -> deleteTree(path)));
        performOperation("sync", dataDirectory, () -> syncDirectory(dataDirectory));
    }

    @Override
    public long getFreeBytes() {
        return measureFreeBytes(dataDirectory, fileStore);
    }

    /** Throws {@link StorageException} on an error, for which {@code File.getUsableSpace} would report a full disk. */
    private static long measureFreeBytes(Path directory, FileStore store) {
        return performOperation("measure the free space of", directory, store::getUsableSpace);
    }

    public static long measureFreeBytes(Path directory) {
        return measureFreeBytes(
                directory, performOperation("find the file system of", directory, () -> Files.getFileStore(directory)));
    }

    @Override
    public void close() {
        performOperation("unlock", dataDirectory, () -> {
            lockChannel.close();
            identity.close();
            return dataDirectory;
        });
    }

    static Path deleteTree(Path root) throws IOException {
        if (!Files.notExists(root)) {
            try (Stream<Path> paths = Files.walk(root)) {
                for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(path);
                }
            }
        }
        return root;
    }

    static StorageException translateFailure(String message, IOException cause) {
        return new StorageException(classifyFailure(cause), message + ": " + cause, cause);
    }

    /** Java exposes errno only as the text of {@code strerror}, which is in the language of the process's locale. */
    static StorageException.Kind classifyFailure(IOException failure) {
        String reason = String.valueOf(failure.getMessage());
        IntPredicate isErrorNumber = number -> reason.endsWith(Libc.describeError(number));
        if (IntStream.of(ENOSPC, EDQUOT).anyMatch(isErrorNumber)) {
            return StorageException.Kind.FULL;
        }
        return IntStream.of(EIO, EBADMSG, EUCLEAN).anyMatch(isErrorNumber)
                ? StorageException.Kind.DEVICE_ERROR
                : StorageException.Kind.FAILED;
    }

    static <T> T performOperation(String verb, Path path, FileOperation<T> operation) {
        try {
            return operation.run();
        } catch (IOException e) {
            throw translateFailure("cannot " + verb + " path=" + path, e);
        }
    }
}
