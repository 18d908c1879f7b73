package wold.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import wold.item.KeyLayout;

class BusyKeysTest {
    private static final int WINDOW_MILLIS = BusyKeys.WINDOW_SECONDS * 1000;

    private final BusyKeys busyKeys = new BusyKeys();

    /** One loop's share of 150,000 purchases/s: 50,000 items per second, of which ten get 10/s each. */
    @Test
    void findsKeysWithOneIn5000Requests() {
        var random = new SplittableRandom(1);
        int[] hotHashes = random.ints(10).toArray();
        for (int index = 0; index < 500_000; index++) {
            busyKeys.countRequest(
                    createKey(random.nextInt(500) == 0 ? hotHashes[random.nextInt(10)] : random.nextInt(), 16));
        }
        assertThat(busyKeys.getEntries()).isEmpty();

        busyKeys.advanceTime(WINDOW_MILLIS);

        assertThat(busyKeys.getEntries())
                .extracting(entry -> (int) KeyLayout.getPrefix(entry.key()))
                .containsExactlyInAnyOrderElementsOf(
                        Arrays.stream(hotHashes).boxed().toList());
        assertThat(busyKeys.getEntries())
                .allSatisfy(entry -> assertThat(entry.requestCount()).isBetween(65, 135));
    }

    @Test
    void forgetsKeysAfterAnIdleWindow() {
        countRequests(createKey(7, 16), 20);
        busyKeys.advanceTime(WINDOW_MILLIS);
        assertThat(busyKeys.getEntries())
                .singleElement()
                .extracting(BusyKeys.Entry::requestCount)
                .isEqualTo(20);

        busyKeys.advanceTime(2 * WINDOW_MILLIS);

        assertThat(busyKeys.getEntries()).isEmpty();
    }

    @Test
    void retainsOnlyThePrefixOfALongKey() {
        countRequests(createKey(7, TracedKeys.MAX_KEY_BYTES + 1), 20);
        busyKeys.advanceTime(WINDOW_MILLIS);

        assertThat(busyKeys.getEntries().getFirst().key()).isEqualTo(createKey(7, KeyLayout.PREFIX_BYTES));
    }

    private void countRequests(byte[] key, int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            busyKeys.countRequest(key);
        }
    }

    private static byte[] createKey(int hash, int length) {
        return ByteBuffer.allocate(length)
                .putInt(KeyLayout.FIRST_USER_TABLE_ID)
                .putInt(hash)
                .array();
    }
}
