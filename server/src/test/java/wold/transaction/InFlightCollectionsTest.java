package wold.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.KeyLayout;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationList;
import wold.transaction.replica.RetainedEntries;
import wold.transaction.support.SweepList;

class InFlightCollectionsTest {
    @Test
    void retainedEntriesBehaveLikeASortedMapWhileTheLogArrayIsReused() {
        record Expected(long term, long tag, int firstByte, int length) {}
        Random random = new Random(1);
        var entries = new RetainedEntries(new ByteWriter(0));
        var expected = new TreeMap<Long, Expected>();
        byte[] logArray = new byte[1 << 16];
        long lastIndex = 0;
        for (int step = 0; step < 5_000; step++) {
            lastIndex += 1 + random.nextInt(3);
            logArray[4 * step] = (byte) (1 + step % 100);
            var added = new Expected(step / 70, 1 + random.nextInt(3), logArray[4 * step], 4);
            var body = new ByteReader(logArray).wrap(logArray, 4 * step, 4);
            entries.addEntry(added.term(), lastIndex, added.tag(), body, lastIndex + random.nextInt(40));
            expected.put(lastIndex, added);
            if (random.nextInt(10) == 0) {
                entries.endBatch();
                Arrays.fill(logArray, (byte) 0);
            }
            for (int count = 0; count < 6; count++) {
                long index = lastIndex - random.nextInt(100);
                Expected entry = expected.get(index);
                assertThat(entries.seekEntry(index)).isEqualTo(entry == null ? RetainedEntries.ABSENT : entry.tag());
                assertThat(entries.findFirstIndex(index, tag -> tag == 2, -1))
                        .isEqualTo(expected.tailMap(index).keySet().stream()
                                .filter(key -> expected.get(key).tag() == 2)
                                .findFirst()
                                .orElse(-1L));
                if (entry != null && entry.length() == 4) {
                    entries.updateEntry(2, 3);
                    expected.put(index, new Expected(entry.term(), 2, entry.firstByte(), 1));
                } else if (entry != null) {
                    assertThat(entries.openBody().readByte()).isEqualTo(entry.firstByte());
                    assertThat(entries.removeEntry(index)).isEqualTo(entry.tag());
                    expected.remove(index);
                }
            }
        }
        var actual = new TreeMap<Long, Expected>();
        for (RetainedEntries.Entry entry : entries.listEntries()) {
            int length = entry.body().getRemaining();
            actual.put(
                    entry.index(),
                    new Expected(entry.term(), entry.tag(), entry.body().readByte(), length));
        }
        assertThat(actual).isNotEmpty().isEqualTo(expected);
    }

    @Test
    void sweepVisitsAnElementFromItsThirdSweepUntilItIsFinished() {
        var list = new SweepList<Integer>();
        List<String> visits = new ArrayList<>();
        for (int sweep = 0; sweep < 5; sweep++) {
            int currentSweep = sweep;
            list.addElement(sweep);
            list.sweepElements(element -> {
                visits.add(currentSweep + ":" + element);
                return element != 0 || currentSweep == 4;
            });
        }

        assertThat(visits).containsExactly("2:0", "3:0", "3:1", "4:0", "4:2");
        assertThat(list.getElementCount()).isEqualTo(2);
    }

    @Test
    void keysFollowTheirElementsThroughSweepsWithCollidingHashes() {
        record Key(int hash, int element, long value) {}
        Random random = new Random(1);
        var list = new SweepList<Integer>();
        List<Key> expected = new ArrayList<>();
        for (int element = 0; element < 4_000; element++) {
            list.addElement(element);
            for (int count = random.nextInt(4); count > 0; count--) {
                expected.add(new Key(createCollidingHash(random), element, random.nextLong()));
                list.addKey(expected.getLast().hash(), expected.getLast().value());
            }
            for (int sweep = 0;
                    random.nextInt(sweep == 0 ? 150 : 2) == 0 || (element % 1000 == 0 && sweep < 30);
                    sweep++) {
                list.sweepElements(visited -> {
                    boolean isFinished = random.nextInt(3) > 0;
                    expected.removeIf(key -> isFinished && key.element() == visited);
                    return isFinished;
                });
            }
            // A key with a negative value is obsolete, so a lookup may or may not find it.
            int hash = createCollidingHash(random);
            List<Key> actual = new ArrayList<>();
            for (boolean found = list.seekKey(hash); found; ) {
                if (list.getKeyValue() < 0) {
                    found = list.skipObsoleteKey();
                } else {
                    actual.addFirst(new Key(hash, list.getKeyElement(), list.getKeyValue()));
                    found = list.seekOlderKey();
                }
            }
            assertThat(actual)
                    .isEqualTo(expected.stream()
                            .filter(key -> key.hash() == hash && key.value() >= 0)
                            .toList());
            assertThat(list.getKeyCount()).isEqualTo(expected.size());
        }
    }

    private static int createCollidingHash(Random random) {
        return random.nextInt(16) << 28 | random.nextInt(8);
    }

    @Test
    void operationListSelectsTheOperationsOfOneShardInOrder() {
        List<Operation> operations = List.of(createOperation(2, 300), createOperation(3, 0), createOperation(4, 1));
        OperationList selected =
                OperationList.encodeOperations(operations, new ByteWriter(1)).selectShard(new int[] {7, 8, 7}, 7);

        assertThat(selected)
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(operations.get(0), operations.get(2));
        assertThat(selected.getKeyPrefix(1))
                .isEqualTo(KeyLayout.getPrefix(operations.get(2).key()));
    }

    private static Operation createOperation(int tableId, int programLength) {
        return new Operation(KeyLayout.createBound(tableId, 1, 3), new byte[programLength]);
    }
}
