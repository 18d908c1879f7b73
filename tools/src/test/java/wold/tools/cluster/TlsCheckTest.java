package wold.tools.cluster;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.node.config.NodeConfig;
import wold.node.tls.TlsReloader;
import wold.tools.Main;

/** The configuration check on generated TLS files. No node starts. */
class TlsCheckTest {
    @TempDir
    Path directory;

    private Path nodeDirectory;

    @BeforeEach
    void createClusterFiles() {
        LocalCluster.create(
                directory, LocalClusterOptions.DEFAULT.withNodesPerSite(1).withTls(true));
        nodeDirectory = directory.resolve("a0");
    }

    @ParameterizedTest
    @CsvSource({"certificate.pem, certificate_file", "private-key.pem, private_key_file", "ca.pem, ca_file"})
    void namesTruncatedEmptyAndMissingFile(String fileName, String configKey) throws IOException {
        Path file = nodeDirectory.resolve(fileName);
        for (int length : new int[] {100, 0}) {
            Files.writeString(file, Files.readString(file).substring(0, length));
            assertThat(checkConfig()).startsWith("wold: tls." + configKey + "=" + file);
        }
        Files.delete(file);
        assertThat(checkConfig()).contains("cannot read tls." + configKey);
    }

    @Test
    void refusesKeyOfAnotherCertificate() throws IOException {
        Files.copy(directory.resolve("b0/private-key.pem"), nodeDirectory.resolve("private-key.pem"), REPLACE_EXISTING);
        assertThat(checkConfig()).contains("is not the unencrypted PKCS #8 key of tls.certificate_file");
    }

    @Test
    void refusesAnotherAuthority() {
        CertificateAuthority.createAuthority(nodeDirectory, "other");
        assertThat(checkConfig()).contains("signed by tls.ca_file");
    }

    @ParameterizedTest
    @CsvSource({"127.0.0.2, 1, is not valid for host=127.0.0.1", "127.0.0.1, -1, is valid only from"})
    void refusesWrongHostAndExpiredCertificate(String host, int validityHours, String expectedMessage) {
        CertificateAuthority.issueNodeCertificate(directory, host, Duration.ofHours(validityHours), nodeDirectory);
        assertThat(checkConfig()).contains(expectedMessage);
    }

    @Test
    void refusesExpiredAuthority() throws IOException, OperatorCreationException {
        try (var certificateParser = new PEMParser(Files.newBufferedReader(directory.resolve("ca.pem")));
                var keyParser = new PEMParser(Files.newBufferedReader(directory.resolve("ca-key.pem")));
                var writer = new JcaPEMWriter(Files.newBufferedWriter(nodeDirectory.resolve("ca.pem")))) {
            var authority = (X509CertificateHolder) certificateParser.readObject();
            var key = new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) keyParser.readObject());
            var builder = new X509v3CertificateBuilder(
                    authority.getIssuer(),
                    authority.getSerialNumber(),
                    authority.getNotBefore(),
                    Date.from(Instant.now().minus(Duration.ofHours(1))),
                    authority.getSubject(),
                    authority.getSubjectPublicKeyInfo());
            for (var identifier : authority.getExtensions().getExtensionOIDs()) {
                builder.addExtension(authority.getExtension(identifier));
            }
            writer.writeObject(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
        }
        assertThat(checkConfig()).contains("tls.ca_file");
    }

    @Test
    void refusesProxyCertificateAsPeerCertificate() throws IOException {
        CertificateAuthority.issueProxyCertificate(directory, "127.0.0.1", nodeDirectory);
        Files.move(
                nodeDirectory.resolve("certificate.pem.key"),
                nodeDirectory.resolve("private-key.pem"),
                REPLACE_EXISTING);
        assertThat(checkConfig()).contains("does not permit use for TLS client authentication");
    }

    @Test
    void acceptsCombinedFileWithByteOrderMarkAndCrlf() throws IOException {
        String combined = Files.readString(nodeDirectory.resolve("private-key.pem"))
                + Files.readString(nodeDirectory.resolve("certificate.pem"));
        Files.writeString(nodeDirectory.resolve("certificate.pem"), "\uFEFF" + combined.replace("\n", "\r\n"));
        assertThat(checkConfig()).isEmpty();
    }

    @Test
    void issuesCertificateFromAuthorityWithByteOrderMarkAndCrlf() throws IOException {
        for (String name : List.of("ca.pem", "ca-key.pem")) {
            Path file = directory.resolve(name);
            Files.writeString(file, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"));
        }
        CertificateAuthority.issueNodeCertificate(directory, "127.0.0.1", Duration.ofHours(1), nodeDirectory);
        assertThat(checkConfig()).isEmpty();
    }

    @Test
    void extendedAuthorityIsInterchangeableWithPreviousOne() throws IOException {
        String previousAuthority = Files.readString(directory.resolve("ca.pem"));
        assertThat(CertificateAuthority.extendAuthority(directory, Duration.ofDays(825)))
                .isFalse();
        assertThat(CertificateAuthority.extendAuthority(directory, Duration.ofDays(4000)))
                .isTrue();
        assertThat(CertificateAuthority.extendAuthority(directory, Duration.ofDays(4000)))
                .isFalse();
        Files.copy(directory.resolve("ca.pem"), nodeDirectory.resolve("ca.pem"), REPLACE_EXISTING);
        assertThat(checkConfig()).isEmpty();

        CertificateAuthority.issueNodeCertificate(directory, "127.0.0.1", Duration.ofDays(4000), nodeDirectory);
        assertThat(getRemainingDays("a0")).isEqualTo(4000);
        Files.writeString(nodeDirectory.resolve("ca.pem"), previousAuthority);
        assertThat(getRemainingDays("a0")).isEqualTo(3650);
    }

    @Test
    void staggersExpiryBySite() {
        new ClusterCertificates(new ClusterDirectory(directory)).renewCertificates();
        assertThat(Stream.of("a0", "b0", "c0").map(this::getRemainingDays)).containsExactly(825L, 795L, 765L);
    }

    @Test
    void staggersExpiryAfterARemovalHasReorderedTheSites() {
        var clusterDirectory = new ClusterDirectory(directory);
        ClusterFile.Node node = clusterDirectory.readClusterFile().nodes().get(1);
        new ClusterCertificates(clusterDirectory)
                .issueNodeCertificate(node, List.of("b", "c", "a"), directory.resolve("b0"));
        assertThat(getRemainingDays("b0")).isEqualTo(795);
    }

    private long getRemainingDays(String nodeName) {
        NodeConfig config = NodeConfig.readFile(directory.resolve(nodeName).resolve("node.toml"));
        long expiryMillis = new TlsReloader(config.tls(), config.identity().self())
                .getStatus()
                .expiryMillis();
        return Math.ceilDiv(
                expiryMillis - System.currentTimeMillis(), Duration.ofDays(1).toMillis());
    }

    /** Returns the error output. */
    private String checkConfig() {
        var errors = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute("server", "--config=" + nodeDirectory.resolve("node.toml"), "--print-jvm-options");
        assertThat(exitCode).isEqualTo(errors.toString().isEmpty() ? 0 : 1);
        assertThat(errors.toString()).doesNotContain("\tat ");
        return errors.toString();
    }
}
