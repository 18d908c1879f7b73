package wold.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A randomized model of the rules in docs/contributors/global-indexes.md. It takes durable votes and atomic commitment from
 * {@link TransactionModel}. Each item has a shard of its own, and all entries share another. Every message is delayed arbitrarily.
 */
final class GlobalIndexModel {
    /** The search finds a violation without any one of these rules. */
    enum Rule {
        VALIDATE_PREDICTION,
        REFUSE_WRITES_WITHOUT_INDEX,
        FENCE_AT_FIRST_WRITE,
        RESOLVE_VOTES_BEFORE_SCAN,
        SCAN_AT_RESOLVED_TIMESTAMP,
        REFUSE_MARKED_ENTRY,
        REFUSE_RECENT_ENTRY,
        REFUSE_BELOW_HORIZON,
        RESEND_UNCHANGED_ENTRY,
        RECORD_RELEASE_BY_DUPLICATE,
        NO_DUPLICATE_UNDER_EARLIER_MARK,
        CHECK_OWNER_OF_PUT,
        CHECK_OWNER_OF_DELETE,
        RECORD_PLAIN_WRITE_AT_ITEM,
        AWAIT_RUNNING_PLAIN_WRITE,
        // Rules of hot items.
        FENCE_AT_RECORD_APPEND,
        VALIDATE_PREDICTION_AT_EVALUATION,
        RESOLVE_RECORDS_BEFORE_SCAN,
        RECORD_HOLDS_RESOLVED_TIMESTAMP
    }

    private static final int ITEM_COUNT = 2;
    private static final int KEY_COUNT = 3;
    private static final int WRITE_COUNT = 10;
    private static final int NO_KEY = 0;

    /** {@code itemIndex} is -1 in a unique index. */
    private record EntryKey(int indexKey, int itemIndex) {}

    private record Change(EntryKey key, Item writer) {}

    /** The indexed attributes of an item. */
    private record Projection(int indexKey, int projectedValue) {}

    private final class Item {
        final int index;
        int indexKey = random.nextInt(KEY_COUNT + 1);
        int projectedValue;
        Attempt mark;
        /** The unprepared records, in log order. */
        final List<Attempt> records = new ArrayList<>();

        boolean isFenced;
        long timestamp;

        Item(int index) {
            this.index = index;
        }
    }

    /** A client's call. A plain write can be sent twice, by gateways of which only one knows the index. */
    private final class Write {
        final Item item = items.get(random.nextInt(ITEM_COUNT));
        final int indexKey = random.nextInt(KEY_COUNT + 1);
        final int projectedValue = random.nextInt(2);
        final boolean isPlain = random.nextBoolean();
        boolean isRecorded;
        int runningCount;
        int commitCount;
    }

    private static final class Attempt {
        Write write;
        boolean hasIndex;
        boolean isHot;
        /** True for a put. */
        Map<EntryKey, Boolean> entries;

        final List<Runnable> resolutions = new ArrayList<>();
        final Set<Change> precedingRefusals = new HashSet<>();
        /** The keys that all items had when this attempt marked their entries. */
        final Set<EntryKey> duplicateKeys = new HashSet<>();

        int missingVoteCount;
        boolean isRejected;
        long itemTimestamp;
        long commitTimestamp;
    }

    private final Set<Rule> rules;
    private final SplittableRandom random;
    private final boolean isUnique;
    private final boolean hasHotItems;
    private final List<Item> items;
    private final List<Runnable> messages = new ArrayList<>();
    private final Map<EntryKey, Item> ownerByKey = new HashMap<>();
    private final Map<EntryKey, Attempt> markByKey = new HashMap<>();
    private final Map<EntryKey, Integer> projectedValueByKey = new HashMap<>();
    private final Map<Change, Long> timestampByChange = new HashMap<>();
    private final Set<Change> refusals = new HashSet<>();
    private long entryTimestamp;
    private long horizonTimestamp;
    private boolean isCreated;
    private boolean hasFailed;
    private int backfilledCount;
    private String violation;

    private GlobalIndexModel(Set<Rule> rules, long seed) {
        this.rules = rules;
        random = new SplittableRandom(seed);
        isUnique = random.nextBoolean();
        hasHotItems = seed % 3 == 0;
        items = IntStream.range(0, ITEM_COUNT).mapToObj(Item::new).toList();
    }

    static Optional<String> findViolation(Set<Rule> rules, int scheduleCount) {
        return LongStream.range(0, scheduleCount)
                .mapToObj(seed ->
                        new GlobalIndexModel(rules, seed).runSchedule().map(text -> "seed=" + seed + ": " + text))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<String> runSchedule() {
        int creationIndex = random.nextInt(WRITE_COUNT);
        for (int writeIndex = 0; writeIndex < WRITE_COUNT; writeIndex++) {
            if (writeIndex == creationIndex) {
                isCreated = true;
                items.forEach(item -> messages.add(() -> startBackfill(item)));
            }
            var write = new Write();
            for (int count = write.isPlain ? 2 : 1; count > 0; count--) {
                messages.add(() -> startAttempt(write, isCreated && random.nextInt(3) > 0));
            }
            deliverMessages(random.nextInt(12));
            if (random.nextInt(8) == 0) {
                // A failover, or the end of the retention.
                timestampByChange.clear();
                horizonTimestamp = entryTimestamp;
            }
        }
        deliverMessages(10_000);
        require(violation != null || hasFailed || backfilledCount == ITEM_COUNT, "the backfill does not end");
        return Optional.ofNullable(violation);
    }

    private void deliverMessages(int maxCount) {
        for (int count = 0; count < maxCount && violation == null && !messages.isEmpty(); count++) {
            // Newer messages are preferred, so that some are delayed for long.
            int index = random.ints(2, 0, messages.size()).max().orElseThrow();
            messages.remove(index).run();
            checkEntries();
        }
    }

    private void startAttempt(Write write, boolean hasIndex) {
        if (write.isRecorded) {
            return;
        }
        if (write.runningCount > 0 && rules.contains(Rule.AWAIT_RUNNING_PLAIN_WRITE)) {
            messages.add(() -> startAttempt(write, hasIndex));
            return;
        }
        var attempt = new Attempt();
        attempt.write = write;
        attempt.hasIndex = hasIndex;
        attempt.entries = deriveEntries(attempt, random.nextInt(4) == 0 ? NO_KEY : write.item.indexKey);
        attempt.missingVoteCount = 1 + attempt.entries.size();
        write.runningCount++;
        attempt.isHot = hasHotItems && random.nextInt(4) > 0;
        if (!attempt.isHot) {
            messages.add(() -> reportVote(attempt, voteOnItem(attempt)));
        }
        sendRecordIfDue(attempt);
        attempt.entries.forEach(
                (key, isPut) -> messages.add(() -> reportVote(attempt, voteOnEntry(attempt, key, isPut))));
    }

    private Map<EntryKey, Boolean> deriveEntries(Attempt attempt, int oldKey) {
        Write write = attempt.write;
        Map<EntryKey, Boolean> entries = new LinkedHashMap<>();
        if (attempt.hasIndex && (oldKey != write.indexKey || write.item.projectedValue != write.projectedValue)) {
            entries.put(createKey(write.item, oldKey), false);
            entries.put(createKey(write.item, write.indexKey), true);
            entries.remove(createKey(write.item, NO_KEY));
        }
        return entries;
    }

    private EntryKey createKey(Item item, int indexKey) {
        return new EntryKey(indexKey, isUnique ? -1 : item.index);
    }

    private boolean voteOnItem(Attempt attempt) {
        Item item = attempt.write.item;
        if (!passIndexFence(attempt) || item.mark != null || !item.records.isEmpty() || !isPredictionValid(attempt)) {
            return false;
        }
        assignTimestamp(attempt);
        markItem(attempt);
        return true;
    }

    private boolean passIndexFence(Attempt attempt) {
        Item item = attempt.write.item;
        item.isFenced |= attempt.hasIndex && rules.contains(Rule.FENCE_AT_FIRST_WRITE);
        return !item.isFenced || attempt.hasIndex || !rules.contains(Rule.REFUSE_WRITES_WITHOUT_INDEX);
    }

    private boolean isPredictionValid(Attempt attempt) {
        return attempt.entries.equals(deriveEntries(attempt, attempt.write.item.indexKey))
                || !rules.contains(Rule.VALIDATE_PREDICTION);
    }

    private void assignTimestamp(Attempt attempt) {
        attempt.itemTimestamp = ++attempt.write.item.timestamp;
        attempt.commitTimestamp = Math.max(attempt.commitTimestamp, attempt.itemTimestamp);
    }

    private void sendRecordIfDue(Attempt attempt) {
        if (attempt.isHot && attempt.missingVoteCount == 1) {
            messages.add(() -> appendRecord(attempt));
        }
    }

    private void appendRecord(Attempt attempt) {
        Item item = attempt.write.item;
        if (attempt.isRejected
                || (item.mark != null && !item.mark.isHot)
                || (!passIndexFence(attempt) && rules.contains(Rule.FENCE_AT_RECORD_APPEND))
                || (!rules.contains(Rule.VALIDATE_PREDICTION_AT_EVALUATION) && !isPredictionValid(attempt))) {
            reportVote(attempt, false);
            return;
        }
        item.timestamp = Math.max(item.timestamp, attempt.commitTimestamp);
        assignTimestamp(attempt);
        item.records.add(attempt);
        messages.add(() -> prepareRecord(item));
    }

    private void prepareRecord(Item item) {
        if (item.mark != null) {
            messages.add(() -> prepareRecord(item));
            return;
        }
        Attempt attempt = item.records.removeFirst();
        boolean isYes = isPredictionValid(attempt) || !rules.contains(Rule.VALIDATE_PREDICTION_AT_EVALUATION);
        if (isYes) {
            markItem(attempt);
        }
        reportVote(attempt, isYes);
    }

    private void markItem(Attempt attempt) {
        Item item = attempt.write.item;
        item.mark = attempt;
        attempt.resolutions.add(() -> {
            item.mark = null;
            if (!attempt.isRejected) {
                item.indexKey = attempt.write.indexKey;
                item.projectedValue = attempt.write.projectedValue;
                item.timestamp = Math.max(item.timestamp, attempt.commitTimestamp);
            }
        });
    }

    private boolean voteOnEntry(Attempt attempt, EntryKey key, boolean isPut) {
        Item item = attempt.write.item;
        boolean hasOtherOwner = !ownerByKey.getOrDefault(key, item).equals(item);
        if (markByKey.containsKey(key) || (isPut && hasOtherOwner && rules.contains(Rule.CHECK_OWNER_OF_PUT))) {
            return false;
        }
        markByKey.put(key, attempt);
        refusals.stream().filter(refusal -> refusal.key.equals(key)).forEach(attempt.precedingRefusals::add);
        if (items.stream().allMatch(other -> mayHaveKey(other, key))) {
            attempt.duplicateKeys.add(key);
        }
        attempt.commitTimestamp = Math.max(attempt.commitTimestamp, ++entryTimestamp);
        attempt.resolutions.add(() -> {
            markByKey.remove(key);
            if (attempt.isRejected) {
                return;
            }
            if (isPut) {
                ownerByKey.put(key, item);
                projectedValueByKey.put(key, attempt.write.projectedValue);
            } else if (!hasOtherOwner || !rules.contains(Rule.CHECK_OWNER_OF_DELETE)) {
                ownerByKey.remove(key);
            }
            entryTimestamp = Math.max(entryTimestamp, attempt.commitTimestamp);
            if (!hasOtherOwner || rules.contains(Rule.RECORD_RELEASE_BY_DUPLICATE)) {
                timestampByChange.put(new Change(key, item), entryTimestamp);
            }
        });
        return true;
    }

    private void reportVote(Attempt attempt, boolean isYes) {
        attempt.isRejected |= !isYes;
        if (--attempt.missingVoteCount > 0) {
            sendRecordIfDue(attempt);
            return;
        }
        Write write = attempt.write;
        require(attempt.isRejected || ++write.commitCount == 1, "a write applies twice");
        messages.addAll(attempt.resolutions);
        // The ledger gets the record when Decision is applied.
        messages.add(() -> {
            write.runningCount--;
            write.isRecorded |= !attempt.isRejected
                    && (attempt.entries.isEmpty() || rules.contains(Rule.RECORD_PLAIN_WRITE_AT_ITEM));
        });
    }

    private void startBackfill(Item item) {
        item.isFenced = true;
        boolean mustWait = (item.mark != null && !item.mark.hasIndex && rules.contains(Rule.RESOLVE_VOTES_BEFORE_SCAN))
                || (item.records.stream().anyMatch(attempt -> !attempt.hasIndex)
                        && rules.contains(Rule.RESOLVE_RECORDS_BEFORE_SCAN));
        messages.add(mustWait ? () -> startBackfill(item) : () -> scanItem(item, null));
    }

    /** {@code refusedProjection} is that of the previous scan, or null in the first one. */
    private void scanItem(Item item, Projection refusedProjection) {
        // The leader logs its clock, which follows those of its peers.
        item.timestamp = Math.max(item.timestamp, entryTimestamp);
        long timestamp = item.mark != null && rules.contains(Rule.SCAN_AT_RESOLVED_TIMESTAMP)
                ? item.mark.itemTimestamp - 1
                : item.records.isEmpty() || !rules.contains(Rule.RECORD_HOLDS_RESOLVED_TIMESTAMP)
                        ? item.timestamp
                        : item.records.getFirst().itemTimestamp - 1;
        var projection = new Projection(item.indexKey, item.projectedValue);
        if (item.indexKey == NO_KEY
                || (refusedProjection != null
                        && !(refusedProjection.equals(projection) && rules.contains(Rule.RESEND_UNCHANGED_ENTRY)))) {
            backfilledCount++;
            return;
        }
        // The second message is a copy whose reply nobody awaits.
        messages.add(() -> writeEntry(item, projection, timestamp, true));
        messages.add(() -> writeEntry(item, projection, timestamp, false));
    }

    private void writeEntry(Item item, Projection projection, long timestamp, boolean isAwaited) {
        EntryKey key = createKey(item, projection.indexKey);
        Attempt mark = markByKey.get(key);
        boolean isLaterMarkOfOtherItem = mark != null
                && ownerByKey.containsKey(key)
                && !mark.write.item.equals(item)
                && (mark.precedingRefusals.contains(new Change(key, item))
                        || !rules.contains(Rule.NO_DUPLICATE_UNDER_EARLIER_MARK));
        boolean mayBeOutdated = (mark != null && !isLaterMarkOfOtherItem && rules.contains(Rule.REFUSE_MARKED_ENTRY))
                || (timestampByChange.getOrDefault(new Change(key, item), 0L) > timestamp
                        && rules.contains(Rule.REFUSE_RECENT_ENTRY))
                || (timestamp < horizonTimestamp && rules.contains(Rule.REFUSE_BELOW_HORIZON));
        if (!mayBeOutdated && ownerByKey.putIfAbsent(key, item) == null) {
            projectedValueByKey.put(key, projection.projectedValue);
        }
        if (!isAwaited) {
            return;
        }
        Item owner = ownerByKey.get(key);
        if (item.equals(owner)) {
            backfilledCount++;
        } else if (mayBeOutdated) {
            refusals.add(new Change(key, item));
            messages.add(() -> scanItem(item, projection));
        } else {
            hasFailed = true;
            require(
                    (mayHaveKey(item, key) && mayHaveKey(owner, key))
                            || (mark != null && mark.duplicateKeys.contains(key)),
                    "the backfill reports a false duplicate");
        }
    }

    private static boolean mayHaveKey(Item item, EntryKey key) {
        return item.indexKey == key.indexKey || (item.mark != null && item.mark.write.indexKey == key.indexKey);
    }

    /** Readers wait for marks, so the index must equal the table whenever there is none. */
    private void checkEntries() {
        if (backfilledCount < ITEM_COUNT
                || !markByKey.isEmpty()
                || items.stream().anyMatch(item -> item.mark != null)) {
            return;
        }
        List<Item> indexed =
                items.stream().filter(item -> item.indexKey != NO_KEY).toList();
        require(
                indexed.size() == ownerByKey.size()
                        && indexed.stream()
                                .allMatch(item -> Objects.equals(ownerByKey.get(createKey(item, item.indexKey)), item)
                                        && projectedValueByKey.get(createKey(item, item.indexKey))
                                                == item.projectedValue),
                "the entries of an active index differ from the items");
    }

    private void require(boolean condition, String message) {
        violation = condition || violation != null ? violation : message;
    }
}
