package wold.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class CommitWitnessTest {

    @Test
    void decodesARecordWithTheConversionHistoryOfDataFormat3() {
        ByteBuffer record = ByteBuffer.allocate(64).putLong(3).putLong(70);
        record.putLong(1).putLong(2).putLong(2).putLong(10).put((byte) 3);
        var checksum = new CRC32C();
        checksum.update(record.array(), 0, 60);
        record.putInt(60, (int) checksum.getValue());
        assertThat(CommitWitness.decodeRecords(1, record.array()).getPosition(0))
                .isEqualTo(new CommitWitness.Position(3, 70));
        // After the records of the groups, that format has revocations.
        assertThat(CommitWitness.decodeRecords(0, record.array()).getPosition(0))
                .isEqualTo(new CommitWitness.Position(0, 0));
    }

    @Test
    void keepsThePositionOfAGroupThatTheBootstrapMapLacks() {
        var grown = new CommitWitness(2);
        assertThat(grown.getPosition(5)).isEqualTo(new CommitWitness.Position(0, 0));
        grown.recordPosition(5, 3, 40);

        assertThat(CommitWitness.decodeRecords(2, grown.encodeRecords()).getPosition(5))
                .isEqualTo(new CommitWitness.Position(3, 40));
    }
}
