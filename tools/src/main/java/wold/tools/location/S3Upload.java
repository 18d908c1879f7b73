package wold.tools.location;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Writes a new object: with one request, or as a multipart upload once it exceeds a part. It appears only when it is committed. */
final class S3Upload extends OutputStream implements Location.NewFile {
    /** The lower limit of all parts but the last. */
    static final int MIN_PART_BYTES = 5 << 20;

    /** An upload has at most 10,000 parts, which this makes 300 GiB. */
    private static final int PARTS_PER_DOUBLING = 2_000;

    private final S3Location target;
    private final Map<String, String> metadata = S3Location.createWriteMetadata();
    private final List<CompletedPart> parts = new ArrayList<>();
    private ByteArrayOutputStream buffer = new ByteArrayOutputStream();

    /** That of the incomplete multipart upload. */
    private @Nullable String uploadId;

    S3Upload(S3Location target) {
        this.target = target;
    }

    @Override
    public OutputStream getOutput() {
        return this;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    /** Parts have exactly their size, because some servers demand equal ones. */
    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
        for (int position = offset; position < offset + length; ) {
            if (buffer.size() == getPartBytes()) {
                uploadPart();
            }
            int byteCount = Math.min(offset + length - position, getPartBytes() - buffer.size());
            buffer.write(source, position, byteCount);
            position += byteCount;
        }
    }

    @Override
    public void commitFile() throws IOException {
        if (uploadId == null) {
            target.putObject(takeBuffer(), request -> request.ifNoneMatch("*"));
            return;
        }
        uploadPart();
        target.writeConditionally(
                metadata,
                () -> target.client()
                        .completeMultipartUpload(request -> request.bucket(target.bucket())
                                .key(target.key())
                                .uploadId(uploadId)
                                .ifNoneMatch("*")
                                .multipartUpload(upload -> upload.parts(parts))));
        uploadId = null;
    }

    /** The parts of an incomplete upload would be stored, and billed, until it is aborted. */
    @Override
    public void close() throws IOException {
        String abortedId = uploadId;
        uploadId = null;
        if (abortedId != null) {
            var _ = target.callClient(() -> target.client()
                    .abortMultipartUpload(request ->
                            request.bucket(target.bucket()).key(target.key()).uploadId(abortedId)));
        }
    }

    private int getPartBytes() {
        return MIN_PART_BYTES << (parts.size() / PARTS_PER_DOUBLING);
    }

    private byte[] takeBuffer() {
        byte[] content = buffer.toByteArray();
        buffer = new ByteArrayOutputStream();
        return content;
    }

    private void uploadPart() throws IOException {
        if (uploadId == null) {
            uploadId = target.callClient(() -> target.client()
                            .createMultipartUpload(request -> request.bucket(target.bucket())
                                    .key(target.key())
                                    .metadata(metadata)))
                    .uploadId();
        }
        byte[] content = takeBuffer();
        int partNumber = parts.size() + 1;
        String etag = target.callClient(() -> target.client()
                        .uploadPart(
                                request -> request.bucket(target.bucket())
                                        .key(target.key())
                                        .uploadId(uploadId)
                                        .partNumber(partNumber)
                                        .contentMD5(S3Location.computeMd5(content)),
                                RequestBody.fromContentProvider(
                                        ContentStreamProvider.fromByteArrayUnsafe(content),
                                        content.length,
                                        "application/octet-stream")))
                .eTag();
        parts.add(CompletedPart.builder().partNumber(partNumber).eTag(etag).build());
    }
}
