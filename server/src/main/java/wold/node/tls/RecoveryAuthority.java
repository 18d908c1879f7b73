package wold.node.tls;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;

/**
 * The certificates whose keys may order a recovery. An access key cannot, because the lost disks may hold the only
 * record of its revocation.
 *
 * @param certificateFiles PEM files, which are read for each check and need not exist
 */
public record RecoveryAuthority(List<Path> certificateFiles) {
    private static final String ALGORITHM = "SHA256withECDSA";

    public static byte[] signContent(PrivateKey key, byte[] content) throws GeneralSecurityException {
        Signature signer = Signature.getInstance(ALGORITHM);
        signer.initSign(key);
        signer.update(content);
        return signer.sign();
    }

    /** Blocks. Throws {@code StartupException} if a file is unreadable or has no certificate. */
    public boolean hasSigned(byte[] content, byte[] signature) {
        return certificateFiles.stream()
                .filter(Files::exists)
                .flatMap(file -> Stream.of(PemFile.readFile("ca_file", file).parseCertificates()))
                .anyMatch(certificate -> verifySignature(certificate, content, signature));
    }

    private static boolean verifySignature(X509Certificate certificate, byte[] content, byte[] signature) {
        try {
            Signature verifier = Signature.getInstance(ALGORITHM);
            verifier.initVerify(certificate.getPublicKey());
            verifier.update(content);
            return verifier.verify(signature);
        } catch (GeneralSecurityException _) {
            // The key has another type, or the signature is malformed.
            return false;
        }
    }
}
