package wold.runtime;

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
    }
}
