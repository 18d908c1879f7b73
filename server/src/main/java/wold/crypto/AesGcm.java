package wold.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** AES-256-GCM from AWS-LC. The JDK's runs at under 70 MB/s unless C2 has compiled it (journal/encryption-at-rest.md). */
public final class AesGcm {
    static final int TAG_BYTES = 16;

    private static final ThreadLocal<Cipher> CIPHER = ThreadLocal.withInitial(AesGcm::createCipher);

    private AesGcm() {}

    /** Loads the native library and runs its self-tests, which the first record would otherwise wait for. */
    public static void loadLibrary() {
        CIPHER.set(createCipher());
    }

    /** Appends the tag. */
    static void encryptInPlace(SecretKey key, int counter, long context, byte[] array, int offset, int length) {
        try {
            prepareCipher(Cipher.ENCRYPT_MODE, key, counter, context).doFinal(array, offset, length, array, offset);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt length=" + length, e);
        }
    }

    /** {@code length} includes the tag. Returns whether it matches. */
    static boolean decryptInPlace(SecretKey key, int counter, long context, byte[] array, int offset, int length) {
        try {
            prepareCipher(Cipher.DECRYPT_MODE, key, counter, context).doFinal(array, offset, length, array, offset);
            return true;
        } catch (AEADBadTagException _) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt length=" + length, e);
        }
    }

    static byte[] computeHmac(byte[] secret, byte[] message) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
            return mac.doFinal(message);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot compute HMAC-SHA256", e);
        }
    }

    private static Cipher prepareCipher(int mode, SecretKey key, int counter, long context)
            throws GeneralSecurityException {
        byte[] nonce = ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(counter)
                .putLong(context)
                .array();
        Cipher cipher = CIPHER.get();
        cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
        return cipher;
    }

    private static Cipher createCipher() {
        // The library is in LD_LIBRARY_PATH. By default it would be extracted to java.io.tmpdir, which can be noexec.
        System.setProperty("com.amazon.corretto.crypto.provider.useExternalLib", "true");
        try {
            return Cipher.getInstance("AES/GCM/NoPadding", AmazonCorrettoCryptoProvider.INSTANCE);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(
                    "cannot load AES-GCM: " + AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError(), e);
        }
    }
}
