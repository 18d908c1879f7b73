package wold.tools.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import tools.jackson.databind.JsonNode;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.location.Location;

/**
 * One line of an export's {@code manifest-files.json}.
 *
 * @param md5Checksum of the compressed file, in Base64
 * @param etag the same in hexadecimal; DynamoDB's own has another form, and is not checked
 */
public record DataFile(long itemCount, String md5Checksum, String etag, String dataFileS3Key) {
    private static final byte[] GZIP_HEADER = {0x1f, (byte) 0x8b};

    static DataFile createFrom(long itemCount, byte[] md5, String key) {
        return new DataFile(
                itemCount,
                Base64.getEncoder().encodeToString(md5),
                HexFormat.of().formatHex(md5),
                key);
    }

    /** Returns hexadecimal digits. */
    public static String computeMd5(byte[] content) {
        return HexFormat.of().formatHex(createMd5().digest(content));
    }

    static MessageDigest createMd5() {
        try {
            return MessageDigest.getInstance("MD5");
        } catch (NoSuchAlgorithmException exception) {
            throw new AssertionError(exception);
        }
    }

    /** Ignores the key's prefix, which names the export's location in a bucket and not the copy's. */
    Location resolvePath(Location exportDirectory) {
        return exportDirectory.resolve("data").resolve(dataFileS3Key.substring(dataFileS3Key.lastIndexOf('/') + 1));
    }

    /** Returns nothing for a plaintext file. */
    Optional<String> readKeyId(Location exportDirectory) {
        try {
            return Optional.ofNullable(FileCipher.readKeyId(resolvePath(exportDirectory)));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read data file " + resolvePath(exportDirectory), exception);
        }
    }

    /** Checks the key, and authenticates an encrypted file. */
    void verifyEncryption(Location exportDirectory, FileCipher cipher) {
        try (var input = cipher.openInput(resolvePath(exportDirectory))) {
            if (!cipher.keys().isEmpty()) {
                input.transferTo(OutputStream.nullOutputStream());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read data file " + resolvePath(exportDirectory), exception);
        }
    }

    public boolean hasSignedManifest(Location exportDirectory, FileCipher cipher) {
        return readKeyId(exportDirectory).isPresent() && hasSignedManifestMark(resolvePath(exportDirectory), cipher);
    }

    /** Throws unless {@code cipher} authenticates the start of the data file {@code path}. */
    public static boolean hasSignedManifestMark(Location path, FileCipher cipher) {
        try (var input = new GZIPInputStream(cipher.openInput(path))) {
            return input.read() == DataFileWriter.SIGNED_MANIFEST_MARK;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read data file " + path, exception);
        }
    }

    /** Verifies the file, and passes each of its JSON lines to {@code consumer}. */
    public void readLines(Location exportDirectory, FileCipher cipher, Consumer<JsonNode> consumer) {
        verifyChecksum(exportDirectory);
        try (var input = new GZIPInputStream(cipher.openInput(resolvePath(exportDirectory)), 16 << 10);
                var lines = JsonFiles.ITEM_MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(input)) {
            lines.forEachRemaining(consumer);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read data file " + resolvePath(exportDirectory), exception);
        }
    }

    void verifyChecksum(Location exportDirectory) {
        Location path = resolvePath(exportDirectory);
        MessageDigest md5 = createMd5();
        byte[] header;
        try (var input = new DigestInputStream(path.openInput(), md5)) {
            header = input.readNBytes(GZIP_HEADER.length);
            input.transferTo(OutputStream.nullOutputStream());
        } catch (NoSuchFileException _) {
            throw new CommandException("cannot read data file " + path
                    + ": it does not exist; each file must keep its name, and stay compressed");
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read data file " + path, exception);
        }
        String actual = Base64.getEncoder().encodeToString(md5.digest());
        if (!Arrays.equals(header, GZIP_HEADER) && readKeyId(exportDirectory).isEmpty()) {
            throw new CommandException(
                    "data file " + path + " is damaged" + (header.length == 0 ? ": it has 0 bytes" : " or unpacked")
                            + ", expected a file compressed by gzip");
        }
        if (!actual.equals(md5Checksum)) {
            throw new CommandException(
                    "data file %s is damaged: expected md5Checksum=%s, got %s".formatted(path, md5Checksum, actual));
        }
    }
}
