package wold.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * A randomized model of records that have several items in a shard, so that one can depend on another without sharing
 * an item. It takes the coordinator from {@link TransactionModel}. Every item is hot, and an item's value is the list of its writers.
 *
 * <p>Run it alone with {@code java RecordOrderModel.java SCHEDULE_COUNT}.
 */
final class RecordOrderModel {
    /** The search finds a violation without any one of these rules. */
    enum Rule {
        KEY_EXCEEDS_EARLIER_KEYS,
        /** A record without peers takes the highest key of its predecessors. */
        KEY_WITHOUT_PEERS,
        REJECT_CASCADES_OVER_ALL_ITEMS,
        TIMESTAMP_EXCEEDS_PREDECESSORS
    }

    private static final int SHARD_COUNT = 2;
    private static final int ITEM_COUNT = 4;
    private static final int TRANSACTION_COUNT = 5;
    private static final int FAULTY_STEP_COUNT = 120;
    private static final int MAX_STEP_COUNT = 5_000;
    private static final int MAX_CLOCK = 4;

    /** The values that a yes vote has read are never empty. */
    private static final List<List<Transaction>> NO_VOTE = List.of();

    private enum EntryType {
        RECORD,
        REJECT,
        INSTALL,
        RELEASE
    }

    private record Entry(EntryType type, Transaction transaction) {}

    private final class Transaction {
        final Set<Integer> items = new HashSet<>(
                random.ints(random.nextInt(2, 4), 0, ITEM_COUNT).boxed().toList());
        final List<Shard> participants = shards.stream()
                .filter(shard -> !shard.listItems(this).isEmpty())
                .toList();
        final Map<Shard, List<List<Transaction>>> durableVotes = new HashMap<>();
        final Map<Shard, Integer> timestamps = new HashMap<>();
        int orderKey = random.nextInt(1, MAX_CLOCK);

        int getCommitTimestamp() {
            return Collections.max(timestamps.values());
        }
    }

    private final class Shard {
        final int id;
        final List<Entry> log = new ArrayList<>();
        final Set<Transaction> preparedRecords = new HashSet<>();
        int committedCount;
        int inheritedCount;
        int lastTimestamp = random.nextInt(MAX_CLOCK);

        Shard(int id) {
            this.id = id;
        }

        List<Integer> listItems(Transaction transaction) {
            return transaction.items.stream()
                    .filter(item -> item % SHARD_COUNT == id)
                    .sorted()
                    .toList();
        }

        boolean sharesItem(Transaction first, Transaction second) {
            return listItems(first).stream().anyMatch(second.items::contains);
        }

        List<Transaction> listUnresolvedRecords() {
            var records = new ArrayList<Transaction>();
            for (Entry entry : log) {
                if (entry.type == EntryType.RECORD) {
                    records.add(entry.transaction);
                } else {
                    records.remove(entry.transaction);
                }
            }
            return records;
        }

        List<Transaction> listPredecessors(Transaction transaction) {
            return listUnresolvedRecords().stream()
                    .takeWhile(other -> !other.equals(transaction))
                    .filter(other -> sharesItem(other, transaction))
                    .toList();
        }

        void runStep(Transaction transaction) {
            int index = log.indexOf(new Entry(EntryType.RECORD, transaction));
            if (index < 0) {
                appendRecord(transaction);
            } else if (index >= committedCount || !listUnresolvedRecords().contains(transaction)) {
                return;
            } else if (preparedRecords.contains(transaction)) {
                resolveRecord(transaction);
            } else if (listPredecessors(transaction).isEmpty()) {
                preparedRecords.add(transaction);
                if (rules.contains(Rule.TIMESTAMP_EXCEEDS_PREDECESSORS)) {
                    transaction.timestamps.merge(this, getItemTimestamp(transaction) + 1, Math::max);
                }
                reportVote(
                        transaction,
                        listItems(transaction).stream().map(this::getValue).toList());
            } else if (listPredecessors(transaction).stream()
                    .anyMatch(other -> preparedRecords.contains(other) && !isInherited(other))) {
                rejectRecord(transaction);
            }
        }

        private boolean isInherited(Transaction transaction) {
            return log.indexOf(new Entry(EntryType.RECORD, transaction)) < inheritedCount;
        }

        /** A lost record is appended again, with the same key. */
        private void appendRecord(Transaction transaction) {
            if (transaction.durableVotes.containsKey(this)) {
                return;
            }
            // Each item's last record has its highest key.
            int lastKey = listItems(transaction).stream()
                    .flatMap(item -> listUnresolvedRecords().reversed().stream()
                            .filter(other -> other.items.contains(item))
                            .limit(1))
                    .mapToInt(other -> other.orderKey)
                    .reduce(0, Math::max);
            boolean hasPeers = transaction.participants.size() > 1;
            if (!hasPeers) {
                transaction.orderKey = rules.contains(Rule.KEY_WITHOUT_PEERS) ? lastKey : 0;
            }
            if (hasPeers && transaction.orderKey <= lastKey && rules.contains(Rule.KEY_EXCEEDS_EARLIER_KEYS)) {
                reportVote(transaction, NO_VOTE);
            } else {
                transaction.timestamps.put(this, ++lastTimestamp);
                log.add(new Entry(EntryType.RECORD, transaction));
            }
        }

        /** Later records go first, so that each prefix of the log is valid. */
        private void rejectRecord(Transaction transaction) {
            var rejected = new ArrayList<>(List.of(transaction));
            List<Transaction> records = listUnresolvedRecords();
            for (Transaction later : records.subList(records.indexOf(transaction) + 1, records.size())) {
                List<Transaction> causes =
                        rules.contains(Rule.REJECT_CASCADES_OVER_ALL_ITEMS) ? rejected : List.of(transaction);
                if (causes.stream().anyMatch(cause -> sharesItem(cause, later))) {
                    rejected.add(later);
                }
            }
            rejected.reversed().forEach(other -> log.add(new Entry(EntryType.REJECT, other)));
        }

        private void resolveRecord(Transaction transaction) {
            if (transaction.durableVotes.containsValue(NO_VOTE)) {
                log.add(new Entry(EntryType.RELEASE, transaction));
            } else if (transaction.durableVotes.size() == transaction.participants.size()) {
                if (transaction.getCommitTimestamp() <= getItemTimestamp(transaction)) {
                    violation = "the timestamps of an item do not rise";
                }
                lastTimestamp = Math.max(lastTimestamp, transaction.getCommitTimestamp());
                log.add(new Entry(EntryType.INSTALL, transaction));
            }
        }

        /** Returns the highest commit timestamp among the writers of the items of {@code transaction}. */
        private int getItemTimestamp(Transaction transaction) {
            return listItems(transaction).stream()
                    .flatMap(item -> getValue(item).stream())
                    .mapToInt(Transaction::getCommitTimestamp)
                    .reduce(0, Math::max);
        }

        private List<Transaction> getValue(int item) {
            return log.stream()
                    .filter(entry -> entry.type == EntryType.INSTALL && entry.transaction.items.contains(item))
                    .map(Entry::transaction)
                    .toList();
        }

        private void reportVote(Transaction transaction, List<List<Transaction>> vote) {
            if (!transaction.durableVotes.computeIfAbsent(this, _ -> vote).equals(vote)) {
                violation = "a durable vote has changed";
            }
        }

        void commitEntry() {
            if (committedCount < log.size()) {
                Entry entry = log.get(committedCount++);
                if (entry.type == EntryType.REJECT) {
                    reportVote(entry.transaction, NO_VOTE);
                }
            }
        }

        void replaceLeader() {
            log.subList(committedCount, log.size()).clear();
            preparedRecords.clear();
            inheritedCount = committedCount;
        }
    }

    private final Set<Rule> rules;
    private final SplittableRandom random;
    private final List<Shard> shards;
    private String violation;

    private RecordOrderModel(Set<Rule> rules, long seed) {
        this.rules = rules;
        random = new SplittableRandom(seed);
        shards = IntStream.range(0, SHARD_COUNT).mapToObj(Shard::new).toList();
    }

    public static void main(String[] arguments) {
        int scheduleCount = Integer.parseInt(arguments[0]);
        System.out.println("all rules: "
                + findViolation(EnumSet.allOf(Rule.class), scheduleCount).orElse("no violation"));
        for (Rule rule : Rule.values()) {
            System.out.println("without " + rule + ": "
                    + findViolation(EnumSet.complementOf(EnumSet.of(rule)), scheduleCount)
                            .orElse("no violation"));
        }
    }

    static Optional<String> findViolation(Set<Rule> rules, int scheduleCount) {
        return IntStream.range(0, scheduleCount)
                .mapToObj(seed ->
                        new RecordOrderModel(rules, seed).runSchedule().map(text -> "seed=" + seed + ": " + text))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<String> runSchedule() {
        List<Transaction> transactions = IntStream.range(0, TRANSACTION_COUNT)
                .mapToObj(_ -> new Transaction())
                .toList();
        int commitInterval = random.nextInt(2, 8);
        for (int step = 0; step < MAX_STEP_COUNT && violation == null; step++) {
            Transaction transaction = transactions.get(random.nextInt(TRANSACTION_COUNT));
            Shard shard = transaction.participants.get(random.nextInt(transaction.participants.size()));
            if (step >= FAULTY_STEP_COUNT && isQuiescent()) {
                return Optional.empty();
            } else if (step < FAULTY_STEP_COUNT && random.nextInt(15) == 0) {
                while (random.nextInt(4) > 0) {
                    shard.commitEntry();
                }
                shard.replaceLeader();
            } else if (random.nextInt(commitInterval) == 0) {
                shard.commitEntry();
            } else {
                shard.runStep(transaction);
            }
        }
        return Optional.of(violation == null ? "inherited records wait for each other" : violation);
    }

    private boolean isQuiescent() {
        return shards.stream().allMatch(shard -> shard.listUnresolvedRecords().isEmpty());
    }
}
