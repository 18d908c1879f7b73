package wold.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.runtime.CommitWitness.Conversion;

class CommitWitnessTest {
    private CommitWitness witness = new CommitWitness(1);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "copy, 2, 10, 0, 0, 70",
        "older copy with its marker and witness, 1, 9, 9, 3, 70",
        "copy in the same term with its marker and witness, 2, 9, 9, 3, 70",
        "copy on which the earlier release ran alone, 2, 10, 11, 0, 70",
        "rollback, 3, 11, 11, 0, 0",
        "rollback and reboot, 3, 11, 0, 0, 0",
        "rollback to format 2, 3, 11, 11, 3, 3"
    })
    void discardsAPositionOnlyAfterARollback(
            String name, long lastTerm, long diskIdentity, long markerIdentity, long format2Index, long expectedIndex) {
        convertAndCommit(2, 10);
        convertLog(lastTerm, diskIdentity, markerIdentity, format2Index);
        assertThat(witness.getPosition(0).index()).as(name).isEqualTo(expectedIndex);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "first copy, 2, 10, 0, 0, 70",
        "first copy that the earlier release trusted, 2, 10, 10, 3, 70",
        "second copy, 5, 20, 0, 0, 70",
        "second copy that the earlier release trusted, 5, 20, 20, 3, 70",
        "intermediate copy on which the earlier release ran alone, 4, 15, 30, 0, 70",
        "rollback to the first copy, 3, 30, 30, 0, 0",
        "intermediate copy with its witness, 4, 15, 0, 3, 70",
        "rollback to the first copy in format 2, 3, 30, 30, 3, 3",
        "rollback to the second copy and reboot, 6, 30, 0, 0, 0"
    })
    void discardsAPositionOnlyAfterASecondRollback(
            String name, long lastTerm, long diskIdentity, long markerIdentity, long format2Index, long expectedIndex) {
        convertAndCommit(2, 10);
        convertAndCommit(5, 20);
        convertLog(lastTerm, diskIdentity, markerIdentity, format2Index);
        assertThat(witness.getPosition(0).index()).as(name).isEqualTo(expectedIndex);
    }

    @Test
    @ExpectedToFail("H17: without the marker, this log equals a copy from the first rollback")
    void discardsAPositionAfterASecondRollbackToFormat1AndAReboot() {
        convertAndCommit(2, 10);
        convertAndCommit(5, 20);
        convertLog(3, 30, 0, 0);
        assertThat(witness.getPosition(0).index()).isZero();
    }

    @Test
    @ExpectedToFail("H17: without the marker, this log and its witness equal a copy from the first rollback")
    void discardsAPositionAfterASecondRollbackToFormat2AndAReboot() {
        convertAndCommit(2, 10);
        convertAndCommit(5, 20);
        convertLog(3, 30, 0, 3);
        assertThat(witness.getPosition(0).index()).isEqualTo(3);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "added node that joined the earlier release, true, 3, 3",
        "added node on which the earlier release ran alone, true, 0, 70",
        "copy of a node that was upgraded with an empty disk, false, 3, 70"
    })
    void discardsAPositionAtTheFirstConversionOnlyOnAnAddedNode(
            String name, boolean isAddedNode, long lastTerm, long expectedIndex) {
        witness.recordUpgrade(isAddedNode);
        witness.recordPosition(0, 3, 70);
        witness = CommitWitness.decodeRecords(1, witness.encodeRecords());
        assertThat(witness.hasRecordedUpgrade()).isTrue();
        convertLog(lastTerm, 11, 0, 3);
        assertThat(witness.getPosition(0).index()).as(name).isEqualTo(expectedIndex);
    }

    @Test
    void keepsAPositionIfAnAddedNodeReturnsToItsCopyFromTheRollback() {
        witness.recordUpgrade(true);
        convertAndCommit(3, 11);
        convertLog(3, 11, 0, 0);
        assertThat(witness.getPosition(0).index()).isEqualTo(70);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({"rollback, 11, 3, 3", "older copy, 0, 0, 70", "older copy with its marker, 11, 0, 70"})
    void discardsAPositionOfAMovedShardOnlyAfterARollback(
            String name, long markerIdentity, long format2Index, long expectedIndex) {
        convertAndCommit(0, 0);
        convertLog(1, 11, markerIdentity, format2Index);
        assertThat(witness.getPosition(0).index()).as(name).isEqualTo(expectedIndex);
    }

    @Test
    @ExpectedToFail("H86: without the marker, this log equals an older copy, from when the node held the shard")
    void discardsAPositionOfAMovedShardAfterARollbackAndAReboot() {
        convertAndCommit(0, 0);
        convertLog(1, 11, 0, 3);
        assertThat(witness.getPosition(0).index()).isEqualTo(3);
    }

    @Test
    void ignoresTheLaterTermsOfAConvertedDirectory() {
        convertAndCommit(2, 10);
        witness.setConversion(new Conversion(1, 10, new byte[0]));
        witness.recordLoadedLog(0, 3, 10);
        assertThat(witness.getPosition(0).index()).isEqualTo(70);
    }

    @Test
    void storesTheLatestRevocations() {
        witness.recordPosition(0, 1, 70);
        for (int keyHash = 1; keyHash <= 1025; keyHash++) {
            witness.recordRevocation(keyHash, keyHash + 1);
        }
        witness = CommitWitness.decodeRecords(1, witness.encodeRecords());
        assertThat(witness.getRevocationVersion(1)).isZero();
        assertThat(witness.getRevocationVersion(2)).isEqualTo(3);
        assertThat(witness.getRevocationVersion(1025)).isEqualTo(1026);
        assertThat(witness.getPosition(0).index()).isEqualTo(70);
    }

    private void convertAndCommit(long lastTerm, long diskIdentity) {
        convertLog(lastTerm, diskIdentity, diskIdentity, 0);
        witness.recordPosition(0, lastTerm + 1, 70);
        witness = CommitWitness.decodeRecords(1, witness.encodeRecords());
    }

    private void convertLog(long lastTerm, long diskIdentity, long markerIdentity, long format2Index) {
        ByteBuffer record = ByteBuffer.allocate(32)
                .putLong(format2Index == 0 ? 0 : lastTerm)
                .putLong(format2Index);
        var checksum = new CRC32C();
        checksum.update(record.array(), 0, 28);
        record.putInt(28, (int) checksum.getValue());
        witness.importFormat2Records(record.array());
        witness.setConversion(new Conversion(witness.getNextConversionSequence(), markerIdentity, record.array()));
        witness.recordLoadedLog(0, lastTerm, diskIdentity);
    }
}
