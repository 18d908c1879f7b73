package wold.gateway.signature;

import java.security.SecureRandom;
import java.util.HexFormat;
import wold.metadata.AccessKey;

/** Generates credentials with the lengths of AWS's: an id of 20 characters and a secret of 40. */
public final class AccessKeys {
    private static final SecureRandom RANDOM = new SecureRandom();

    private AccessKeys() {}

    public static AccessKey generateAccessKey(boolean dataRights, boolean adminRights) {
        return new AccessKey(generateId(), generateSecret(), dataRights, adminRights);
    }

    public static String generateId() {
        return "WOLD" + generateHex(8);
    }

    public static String generateSecret() {
        return generateHex(20);
    }

    private static String generateHex(int byteCount) {
        byte[] bytes = new byte[byteCount];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().withUpperCase().formatHex(bytes);
    }
}
