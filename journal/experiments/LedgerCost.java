import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import wold.item.Digest;
import wold.ledger.*;
import wold.runtime.ShardStore;
import wold.storage.file.AnonymousMemory;

/**
 * Looks up and adds new tokens in the 24 ledgers of one loop, of 120 in the cluster, for 45 simulated minutes. Prints the peak memory, the
 * CPU time per token while the ledgers fill and in the last ten minutes, and the most for one round of batches, which stands for 100 ms.
 *
 * <p>Usage: ./wold java journal/experiments/LedgerCost.java TRANSACTIONS_PER_SECOND
 */
public class LedgerCost {
    static final long WARM_UP_MILLIS = 20_000;
    static final int PHASE_MILLIS = 600_000;
    static final int END_MILLIS = 2_700_000;
    static long prefetchSum;

    public static void main(String[] arguments) {
        var pool = new LedgerPagePool(new LedgerMemory(), byteCount -> AnonymousMemory.allocate(Arena.global(), byteCount));
        var discardingStore = (ShardStore)
                Proxy.newProxyInstance(ShardStore.class.getClassLoader(), new Class<?>[] {ShardStore.class}, (_, _, _) -> null);
        var ledgers = Stream.generate(() -> new TokenLedger(pool, discardingStore, 635_000)).limit(24).toList();
        var random = new SplittableRandom(1);
        var threads = ManagementFactory.getThreadMXBean();
        long[] tokens = new long[Integer.parseInt(arguments[0]) / 1_200];
        long firstNanos = 0, lastNanos = 0, maxRoundNanos = 0, maxBytes = 0, matchCount = 0;
        for (long clockMillis = 0; clockMillis < END_MILLIS; clockMillis += 100) {
            boolean isLastPhase = clockMillis >= END_MILLIS - PHASE_MILLIS;
            long startNanos = threads.getCurrentThreadCpuTime();
            for (TokenLedger ledger : ledgers) {
                int count = runBatch(ledger, tokens, random, clockMillis);
                matchCount += isLastPhase ? count : 0;
            }
            long roundNanos = threads.getCurrentThreadCpuTime() - startNanos;
            firstNanos += clockMillis < PHASE_MILLIS ? roundNanos : 0;
            lastNanos += isLastPhase ? roundNanos : 0;
            maxRoundNanos = clockMillis < WARM_UP_MILLIS ? 0 : Math.max(maxRoundNanos, roundNanos);
            maxBytes = Math.max(maxBytes, pool.getUsedBytes());
        }
        long phaseCount = PHASE_MILLIS / 100L * ledgers.size() * tokens.length;
        System.out.printf("max_mib=%d filling_ns=%d steady_ns=%d max_round_ms=%.1f reads_per_million=%d%n",
                maxBytes >> 20, firstNanos / phaseCount, lastNanos / phaseCount, maxRoundNanos / 1e6, matchCount * 1_000_000 / phaseCount);
    }

    /** Returns how many lookups would read the disk. */
    static int runBatch(TokenLedger ledger, long[] tokens, SplittableRandom random, long clockMillis) {
        long nowSeconds = 1_800_000_000 + clockMillis / 1000;
        ledger.setDateLimitSeconds(nowSeconds - 300, nowSeconds + 600);
        ledger.advanceClock(clockMillis);
        for (int index = 0; index < tokens.length; index++) {
            tokens[index] = random.nextLong();
            prefetchSum += ledger.prefetchSlot(tokens[index]);
        }
        int matchCount = 0;
        for (long token : tokens) {
            matchCount += ledger.findEntry(new Digest(~token, token)) == null ? 0 : 1;
        }
        for (long token : tokens) {
            ledger.addRecord(new Digest(~token, token), new Digest(token, token), new byte[0], RecordOrigin.createOrigin(nowSeconds, 0));
        }
        ledger.indexNewRecords();
        return matchCount;
    }
}
