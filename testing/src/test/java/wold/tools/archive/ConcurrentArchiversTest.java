package wold.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.crypto.MasterKey;
import wold.tools.backup.DataFile;
import wold.tools.backup.JsonFiles;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;
import wold.tools.location.Location;
import wold.tools.location.S3Server;

/** What a runner that was paused and replaced can still do to an archive, which has no lock. */
@Timeout(120)
class ConcurrentArchiversTest {
    private static final FileCipher CIPHER = new FileCipher(List.of(MasterKey.generateKey(new SecureRandom())));
    private static final Period.Header HEADER = new Period.Header("stream", 2, new Period.Signing(1, false));

    private static S3Server server;

    @TempDir
    Path directory;

    @BeforeAll
    static void startServer(@TempDir Path serverDirectory) throws IOException {
        server = new S3Server(serverDirectory);
    }

    @AfterAll
    static void stopServer() {
        if (server != null) {
            server.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsEveryFileOfTheSuccessor(boolean isBucket) throws IOException {
        ArchiveDirectory archive = createArchive(isBucket);
        Period period = archive.createPeriod(1, HEADER, createCheckpoint(1, 0));
        period.appendCheckpoint(createCheckpoint(3, 0), createCheckpoint(1, 0));
        period.writeBaseEnd(new Period.BaseEnd(3, 3, Map.of(), 2, "md5", "-0b"));
        new ArchiveHead(1, 3).writeHead(archive);
        for (String suffix : List.of("-0a", "-0b")) {
            period.getBaseDirectory(suffix).createDirectories();
            period.getBaseDirectory(suffix).resolve("backup.json").writeFile(new byte[1]);
        }

        assertThatThrownBy(() -> period.appendCheckpoint(createCheckpoint(2, 0), createCheckpoint(1, 0)))
                .isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> archive.createPeriod(1, HEADER, createCheckpoint(1, 0)))
                .hasCauseInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> period.writeBaseEnd(new Period.BaseEnd(2, 2, Map.of(), 2, "md5", "-0a")))
                .hasCauseInstanceOf(FileAlreadyExistsException.class);
        new ArchiveHead(1, 2).writeHead(archive);
        period.deleteOtherBases();

        assertThat(period.readCheckpoints()).extracting(Checkpoint::timestamp).containsExactly(1L, 3L);
        assertThat(ArchiveHead.readHead(archive)).isEqualTo(new ArchiveHead(1, 3));
        assertThat(period.path().listFiles())
                .filteredOn(file -> file.getName().equals("backup.json"))
                .containsExactly(period.path().resolve("base-0b/backup.json"));
    }

    @Test
    void continuesALongIndexInFurtherObjectsAndInACopyOfThem() throws IOException {
        ArchiveDirectory archive = createArchive(true);
        Period period = archive.createPeriod(1, HEADER, createCheckpoint(1, 0));
        for (int timestamp = 2; timestamp <= 9; timestamp++) {
            period.appendCheckpoint(createCheckpoint(timestamp, 100_000), createCheckpoint(timestamp - 1, 0));
        }
        List<Location> continuations = period.path().listFiles().stream()
                .filter(file -> file.getName().startsWith("index."))
                .toList();
        assertThat(continuations).hasSize(2);
        assertThatThrownBy(() -> period.appendCheckpoint(createCheckpoint(5, 0), createCheckpoint(4, 0)))
                .isInstanceOf(FileAlreadyExistsException.class);

        var copy = new FileLocation(directory);
        copy.resolve("00000001/data").createDirectories();
        for (Location file : archive.path().listFiles()) {
            copy.resolve(file.toString().substring(archive.path().toString().length() + 1))
                    .writeFile(JsonFiles.readBytes(file));
        }
        Period copied = new ArchiveDirectory(copy, CIPHER).listPeriods().getFirst();
        copied.appendCheckpoint(createCheckpoint(10, 0), createCheckpoint(9, 0));
        assertThat(copied.readCheckpoints()).hasSize(10);

        continuations.getFirst().deleteTree();
        assertThatThrownBy(period::readCheckpoints).hasMessageContaining("is damaged");
    }

    private ArchiveDirectory createArchive(boolean isBucket) throws IOException {
        var archive = new ArchiveDirectory(
                isBucket
                        ? server.getLocation("s3://" + S3Server.BUCKET + "/" + UUID.randomUUID())
                        : new FileLocation(directory),
                CIPHER);
        archive.openForWriting(false).close();
        return archive;
    }

    private static Checkpoint createCheckpoint(long timestamp, int keyLength) {
        var files = List.of(new DataFile(0, "", "", "k".repeat(keyLength)));
        return new Checkpoint(timestamp, timestamp, files, 0, Map.of(), 0L, null, null, null);
    }
}
