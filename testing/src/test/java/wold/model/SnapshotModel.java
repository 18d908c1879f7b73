package wold.model;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A randomized model of the snapshot rule in docs/contributors/snapshots.md. A shard is a log whose uncommitted suffix a failover can
 * truncate. Messages are lost, duplicated and reordered. An item's value is the list of the transactions that wrote it.
 *
 * <p>Run it alone with {@code java SnapshotModel.java SCHEDULE_COUNT}.
 */
final class SnapshotModel {
    /** The parts of the rule. The search finds a violation without any one of them. */
    enum Rule {
        OPEN_ALL_BEFORE_CUT,
        RESOLVE_BEFORE_OPEN,
        RESOLVE_BEFORE_READ,
        CUT_ON_INSTALL,
        EXCLUDE_EARLY_VOTE,
        EPOCH_IN_FINAL_PREPARE,
        EPOCH_IN_QUERY_ANSWER,
        EPOCH_IN_DECISION,
        CUT_BARRIER,
        EPOCH_OF_BEGIN,
        EPOCH_IN_RECORD,
        EPOCH_IN_PEER_VOTE,
        RECORD_IMAGE_AT_INSTALL,
        RECORD_IMAGE_ONLY_WITH_EPOCH,
        RECORD_INHERITS_EPOCH,
        RECORD_EPOCH_IGNORES_LATER_CUT,
        RESOLVE_RECORDS_BEFORE_READ
    }

    private static final int SHARD_COUNT = 3;
    private static final int KEY_COUNT = 6;
    private static final int TRANSACTION_COUNT = 14;
    private static final int MAX_RUNNING_COUNT = 3;
    private static final int EPOCH = 1;

    private enum Phase {
        CLOSED,
        OPENING,
        OPEN,
        CUT,
        READABLE,
        RELEASED
    }

    /** How a transaction's last participant learns that it may install. */
    private enum Path {
        COMMIT,
        RECORD,
        RECORD_WITH_PEER,
        LAST_AGENT,
        PLAIN_WRITE
    }

    private sealed interface Entry {}

    private record PhaseChange(Phase phase) implements Entry {}

    private record BeforeImage(int key, List<Integer> value) implements Entry {}

    private record Exclusion(int key) implements Entry {}

    private record Vote(Transaction transaction, int voteId, int index, boolean isRecord) implements Entry {}

    private record Resolve(Vote vote, boolean installs, int epoch) implements Entry {}

    private record Report(int voteId, int epoch, boolean durable) {}

    /** The result of applying a prefix of a shard's log. */
    private static final class State {
        Phase phase = Phase.CLOSED;
        int phaseIndex;
        int cutIndex = Integer.MAX_VALUE;
        final Map<Integer, List<Integer>> values = new HashMap<>();
        final Map<Integer, List<Integer>> lastImagesBeforeCut = new HashMap<>();
        final Map<Integer, List<Integer>> firstImagesAfterCut = new HashMap<>();
        final Set<Integer> excludedKeys = new HashSet<>();
        final Map<Transaction, Vote> votes = new HashMap<>();
        final List<Vote> pendingVotes = new ArrayList<>();
        /** The records that follow an install with the epoch on one of their items. */
        final Set<Vote> recordsWithEpoch = new HashSet<>();

        final List<Transaction> installOrder = new ArrayList<>();

        State(int shard, List<Entry> entries) {
            for (int index = 0; index < entries.size(); index++) {
                applyEntry(shard, index, entries.get(index));
            }
        }

        private void applyEntry(int shard, int index, Entry entry) {
            switch (entry) {
                case PhaseChange change -> {
                    phase = change.phase();
                    phaseIndex = index;
                    cutIndex = phase == Phase.CUT ? index : cutIndex;
                }
                case BeforeImage image when index < cutIndex -> lastImagesBeforeCut.put(image.key(), image.value());
                case BeforeImage image -> firstImagesAfterCut.putIfAbsent(image.key(), image.value());
                case Exclusion exclusion -> excludedKeys.add(exclusion.key());
                case Vote vote -> {
                    votes.put(vote.transaction(), vote);
                    pendingVotes.add(vote);
                }
                case Resolve(Vote vote, boolean installs, int epoch) -> {
                    pendingVotes.remove(vote);
                    if (installs && epoch == EPOCH) {
                        recordsWithEpoch.addAll(listOverlappingVotes(shard, vote.transaction()));
                    }
                    if (installs) {
                        installOrder.add(vote.transaction());
                        for (int key : vote.transaction().listWrittenKeys(shard)) {
                            values.put(
                                    key,
                                    Stream.concat(getValue(key).stream(), Stream.of(vote.transaction().id))
                                            .toList());
                        }
                    }
                }
            }
        }

        List<Integer> getValue(int key) {
            return values.getOrDefault(key, List.of());
        }

        List<Integer> getSnapshotValue(int key) {
            List<Integer> valueAtCut = firstImagesAfterCut.getOrDefault(key, getValue(key));
            return excludedKeys.contains(key) ? lastImagesBeforeCut.getOrDefault(key, valueAtCut) : valueAtCut;
        }

        /** Returns the pending votes and records on the items of {@code transaction}, in log order. */
        List<Vote> listOverlappingVotes(int shard, Transaction transaction) {
            return pendingVotes.stream()
                    .filter(vote -> vote.transaction().sharesKey(transaction, shard, false))
                    .toList();
        }

        int getEpoch(Vote vote) {
            return (vote.index() > cutIndex || recordsWithEpoch.contains(vote)) && phase != Phase.RELEASED ? EPOCH : 0;
        }
    }

    private final class Shard {
        final int id;
        final List<Entry> log = new ArrayList<>();
        int committedCount;
        State tail;

        Shard(int id) {
            this.id = id;
            tail = new State(id, log);
        }

        State computeCommittedState() {
            return new State(id, log.subList(0, committedCount));
        }

        void appendEntry(Entry entry) {
            tail.applyEntry(id, log.size(), entry);
            log.add(entry);
        }

        void commitEntries() {
            committedCount = random.nextInt(committedCount, log.size() + 1);
            if (random.nextInt(12) == 0) {
                log.subList(committedCount, log.size()).clear();
                tail = new State(id, log);
            }
        }

        void advancePhase(Phase target) {
            boolean hasEarlierVote = tail.pendingVotes.stream()
                    .anyMatch(vote -> vote.index() < tail.phaseIndex
                            && (!vote.isRecord() || rules.contains(Rule.RESOLVE_RECORDS_BEFORE_READ)));
            boolean isBlocked = hasEarlierVote
                    && ((tail.phase == Phase.OPENING && rules.contains(Rule.RESOLVE_BEFORE_OPEN))
                            || (tail.phase == Phase.CUT && rules.contains(Rule.RESOLVE_BEFORE_READ)));
            if (tail.phase.compareTo(target) < 0 && !isBlocked) {
                appendEntry(new PhaseChange(Phase.values()[tail.phase.ordinal() + 1]));
            }
        }

        void observeEpoch(int epoch) {
            if (epoch == EPOCH && tail.phase == Phase.OPEN) {
                appendEntry(new PhaseChange(Phase.CUT));
            }
        }

        /** A conflict appends nothing; the coordinator's timeout then releases the attempt, as a no vote would. */
        void handlePrepare(Transaction transaction, boolean installsAtOnce, int epoch) {
            if (tail.votes.containsKey(transaction)
                    || transaction.isFenced
                    || !tail.listOverlappingVotes(id, transaction).isEmpty()) {
                return;
            }
            observeEpoch(epoch);
            appendBeforeImages(transaction);
            var vote = new Vote(transaction, ++lastVoteId, log.size(), false);
            appendEntry(vote);
            if (installsAtOnce) {
                appendEntry(new Resolve(vote, true, 0));
            }
        }

        /** The id of a transaction is its order key. */
        void appendRecord(Transaction transaction, int epoch) {
            if (tail.votes.containsKey(transaction)
                    || transaction.isFenced
                    || transaction.isDecided
                    || tail.listOverlappingVotes(id, transaction).stream()
                            .anyMatch(vote -> !vote.isRecord() || vote.transaction().id > transaction.id)) {
                return;
            }
            observeEpoch(epoch);
            if (!rules.contains(Rule.RECORD_IMAGE_AT_INSTALL)) {
                appendBeforeImages(transaction);
            }
            appendEntry(new Vote(transaction, ++lastVoteId, log.size(), true));
        }

        private void appendBeforeImages(Transaction transaction) {
            if (tail.phase != Phase.CLOSED && tail.phase != Phase.RELEASED) {
                transaction.listWrittenKeys(id).forEach(key -> appendEntry(new BeforeImage(key, tail.getValue(key))));
            }
        }

        private boolean isPrepared(Vote vote) {
            return !vote.isRecord()
                    || !tail.pendingVotes.contains(vote)
                    || (vote.index() < committedCount
                            && tail.listOverlappingVotes(id, vote.transaction())
                                    .getFirst()
                                    .equals(vote));
        }

        void handleResolve(Transaction transaction, boolean installs, int epoch) {
            Vote vote = tail.votes.get(transaction);
            if (vote == null || !tail.pendingVotes.contains(vote) || (installs && !isPrepared(vote))) {
                return;
            }
            if (installs && rules.contains(Rule.CUT_ON_INSTALL)) {
                observeEpoch(epoch);
            }
            if (vote.isRecord()) {
                if (installs
                        && rules.contains(Rule.RECORD_IMAGE_AT_INSTALL)
                        && (epoch == EPOCH || !rules.contains(Rule.RECORD_IMAGE_ONLY_WITH_EPOCH))) {
                    appendBeforeImages(transaction);
                }
            } else if (installs && epoch > tail.getEpoch(vote) && rules.contains(Rule.EXCLUDE_EARLY_VOTE)) {
                transaction.listWrittenKeys(id).forEach(key -> appendEntry(new Exclusion(key)));
            }
            appendEntry(new Resolve(vote, installs, rules.contains(Rule.RECORD_INHERITS_EPOCH) ? epoch : 0));
        }

        Optional<Report> findReport(Transaction transaction) {
            return Optional.ofNullable(tail.votes.get(transaction))
                    .filter(this::isPrepared)
                    .map(vote -> new Report(vote.voteId(), getReportedEpoch(vote), vote.index() < committedCount));
        }

        private int getReportedEpoch(Vote vote) {
            return vote.isRecord() && tail.phase == Phase.CUT && !rules.contains(Rule.RECORD_EPOCH_IGNORES_LATER_CUT)
                    ? EPOCH
                    : tail.getEpoch(vote);
        }
    }

    /** One attempt and its coordinator. A plain write is a transaction on one item that installs with its vote. */
    private final class Transaction {
        final int id = transactions.size();
        final Path path = Path.values()[random.nextInt(Path.values().length)];
        final Map<Integer, Boolean> isWriteByKey = new TreeMap<>();
        final List<Shard> participants;
        final List<Shard> hotShards;
        final Map<Shard, Report> reports = new HashMap<>();
        final List<Transaction> reportableAtBegin =
                transactions.stream().filter(Transaction::hasDurableVotes).toList();
        final int beginEpoch;
        boolean isFenced;
        boolean isCommitPromised;
        boolean isDecided;
        boolean isCommitted;
        int decidedEpoch;

        Transaction() {
            isWriteByKey.put(random.nextInt(KEY_COUNT), true);
            for (int count = path == Path.PLAIN_WRITE ? 0 : random.nextInt(1, 3); count > 0; count--) {
                isWriteByKey.putIfAbsent(random.nextInt(KEY_COUNT), random.nextInt(4) > 0);
            }
            participants = isWriteByKey.keySet().stream()
                    .map(key -> shards.get(key % SHARD_COUNT))
                    .distinct()
                    .toList();
            int hotCount = path == Path.RECORD_WITH_PEER ? 2 : path == Path.RECORD ? 1 : 0;
            hotShards = participants.subList(Math.max(0, participants.size() - hotCount), participants.size());
            beginEpoch = passBarrier(path == Path.PLAIN_WRITE ? participants.getFirst() : shards.get(id % SHARD_COUNT));
        }

        /** A request that loses its first entry in a failover is sent again, so the model commits that entry at once. */
        private int passBarrier(Shard firstShard) {
            if (rules.contains(Rule.CUT_BARRIER)
                    && shards.stream()
                            .allMatch(
                                    shard -> shard.computeCommittedState().phase.compareTo(Phase.OPEN) >= 0)) {
                firstShard.observeEpoch(EPOCH);
            }
            if (firstShard.tail.phase != Phase.CUT && firstShard.tail.phase != Phase.READABLE) {
                return 0;
            }
            firstShard.committedCount = firstShard.log.size();
            return rules.contains(Rule.EPOCH_OF_BEGIN) ? EPOCH : 0;
        }

        List<Integer> listWrittenKeys(int shard) {
            return isWriteByKey.keySet().stream()
                    .filter(key -> key % SHARD_COUNT == shard && writesKey(key))
                    .toList();
        }

        boolean writesKey(int key) {
            return isWriteByKey.getOrDefault(key, false);
        }

        boolean sharesKey(Transaction other, int shard, boolean requiresWrite) {
            return isWriteByKey.keySet().stream()
                    .anyMatch(key -> key % SHARD_COUNT == shard
                            && other.isWriteByKey.containsKey(key)
                            && (!requiresWrite || writesKey(key) || other.writesKey(key)));
        }

        boolean hasDurableVotes() {
            return participants.stream()
                    .allMatch(shard ->
                            shard.findReport(this).filter(Report::durable).isPresent());
        }

        int computeEpoch() {
            return reports.values().stream().mapToInt(Report::epoch).reduce(beginEpoch, Math::max);
        }

        boolean hasDurableReport(Shard shard) {
            Report report = reports.get(shard);
            return report != null && report.durable();
        }

        void runStep() {
            Shard shard = participants.get(random.nextInt(participants.size()));
            if (random.nextInt(40) == 0 || (isFenced && !isDecided)) {
                recoverAttempt();
            } else if (isDecided) {
                int epoch = decidedEpoch;
                messages.add(() -> shard.handleResolve(this, isCommitted, epoch));
            } else if (participants.stream().allMatch(this::hasDurableReport)) {
                recordDecision(true, computeEpoch());
            } else if (!isCommitPromised && random.nextInt(60) == 0) {
                recordDecision(false, 0);
            } else {
                requestVote(shard);
            }
        }

        private void requestVote(Shard shard) {
            boolean isLast = shard.equals(participants.getLast());
            boolean isDeciding =
                    isLast && participants.stream().allMatch(other -> other.equals(shard) || hasDurableReport(other));
            if (hotShards.contains(shard)) {
                requestRecord(shard);
            } else if (isDeciding && (path == Path.LAST_AGENT || path == Path.PLAIN_WRITE)) {
                isCommitPromised = true;
                int epoch = rules.contains(Rule.EPOCH_IN_FINAL_PREPARE) ? computeEpoch() : 0;
                messages.add(() -> shard.handlePrepare(this, true, epoch));
            } else if (!isLast || path != Path.LAST_AGENT) {
                messages.add(() -> shard.handlePrepare(this, false, 0));
            }
            shard.findReport(this)
                    .ifPresent(report -> messages.add(() ->
                            reports.merge(shard, report, (earlier, later) -> earlier.durable() ? earlier : later)));
        }

        /** The participant installs its prepared record once it has the votes of all hot shards. */
        private void requestRecord(Shard shard) {
            if (!participants.stream().allMatch(other -> hotShards.contains(other) || hasDurableReport(other))) {
                return;
            }
            isCommitPromised = true;
            int epoch = rules.contains(Rule.EPOCH_IN_RECORD) ? computeEpoch() : 0;
            messages.add(() -> shard.appendRecord(this, epoch));
            List<Report> votes = hotShards.stream()
                    .flatMap(peer -> peer.findReport(this).stream())
                    .toList();
            if (votes.size() == hotShards.size()) {
                int commitEpoch = rules.contains(Rule.EPOCH_IN_PEER_VOTE)
                        ? votes.stream().mapToInt(Report::epoch).max().orElseThrow()
                        : votes.get(hotShards.indexOf(shard)).epoch();
                messages.add(() -> shard.handleResolve(this, true, commitEpoch));
            }
        }

        /** A new coordinator has only the Decision, or the answers that follow its committed fences. */
        private void recoverAttempt() {
            isFenced = true;
            if (isDecided) {
                decidedEpoch = rules.contains(Rule.EPOCH_IN_DECISION) ? decidedEpoch : 0;
                return;
            }
            reports.clear();
            for (Shard shard : participants) {
                shard.committedCount = shard.log.size();
                shard.findReport(this).ifPresent(report -> reports.put(shard, report));
            }
            // A record answers once it is prepared.
            if (!hasDurableVotes() && participants.stream().allMatch(shard -> shard.tail.votes.containsKey(this))) {
                return;
            }
            recordDecision(hasDurableVotes(), rules.contains(Rule.EPOCH_IN_QUERY_ANSWER) ? computeEpoch() : 0);
        }

        private void recordDecision(boolean commits, int epoch) {
            isDecided = true;
            isCommitted = commits;
            decidedEpoch = epoch;
        }

        boolean isRunning() {
            return !isDecided
                    || participants.stream()
                            .anyMatch(shard -> shard.tail.pendingVotes.contains(shard.tail.votes.get(this)));
        }
    }

    private final Set<Rule> rules;
    private final SplittableRandom random;
    private final List<Shard> shards;
    private final List<Transaction> transactions = new ArrayList<>();
    private final List<Runnable> messages = new ArrayList<>();
    private final Map<Integer, List<Integer>> snapshot = new HashMap<>();

    /** A notice can report a commit as soon as its votes are durable, before the coordinator decides. */
    private List<Transaction> reportableAtStart = List.of();

    private Phase targetPhase = Phase.CLOSED;
    private int lastVoteId;

    private SnapshotModel(Set<Rule> rules, long seed) {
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

    /** Returns the violation of the lowest seed below {@code scheduleCount} that has one. */
    static Optional<String> findViolation(Set<Rule> rules, int scheduleCount) {
        return IntStream.range(0, scheduleCount)
                .mapToObj(
                        seed -> new SnapshotModel(rules, seed).runSchedule().map(text -> "seed=" + seed + ": " + text))
                .flatMap(Optional::stream)
                .findFirst();
    }

    private Optional<String> runSchedule() {
        int snapshotStepInterval = random.nextInt(2, 30);
        List<Transaction> running = List.of();
        while (snapshot.size() < KEY_COUNT || !running.isEmpty()) {
            if (running.size() < MAX_RUNNING_COUNT && transactions.size() < TRANSACTION_COUNT) {
                transactions.add(new Transaction());
            }
            Shard shard = shards.get(random.nextInt(SHARD_COUNT));
            if (random.nextInt(snapshotStepInterval) == 0) {
                runSnapshotStep(shard);
            } else if (random.nextInt(4) == 0) {
                shard.commitEntries();
            } else if (!messages.isEmpty() && random.nextInt(5) < 3) {
                deliverMessage();
            } else if (!running.isEmpty()) {
                running.get(random.nextInt(running.size())).runStep();
            }
            running = transactions.stream().filter(Transaction::isRunning).toList();
        }
        return transactions.stream()
                .map(this::checkTransaction)
                .flatMap(Optional::stream)
                .findFirst();
    }

    private void deliverMessage() {
        int index = random.nextInt(messages.size());
        Runnable message = random.nextInt(10) == 0 ? messages.get(index) : messages.remove(index);
        if (random.nextInt(10) > 0) {
            message.run();
        }
    }

    private void runSnapshotStep(Shard shard) {
        if (targetPhase == Phase.CLOSED) {
            if (random.nextInt(10) == 0) {
                reportableAtStart = transactions.stream()
                        .filter(Transaction::hasDurableVotes)
                        .toList();
                targetPhase = rules.contains(Rule.OPEN_ALL_BEFORE_CUT) ? Phase.OPEN : Phase.READABLE;
            }
        } else if (targetPhase == Phase.RELEASED) {
            State state = shard.computeCommittedState();
            for (int key = shard.id; key < KEY_COUNT; key += SHARD_COUNT) {
                snapshot.putIfAbsent(key, state.getSnapshotValue(key));
            }
            shard.advancePhase(Phase.RELEASED);
        } else if (shards.stream()
                .allMatch(other -> other.computeCommittedState().phase.compareTo(targetPhase) >= 0)) {
            targetPhase = targetPhase == Phase.OPEN ? Phase.READABLE : Phase.RELEASED;
        } else {
            Phase target = targetPhase;
            messages.add(() -> shard.advancePhase(target));
        }
    }

    private Optional<String> checkTransaction(Transaction transaction) {
        String subject = "transaction=" + transaction.id;
        long includedCount = countIncludedWrites(transaction);
        if (includedCount == 0) {
            return transaction.isCommitted && reportableAtStart.contains(transaction)
                    ? Optional.of(subject + " committed before the snapshot began, and is missing")
                    : Optional.empty();
        }
        if (!transaction.isCommitted) {
            return Optional.of(subject + " did not commit, and is included");
        }
        if (includedCount
                != transaction.isWriteByKey.keySet().stream()
                        .filter(transaction::writesKey)
                        .count()) {
            return Optional.of(subject + " is included in part");
        }
        Stream<Transaction> dependencies = transaction.participants.stream()
                .flatMap(shard -> shard.tail.installOrder.stream()
                        .takeWhile(earlier -> !earlier.equals(transaction))
                        .filter(earlier -> earlier.sharesKey(transaction, shard.id, true)));
        return Stream.concat(
                        dependencies, transaction.reportableAtBegin.stream().filter(earlier -> earlier.isCommitted))
                .filter(earlier -> countIncludedWrites(earlier) == 0)
                .map(earlier -> subject + " is included without its predecessor=" + earlier.id)
                .findFirst();
    }

    private long countIncludedWrites(Transaction transaction) {
        return snapshot.values().stream()
                .filter(value -> value.contains(transaction.id))
                .count();
    }
}
