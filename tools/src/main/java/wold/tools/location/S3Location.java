package wold.tools.location;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** An object of a bucket, or the objects whose keys start with {@code key} and a slash. {@code key} is empty for the whole bucket. */
public record S3Location(S3Client client, String bucket, String key) implements Location {
    /** S3 cannot append, so each line rewrites its object. */
    static final int MAX_TAIL_BYTES = 256 << 10;

    /** The limit of DeleteObjects. */
    private static final int MAX_DELETION_COUNT = 1_000;

    /** The user metadata by which the retry of a conditional write recognizes that its first attempt has applied. */
    private static final String WRITE_ID_NAME = "wold-write-id";

    @Override
    public S3Location resolve(String relativePath) {
        return new S3Location(client, bucket, getPrefix() + relativePath);
    }

    @Override
    public S3Location getParent() {
        return new S3Location(client, bucket, key.substring(0, Math.max(0, key.lastIndexOf('/'))));
    }

    @Override
    public String getName() {
        return key.substring(key.lastIndexOf('/') + 1);
    }

    @Override
    public boolean exists() {
        // HeadObject would not distinguish a missing bucket from a missing object. No key sorts between the prefix and
        // its object.
        return callUnchecked(
                        "read",
                        () -> client
                                .listObjectsV2Paginator(request ->
                                        request.bucket(bucket).prefix(key).maxKeys(1))
                                .contents()
                                .stream()
                                .findFirst())
                .filter(object -> object.key().equals(key))
                .isPresent();
    }

    @Override
    public boolean isFile() {
        return exists();
    }

    @Override
    public List<String> listNames() {
        return listPages("/").stream()
                .flatMap(page -> Stream.concat(
                        page.contents().stream().map(S3Object::key),
                        page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(child -> child.substring(getPrefix().length()).replaceFirst("/$", ""))
                .filter(name -> !name.isEmpty())
                .sorted()
                .distinct()
                .toList();
    }

    /** Omits the empty objects with which consoles represent directories. */
    @Override
    public List<Location> listFiles() {
        return listKeys().stream()
                .filter(child -> !child.endsWith("/"))
                .sorted()
                .<Location>map(child -> new S3Location(client, bucket, child))
                .toList();
    }

    @Override
    public InputStream openInput() throws IOException {
        return new S3Download(this);
    }

    @Override
    public NewFile createFile() {
        return new S3Upload(this);
    }

    @Override
    public void writeNewFile(byte[] content) {
        putUnchecked(content, request -> request.ifNoneMatch("*"));
    }

    @Override
    public void writeFile(byte[] content) {
        putUnchecked(content, _ -> {});
    }

    @Override
    public void updateFile(UnaryOperator<byte[]> update) {
        ResponseBytes<GetObjectResponse> current;
        try {
            current = getObject();
        } catch (NoSuchFileException _) {
            writeNewFile(update.apply(new byte[0]));
            return;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + this, exception);
        }
        byte[] updated = update.apply(current.asByteArray());
        if (!Arrays.equals(updated, current.asByteArrayUnsafe())) {
            putUnchecked(updated, request -> request.ifMatch(current.response().eTag()));
        }
    }

    @Override
    public Tail openTail() throws IOException {
        ResponseBytes<GetObjectResponse> current = getObject();
        byte[] content = current.asByteArrayUnsafe();
        // A copy of a directory can have a partial last line.
        int length = findLineStart(content, content.length);
        int lineStart = findLineStart(content, length - 1);
        return new Tail() {
            @Override
            public long getLength() {
                return length;
            }

            @Override
            public String getLastLine() {
                return new String(content, lineStart, Math.max(0, length - 1 - lineStart), StandardCharsets.UTF_8);
            }

            @Override
            public boolean isFull() {
                return length >= MAX_TAIL_BYTES && length == content.length;
            }

            @Override
            public void appendLine(byte[] line) throws IOException {
                byte[] extended = Arrays.copyOf(content, length + line.length);
                System.arraycopy(line, 0, extended, length, line.length);
                putObject(
                        extended, request -> request.ifMatch(current.response().eTag()));
            }

            @Override
            public void close() {}
        };
    }

    private static int findLineStart(byte[] content, int endOffset) {
        int offset = Math.max(0, endOffset);
        while (offset > 0 && content[offset - 1] != '\n') {
            offset--;
        }
        return offset;
    }

    @Override
    public void deleteTree() {
        List<String> keys = new ArrayList<>(listKeys());
        if (!key.isEmpty() && exists()) {
            keys.add(key);
        }
        for (List<String> batch :
                keys.stream().gather(Gatherers.windowFixed(MAX_DELETION_COUNT)).toList()) {
            List<ObjectIdentifier> objects = batch.stream()
                    .map(deleted -> ObjectIdentifier.builder().key(deleted).build())
                    .toList();
            DeleteObjectsResponse response = callUnchecked(
                    "delete",
                    () -> client.deleteObjects(request -> request.bucket(bucket)
                            .delete(deletion -> deletion.objects(objects).quiet(true))));
            // The status is 200 even if no object was deleted.
            if (!response.errors().isEmpty()) {
                throw new UncheckedIOException(
                        "cannot delete " + this,
                        new IOException(response.errors().getFirst().toString()));
            }
        }
    }

    @Override
    public void createDirectories() {}

    @Override
    public void sync() {}

    @Override
    public String toString() {
        return Locations.S3_SCHEME + bucket + "/" + key;
    }

    void putObject(byte[] content, Consumer<PutObjectRequest.Builder> setCondition) throws IOException {
        Map<String, String> metadata = createWriteMetadata();
        writeConditionally(
                metadata,
                () -> client.putObject(
                        request -> setCondition.accept(request.bucket(bucket)
                                .key(key)
                                .metadata(metadata)
                                .contentMD5(computeMd5(content))),
                        RequestBody.fromBytes(content)));
    }

    static Map<String, String> createWriteMetadata() {
        return Map.of(WRITE_ID_NAME, UUID.randomUUID().toString());
    }

    static String computeMd5(byte[] content) {
        return Base64.getEncoder().encodeToString(Md5Utils.computeMD5Hash(content));
    }

    /** The SDK repeats a request whose response is lost. That retry fails its condition, or finds its multipart upload completed. */
    void writeConditionally(Map<String, String> metadata, Supplier<?> write) throws IOException {
        try {
            var _ = callClient(write);
        } catch (FileAlreadyExistsException | NoSuchFileException exception) {
            String writeId =
                    callClient(() -> client.headObject(
                                    request -> request.bucket(bucket).key(key)))
                            .metadata()
                            .entrySet()
                            .stream()
                            .filter(entry -> entry.getKey().equalsIgnoreCase(WRITE_ID_NAME))
                            .map(Map.Entry::getValue)
                            .findFirst()
                            .orElse("");
            if (!metadata.containsValue(writeId)) {
                throw exception;
            }
        }
    }

    /** Converts the SDK's exceptions. */
    <T> T callClient(Supplier<T> call) throws IOException {
        try {
            return call.get();
        } catch (SdkException exception) {
            int status = exception instanceof S3Exception error && !(error instanceof NoSuchBucketException)
                    ? error.statusCode()
                    : 0;
            throw switch (status) {
                case 404 -> new NoSuchFileException(toString());
                case 412 -> new FileAlreadyExistsException(toString(), null, "another writer has written it");
                default -> new IOException(exception.getMessage(), exception);
            };
        }
    }

    private <T> T callUnchecked(String verb, Supplier<T> call) {
        try {
            return callClient(call);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot " + verb + " " + this, exception);
        }
    }

    private void putUnchecked(byte[] content, Consumer<PutObjectRequest.Builder> setCondition) {
        try {
            putObject(content, setCondition);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + this, exception);
        }
    }

    private ResponseBytes<GetObjectResponse> getObject() throws IOException {
        return callClient(
                () -> client.getObjectAsBytes(request -> request.bucket(bucket).key(key)));
    }

    private List<String> listKeys() {
        return listPages(null).stream()
                .flatMap(page -> page.contents().stream())
                .map(S3Object::key)
                .toList();
    }

    private List<ListObjectsV2Response> listPages(@Nullable String delimiter) {
        return callUnchecked(
                "list",
                () -> client
                        .listObjectsV2Paginator(request ->
                                request.bucket(bucket).prefix(getPrefix()).delimiter(delimiter))
                        .stream()
                        .toList());
    }

    private String getPrefix() {
        return key.isEmpty() ? "" : key + "/";
    }
}
