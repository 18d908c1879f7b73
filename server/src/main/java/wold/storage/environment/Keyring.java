package wold.storage.environment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.crypto.DataKey;
import wold.crypto.MasterKey;
import wold.crypto.RecordCipher;
import wold.runtime.Disk;
import wold.runtime.FaultInjector;
import wold.storage.format.Envelope;

/**
 * A node's data keys, stored under its master key. Each change writes a file with a higher number, deletes the previous one,
 * and only then takes effect. The start makes changes, and later the maintenance executor. Any thread may call the getters.
 */
public final class Keyring {
    private static final String NAME_PREFIX = "keyring-";
    private static final int VERSION = 1;
    private static final int MAX_BYTES = 64 << 20;

    /** The key version of a new disk. A rotation always exceeds it. */
    public static final int FIRST_KEY_VERSION = 1;

    private static final State UNSAVED_STATE = new State("", List.of(DataKey.INITIAL), 0, 0, 0);

    private final Disk disk;
    private final EncryptionSettings settings;
    private final FaultInjector faults;
    private final RecordCipher cipher;
    private List<MasterKey> masterKeys;
    private volatile State state = UNSAVED_STATE;

    /**
     * The content of the file.
     *
     * @param masterKeyId empty if the file is plaintext
     * @param keys in ascending order of their versions
     * @param creationWallMillis when the rotation to the last key started
     * @param rewrittenVersion no log segment or file of the store has an older key
     * @param purgeWallMillis when the rotation to {@code rewrittenVersion} started
     */
    public record State(
            String masterKeyId,
            List<DataKey> keys,
            long creationWallMillis,
            int rewrittenVersion,
            long purgeWallMillis) {
        public int getKeyVersion() {
            return keys.getLast().version();
        }
    }

    public Keyring(Disk disk, EncryptionSettings settings, FaultInjector faults) {
        this.disk = disk;
        this.settings = settings;
        this.faults = faults;
        this.masterKeys = settings.masterKeys();
        this.cipher = new RecordCipher(UNSAVED_STATE.keys(), settings.random());
    }

    public RecordCipher getCipher() {
        return cipher;
    }

    public State getState() {
        return state;
    }

    /** Reads the newest intact file, if any. Throws {@link IllegalStateException} if its master key is not configured. */
    public void loadFile() {
        for (long number : NumberedFiles.listNumbers(disk, NAME_PREFIX)) {
            ByteReader body = EnvelopeFile.readBody(disk, NAME_PREFIX + number, VERSION, MAX_BYTES);
            if (body != null) {
                applyState(decodeState(new String(body.readBytes(), UTF_8), body.readBytes()));
                // The process that wrote it may have crashed before its sync.
                if (NumberedFiles.listNumbers(disk, NAME_PREFIX).getLast() < number) {
                    saveKeys(state.keys());
                } else {
                    try (Disk.File file = disk.openFile(NAME_PREFIX + number)) {
                        file.sync();
                    }
                }
                return;
            }
        }
    }

    /** Creates the first key of an empty disk. */
    public void createFile(long wallMillis) {
        saveState(new State(
                getMasterKeyId(), List.of(generateKey(FIRST_KEY_VERSION)), wallMillis, FIRST_KEY_VERSION, wallMillis));
    }

    /** Starts to encrypt a plaintext disk, or moves to the first master key. */
    public void applySettings(long wallMillis) {
        if (!state.keys().getLast().isEncrypting() && !masterKeys.isEmpty()) {
            // No purge has preceded this key.
            addKey(getNextVersion(), state.purgeWallMillis());
        } else if (state.equals(UNSAVED_STATE)) {
            saveState(new State("", state.keys(), wallMillis, 0, 0));
        } else {
            replaceMasterKeys(masterKeys);
        }
    }

    /** Throws {@link IllegalStateException}, and changes nothing, if a start with {@code newMasterKeys} would fail. */
    public void replaceMasterKeys(List<MasterKey> newMasterKeys) {
        findMasterKey(newMasterKeys, state.masterKeyId());
        masterKeys = newMasterKeys;
        if (!state.masterKeyId().equals(getMasterKeyId())) {
            saveKeys(state.keys());
        }
    }

    public int getNextVersion() {
        return Math.max(FIRST_KEY_VERSION, state.getKeyVersion()) + 1;
    }

    public void addKey(int version, long wallMillis) {
        List<DataKey> keys = Stream.concat(state.keys().stream(), Stream.of(generateKey(version)))
                .toList();
        saveState(new State(getMasterKeyId(), keys, wallMillis, state.rewrittenVersion(), state.purgeWallMillis()));
    }

    /** Also destroys the keys before {@code oldestUsedVersion}. */
    public void recordRewrite(int oldestUsedVersion) {
        List<DataKey> keys = state.keys().stream()
                .filter(key -> key.version() >= oldestUsedVersion)
                .toList();
        saveState(new State(
                getMasterKeyId(), keys, state.creationWallMillis(), state.getKeyVersion(), state.creationWallMillis()));
    }

    private DataKey generateKey(int version) {
        return masterKeys.isEmpty()
                ? new DataKey(version, new byte[0])
                : DataKey.generateKey(version, settings.random());
    }

    private String getMasterKeyId() {
        return masterKeys.isEmpty() ? "" : masterKeys.getFirst().getId();
    }

    private static @Nullable MasterKey findMasterKey(List<MasterKey> candidates, String id) {
        return id.isEmpty()
                ? null
                : candidates.stream()
                        .filter(key -> key.getId().equals(id))
                        .findFirst()
                        .orElseThrow(() ->
                                new IllegalStateException("the data is encrypted under the master key with id=" + id
                                        + (candidates.isEmpty()
                                                ? ", but neither master_key_file nor master_key_command is set"
                                                : ", but the configured master keys have ids=" + candidates)
                                        + "; nothing was changed"));
    }

    private RecordCipher createWrappingCipher(String masterKeyId) {
        MasterKey masterKey = findMasterKey(masterKeys, masterKeyId);
        return masterKey == null ? RecordCipher.createPlaintextCipher() : masterKey.createCipher(settings.random());
    }

    private State decodeState(String masterKeyId, byte[] record) {
        byte[] plaintext = createWrappingCipher(masterKeyId).openCopy(record, 0);
        if (plaintext == null) {
            throw new IllegalStateException(
                    "the keyring has a valid checksum, but fails authentication under the master key with id="
                            + masterKeyId);
        }
        ByteReader reader = new ByteReader(plaintext);
        List<DataKey> keys = new ArrayList<>();
        for (int count = reader.readVarint(); count > 0; count--) {
            keys.add(new DataKey(reader.readVarint(), reader.readBytes()));
        }
        return new State(masterKeyId, List.copyOf(keys), reader.readLong(), reader.readVarint(), reader.readLong());
    }

    private void saveKeys(List<DataKey> keys) {
        saveState(new State(
                getMasterKeyId(), keys, state.creationWallMillis(), state.rewrittenVersion(), state.purgeWallMillis()));
    }

    private void saveState(State newState) {
        ByteWriter writer = new ByteWriter(256).writeVarint(newState.keys().size());
        newState.keys().forEach(key -> writer.writeVarint(key.version()).writeBytes(key.secret()));
        writer.writeLong(newState.creationWallMillis())
                .writeVarint(newState.rewrittenVersion())
                .writeLong(newState.purgeWallMillis());
        List<Long> oldNumbers = NumberedFiles.listNumbers(disk, NAME_PREFIX);
        NumberedFiles.createFile(
                disk,
                NAME_PREFIX + (oldNumbers.isEmpty() ? 1 : oldNumbers.getFirst() + 1),
                Envelope.appendChecksum(Envelope.begin(VERSION)
                        .writeBytes(newState.masterKeyId().getBytes(UTF_8))
                        .writeBytes(createWrappingCipher(newState.masterKeyId()).sealCopy(writer.toByteArray(), 0))));
        faults.reachFaultPoint("storage.keyringWritten");
        oldNumbers.reversed().forEach(number -> disk.deleteFile(NAME_PREFIX + number));
        applyState(newState);
    }

    private void applyState(State newState) {
        cipher.replaceKeys(newState.keys());
        state = newState;
    }
}
