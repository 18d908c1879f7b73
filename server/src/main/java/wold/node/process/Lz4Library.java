package wold.node.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.jpountz.util.Native;
import wold.node.StartupException;

/** lz4-java deletes its extracted library only in an orderly JVM exit, which a node never makes. */
final class Lz4Library {
    private static final Pattern EXTRACTED_PATH = Pattern.compile("(?m) (/.*liblz4-java-[0-9]+\\.so)$");

    private Lz4Library() {}

    /** Loads the library and deletes its temporary files. The mapping stays valid. */
    static void loadLibrary() {
        Native.load();
        try {
            Matcher matcher = EXTRACTED_PATH.matcher(new String(Files.readAllBytes(Path.of("/proc/self/maps")), UTF_8));
            if (matcher.find()) {
                Files.deleteIfExists(Path.of(matcher.group(1)));
                Files.deleteIfExists(Path.of(matcher.group(1) + ".lck"));
            }
        } catch (IOException exception) {
            throw new StartupException("cannot delete the extracted LZ4 library in java.io.tmpdir", exception);
        }
    }
}
