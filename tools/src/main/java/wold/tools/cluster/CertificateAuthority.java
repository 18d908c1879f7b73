package wold.tools.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.Optional;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNamesBuilder;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import wold.node.config.NodeConfig;
import wold.node.tls.RecoveryAuthority;
import wold.transport.netty.CertificateNames;

/** The private certificate authority of one cluster, kept as two PEM files in the cluster's directory. */
final class CertificateAuthority {
    static final String CA_FILE = "ca.pem";
    static final String CERTIFICATE_FILE = "certificate.pem";
    static final String PRIVATE_KEY_FILE = "private-key.pem";
    private static final String CA_KEY_FILE = "ca-key.pem";
    private static final Duration CA_VALIDITY = Duration.ofDays(3650);
    static final Duration HOST_VALIDITY = Duration.ofDays(825);
    private static final SecureRandom RANDOM = new SecureRandom();

    private CertificateAuthority() {}

    static void createAuthority(Path clusterDirectory, String clusterId) {
        try {
            KeyPair keys = generateKeys();
            X500Name name = new X500Name("CN=Wold " + clusterId);
            X509v3CertificateBuilder builder = createBuilder(name, name, keys, CA_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            writePem(clusterDirectory.resolve(CA_KEY_FILE), new JcaPKCS8Generator(keys.getPrivate(), null));
            writePem(clusterDirectory.resolve(CA_FILE), signCertificate(builder, keys.getPrivate()));
        } catch (GeneralSecurityException | IOException | OperatorCreationException exception) {
            throw new CommandException("cannot create a certificate authority: " + exception, exception);
        }
    }

    /**
     * Signs the authority's certificate again if it expires within {@code minValidity}, and returns whether it did.
     * The key, name and serial number stay, so each version of {@code ca.pem} verifies old and new host certificates.
     */
    static boolean extendAuthority(Path clusterDirectory, Duration minValidity) {
        try {
            var authority = readPem(clusterDirectory.resolve(CA_FILE), X509CertificateHolder.class);
            Instant expiry = authority.getNotAfter().toInstant();
            if (expiry.isAfter(Instant.now().plus(minValidity))) {
                return false;
            }
            var builder = new X509v3CertificateBuilder(
                    authority.getIssuer(),
                    authority.getSerialNumber(),
                    authority.getNotBefore(),
                    Date.from(expiry.plus(CA_VALIDITY)),
                    authority.getSubject(),
                    authority.getSubjectPublicKeyInfo());
            for (var identifier : authority.getExtensions().getExtensionOIDs()) {
                builder.addExtension(authority.getExtension(identifier));
            }
            writePem(clusterDirectory.resolve(CA_FILE), signCertificate(builder, readAuthorityKey(clusterDirectory)));
            return true;
        } catch (IOException | OperatorCreationException exception) {
            throw new CommandException("cannot extend the certificate authority: " + exception, exception);
        }
    }

    /** Writes a key, a certificate for {@code host} and its {@code nodeIds} as server and client, and the authority's certificate. */
    static void issueNodeCertificate(
            Path clusterDirectory, String host, Duration validity, Path outputDirectory, int... nodeIds) {
        issueCertificate(
                clusterDirectory,
                host,
                nodeIds,
                validity,
                outputDirectory,
                PRIVATE_KEY_FILE,
                KeyPurposeId.id_kp_serverAuth,
                KeyPurposeId.id_kp_clientAuth);
    }

    /** Omits client authentication, so that nodes refuse the holder as a peer. The key has the name that HAProxy reads. */
    static void issueProxyCertificate(Path clusterDirectory, String host, Path outputDirectory) {
        issueCertificate(
                clusterDirectory,
                host,
                new int[0],
                HOST_VALIDITY,
                outputDirectory,
                CERTIFICATE_FILE + ".key",
                KeyPurposeId.id_kp_serverAuth);
    }

    /** Returns the directory of the cluster's authority. Without its key, returns that of one for recoveries, which the first call creates. */
    @CanIgnoreReturnValue
    static synchronized Path prepareRecoveryAuthority(Path clusterDirectory) {
        Path directory = getRecoveryDirectory(clusterDirectory);
        if (!directory.equals(clusterDirectory) && Files.notExists(directory.resolve(CA_FILE))) {
            createAuthority(directory, "recovery");
        }
        return directory;
    }

    static byte[] signRecovery(Path clusterDirectory, byte[] content) {
        return signContent(prepareRecoveryAuthority(clusterDirectory), content);
    }

    /** Like {@link #signRecovery}, but returns nothing if there is no usable key, as on a monitoring host. */
    static Optional<byte[]> signIfPossible(Path clusterDirectory, byte[] content) {
        Path directory = getRecoveryDirectory(clusterDirectory);
        try {
            return Optional.of(directory)
                    .filter(_ -> Files.isReadable(directory.resolve(CA_KEY_FILE)))
                    .map(_ -> signContent(directory, content));
        } catch (CommandException _) {
            return Optional.empty();
        }
    }

    private static Path getRecoveryDirectory(Path clusterDirectory) {
        return Files.notExists(clusterDirectory.resolve(CA_KEY_FILE))
                ? clusterDirectory.resolve(NodeConfig.RECOVERY_AUTHORITY_DIRECTORY)
                : clusterDirectory;
    }

    private static byte[] signContent(Path directory, byte[] content) {
        try {
            return RecoveryAuthority.signContent(readAuthorityKey(directory), content);
        } catch (GeneralSecurityException | IOException exception) {
            throw new CommandException(
                    "cannot sign with " + directory.resolve(CA_KEY_FILE) + ": " + exception, exception);
        }
    }

    private static void issueCertificate(
            Path clusterDirectory,
            String host,
            int[] nodeIds,
            Duration validity,
            Path outputDirectory,
            String keyFileName,
            KeyPurposeId... purposes) {
        try {
            var authority = readPem(clusterDirectory.resolve(CA_FILE), X509CertificateHolder.class);
            PrivateKey authorityKey = readAuthorityKey(clusterDirectory);
            KeyPair keys = generateKeys();
            boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
            var names = new GeneralNamesBuilder()
                    .addName(new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host));
            if (NetUtil.isValidIpV4Address(host)) {
                // From version 3.5, HAProxy compares an address only with the DNS names.
                names.addName(new GeneralName(GeneralName.dNSName, host));
            }
            for (int nodeId : nodeIds) {
                names.addName(
                        new GeneralName(GeneralName.uniformResourceIdentifier, CertificateNames.formatNodeUri(nodeId)));
            }
            // Earlier versions also compare it with the common name, which is too short for some DNS names.
            X500Name subject = new X500Name("CN=" + (isAddress ? host : "Wold node"));
            X509v3CertificateBuilder builder = createBuilder(authority.getSubject(), subject, keys, validity)
                    .addExtension(Extension.subjectAlternativeName, false, names.build())
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority));
            writePem(outputDirectory.resolve(keyFileName), new JcaPKCS8Generator(keys.getPrivate(), null));
            writePem(outputDirectory.resolve(CERTIFICATE_FILE), signCertificate(builder, authorityKey));
            writePem(outputDirectory.resolve(CA_FILE), authority);
        } catch (GeneralSecurityException | IOException | OperatorCreationException exception) {
            throw new CommandException("cannot issue a certificate for host=" + host + ": " + exception, exception);
        }
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(now.minus(Duration.ofDays(1))),
                        Date.from(now.plus(validity)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509CertificateHolder signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
            throws OperatorCreationException {
        return builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    }

    private static PrivateKey readAuthorityKey(Path clusterDirectory) throws IOException {
        return new JcaPEMKeyConverter()
                .getPrivateKey(readPem(clusterDirectory.resolve(CA_KEY_FILE), PrivateKeyInfo.class));
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (var parser = new PEMParser(new StringReader(PrivateFiles.readText(file)))) {
            Object object = parser.readObject();
            if (!type.isInstance(object)) {
                throw new IOException(file + " does not start with a PEM block of type " + type.getSimpleName());
            }
            return type.cast(object);
        }
    }

    private static void writePem(Path file, Object object) throws IOException {
        StringWriter text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        PrivateFiles.writeText(file, text.toString());
    }
}
