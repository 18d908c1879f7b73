package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.node.tls.RecoveryAuthority;

class RecoverySignatureTest {
    @Test
    void acceptsOnlyTheSignatureOfTheClusterAuthority(@TempDir Path directory, @TempDir Path otherDirectory) {
        CertificateAuthority.createAuthority(directory, "cluster");
        var authority = new RecoveryAuthority(List.of(directory.resolve("missing.pem"), directory.resolve("ca.pem")));
        byte[] content = {1, 2, 3};
        byte[] signature = CertificateAuthority.signRecovery(directory, content);

        assertThat(authority.hasSigned(content, signature)).isTrue();
        assertThat(authority.hasSigned(new byte[] {1, 2, 4}, signature)).isFalse();
        assertThat(authority.hasSigned(content, new byte[0])).isFalse();
        assertThat(authority.hasSigned(content, CertificateAuthority.signRecovery(otherDirectory, content)))
                .isFalse();
    }
}
