package wold.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wold.item.Digest;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.runtime.ShardStore;

class TokenLedgerTest {
    private static final long RETENTION_MILLIS = 600_000;
    private static final byte[] COMMITTED = new byte[0];
    private static final RecordOrigin UNSIGNED = RecordOrigin.createOrigin(RecordOrigin.UNSIGNED, 0);

    /** Records are removed in order, so {@code removalMillis} also follows the retention of every earlier record, and of its segment. */
    private record Expected(
            Digest payload, byte[] outcome, RecordOrigin origin, long retentionEndMillis, long removalMillis) {}

    private final LedgerPagePool pool =
            new LedgerPagePool(new LedgerMemory(), byteCount -> Arena.ofAuto().allocate(byteCount));
    private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private TokenLedger ledger = createLedger();
    private int deletionCount;
    private int loadCount;
    private Executor scanExecutor = Runnable::run;

    @Test
    void keepsATokenForTheWholeRetentionAndThenForgetsIt() {
        Digest token = new Digest(1, 2);
        ledger.advanceClock(1_001);
        ledger.addRecord(token, new Digest(3, 4), COMMITTED, UNSIGNED);
        ledger.advanceClock(1_000 + RETENTION_MILLIS);
        assertThat(loadEntry(token).payload()).isEqualTo(new Digest(3, 4));
        ledger.advanceClock(1_250 + RETENTION_MILLIS);
        assertThat(loadEntry(token)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"false,72,85000,86500", "true,72,171000,172200"})
    void limitsTheBytesPerTokenAndFreesThemOnClose(
            boolean isSigned, int maxBytesPerToken, long minRecordCount, long maxRecordCount) {
        RecordOrigin origin = isSigned ? RecordOrigin.createOrigin(1_800_000_000, 0) : UNSIGNED;
        Random random = new Random(1);
        for (int count = 1; count <= 300_000; count++) {
            ledger.advanceClock(count * 7L);
            ledger.addRecord(createDigest(random), createDigest(random), COMMITTED, origin);
            if (count > 10_000) {
                assertThat(pool.getUsedBytes()).isLessThanOrEqualTo(maxBytesPerToken * ledger.getRecordCount());
            }
        }
        assertThat(ledger.getRecordCount()).isBetween(minRecordCount, maxRecordCount);
        assertThat(pool.getUsedBytes()).as("70 bytes per unexpired record").isLessThan(70 * RETENTION_MILLIS / 7);
        ledger.close();
        assertThat(pool.getUsedBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 40_000})
    void freesTheIndexOfABurstAfterItsExpiry(int laterRecordCount) {
        Random random = new Random(1);
        List<Digest> tokens = Stream.generate(() -> createDigest(random))
                .limit(400_000 + laterRecordCount)
                .toList();
        tokens.subList(0, 400_000).forEach(token -> ledger.addRecord(token, token, COMMITTED, UNSIGNED));
        ledger.indexNewRecords();
        ledger.advanceClock(RETENTION_MILLIS);
        List<Digest> laterTokens = tokens.subList(400_000, tokens.size());
        for (int index = 0; index < laterRecordCount; index++) {
            ledger.advanceClock(RETENTION_MILLIS + index);
            ledger.addRecord(laterTokens.get(index), laterTokens.get(index), COMMITTED, UNSIGNED);
            if (index > 35_000) {
                ledger.indexNewRecords();
            }
        }
        ledger.indexNewRecords();

        assertThat(pool.getUsedBytes()).isLessThanOrEqualTo(72L * laterRecordCount + 2 * LedgerPagePool.PAGE_BYTES);
        assertThat(laterTokens).allMatch(token -> loadEntry(token).payload().equals(token));
    }

    @Test
    void reportsExpiryAsADeletionOnlyIfTheLedgerShrinks() {
        Random random = new Random(1);
        for (int count = 1; count <= 30_000; count++) {
            ledger.advanceClock(count * 100L);
            ledger.addRecord(createDigest(random), createDigest(random), COMMITTED, UNSIGNED);
        }
        assertThat(deletionCount).isZero();
        ledger.advanceClock(ledger.getClockMillis() + RETENTION_MILLIS * 2 / 3);
        assertThat(deletionCount).isOne();
    }

    @ParameterizedTest
    @CsvSource({"1,0", "2,0", "3,0", "4,0", "1,1", "2,1", "3,0.5", "4,0.0002"})
    void matchesAMapAcrossReplacementExpiryAndRestarts(long seed, double signedProbability) {
        Random random = new Random(seed);
        Random originRandom = new Random(-seed);
        long removalMillis = 0;
        Map<Digest, Expected> expectedByToken = new HashMap<>();
        List<Digest> tokens = new ArrayList<>();
        for (int step = 0; step < 40_000; step++) {
            ledger.advanceClock(ledger.getClockMillis()
                    + (random.nextInt(15_000) == 0 ? 2 * RETENTION_MILLIS : random.nextInt(200)));
            Digest token =
                    tokens.isEmpty() || random.nextInt(10) > 0 ? createDigest(random) : selectRecent(tokens, random);
            byte[] outcome = new byte[random.nextInt(2_000) == 0 ? 700_000 : random.nextInt(3) * random.nextInt(20)];
            random.nextBytes(outcome);
            RecordOrigin origin = drawOrigin(originRandom, signedProbability);
            long retentionEndMillis = ledger.getClockMillis() + (origin.isUnsigned() ? 1 : 2) * RETENTION_MILLIS;
            removalMillis = ledger.getClockMillis()
                    + (signedProbability == 0 ? 1 : 2) * RETENTION_MILLIS
                    + RETENTION_MILLIS / 64
                    + 250;
            var added = new Expected(createDigest(random), outcome, origin, retentionEndMillis, removalMillis);
            ledger.addRecord(token, added.payload, outcome, origin);
            tokens.add(token);
            expectedByToken.put(token, added);
            if (random.nextInt(500) == 0) {
                ledger.saveChunks();
                if (random.nextBoolean()) {
                    restartLedger();
                }
            }
            Digest probe = selectRecent(tokens, random);
            assertEntry(probe, expectedByToken.get(probe));
            Digest olderProbe = selectRecent(tokens.subList(0, Math.max(1, step - 9_000)), originRandom);
            assertEntry(olderProbe, expectedByToken.get(olderProbe));
        }
        ledger.advanceClock(removalMillis);
        ledger.saveChunks();
        assertThat(rows).isEmpty();
        assertThat(pool.getSpilledBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.9})
    void findsTheNewestRecordsWhileALargeIndexIsReplacedInSteps(double signedProbability) {
        Random random = new Random(1);
        Random originRandom = new Random(-1);
        Map<Digest, Digest> payloadByToken = new HashMap<>();
        List<Digest> tokens = new ArrayList<>();
        int rebuildStepCount = 0;
        for (int count = 1; count <= 500_000; count++) {
            ledger.advanceClock(count * 4L);
            Digest token = count % 10 > 0 ? createDigest(random) : selectRecent(tokens, random);
            tokens.add(token);
            payloadByToken.put(token, createDigest(random));
            ledger.addRecord(token, payloadByToken.get(token), COMMITTED, drawOrigin(originRandom, signedProbability));
            if (count % 100 == 0) {
                ledger.indexNewRecords();
                rebuildStepCount += pool.resizeCount;
                for (int age = 1; age < Math.min(count, 140_000); age += pool.resizeCount > 0 ? 7 : 20_011) {
                    Digest probe = tokens.get(count - age);
                    assertThat(loadEntry(probe).payload()).isEqualTo(payloadByToken.get(probe));
                }
            }
        }
        assertThat(rebuildStepCount).isGreaterThan(10);
    }

    @Test
    void finishesReplacingTheIndexOfRecordsWithInlineOutcomes() {
        Random random = new Random(1);
        int rebuildStepCount = 0;
        for (int count = 1; count <= 100_000; count++) {
            ledger.addRecord(
                    createDigest(random), createDigest(random), new byte[TokenLedger.MAX_INLINE_BYTES], UNSIGNED);
            if (count % 100 == 0) {
                ledger.indexNewRecords();
                rebuildStepCount += pool.resizeCount;
            }
        }
        assertThat(rebuildStepCount).isBetween(1, 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9, 100_000})
    void keepsRecordsOfClientsAndOfEarlierReleasesForASecondPeriod(int outcomeLength) {
        List<RecordOrigin> origins = List.of(
                RecordOrigin.UNKNOWN,
                RecordOrigin.createOrigin(1_800_000_000, 7).withEpoch(3),
                RecordOrigin.UNKNOWN);
        byte[] outcome = new byte[outcomeLength];
        new Random(1).nextBytes(outcome);
        for (int index = 0; index < origins.size(); index++) {
            ledger.addRecord(new Digest(1, index), new Digest(3, 4), outcome, origins.get(index));
        }
        ledger.advanceClock(2 * RETENTION_MILLIS - 1);
        ledger.saveChunks();
        restartLedger();
        for (int index = 0; index < origins.size(); index++) {
            var token = new Digest(1, index);
            assertThat(loadEntry(token).origin()).isEqualTo(origins.get(index));
            assertThat(loadEntry(token).expiryMillis()).isEqualTo(RETENTION_MILLIS);
            assertThat(readOutcome(token)).isEqualTo(outcome);
        }
        ledger.advanceClock(2 * RETENTION_MILLIS);
        assertThat(ledger.getRecordCount()).isZero();
    }

    @Test
    void findsTheNewestRecordOfATokenWhileOlderOnesExpire() {
        Random random = new Random(1);
        List<Digest> tokens =
                Stream.generate(() -> createDigest(random)).limit(5_000).toList();
        for (int version = 0; version < 4; version++) {
            for (Digest token : tokens) {
                ledger.addRecord(token, new Digest(0, version), COMMITTED, RecordOrigin.createOrigin(1, 0));
                ledger.indexNewRecords();
            }
            ledger.advanceClock(version == 0 ? 0 : RETENTION_MILLIS);
        }
        assertVersions(tokens, 3);
        ledger.saveChunks();
        restartLedger();
        assertVersions(tokens, 3);
        ledger.advanceClock(2 * RETENTION_MILLIS);
        assertVersions(tokens, 3);
    }

    private void assertVersions(List<Digest> tokens, int newestVersion) {
        for (Digest token : tokens) {
            assertThat(loadEntry(token).payload().low()).isEqualTo(newestVersion);
        }
    }

    @Test
    void readsAnExpiredRecordOnlyIfItsFingerprintMatches() {
        Random random = new Random(1);
        List<Digest> tokens =
                Stream.generate(() -> createDigest(random)).limit(50_000).toList();
        tokens.forEach(token -> ledger.addRecord(token, token, COMMITTED, RecordOrigin.createOrigin(1, 0)));
        ledger.advanceClock(RETENTION_MILLIS);
        assertThat(pool.getUsedBytes()).isLessThan(16L * tokens.size());
        restartLedger();
        assertThat(pool.getUsedBytes()).isLessThan(11L * tokens.size());

        assertThat(Stream.generate(() -> createDigest(random)).limit(1_000))
                .allMatch(token -> loadEntry(token) == null);
        assertThat(loadCount).isZero();
        for (Digest token : tokens.subList(0, 2_000)) {
            assertThat(loadEntry(token).payload()).isEqualTo(token);
            assertThat(loadEntry(new Digest(~token.high(), token.low()))).isNull();
        }
        assertThat(loadCount).isEqualTo(4_000);
    }

    @Test
    void findsEachOfManyTokensWithOneFingerprint() {
        for (int index = 0; index < 100; index++) {
            ledger.advanceClock(index * 10_000L);
            ledger.addRecord(new Digest(index, 0), new Digest(0, index), COMMITTED, RecordOrigin.createOrigin(1, 0));
        }
        for (int index = 0; index < 100; index++) {
            assertThat(loadEntry(new Digest(index, 0)).payload().low()).isEqualTo(index);
        }
    }

    @Test
    void findsRecordsAndNoDiscardedOnesAfterSegmentNumbersWrapAround() {
        Random random = new Random(1);
        List<Digest> tokens = new ArrayList<>();
        for (int segment = 0; segment < 140_000; segment++) {
            ledger.advanceClock(segment * 10_000L);
            // Later records never overwrite most slots of the first segment.
            for (int count = segment == 0 ? 600 : 1; count > 0; count--) {
                tokens.add(createDigest(random));
                ledger.addRecord(tokens.getLast(), tokens.getLast(), COMMITTED, RecordOrigin.createOrigin(1, 0));
            }
            assertThat(ledger.findEntry(tokens.get(tokens.size() - 50)).payload())
                    .isEqualTo(tokens.get(tokens.size() - 50));
            if (segment > 200) {
                assertThat(ledger.findEntry(tokens.get(segment % 600))).isNull();
            }
        }
    }

    @Test
    void discardsARecordOnlyWithAFloorAboveItsResendsAcrossRestarts() {
        long signedSeconds = 1_800_000_000;
        ledger.setDateLimitSeconds(signedSeconds - 300, signedSeconds + 600);
        ledger.addRecord(new Digest(1, 2), new Digest(3, 4), COMMITTED, RecordOrigin.createOrigin(signedSeconds, 0));
        ledger.advanceClock(3 * RETENTION_MILLIS);
        ledger.saveChunks();
        restartLedger();
        ledger.setDateLimitSeconds(signedSeconds + 599, signedSeconds + 600);
        assertThat(loadEntry(new Digest(1, 2))).isNotNull();
        ledger.setDateLimitSeconds(ledger.getAwaitedLimitSeconds(), signedSeconds + 600);
        ledger.saveChunks();
        restartLedger();
        assertThat(ledger.getRecordCount()).isZero();
        assertThat(ledger.getDateFloor().getFloorSeconds()).isEqualTo(signedSeconds + 600);
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void indexesABurstThatArrivesWhileTheIndexShrinks() {
        Random random = new Random(1);
        List<Digest> tokens =
                Stream.generate(() -> createDigest(random)).limit(220_000).toList();
        for (int index = 0; index < tokens.size(); index++) {
            // One record outlasts the first burst.
            ledger.advanceClock(Math.clamp(index - 200_000, 0, 2) * RETENTION_MILLIS / 2);
            ledger.addRecord(tokens.get(index), tokens.get(index), COMMITTED, UNSIGNED);
        }
        assertThat(tokens.subList(200_001, tokens.size()))
                .allMatch(token -> loadEntry(token).payload().equals(token));
    }

    @Test
    void keepsLargeOutcomesOutOfMemory() {
        Random random = new Random(1);
        for (int count = 0; count < 100; count++) {
            ledger.addRecord(createDigest(random), createDigest(random), new byte[100_000], UNSIGNED);
        }
        assertThat(pool.getUsedBytes()).as("records and index").isEqualTo(2 * LedgerPagePool.PAGE_BYTES);
        assertThat(pool.getSpilledBytes()).isEqualTo(10_000_000);
    }

    private void assertEntry(Digest token, Expected expected) {
        if (ledger.getClockMillis() < expected.retentionEndMillis) {
            assertThat(loadEntry(token).payload()).isEqualTo(expected.payload);
            assertThat(loadEntry(token).origin()).isEqualTo(expected.origin);
            assertThat(readOutcome(token)).isEqualTo(expected.outcome);
        } else if (ledger.getClockMillis() >= expected.removalMillis) {
            assertThat(loadEntry(token)).isNull();
        }
    }

    /** The export waits for a spilled outcome, or for a segment that is only on disk. */
    @ParameterizedTest
    @CsvSource({"1,true", "3,true", "1,false", "3,false"})
    void returnsNoBatchFromAnExportWhoseLedgerClosesDuringARead(int recordCount, boolean isSpilled) {
        for (int index = 0; index < recordCount; index++) {
            ledger.addRecord(
                    new Digest(index, index),
                    new Digest(3, 4),
                    isSpilled ? new byte[100_000] : COMMITTED,
                    RecordOrigin.createOrigin(1_800_000_000, 0));
            ledger.advanceClock(ledger.getClockMillis() + 10_000);
        }
        ledger.advanceClock(ledger.getClockMillis() + (isSpilled ? 0 : RETENTION_MILLIS));
        var pendingScans = new ArrayDeque<Runnable>();
        scanExecutor = pendingScans::add;
        List<byte[]> batches = new ArrayList<>();
        new LedgerExport(ledger, (_, _) -> true).readRecords(1 << 20, batches::add);
        assertThat(pendingScans).hasSize(1);

        ledger.close();
        pendingScans.removeFirst().run();

        assertThat(pendingScans).isEmpty();
        assertThat(batches).isEmpty();
    }

    private static RecordOrigin drawOrigin(Random random, double signedProbability) {
        if (random.nextDouble() >= signedProbability) {
            return UNSIGNED;
        }
        return random.nextInt(4) == 0
                ? RecordOrigin.UNKNOWN
                : RecordOrigin.createOrigin(random.nextLong(1L << 31), random.nextInt(100))
                        .withEpoch(random.nextInt(100));
    }

    private LedgerEntry loadEntry(Digest token) {
        while (LedgerEntry.needsLoad(ledger.findEntry(token))) {
            ledger.loadEntry(token, () -> loadCount++);
        }
        return ledger.findEntry(token);
    }

    private byte[] readOutcome(Digest token) {
        byte[][] outcome = {loadEntry(token).outcome()};
        if (outcome[0] == null) {
            ledger.readSpilledOutcome(loadEntry(token), spilled -> outcome[0] = spilled);
        }
        return outcome[0];
    }

    private void restartLedger() {
        long headOffset = ledger.getHeadOffset();
        long clockMillis = ledger.getClockMillis();
        long recordCount = ledger.getRecordCount();
        ledger.close();
        ledger = createLedger();
        ledger.loadChunks(headOffset, clockMillis, () -> {});
        assertThat(ledger.getRecordCount()).isEqualTo(recordCount);
    }

    /** The store has the two methods that a ledger uses, and returns one row per scan that has a byte limit. */
    @SuppressWarnings("unchecked")
    private TokenLedger createLedger() {
        var store = (ShardStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ShardStore.class}, (_, method, arguments) -> {
                    if (method.getName().equals("put")) {
                        return rows.compute((byte[]) arguments[0], (_, _) -> (byte[]) arguments[1]);
                    }
                    if (method.getName().equals("recordDeletion")) {
                        deletionCount++;
                        return null;
                    }
                    var range = (KeyRange) arguments[0];
                    List<Row> result = rows.subMap(range.start(), range.end()).entrySet().stream()
                            .limit(arguments[3].equals(Integer.MAX_VALUE) ? (int) arguments[2] : 1)
                            .map(entry -> new Row(entry.getKey(), entry.getValue()))
                            .toList();
                    scanExecutor.execute(() -> ((Consumer<List<Row>>) arguments[4]).accept(result));
                    return null;
                });
        return new TokenLedger(pool, store, RETENTION_MILLIS);
    }

    private static Digest selectRecent(List<Digest> tokens, Random random) {
        return tokens.get(tokens.size() - 1 - random.nextInt(Math.min(tokens.size(), 9_000)));
    }

    private static Digest createDigest(Random random) {
        return new Digest(random.nextLong(), random.nextLong());
    }
}
