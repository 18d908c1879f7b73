package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wold.metadata.AccessKey;
import wold.runtime.CommitWitness;

class AccessKeyTest {
    @Test
    void witnessDistinguishesARevokedKeyFromALaterOneWithItsId() {
        var witness = new CommitWitness(1);
        witness.recordRevocation(new AccessKey("id", "first", true, true).computeRevocationHash(), 7);

        assertThat(witness.getRevocationVersion(new AccessKey("id", "first", true, true).computeRevocationHash()))
                .isEqualTo(7);
        assertThat(witness.getRevocationVersion(new AccessKey("id", "second", true, true).computeRevocationHash()))
                .isZero();
    }
}
