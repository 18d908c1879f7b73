package wold.check;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import wold.history.Condition;
import wold.history.ItemState;
import wold.history.Mutation;
import wold.history.WriteRequest;

/** Draws the payloads of transactions and plain writes. Thread-safe. */
final class WriteFactory {
    static final int MAX_ITEM_COUNT = 25;

    private static final int MAX_AMOUNT = 100;

    private final KeySpace keys;
    private final Recorder recorder;
    private final AtomicLong lastRequestId = new AtomicLong();

    WriteFactory(KeySpace keys, Recorder recorder) {
        this.keys = keys;
        this.recorder = recorder;
    }

    /** Returns a few distinct keys, and sometimes up to {@link #MAX_ITEM_COUNT}. A third of the sets is contended. */
    List<String> drawKeys() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int keyCount = random.nextInt(2, (random.nextInt(20) == 0 ? MAX_ITEM_COUNT : 4) + 1);
        boolean isContended = random.nextInt(3) == 0;
        return Stream.generate(() -> keys.drawKey(isContended && random.nextInt(4) > 0))
                .limit(keyCount)
                .distinct()
                .toList();
    }

    TrackedWrite drawTransaction() {
        var mutations = new ArrayList<Mutation>();
        for (String key : drawKeys()) {
            boolean isCheck = ThreadLocalRandom.current().nextInt(10) == 0;
            mutations.add(isCheck ? Mutation.createCheck(key, createSeenCondition(key)) : drawMutation(key));
        }
        return createTransaction(mutations);
    }

    /** One in five has no invocation id, and is therefore sent once. */
    TrackedWrite drawPlainWrite() {
        String invocationId = ThreadLocalRandom.current().nextInt(5) == 0
                ? null
                : UUID.randomUUID().toString();
        List<Mutation> mutations = List.of(drawMutation(drawKeys().getFirst()));
        return new TrackedWrite(
                new WriteRequest(lastRequestId.incrementAndGet(), invocationId, mutations), true, System.nanoTime());
    }

    /** Returns the transaction {@code original} with the same token, and one more append that makes it differ. */
    TrackedWrite createChangedPayload(TrackedWrite original) {
        var mutations = new ArrayList<>(original.request().mutations());
        mutations.add(createCredit(keys.createFreshKey()));
        var request = new WriteRequest(
                lastRequestId.incrementAndGet(), original.request().token(), mutations);
        return new TrackedWrite(request, false, original.tokenCreationNanos());
    }

    /** Returns two transactions that each create the item whose absence the other checks, so at most one may commit. */
    List<TrackedWrite> createWriteSkewPair() {
        List<String> pair =
                Stream.generate(keys::createFreshKeyInSecondTable).limit(2).toList();
        return Stream.of(pair, pair.reversed())
                .map(order -> createTransaction(List.of(
                        Mutation.createCheck(order.getFirst(), new Condition.Absent()), createCredit(order.getLast()))))
                .toList();
    }

    /** Returns a transaction without conditions, which only a conflict can cancel. */
    TrackedWrite createCredits(List<String> creditedKeys) {
        return createTransaction(
                creditedKeys.stream().map(WriteFactory::createCredit).toList());
    }

    private TrackedWrite createTransaction(List<Mutation> mutations) {
        var request = new WriteRequest(
                lastRequestId.incrementAndGet(), UUID.randomUUID().toString(), mutations);
        return new TrackedWrite(request, false, System.nanoTime());
    }

    private Mutation drawMutation(String key) {
        ItemState seen = recorder.getLastSeen(key);
        int kind = ThreadLocalRandom.current().nextInt(20);
        if (kind < 2) {
            return Mutation.createAppend(key, drawAmount(), createSeenCondition(key));
        } else if (seen.isAbsent() || kind > 8) {
            return createCredit(key);
        }
        return kind == 2
                ? Mutation.createDelete(key, seen.writeIds().getLast())
                : Mutation.createDebit(key, 2 * drawAmount());
    }

    private Condition createSeenCondition(String key) {
        List<Long> writeIds = recorder.getLastSeen(key).writeIds();
        return writeIds.isEmpty() ? new Condition.Absent() : new Condition.LastWriteIs(writeIds.getLast());
    }

    private static Mutation createCredit(String key) {
        return Mutation.createAppend(key, drawAmount(), new Condition.Always());
    }

    private static long drawAmount() {
        return ThreadLocalRandom.current().nextLong(1, MAX_AMOUNT);
    }
}
