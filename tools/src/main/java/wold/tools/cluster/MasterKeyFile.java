package wold.tools.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wold.crypto.MasterKey;
import wold.node.config.MasterKeySource;

/** Creates and distributes files of master keys. A cluster from before release 0.4.0 has none until its operator adds one. */
public final class MasterKeyFile {
    static final String NAME = "master.key";

    /** The keys of the backups that the cluster runs itself. */
    public static final String BACKUP_NAME = "backup.key";

    private MasterKeyFile() {}

    /** Makes a new key the first of {@code file}, which need not exist. */
    public static MasterKey addKey(Path file) {
        String oldText = "";
        if (!Files.notExists(file)) {
            var _ = new MasterKeySource.KeyFile(file).readKeys();
            oldText = PrivateFiles.readText(file);
        }
        MasterKey key = MasterKey.generateKey(new SecureRandom());
        PrivateFiles.replaceSecret(file, formatKey(key) + oldText);
        return key;
    }

    public static String formatKey(MasterKey key) {
        return key.formatSecret() + " # id " + key.getId() + "\n";
    }

    /** Adds {@code master_key_file}, beside the {@code cluster_file} of a node's {@code settings}, if the cluster has a key. */
    static Map<String, Object> addSetting(ClusterDirectory directory, Map<String, Object> settings) {
        Map<String, Object> result = new HashMap<>(settings);
        if (Files.exists(directory.getPath().resolve(NAME))) {
            result.put(
                    "master_key_file",
                    Path.of(String.valueOf(settings.get("cluster_file")))
                            .resolveSibling(NAME)
                            .toString());
        }
        return result;
    }

    /** Replaces an earlier copy, which would otherwise undo a rotation when it is copied to its host. */
    static void copyToHost(ClusterDirectory directory, Path hostDirectory) {
        List.of(NAME, BACKUP_NAME)
                .forEach(name -> copyFile(directory.getPath().resolve(name), hostDirectory.resolve(name)));
    }

    private static void copyFile(Path file, Path copy) {
        if (Files.exists(file)
                && (!Files.exists(copy) || !PrivateFiles.readText(copy).equals(PrivateFiles.readText(file)))) {
            PrivateFiles.writeText(copy, PrivateFiles.readText(file));
        }
    }
}
