package wold.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A model of the multi-shard read that returns write marks. Each shard holds one item. Random schedules run three
 * writers and two readers, and a search over all serial orders checks strict serializability.
 *
 * <p>Each item's conflict mode changes at any time. A last agent may hold an exclusive item, as in a mixed transaction.
 * Any writer may record its last operations instead of voting. A Reject is left to {@link TransactionModel}.
 */
@SuppressWarnings("ReferenceEquality")
public class ReadModel {
    static final int SHARD_COUNT = 3;
    static final int WRITER_COUNT = 3;
    static final int READER_COUNT = 2;
    static final int MAX_FAILOVER_COUNT = 2;
    static final int MAX_STEP_COUNT = 200;
    static final int NEVER = Integer.MAX_VALUE;

    enum Rule {
        READ_WAITS_FOR_ALL_VOTES,
        READ_COMPARES_VOTE_IDS,
        READ_NEEDS_FINAL_OUTCOME,
        SECOND_PASS_SAME_TERM,
        SECOND_PASS_COMPARISON,
        SECOND_PASS_TENTATIVE_REPORT,
        SECOND_PASS_DURABLE_VOTE,
        // Rules that were added with the last agent.
        SECOND_PASS_UNDISCLOSED_INSTALL,
        READ_WAITS_FOR_INSTALLED_VOTE,
        SECOND_PASS_AT_LAST_AGENT,
        SHARED_MARKS_EXCLUDE_WRITES,
        WRITE_MARK_EXCLUDES_CHECKS,
        EXCLUSIVE_ITEM_HELD_UNTIL_COMMIT,
        // Rules of records.
        FIRST_PASS_WAITS_FOR_INHERITED_RECORD,
        SECOND_PASS_PREPARED_RECORD,
        INHERITED_RECORD_IS_A_VOTE
    }

    /** A yes vote. It is durable on two sites before its leader knows. Identity is the vote id. */
    static final class Vote {
        final Writer writer;
        final List<Writer> baseValue;
        /** They precede this vote in the log. */
        final List<Vote> earlierFinalVotes;

        boolean reported, durable, knownDurable;

        Vote(Writer writer, List<Writer> baseValue, List<Vote> earlierFinalVotes) {
            this.earlierFinalVotes = earlierFinalVotes;
            this.writer = writer;
            this.baseValue = baseValue;
        }
    }

    /** An operation in a shard's log. It becomes {@code vote} when a leader prepares it, and is inherited again unless its resolution commits. */
    static final class LoggedRecord {
        final Writer writer;
        final List<Vote> earlierFinalVotes;
        /** Null until the first leader has prepared it. */
        Vote vote;

        boolean durable, inherited;

        LoggedRecord(Writer writer, List<Vote> earlierFinalVotes) {
            this.writer = writer;
            this.earlierFinalVotes = earlierFinalVotes;
        }
    }

    /** The value is the list of the item's writers. A lost resolution is repeated, unless its vote is lost too. */
    static final class Shard {
        List<Writer> value = List.of();
        Vote mark;
        /** The votes that this shard installed as a last agent, in log order. */
        final List<Vote> finalVotes = new ArrayList<>();

        final List<Vote> sharedMarks = new ArrayList<>();
        /** The records without a committed resolution, in log order. The leader has prepared the first {@code preparedCount}. */
        final List<LoggedRecord> records = new ArrayList<>();

        int preparedCount;
        boolean pipelined;
        int term;

        List<LoggedRecord> listUnpreparedRecords() {
            return records.subList(preparedCount, records.size());
        }

        boolean hasInheritedRecord() {
            return listUnpreparedRecords().stream().anyMatch(logged -> logged.inherited);
        }
    }

    static class Call {
        final List<Integer> shardIndexes = new ArrayList<>();
        /** The value that each shard must have in front of this call in the serial order. */
        final Map<Integer, List<Writer>> seenValues = new HashMap<>();

        int startStep = NEVER, endStep = NEVER;
        boolean aborted;
    }

    static final class Writer extends Call {
        final Map<Integer, Vote> votes = new HashMap<>();
        /** What the coordinator holds. */
        final Map<Integer, Vote> heldVotes = new HashMap<>();

        /** The shard whose item it only checks, or -1. */
        int checkedIndex = -1;

        /** The shards at which it records. */
        final List<Integer> hotIndexes = new ArrayList<>();

        boolean committed;

        boolean holdsAllVotes() {
            return heldVotes.size() == shardIndexes.size();
        }
    }

    record FirstPass(int term, List<Writer> value, Vote mark, List<Vote> finalVotes) {}

    record MissingVote(int shardIndex, int term) {}

    static final class Reader extends Call {
        final Map<Integer, FirstPass> firstPasses = new HashMap<>();
        final Map<Writer, Map<Integer, Vote>> inspectedVotes = new HashMap<>();
        final List<Integer> validatedIndexes = new ArrayList<>();
        /** For each writer that the read excludes, a shard at which it had no vote, and that shard's term. */
        final Map<Writer, MissingVote> missingVotes = new LinkedHashMap<>();

        final List<Writer> validatedWriters = new ArrayList<>();

        List<Writer> listWriters() {
            return firstPasses.values().stream()
                    .filter(pass -> pass.mark != null)
                    .map(pass -> pass.mark.writer)
                    .toList();
        }
    }

    final Set<Rule> rules;
    final SplittableRandom random;
    final Shard[] shards = new Shard[SHARD_COUNT];
    final List<Call> calls = new ArrayList<>();
    final List<Runnable> actions = new ArrayList<>();
    int step, failoverCount, includedMarkCount;
    boolean exclusiveItemSawUncommittedWrite;

    ReadModel(Set<Rule> rules, long seed) {
        this.rules = rules;
        random = new SplittableRandom(seed);
        Arrays.setAll(shards, _ -> new Shard());
        for (Shard shard : shards) shard.pipelined = random.nextBoolean();
        for (int index = 0; index < WRITER_COUNT + READER_COUNT; index++) {
            Call call = index < WRITER_COUNT ? new Writer() : new Reader();
            int firstIndex = random.nextInt(SHARD_COUNT);
            int itemCount = index < WRITER_COUNT ? 1 + random.nextInt(2) : 2 + random.nextInt(2);
            for (int offset = 0; offset < itemCount; offset++)
                call.shardIndexes.add((firstIndex + offset) % SHARD_COUNT);
            if (call instanceof Writer writer && random.nextInt(3) == 0) writer.checkedIndex = firstIndex;
            if (call instanceof Writer writer && seed % 2 == 0) {
                for (int shardIndex : call.shardIndexes)
                    if (shardIndex != writer.checkedIndex && random.nextInt(3) > 0) writer.hotIndexes.add(shardIndex);
            }
            calls.add(call);
        }
    }

    /** Runs each call for a burst of steps, since an anomaly needs a whole transaction inside another. */
    void runSchedule() {
        Call call = calls.getFirst();
        for (step = 0; step < MAX_STEP_COUNT; step++) {
            if (random.nextInt(5) == 0) call = calls.get(random.nextInt(calls.size()));
            if (call.startStep == NEVER) call.startStep = step;
            if (random.nextInt(50) == 0) shards[random.nextInt(SHARD_COUNT)].pipelined ^= true;
            actions.clear();
            if (call instanceof Writer writer) writer.shardIndexes.forEach(index -> addWriterActions(writer, index));
            if (call instanceof Reader reader && !reader.aborted && reader.endStep == NEVER) addReaderActions(reader);
            if (failoverCount < MAX_FAILOVER_COUNT && random.nextInt(25) == 0) failOver(random.nextInt(SHARD_COUNT));
            else if (!actions.isEmpty())
                actions.get(random.nextInt(actions.size())).run();
        }
    }

    void failOver(int index) {
        Shard shard = shards[index];
        failoverCount++;
        shard.term++;
        inheritRecords(shard);
        for (Vote check : shard.sharedMarks) {
            check.knownDurable = check.durable;
            if (!check.durable) check.writer.votes.remove(index);
        }
        shard.sharedMarks.removeIf(check -> !check.durable);
        if (shard.mark != null && shard.mark.durable) {
            shard.mark.knownDurable = true;
        } else if (shard.mark != null) {
            shard.mark.writer.votes.remove(index);
            shard.mark = null;
        }
        while (!shard.finalVotes.isEmpty() && !shard.finalVotes.getLast().durable) {
            Vote lost = shard.finalVotes.removeLast();
            lost.writer.votes.remove(index);
            shard.value = lost.baseValue;
        }
        shard.finalVotes.forEach(vote -> vote.knownDurable = true);
    }

    /** The new leader lacks the resolutions that have not committed, and prepares their records again. */
    void inheritRecords(Shard shard) {
        if (shard.preparedCount > 0) {
            shard.value = shard.records.getFirst().vote.baseValue;
            shard.mark = null;
        }
        shard.preparedCount = 0;
        shard.records.removeIf(logged -> !logged.durable);
        shard.records.forEach(logged -> logged.inherited = true);
    }

    /** Returns false if the writer's record has become its vote. */
    boolean addRecordActions(Writer writer, int index) {
        Shard shard = shards[index];
        LoggedRecord logged = shard.records.stream()
                .filter(other -> other.writer == writer)
                .findAny()
                .orElse(null);
        if (logged == null) {
            if (writer.votes.containsKey(index)) return false;
            if (!writer.aborted
                    && writer.shardIndexes.stream()
                            .allMatch(other -> writer.hotIndexes.contains(other) || hasDurableReport(writer, other)))
                actions.add(() -> appendRecord(writer, shard));
        } else if (shard.records.indexOf(logged) < shard.preparedCount) {
            return false;
        } else if (!logged.durable) {
            actions.add(() -> {
                shard.records.subList(0, shard.records.indexOf(logged) + 1).forEach(earlier -> earlier.durable = true);
                logged.earlierFinalVotes.forEach(earlier -> earlier.durable = earlier.knownDurable = true);
            });
        } else if (shard.records.get(shard.preparedCount) == logged && shard.mark == null) {
            actions.add(() -> prepareRecord(logged, index));
        }
        return true;
    }

    /** The order keys are the positions of the writers in {@code calls}. */
    void appendRecord(Writer writer, Shard shard) {
        commitResolutions(shard);
        writer.aborted = (shard.mark != null && shard.records.isEmpty())
                || !shard.sharedMarks.isEmpty()
                || shard.records.stream().anyMatch(other -> calls.indexOf(other.writer) > calls.indexOf(writer));
        if (!writer.aborted) shard.records.add(new LoggedRecord(writer, List.copyOf(shard.finalVotes)));
    }

    void prepareRecord(LoggedRecord logged, int index) {
        Shard shard = shards[index];
        if (logged.vote == null) logged.vote = castVote(logged.writer, index);
        logged.vote.durable = logged.vote.knownDurable = true;
        shard.preparedCount++;
        if (logged.writer.hotIndexes.size() > 1) shard.mark = logged.vote;
        else shard.value = appendWriter(shard.value, logged.writer);
    }

    /** Precedes every later entry for the item. */
    static void commitResolutions(Shard shard) {
        for (; shard.preparedCount > 0 && shard.records.getFirst().vote != shard.mark; shard.preparedCount--)
            shard.records.removeFirst();
    }

    static boolean hasDurableReport(Writer writer, int index) {
        return writer.heldVotes.containsKey(index) && writer.heldVotes.get(index).knownDurable;
    }

    void addWriterActions(Writer writer, int index) {
        Shard shard = shards[index];
        if (writer.hotIndexes.contains(index) && addRecordActions(writer, index)) return;
        Vote vote = writer.votes.get(index);
        if (vote == null) {
            if (writer.aborted) return;
            boolean isCheck = writer.checkedIndex == index;
            actions.add(() -> {
                writer.aborted = hasConflict(shard, isCheck);
                if (writer.aborted) return;
                commitResolutions(shard);
                if (isCheck) shard.sharedMarks.add(castVote(writer, index));
                else shard.mark = castVote(writer, index);
            });
            boolean isLastAgent =
                    writer.shardIndexes.stream().allMatch(other -> other == index || hasDurableReport(writer, other));
            if (isLastAgent && !hasConflict(shard, isCheck)) {
                actions.add(() -> {
                    commitResolutions(shard);
                    shard.finalVotes.add(castVote(writer, index));
                    if (!isCheck) shard.value = appendWriter(shard.value, writer);
                });
            }
            return;
        }
        if (!vote.reported && !vote.knownDurable) actions.add(() -> vote.reported = true);
        if (!vote.durable) {
            actions.add(() -> {
                vote.durable = true;
                vote.earlierFinalVotes.forEach(earlier -> earlier.durable = true);
            });
        }
        if (vote.durable && !vote.knownDurable) {
            actions.add(() -> {
                vote.knownDurable = true;
                vote.earlierFinalVotes.forEach(earlier -> earlier.knownDurable = true);
            });
        }
        if ((vote.reported || vote.knownDurable) && writer.heldVotes.get(index) != vote)
            actions.add(() -> writer.heldVotes.put(index, vote));
        // A participant with a record installs on the votes of its peers, before the coordinator knows the outcome.
        boolean mayInstall = writer.committed
                || (writer.hotIndexes.contains(index)
                        && !writer.aborted
                        && writer.votes.size() == writer.shardIndexes.size());
        if (shard.mark == vote && (mayInstall || writer.aborted)) {
            actions.add(() -> {
                if (mayInstall) shard.value = appendWriter(shard.value, writer);
                shard.mark = null;
            });
        }
        if (shard.sharedMarks.contains(vote) && (mayInstall || writer.aborted))
            actions.add(() -> shard.sharedMarks.remove(vote));
        if (!writer.holdsAllVotes() || writer.aborted) return;
        // The client's site can answer before any leader knows that the votes are durable.
        if (writer.endStep == NEVER && writer.heldVotes.values().stream().allMatch(held -> held.durable))
            actions.add(() -> writer.endStep = step);
        if (!writer.committed && writer.heldVotes.values().stream().allMatch(held -> held.knownDurable))
            actions.add(() -> writer.committed = true);
    }

    boolean hasConflict(Shard shard, boolean isCheck) {
        boolean hasUncommittedInstall = shard.finalVotes.stream().anyMatch(vote -> !vote.knownDurable);
        return !shard.listUnpreparedRecords().isEmpty()
                || (shard.mark != null && (!isCheck || rules.contains(Rule.WRITE_MARK_EXCLUDES_CHECKS)))
                || (!shard.sharedMarks.isEmpty()
                        && (isCheck ? !shard.pipelined : rules.contains(Rule.SHARED_MARKS_EXCLUDE_WRITES)))
                || (hasUncommittedInstall && !shard.pipelined && rules.contains(Rule.EXCLUSIVE_ITEM_HELD_UNTIL_COMMIT));
    }

    Vote castVote(Writer writer, int index) {
        Shard shard = shards[index];
        exclusiveItemSawUncommittedWrite |=
                !shard.pipelined && shard.finalVotes.stream().anyMatch(vote -> !vote.durable);
        writer.votes.put(index, new Vote(writer, shard.value, List.copyOf(shard.finalVotes)));
        return writer.votes.get(index);
    }

    void addReaderActions(Reader reader) {
        for (int index : reader.shardIndexes) {
            Shard shard = shards[index];
            if (!reader.firstPasses.containsKey(index)
                    && (!shard.hasInheritedRecord() || !rules.contains(Rule.FIRST_PASS_WAITS_FOR_INHERITED_RECORD)))
                actions.add(() -> reader.firstPasses.put(
                        index, new FirstPass(shard.term, shard.value, shard.mark, List.copyOf(shard.finalVotes))));
        }
        if (reader.firstPasses.size() < reader.shardIndexes.size()) return;
        List<Writer> writers = reader.listWriters();
        for (Writer writer : writers) {
            for (int index : writer.shardIndexes) {
                if (reader.inspectedVotes.containsKey(writer) || hasVote(writer, index)) continue;
                actions.add(() -> {
                    reader.inspectedVotes.put(writer, Map.of());
                    reader.missingVotes.put(writer, new MissingVote(index, shards[index].term));
                });
            }
            if (!reader.inspectedVotes.containsKey(writer) && (writer.holdsAllVotes() || writer.aborted)) {
                actions.add(() -> reader.inspectedVotes.put(writer, Map.copyOf(writer.heldVotes)));
            }
        }
        boolean holdsAllVotes = reader.inspectedVotes.keySet().containsAll(writers);
        if (!holdsAllVotes && rules.contains(Rule.READ_WAITS_FOR_ALL_VOTES)) return;
        for (int index : reader.shardIndexes) {
            if (!reader.validatedIndexes.contains(index)) actions.add(() -> validateShard(reader, index));
        }
        reader.missingVotes.forEach((writer, missing) -> {
            if (reader.validatedWriters.contains(writer)) return;
            actions.add(() -> {
                reader.validatedWriters.add(writer);
                reader.aborted = rules.contains(Rule.SECOND_PASS_AT_LAST_AGENT)
                        && (hasVote(writer, missing.shardIndex) || shards[missing.shardIndex].term != missing.term);
            });
        });
        if (reader.validatedWriters.size() < reader.missingVotes.size()) return;
        boolean knowsOutcomes = writers.stream()
                .allMatch(writer -> writer.committed || writer.aborted || reader.missingVotes.containsKey(writer));
        boolean isTailDurable = reader.firstPasses.values().stream()
                .flatMap(pass -> pass.finalVotes.stream())
                .allMatch(vote -> vote.durable);
        if (holdsAllVotes
                && reader.validatedIndexes.size() == reader.shardIndexes.size()
                && (isTailDurable || !rules.contains(Rule.READ_WAITS_FOR_INSTALLED_VOTE))
                && (knowsOutcomes || !rules.contains(Rule.READ_NEEDS_FINAL_OUTCOME))) {
            actions.add(() -> finishRead(reader));
        }
    }

    /** Returns what the leader at {@code index} knows. It cannot tell whether an earlier one has prepared an inherited record. */
    boolean hasVote(Writer writer, int index) {
        return shards[index].listUnpreparedRecords().stream()
                .filter(logged -> logged.writer == writer)
                .findAny()
                .map(logged -> logged.inherited && rules.contains(Rule.INHERITED_RECORD_IS_A_VOTE))
                .orElseGet(() -> writer.votes.containsKey(index));
    }

    void validateShard(Reader reader, int index) {
        Shard shard = shards[index];
        FirstPass pass = reader.firstPasses.get(index);
        boolean hasNewWrite = !shard.value.equals(pass.value)
                && !(pass.mark != null && shard.value.equals(appendWriter(pass.value, pass.mark.writer)));
        if (!rules.contains(Rule.SECOND_PASS_UNDISCLOSED_INSTALL) && !shard.finalVotes.isEmpty()) {
            Vote last = shard.finalVotes.getLast();
            hasNewWrite &=
                    last.reported || last.knownDurable || !shard.value.equals(appendWriter(pass.value, last.writer));
        }
        // A later leader knows neither the selection nor which of its inherited votes were reported.
        boolean isSameTerm = shard.term == pass.term;
        boolean hasNewMark = shard.mark != null
                && shard.mark != pass.mark
                && ((shard.mark.reported && rules.contains(Rule.SECOND_PASS_TENTATIVE_REPORT))
                        || (shard.mark.knownDurable
                                && rules.contains(
                                        shard.preparedCount > 0
                                                ? Rule.SECOND_PASS_PREPARED_RECORD
                                                : Rule.SECOND_PASS_DURABLE_VOTE)));
        reader.aborted = isSameTerm
                ? hasNewMark || (hasNewWrite && rules.contains(Rule.SECOND_PASS_COMPARISON))
                : rules.contains(Rule.SECOND_PASS_SAME_TERM);
        reader.validatedIndexes.add(index);
    }

    void finishRead(Reader reader) {
        reader.firstPasses.forEach((index, pass) -> {
            boolean includesMark = pass.mark != null
                    && !pass.mark.writer.aborted
                    && !reader.missingVotes.containsKey(pass.mark.writer);
            if (includesMark) {
                Writer writer = pass.mark.writer;
                reader.aborted |= writer.heldVotes.get(index) != pass.mark
                        || (rules.contains(Rule.READ_COMPARES_VOTE_IDS)
                                && !writer.heldVotes.equals(reader.inspectedVotes.get(writer)));
            }
            includedMarkCount += includesMark ? 1 : 0;
            reader.seenValues.put(index, includesMark ? appendWriter(pass.value, pass.mark.writer) : pass.value);
        });
        reader.endStep = step;
    }

    static List<Writer> appendWriter(List<Writer> value, Writer writer) {
        List<Writer> result = new ArrayList<>(value);
        result.add(writer);
        return result;
    }

    /** A writer that holds all its marks at the end is taken as committed, and any other unfinished one as aborted. */
    boolean isSerializable() {
        List<Call> effectiveCalls = new ArrayList<>();
        for (Call call : calls) {
            if (call instanceof Writer writer && !writer.aborted && writer.votes.size() == writer.shardIndexes.size()) {
                writer.votes.forEach((index, vote) -> writer.seenValues.put(index, vote.baseValue));
                effectiveCalls.add(writer);
            } else if (!call.aborted && call.endStep != NEVER) {
                effectiveCalls.add(call);
            }
        }
        return hasSerialOrder(effectiveCalls, Map.of());
    }

    static boolean hasSerialOrder(List<Call> remaining, Map<Integer, List<Writer>> values) {
        for (Call call : remaining) {
            if (remaining.stream().anyMatch(other -> other.endStep < call.startStep)
                    || call.shardIndexes.stream()
                            .anyMatch(index ->
                                    !call.seenValues.get(index).equals(values.getOrDefault(index, List.of())))) {
                continue;
            }
            Map<Integer, List<Writer>> nextValues = new HashMap<>(values);
            if (call instanceof Writer writer)
                writer.seenValues.forEach((index, value) ->
                        nextValues.put(index, index == writer.checkedIndex ? value : appendWriter(value, writer)));
            if (hasSerialOrder(remaining.stream().filter(other -> other != call).toList(), nextValues)) return true;
        }
        return remaining.isEmpty();
    }

    /** Returns whether any schedule violates strict serializability. */
    static boolean searchSchedules(String label, Set<Rule> rules, int scheduleCount) {
        long includedMarkCount = 0;
        for (int seed = 1; seed <= scheduleCount; seed++) {
            ReadModel model = new ReadModel(rules, seed);
            model.runSchedule();
            includedMarkCount += model.includedMarkCount;
            if (model.exclusiveItemSawUncommittedWrite || !model.isSerializable()) {
                System.out.printf("%-40s violation at seed=%d%n", label, seed);
                return true;
            }
        }
        System.out.printf(
                "%-40s no violation in %d schedules; reads included %d marks%n",
                label, scheduleCount, includedMarkCount);
        return false;
    }

    public static void main(String[] arguments) {
        int scheduleCount = Integer.parseInt(arguments[0]);
        boolean failed = searchSchedules("all rules", EnumSet.allOf(Rule.class), scheduleCount);
        for (Rule rule : Rule.values())
            failed |= !searchSchedules("without " + rule, EnumSet.complementOf(EnumSet.of(rule)), scheduleCount);
        System.exit(failed ? 1 : 0);
    }
}
