package wold.metadata.distribution;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.crypto.RecordCipher;
import wold.item.Digest;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterMapCodec;
import wold.runtime.Disk;
import wold.runtime.StorageException;

/**
 * The node's copy of the map on its disk, so that it can restart while the metadata group is down. Two files are
 * written alternately, so a crash during a write leaves the previous map. Peers replace a copy that is lost.
 */
public final class MapFiles {
    private static final Logger LOGGER = LoggerFactory.getLogger(MapFiles.class);
    private static final String NAME_PREFIX = "cluster-map-";

    /** The first byte of a file with a checksum. A file of release 0.1.0 starts with the map's length, which is positive. */
    private static final int CHECKSUM_MARKER = 0;

    /** The start of a file of data format 4. Earlier formats would read it as an empty map. */
    private static final byte[] SEALED_MARKER = {CHECKSUM_MARKER, 0};

    private static final long RECORD_CONTEXT = -1;

    private final Disk disk;
    private final Executor executor;
    private final RecordCipher cipher;

    /** A lower bound of the key version of each file. */
    private final AtomicIntegerArray keyVersions =
            new AtomicIntegerArray(new int[] {Integer.MAX_VALUE, Integer.MAX_VALUE});

    private final AtomicReference<byte @Nullable []> unsavedMap = new AtomicReference<>();
    private final AtomicReference<byte @Nullable []> failedMap = new AtomicReference<>();
    private byte @Nullable [] savedMap;
    private boolean isFailing;
    private int nextFileIndex;

    private record StoredMap(ClusterMap map, byte[] encoded) {}

    /** {@code executor} runs one task at a time, beside the loops. */
    public MapFiles(Disk disk, RecordCipher cipher, Executor executor) {
        this.cipher = cipher;
        this.disk = disk;
        this.executor = executor;
        cipher.addRewriter(this::getOldestKeyVersion);
    }

    /** Returns the encoding of the newest intact map, or of {@code bootstrapMap}. Blocks. */
    byte[] loadMap(ClusterMap bootstrapMap) {
        byte[] newestEncoded = null;
        ClusterMap newest = bootstrapMap;
        for (int fileIndex = 0; fileIndex < 2; fileIndex++) {
            StoredMap stored = readFile(fileIndex);
            if (stored == null) {
                continue;
            }
            ClusterMap map = stored.map();
            if (map.clusterId() != bootstrapMap.clusterId()) {
                throw new IllegalArgumentException("the data directory belongs to a cluster with other founders, "
                        + "shard count or replica count; these cannot change after the cluster is created");
            }
            if (map.version() > newest.version()) {
                newest = map;
                newestEncoded = stored.encoded();
                nextFileIndex = 1 - fileIndex;
            }
        }
        checkSecrets(bootstrapMap, newest);
        savedMap = newestEncoded == null ? ClusterMapCodec.encode(bootstrapMap) : newestEncoded;
        return savedMap;
    }

    /** Throws {@link IllegalArgumentException} if a key of {@code bootstrapMap} has another secret in {@code storedMap}. */
    public static void checkSecrets(ClusterMap bootstrapMap, ClusterMap storedMap) {
        for (AccessKey configured : bootstrapMap.accessKeys().values()) {
            if (!configured.secret().equals(AccessKey.UNKNOWN_SECRET)
                    && !storedMap
                            .accessKeys()
                            .getOrDefault(configured.id(), configured)
                            .secret()
                            .equals(configured.secret())) {
                throw new IllegalArgumentException(
                        "secret_access_key is not the secret of access_key_id=" + configured.id()
                                + ". Restore it, and replace the key with `wold key add` and `wold key revoke`");
            }
        }
    }

    /** Starts to store a map. It replaces one that still waits. */
    void saveMap(byte[] encoded) {
        if (unsavedMap.getAndSet(encoded) == null) {
            executor.execute(this::writeFile);
        }
    }

    /** Writes the map again if its last write failed, or a file predates the current key. */
    void retrySave() {
        if ((failedMap.get() != null || hasOutdatedFile()) && unsavedMap.get() == null) {
            executor.execute(this::writeFile);
        }
    }

    private int getOldestKeyVersion() {
        return Math.min(keyVersions.get(0), keyVersions.get(1));
    }

    private boolean hasOutdatedFile() {
        return getOldestKeyVersion() < cipher.getKeyVersion();
    }

    private @Nullable StoredMap readFile(int fileIndex) {
        String name = NAME_PREFIX + fileIndex;
        if (!disk.listFiles().contains(name)) {
            return null;
        }
        keyVersions.set(fileIndex, 0);
        try (Disk.File file = disk.openFile(name)) {
            byte[] content = new byte[Math.toIntExact(file.getSize())];
            file.read(ByteBuffer.wrap(content), 0);
            byte[] encoded = extractMap(content, fileIndex);
            return new StoredMap(ClusterMapCodec.decode(encoded), encoded);
        } catch (DecodingException | StorageException e) {
            if (e instanceof StorageException failure && failure.getKind() != StorageException.Kind.CORRUPT) {
                // The file may be intact, and the other one may still have a revoked key.
                throw failure;
            }
            LOGGER.warn("ignoring damaged file={}: {}", name, e.getMessage());
            return null;
        }
    }

    /** A torn write can leave intact sections of two versions, so their own checksums do not suffice. */
    private byte[] extractMap(byte[] content, int fileIndex) {
        var reader = new ByteReader(content);
        if (Arrays.mismatch(content, SEALED_MARKER) == SEALED_MARKER.length) {
            reader.skip(SEALED_MARKER.length);
            byte[] record = reader.readBytes();
            byte[] plaintext = cipher.openCopy(record, RECORD_CONTEXT);
            if (plaintext == null) {
                throw new DecodingException("the cluster map of byteCount=" + record.length + " fails authentication");
            }
            // A crash before the truncation leaves the end of an earlier map.
            keyVersions.set(fileIndex, reader.hasRemaining() ? 0 : RecordCipher.readKeyVersion(record, 0));
            return plaintext;
        }
        if (!cipher.acceptsUnsealedFiles()) {
            throw new DecodingException("the cluster map is not sealed");
        }
        if (reader.readByte() != CHECKSUM_MARKER) {
            return new ByteReader(content).readBytes();
        }
        byte[] encoded = reader.readBytes();
        if (reader.readLong() != computeChecksum(encoded)) {
            throw new DecodingException("checksum mismatch in the cluster map of byteCount=" + encoded.length);
        }
        return encoded;
    }

    private static long computeChecksum(byte[] encoded) {
        return Digest.compute(encoded, 0, encoded.length).high();
    }

    private void writeFile() {
        byte[] retriedMap = failedMap.getAndSet(null);
        byte[] newMap = unsavedMap.getAndSet(null);
        byte[] encoded = newMap == null ? retriedMap : newMap;
        if (encoded == null && hasOutdatedFile()) {
            encoded = savedMap;
        }
        if (encoded == null) {
            return;
        }
        String name = NAME_PREFIX + nextFileIndex;
        byte[] record = cipher.sealCopy(encoded, RECORD_CONTEXT);
        int keyVersion = RecordCipher.readKeyVersion(record, 0);
        keyVersions.accumulateAndGet(nextFileIndex, keyVersion, Math::min);
        ByteWriter content = new ByteWriter(0)
                .writeRaw(SEALED_MARKER, 0, SEALED_MARKER.length)
                .writeBytes(record);
        try (Disk.File file = disk.openFile(name)) {
            file.write(ByteBuffer.wrap(content.toByteArray()), 0);
            file.sync();
            if (file.getSize() > content.getLength()) {
                file.truncate(content.getLength());
                file.sync();
            }
            keyVersions.set(nextFileIndex, keyVersion);
            savedMap = encoded;
            nextFileIndex = 1 - nextFileIndex;
            isFailing = false;
        } catch (StorageException e) {
            if (!isFailing) {
                LOGGER.warn("cannot save the cluster map to file={}: {}", name, e.getMessage());
            }
            isFailing = true;
            failedMap.set(encoded);
        }
    }
}
