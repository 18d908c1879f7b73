package wold.node.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wold.node.StartupException;

/** The contents of the file that {@code configKey} of the {@code [tls]} table names. */
record PemFile(String configKey, Path path, String text) {
    /** {@link CertificateFactory} alone rejects a file that also holds the private key. */
    private static final Pattern CERTIFICATE_BLOCK = Pattern.compile("-----BEGIN CERTIFICATE-----([^-]*)");

    private static final Pattern KEY_BLOCK = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)");

    static PemFile readFile(String configKey, Path path) {
        try {
            return new PemFile(configKey, path, Files.readString(path, ISO_8859_1));
        } catch (IOException exception) {
            throw new StartupException("cannot read tls." + configKey + "=" + path + ": " + exception, exception);
        }
    }

    /** {@code algorithm} is that of the certificate. Netty's parser would take half a second to load Bouncy Castle. */
    PrivateKey parsePrivateKey(String algorithm) throws GeneralSecurityException {
        Matcher block = KEY_BLOCK.matcher(text);
        if (!block.find()) {
            throw new InvalidKeySpecException("the file has no BEGIN PRIVATE KEY line");
        }
        return KeyFactory.getInstance(algorithm)
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
    }

    /** Returns at least one certificate, or throws {@link StartupException}. */
    X509Certificate[] parseCertificates() {
        List<X509Certificate> certificates = new ArrayList<>();
        try {
            for (Matcher block = CERTIFICATE_BLOCK.matcher(text); block.find(); ) {
                var encoded = new ByteArrayInputStream(Base64.getMimeDecoder().decode(block.group(1)));
                certificates.add((X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(encoded));
            }
        } catch (CertificateException | IllegalArgumentException exception) {
            throw new StartupException(this + " has a malformed certificate: " + exception.getMessage(), exception);
        }
        if (certificates.isEmpty()) {
            throw new StartupException(this + " has no PEM certificate");
        }
        return certificates.toArray(X509Certificate[]::new);
    }

    /** Omits {@code text}, which can be a private key. */
    @Override
    public String toString() {
        return "tls." + configKey + "=" + path;
    }
}
