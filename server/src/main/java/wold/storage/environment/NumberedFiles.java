package wold.storage.environment;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import wold.runtime.Disk;
import wold.runtime.StorageException;

/** Immutable files whose names are a prefix and a number. */
public final class NumberedFiles {
    private NumberedFiles() {}

    /** Returns the numbers in descending order. */
    public static List<Long> listNumbers(Disk disk, String prefix) {
        Pattern pattern = Pattern.compile(prefix + "[1-9][0-9]{0,17}");
        return disk.listFiles().stream()
                .filter(pattern.asMatchPredicate())
                .map(name -> Long.valueOf(name.substring(prefix.length())))
                .sorted(Comparator.reverseOrder())
                .toList();
    }

    /** Returns once the file is durable. A full disk leaves no file. */
    public static void createFile(Disk disk, String name, byte[] content) {
        try (Disk.File file = disk.openFile(name)) {
            file.write(ByteBuffer.wrap(content), 0);
            syncFile(file, name);
        } catch (StorageException e) {
            if (e.getKind() == StorageException.Kind.FULL) {
                disk.deleteFile(name);
            }
            throw e;
        }
    }

    /** The kernel drops the pages of a failed sync, so a repeated one would prove nothing, and the node must stop. */
    public static void syncFile(Disk.File file, String name) {
        try {
            file.sync();
        } catch (StorageException e) {
            throw new StorageException(StorageException.Kind.FAILED, "cannot sync file=" + name, e);
        }
    }
}
