package wold.gateway.signature;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The key that SigV4 derives from a secret for one day and region. One thread may use an instance. */
final class SigningKey {
    private static final String HMAC_ALGORITHM = "HmacSHA256";

    private final byte[] scope;
    private final Mac mac;

    /** {@code date} has the form {@code 20270106}. */
    SigningKey(String secret, String date, String region) {
        String scopeText = formatScope(date, region);
        Mac derived = createMac(("AWS4" + secret).getBytes(UTF_8));
        for (String part : scopeText.split("/", -1)) {
            derived = createMac(derived.doFinal(part.getBytes(UTF_8)));
        }
        scope = scopeText.getBytes(US_ASCII);
        mac = derived;
    }

    static String formatScope(String date, String region) {
        return date + "/" + region + "/dynamodb/aws4_request";
    }

    byte[] getScope() {
        return scope;
    }

    byte[] sign(byte[] source, int length) {
        mac.update(source, 0, length);
        return mac.doFinal();
    }

    private static Mac createMac(byte[] key) {
        try {
            Mac mac = Mac.getInstance(HMAC_ALGORITHM);
            mac.init(new SecretKeySpec(key, HMAC_ALGORITHM));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every Java runtime provides " + HMAC_ALGORITHM, e);
        }
    }
}
