package wold.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.storage.format.EngineLayout;
import wold.storage.format.KeyHasher;

class RowSorterTest {
    /** Few byte values give long common prefixes, equal keys, and keys that differ only by trailing zeros. */
    @ParameterizedTest
    @CsvSource({"5, 256", "3000, 1", "3000, 2", "3000, 256"})
    void returnsTheLastWriteOfEachKeyInKeyOrder(int writeCount, int byteValueCount) {
        var random = new SplittableRandom(writeCount + byteValueCount);
        var pool = new PagePool(byteCount -> MemorySegment.ofArray(new byte[(int) byteCount]), 1 << 20);
        byte[] prefix = EngineLayout.createPrefix(3, 0);
        ShardBuffer buffer = new WriteBuffer(pool).addShardBuffer(prefix);
        var lookupKey = new LookupKey(new KeyHasher(1));
        var expectedReferences = new TreeMap<byte[], Long>(Arrays::compareUnsigned);
        for (int round = 0; round < 2; round++) {
            for (int write = 0; write < writeCount; write++) {
                byte[] key = new byte[random.nextInt(1, 30)];
                for (int index = 0; index < key.length; index++) {
                    key[index] = (byte) -random.nextInt(byteValueCount);
                }
                lookupKey.setKey(EngineLayout.packPrefix(prefix, 0), key, 0, key.length);
                expectedReferences.put(key, buffer.appendRow(lookupKey, key, 0, random.nextInt(-1, 2)));
            }

            assertThat(Arrays.stream(buffer.captureRows().get().references()))
                    .containsExactlyElementsOf(expectedReferences.values());
        }
    }
}
