package wold.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.crypto.MasterKey;

/** The value of {@code encrypted_secret_access_key}: a record under a master key, in Base64. */
public final class EncryptedSecrets {
    /** Distinguishes the record from the other records under a master key. */
    private static final long CONTEXT = 0x5345_4352_4554L;

    private EncryptedSecrets() {}

    public static String encryptSecret(String secret, MasterKey masterKey) {
        return Base64.getEncoder()
                .encodeToString(masterKey.createCipher(new SecureRandom()).sealCopy(secret.getBytes(UTF_8), CONTEXT));
    }

    /** Returns null if none of {@code masterKeys} has encrypted {@code text}. */
    static @Nullable String decryptSecret(String text, List<MasterKey> masterKeys) {
        for (MasterKey masterKey : masterKeys) {
            byte[] secret = masterKey
                    .createCipher(new SecureRandom())
                    .openCopy(Base64.getDecoder().decode(text), CONTEXT);
            if (secret != null) {
                return new String(secret, UTF_8);
            }
        }
        return null;
    }

    /** Throws {@link IllegalArgumentException} unless {@code text} is Base64. */
    static String checkSyntax(String text) {
        var _ = Base64.getDecoder().decode(text);
        return text;
    }
}
