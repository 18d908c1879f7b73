package wold.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import wold.item.KeyLayout;
import wold.runtime.ByteWriter;

class InFlightCollectionsTest {
    @Test
    void indexedQueueBehavesLikeASortedMap() {
        Random random = new Random(1);
        var queue = new IndexedQueue<Long>();
        var expected = new TreeMap<Long, Long>();
        long lastIndex = 0;
        for (int step = 0; step < 5_000; step++) {
            lastIndex += 1 + random.nextInt(3);
            queue.addValue(lastIndex, lastIndex);
            expected.put(lastIndex, lastIndex);
            for (int count = 0; count < 6; count++) {
                long index = lastIndex - random.nextInt(100);
                assertThat(queue.findValue(index)).isEqualTo(expected.get(index));
                assertThat(queue.findFirstIndex(index, value -> value % 2 == 0, -1))
                        .isEqualTo(expected.tailMap(index).keySet().stream()
                                .filter(key -> key % 2 == 0)
                                .findFirst()
                                .orElse(-1L));
                assertThat(queue.removeValue(index)).isEqualTo(expected.remove(index) != null);
            }
        }
        assertThat(queue.listValues()).isNotEmpty().containsExactlyElementsOf(expected.values());
        assertThat(queue.getValueCount()).isEqualTo(expected.size());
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
