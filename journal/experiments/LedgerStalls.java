import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import wold.item.Digest;
import wold.ledger.LedgerPagePool;
import wold.ledger.TokenLedger;
import wold.runtime.ShardStore;
import wold.storage.file.AnonymousMemory;

/**
 * Fills the 24 ledgers of one loop as at 140,000 transactions/s, for 25 simulated minutes. Prints the CPU time per record,
 * and the most for one round of apply batches, which stands for 100 ms.
 *
 * <p>Usage: ./wold java journal/experiments/LedgerStalls.java
 */
public class LedgerStalls {
    static final long WARM_UP_MILLIS = 20_000;

    public static void main(String[] arguments) {
        var pool = new LedgerPagePool(byteCount -> AnonymousMemory.allocate(Arena.global(), byteCount));
        var discardingStore = (ShardStore)
                Proxy.newProxyInstance(ShardStore.class.getClassLoader(), new Class<?>[] {ShardStore.class}, (_, _, _) -> null);
        var ledgers = Stream.generate(() -> new TokenLedger(pool, discardingStore, 615_000)).limit(24).toList();
        var random = new SplittableRandom(1);
        var threads = ManagementFactory.getThreadMXBean();
        long recordCount = 0, totalNanos = 0, maxRoundNanos = 0, maxBytes = 0;
        for (long clockMillis = 0; clockMillis < 1_500_000; clockMillis += 100) {
            long startNanos = threads.getCurrentThreadCpuTime();
            for (TokenLedger ledger : ledgers) {
                ledger.advanceClock(clockMillis);
                for (int remaining = 110 + random.nextInt(15); remaining > 0; remaining--, recordCount++) {
                    var token = new Digest(random.nextLong(), random.nextLong());
                    ledger.addRecord(token, token, new byte[0]);
                }
                ledger.indexNewRecords();
            }
            long roundNanos = threads.getCurrentThreadCpuTime() - startNanos;
            totalNanos += roundNanos;
            maxRoundNanos = clockMillis < WARM_UP_MILLIS ? 0 : Math.max(maxRoundNanos, roundNanos);
            maxBytes = Math.max(maxBytes, pool.getUsedBytes());
        }
        System.out.printf("ns_per_record=%d max_round_ms=%.1f max_mib=%d%n", totalNanos / recordCount, maxRoundNanos / 1e6, maxBytes >> 20);
    }
}
