package wold.tools.location;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.tools.bench.Parallel;

@Timeout(120)
class LocationTest {
    private static final int MULTIPART_BYTES = 2 * S3Upload.MIN_PART_BYTES + 1;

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
    void keepsTheFirstOfTwoNewFiles(boolean isBucket) throws IOException {
        Location file = createRoot(isBucket).resolve("file");
        assertThatThrownBy(file::openInput).isInstanceOf(NoSuchFileException.class);
        file.writeNewFile(new byte[] {1});

        assertThatThrownBy(() -> file.writeNewFile(new byte[] {2}))
                .hasCauseInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> uploadFile(file, new byte[2])).isInstanceOf(FileAlreadyExistsException.class);
        assertThatThrownBy(() -> uploadFile(file, new byte[MULTIPART_BYTES]))
                .isInstanceOf(FileAlreadyExistsException.class);
        assertThat(readFile(file)).containsExactly(1);
        assertThat(file.getParent().listNames()).containsExactly("file");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesOneOfTwoOverlappingUpdates(boolean isBucket) throws IOException {
        Location file = createRoot(isBucket).resolve("file");
        file.updateFile(content -> new byte[] {(byte) content.length});

        assertThatThrownBy(() -> file.updateFile(_ -> {
                    file.updateFile(_ -> new byte[] {1});
                    return new byte[] {2};
                }))
                .hasCauseInstanceOf(FileAlreadyExistsException.class);
        assertThat(readFile(file)).containsExactly(isBucket ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appendsAfterTheLastCompleteLineAndRefusesAnOverlappingAppend(boolean isBucket) throws IOException {
        Location file = createRoot(isBucket).resolve("index");
        String longLine = "x".repeat(10_000);
        file.writeNewFile(("first\n" + longLine + "\npartial").getBytes(UTF_8));
        try (var tail = file.openTail()) {
            assertThat(tail.getLastLine()).isEqualTo(longLine);
            assertThat(tail.getLength()).isEqualTo(10_007);
            tail.appendLine("third\n".getBytes(UTF_8));
        }
        assertThat(new String(readFile(file), UTF_8)).isEqualTo("first\n" + longLine + "\nthird\n");

        assertThatThrownBy(() -> {
                    try (var first = file.openTail();
                            var second = file.openTail()) {
                        second.appendLine("second\n".getBytes(UTF_8));
                        first.appendLine("refused\n".getBytes(UTF_8));
                    }
                })
                .isInstanceOf(FileAlreadyExistsException.class);
        assertThat(new String(readFile(file), UTF_8)).doesNotContain("refused");
    }

    /** ListObjectsV2 and DeleteObjects are limited to 1,000 keys. */
    @Test
    void listsAndDeletesMoreThanOnePage() {
        Location root = createRoot(true);
        Location many = root.resolve("a b+c");
        Parallel.runTasks(1_001, 8, index -> many.resolve("f" + index).writeFile(new byte[0]));
        many.resolve("nested/file").writeFile(new byte[1]);
        root.resolve("a b+c-sibling").writeFile(new byte[1]);

        assertThat(many.listNames()).hasSize(1_002).contains("f1000", "nested");
        assertThat(many.listFiles()).hasSize(1_002).contains(many.resolve("nested/file"));
        assertThat(many.resolve("f1").exists()).isTrue();
        assertThat(many.resolve("f").exists()).isFalse();
        many.deleteTree();
        assertThat(root.listFiles()).containsExactly(root.resolve("a b+c-sibling"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, MULTIPART_BYTES})
    void acceptsItsOwnWriteAfterALostResponse(int byteCount) throws IOException {
        byte[] content = createContent(byteCount);
        try (var proxy = new FaultyProxy(server.getPort());
                var locations = S3Server.openLocations(proxy.getPort())) {
            Location file = locations.parseLocation(createRoot(true) + "/file");
            proxy.truncateResponse("If-None-Match", 0);
            uploadFile(file, content);

            assertThat(proxy.getTruncationCount()).isOne();
            assertThat(readFile(file)).isEqualTo(content);
        }
    }

    @Test
    void resumesATruncatedDownload() throws IOException {
        byte[] content = createContent(1 << 20);
        Location file = createRoot(true).resolve("file");
        uploadFile(file, content);
        try (var proxy = new FaultyProxy(server.getPort());
                var locations = S3Server.openLocations(proxy.getPort())) {
            proxy.truncateResponse("GET ", 300_000);

            assertThat(readFile(locations.parseLocation(file.toString()))).isEqualTo(content);
            assertThat(proxy.getTruncationCount()).isOne();
        }
    }

    @Test
    void leavesNoPartOfAnUncommittedFile() throws IOException {
        var file = (S3Location) createRoot(true).resolve("file");
        try (var upload = file.createFile()) {
            upload.getOutput().write(new byte[MULTIPART_BYTES]);
            assertThat(countUploads(file)).isOne();
        }
        assertThat(countUploads(file)).isZero();
        assertThat(file.exists()).isFalse();
    }

    @Test
    void reportsAMissingBucketAsAFailureAndNotAsAMissingFile() {
        Location file = server.getLocation("s3://missing/file");

        assertThatThrownBy(file::exists).cause().hasMessageContaining("bucket");
        assertThatThrownBy(file::openInput).isNotInstanceOf(NoSuchFileException.class);
    }

    private Location createRoot(boolean isBucket) {
        return isBucket
                ? server.getLocation("s3://" + S3Server.BUCKET + "/" + UUID.randomUUID() + "/")
                : new FileLocation(directory);
    }

    private static int countUploads(S3Location file) {
        return file.client()
                .listMultipartUploads(request -> request.bucket(file.bucket()).prefix(file.key()))
                .uploads()
                .size();
    }

    private static byte[] createContent(int byteCount) {
        byte[] content = new byte[byteCount];
        new Random(1).nextBytes(content);
        return content;
    }

    private static void uploadFile(Location file, byte[] content) throws IOException {
        try (var upload = file.createFile()) {
            upload.getOutput().write(content);
            upload.commitFile();
        }
    }

    private static byte[] readFile(Location file) throws IOException {
        try (InputStream input = file.openInput()) {
            return input.readAllBytes();
        }
    }
}
