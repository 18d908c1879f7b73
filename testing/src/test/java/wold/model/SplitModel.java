package wold.model;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A model of one shard split (docs/contributors/splits.md). Each shard's log is its committed state, except for the parent's Split,
 * which a failover can lose. All items move to the child, and so do the even tokens. Batches are lost, repeated and reordered,
 * and senders choose their shard at random, as with any outdated range table.
 */
public final class SplitModel {
    private static final int ITEM_COUNT = 2;
    private static final int TOKEN_COUNT = 12;
    private static final int FAULTY_STEP_COUNT = 400;
    private static final int MAX_STEP_COUNT = 20_000;

    enum Rule {
        /** The parent sends the items that it installs during a session. */
        COPY_CHANGES,
        COPY_LEDGER,
        /** A new session starts from an empty child. */
        CLEAR_CHILD,
        SESSION_CHECK,
        SEQUENCE_CHECK,
        /** A request that has waited is checked again. */
        RECHECK_OWNERSHIP,
        DRAIN_VOTES,
        DRAIN_RECORDS,
        DRAIN_ATTEMPTS,
        ACTIVATE_AFTER_COMMIT,
        /** Split contains the last batch, so that a later leader can send it. */
        LOG_LAST_BATCH,
        /** A participant without the key votes no if the attempt cannot time out. */
        VOTE_NO_WITHOUT_TIMEOUT,
        INHERIT_FENCE,
        INHERIT_TIMESTAMP,
        /** A shard acknowledges a broadcast only if it has the range that the sender expects. */
        BROADCAST_RANGE_CHECK,
        /** The child expires no token until the parent's earlier attempts have ended. */
        SUSPEND_EXPIRY,
        EXCLUDE_SNAPSHOTS
    }

    private enum Phase {
        BEGUN,
        RECORDED,
        VOTED,
        COMMITTED,
        RESOLVED
    }

    private static final class Shard {
        final Map<Integer, Integer> items = new TreeMap<>();
        final Set<Integer> ledger = new TreeSet<>();
        int fence;
        int timestamp;
        boolean hasOpenSnapshot;
    }

    private static final class Attempt {
        final int token;
        final int key;
        final Shard coordinator;
        final Shard participant;
        final boolean mayTimeOut;
        Phase phase = Phase.BEGUN;
        boolean hasPassedCheck;
        int timestamp;

        Attempt(int token, int key, Shard coordinator, Shard participant, boolean mayTimeOut) {
            this.token = token;
            this.key = key;
            this.coordinator = coordinator;
            this.participant = participant;
            this.mayTimeOut = mayTimeOut;
        }

        boolean isRecordOf(Shard shard, int itemKey) {
            return phase == Phase.RECORDED && participant.equals(shard) && key == itemKey;
        }

        boolean holdsMark() {
            return phase == Phase.VOTED || phase == Phase.COMMITTED;
        }
    }

    /** A value of 0 in {@code items} is a deletion. Only the last batch has a {@code fence} and a {@code timestamp}. */
    private record Batch(
            int session,
            int sequence,
            Map<Integer, Integer> items,
            Set<Integer> tokens,
            boolean isLast,
            int fence,
            int timestamp) {}

    private final Set<Rule> rules;
    private final SplittableRandom random;
    private final List<String> trace = new ArrayList<>();
    private final Shard parent = new Shard();
    private final Shard child = new Shard();
    private final List<Attempt> attempts = new ArrayList<>();
    private final List<Batch> network = new ArrayList<>();

    // What clients have been told.
    private final Map<Integer, Integer> expectedItems = new TreeMap<>();
    private final Set<Integer> committedTokens = new TreeSet<>();
    private final int[] lastTimestamps = new int[ITEM_COUNT];
    private int acknowledgedFence;
    private int valueCount;

    // The parent's leader.
    private final Set<Integer> changedKeys = new TreeSet<>();
    private final List<Batch> sentBatches = new ArrayList<>();
    private int session = 1;
    private int nextKey;
    private boolean isDraining;
    private Optional<Batch> appendedSplit = Optional.empty();

    // The logs.
    private boolean hasSplit;
    private Optional<Batch> lastBatch = Optional.empty();
    private int childSession;
    private int childSequence;
    private boolean isChildActive;
    private boolean isFinished;

    private SplitModel(long seed, Set<Rule> rules) {
        this.rules = rules;
        random = new SplittableRandom(seed);
    }

    /** Takes the number of schedules, and searches with all rules and then without each. */
    public static void main(String[] arguments) {
        int scheduleCount = Integer.parseInt(arguments[0]);
        System.out.println("all rules: "
                + findViolation(EnumSet.allOf(Rule.class), scheduleCount).orElse("no violation"));
        for (Rule rule : Rule.values()) {
            System.out.println("without " + rule + ": "
                    + findViolation(EnumSet.complementOf(EnumSet.of(rule)), scheduleCount)
                            .flatMap(text -> text.lines().findFirst())
                            .orElse("no violation"));
        }
    }

    static Optional<String> findViolation(Set<Rule> rules, int scheduleCount) {
        for (int seed = 0; seed < scheduleCount; seed++) {
            var model = new SplitModel(seed, rules);
            try {
                model.runSchedule();
            } catch (IllegalStateException violation) {
                return Optional.of(
                        "seed=" + seed + ": " + violation.getMessage() + "\n" + String.join("\n", model.trace));
            }
        }
        return Optional.empty();
    }

    private void runSchedule() {
        for (int step = 0; step < FAULTY_STEP_COUNT || !isFinished || !attempts.isEmpty(); step++) {
            checkInvariant(step < MAX_STEP_COUNT, "the split or an attempt does not finish");
            switch (random.nextInt(step < FAULTY_STEP_COUNT ? 12 : 8)) {
                case 0, 1, 2 -> advanceSplit();
                case 3, 4 -> deliverBatch();
                case 5, 6, 7 -> advanceAttempt();
                case 8, 9 -> beginAttempt();
                case 10 -> expireToken();
                default -> {
                    switch (random.nextInt(8)) {
                        case 0 -> replaceLeader();
                        case 1 -> openSnapshot();
                        default -> broadcastFence();
                    }
                }
            }
            checkOwner();
        }
    }

    private void checkOwner() {
        checkInvariant(!(ownsRange(parent) && ownsRange(child)), "both shards serve the range");
        for (Shard shard : List.of(parent, child)) {
            if (!ownsRange(shard)) {
                continue;
            }
            checkInvariant(shard.fence >= acknowledgedFence, "the owner lacks an acknowledged fence");
            checkInvariant(shard.hasOpenSnapshot || !parent.hasOpenSnapshot, "the owner lacks the open snapshot");
            for (int key = 0; key < ITEM_COUNT; key++) {
                checkInvariant(
                        isMarked(shard, key)
                                || shard.items.getOrDefault(key, 0).equals(expectedItems.getOrDefault(key, 0)),
                        "a read misses a commit");
            }
        }
    }

    private void beginAttempt() {
        int token = random.nextInt(TOKEN_COUNT);
        Shard coordinator = isMoving(token) ? drawShard() : parent;
        if ((!isMoving(token) || ownsRange(coordinator))
                && attempts.size() < 3
                && !coordinator.ledger.contains(token)
                && attempts.stream()
                        .noneMatch(other -> other.token == token && other.coordinator.equals(coordinator))) {
            attempts.add(
                    new Attempt(token, random.nextInt(ITEM_COUNT), coordinator, drawShard(), random.nextBoolean()));
            trace.add("begin token=" + token);
        }
    }

    private void advanceAttempt() {
        if (attempts.isEmpty()) {
            return;
        }
        Attempt attempt = attempts.get(random.nextInt(attempts.size()));
        trace.add("advance token=" + attempt.token + " from phase=" + attempt.phase);
        switch (attempt.phase) {
            case BEGUN -> castVote(attempt);
            case RECORDED -> {
                boolean isNext = attempts.stream()
                        .noneMatch(other -> other.isRecordOf(attempt.participant, attempt.key)
                                && other.timestamp < attempt.timestamp);
                attempt.phase = isNext && !isMarked(attempt.participant, attempt.key) ? Phase.VOTED : Phase.RECORDED;
            }
            case VOTED -> {
                checkInvariant(committedTokens.add(attempt.token), "a token applies twice");
                attempt.coordinator.ledger.add(attempt.token);
                expectedItems.put(attempt.key, random.nextInt(3) == 0 ? 0 : ++valueCount);
                attempt.phase = Phase.COMMITTED;
            }
            case COMMITTED -> {
                attempt.participant.items.put(attempt.key, expectedItems.get(attempt.key));
                if (rules.contains(Rule.COPY_CHANGES)) {
                    changedKeys.add(attempt.key);
                }
                attempt.phase = Phase.RESOLVED;
            }
            case RESOLVED -> attempts.remove(attempt);
        }
    }

    private void castVote(Attempt attempt) {
        Shard shard = attempt.participant;
        boolean isRecord = !attempt.mayTimeOut && random.nextBoolean();
        if (!ownsRange(shard) && (!attempt.hasPassedCheck || rules.contains(Rule.RECHECK_OWNERSHIP))) {
            if (attempt.mayTimeOut || rules.contains(Rule.VOTE_NO_WITHOUT_TIMEOUT)) {
                attempts.remove(attempt);
            }
        } else if (!attempt.hasPassedCheck) {
            attempt.hasPassedCheck = true;
        } else if (isMarked(shard, attempt.key)
                || (!isRecord && attempts.stream().anyMatch(other -> other.isRecordOf(shard, attempt.key)))) {
            attempts.remove(attempt);
        } else {
            checkInvariant(++shard.timestamp > lastTimestamps[attempt.key], "an item's timestamp does not rise");
            lastTimestamps[attempt.key] = shard.timestamp;
            attempt.timestamp = shard.timestamp;
            attempt.phase = isRecord ? Phase.RECORDED : Phase.VOTED;
        }
    }

    /** Ten minutes can pass at any time. A token may then apply again, unless its attempt has not ended. */
    private void expireToken() {
        int token = random.nextInt(TOKEN_COUNT);
        Shard shard = isMoving(token) && hasSplit ? child : parent;
        if (shard.equals(parent) || isFinished || !rules.contains(Rule.SUSPEND_EXPIRY)) {
            trace.add("expire token=" + token);
            shard.ledger.remove(token);
            if (attempts.stream().noneMatch(attempt -> attempt.token == token)) {
                committedTokens.remove(token);
            } else if (committedTokens.contains(token)
                    && attempts.stream()
                            .anyMatch(attempt -> attempt.token == token && attempt.coordinator.equals(shard))) {
                // A shard's own attempt answers for its token.
                shard.ledger.add(token);
            }
        }
    }

    private void broadcastFence() {
        boolean knowsChild = hasSplit && random.nextBoolean();
        boolean isSplitInTail = hasSplit || appendedSplit.isPresent();
        if (knowsChild ? isChildActive : !isSplitInTail || !rules.contains(Rule.BROADCAST_RANGE_CHECK)) {
            trace.add("fence knowsChild=" + knowsChild);
            parent.fence = ++acknowledgedFence;
            child.fence = knowsChild ? acknowledgedFence : child.fence;
        }
    }

    private void openSnapshot() {
        parent.hasOpenSnapshot = !hasSplit && appendedSplit.isEmpty();
    }

    private void replaceLeader() {
        trace.add("failover");
        if (appendedSplit.isPresent() && random.nextBoolean()) {
            commitSplit();
        }
        lastBatch = lastBatch.filter(_ -> rules.contains(Rule.LOG_LAST_BATCH));
        appendedSplit = Optional.empty();
        isDraining = false;
        session++;
        nextKey = 0;
        sentBatches.clear();
        changedKeys.clear();
    }

    private void advanceSplit() {
        parent.hasOpenSnapshot &= random.nextInt(4) > 0;
        if (hasSplit) {
            lastBatch.ifPresent(network::add);
            isFinished |= isChildActive && attempts.stream().noneMatch(this::isMovingAttempt);
        } else if (appendedSplit.isPresent()) {
            commitSplit();
        } else if (sentBatches.isEmpty()) {
            sentBatches.add(new Batch(session, 0, Map.of(), Set.of(), false, 0, 0));
        } else if (childSession != session || childSequence < sentBatches.size()) {
            network.add(sentBatches.getLast());
        } else if (nextKey < ITEM_COUNT || random.nextInt(4) == 0) {
            sentBatches.add(createBatch(false));
        } else if (!isDraining || random.nextInt(8) == 0) {
            isDraining = !isDraining;
            trace.add("isDraining=" + isDraining);
        } else if (isDrained()) {
            trace.add("append Split");
            appendedSplit = Optional.of(createBatch(true));
            appendedSplit
                    .filter(_ -> !rules.contains(Rule.ACTIVATE_AFTER_COMMIT))
                    .ifPresent(network::add);
        }
    }

    private boolean isDrained() {
        return !(rules.contains(Rule.EXCLUDE_SNAPSHOTS) && parent.hasOpenSnapshot)
                && attempts.stream()
                        .noneMatch(attempt -> (rules.contains(Rule.DRAIN_VOTES)
                                        && attempt.participant.equals(parent)
                                        && attempt.holdsMark())
                                || (rules.contains(Rule.DRAIN_RECORDS) && attempt.isRecordOf(parent, attempt.key))
                                || (rules.contains(Rule.DRAIN_ATTEMPTS)
                                        && isMovingAttempt(attempt)
                                        && attempt.phase.compareTo(Phase.COMMITTED) < 0));
    }

    private void commitSplit() {
        trace.add("commit Split");
        hasSplit = true;
        lastBatch = appendedSplit;
        appendedSplit = Optional.empty();
    }

    private Batch createBatch(boolean isLast) {
        Map<Integer, Integer> items = new TreeMap<>();
        if (parent.items.getOrDefault(nextKey, 0) != 0) {
            changedKeys.add(nextKey);
        }
        nextKey++;
        changedKeys.forEach(key -> items.put(key, parent.items.getOrDefault(key, 0)));
        changedKeys.clear();
        Set<Integer> tokens = rules.contains(Rule.COPY_LEDGER) ? Set.copyOf(parent.ledger) : Set.of();
        return new Batch(session, sentBatches.size(), items, tokens, isLast, parent.fence, parent.timestamp);
    }

    private void deliverBatch() {
        if (network.isEmpty() || isChildActive) {
            return;
        }
        Batch batch = random.nextInt(4) > 0 ? network.getLast() : network.get(random.nextInt(network.size()));
        trace.add("deliver " + batch);
        if (batch.sequence == 0 && batch.session > childSession) {
            childSession = batch.session;
            childSequence = 1;
            if (rules.contains(Rule.CLEAR_CHILD)) {
                child.items.clear();
            }
        } else if ((batch.session == childSession || !rules.contains(Rule.SESSION_CHECK))
                && (batch.sequence == childSequence || !rules.contains(Rule.SEQUENCE_CHECK))) {
            childSequence = Math.max(childSequence, batch.sequence + 1);
            child.items.putAll(batch.items);
            child.ledger.addAll(batch.tokens);
            isChildActive = batch.isLast;
            child.fence = rules.contains(Rule.INHERIT_FENCE) ? batch.fence : 0;
            child.timestamp = rules.contains(Rule.INHERIT_TIMESTAMP) ? batch.timestamp : 0;
        }
    }

    private boolean ownsRange(Shard shard) {
        return shard.equals(child) ? isChildActive : !hasSplit && appendedSplit.isEmpty() && !isDraining;
    }

    private boolean isMarked(Shard shard, int key) {
        return attempts.stream()
                .anyMatch(attempt -> attempt.participant.equals(shard) && attempt.key == key && attempt.holdsMark());
    }

    private boolean isMovingAttempt(Attempt attempt) {
        return attempt.coordinator.equals(parent) && isMoving(attempt.token);
    }

    private Shard drawShard() {
        return random.nextBoolean() ? parent : child;
    }

    private static boolean isMoving(int token) {
        return token % 2 == 0;
    }

    private static void checkInvariant(boolean holds, String violation) {
        if (!holds) {
            throw new IllegalStateException(violation);
        }
    }
}
