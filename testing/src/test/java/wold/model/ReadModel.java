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
        EXCLUSIVE_ITEM_HELD_UNTIL_COMMIT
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

    /** The value is the list of the item's writers. A lost resolution is repeated, unless its vote is lost too. */
    static final class Shard {
        List<Writer> value = List.of();
        Vote mark;
        /** The votes that this shard installed as a last agent, in log order. */
        final List<Vote> finalVotes = new ArrayList<>();

        final List<Vote> sharedMarks = new ArrayList<>();
        boolean pipelined;
        int term;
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

    void addWriterActions(Writer writer, int index) {
        Shard shard = shards[index];
        Vote vote = writer.votes.get(index);
        if (vote == null) {
            if (writer.aborted) return;
            boolean isCheck = writer.checkedIndex == index;
            actions.add(() -> {
                writer.aborted = hasConflict(shard, isCheck);
                if (writer.aborted) return;
                if (isCheck) shard.sharedMarks.add(castVote(writer, index));
                else shard.mark = castVote(writer, index);
            });
            boolean isLastAgent = writer.shardIndexes.stream()
                    .allMatch(other -> other == index
                            || (writer.heldVotes.containsKey(other) && writer.heldVotes.get(other).knownDurable));
            if (isLastAgent && !hasConflict(shard, isCheck)) {
                actions.add(() -> {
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
        // A conditional commit installs a vote before the coordinator knows the outcome.
        boolean mayInstall = writer.committed
                || (!writer.aborted
                        && writer.holdsAllVotes()
                        && writer.heldVotes.get(index) == vote
                        && writer.heldVotes.values().stream().allMatch(held -> held.knownDurable));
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
        return (shard.mark != null && (!isCheck || rules.contains(Rule.WRITE_MARK_EXCLUDES_CHECKS)))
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
            if (!reader.firstPasses.containsKey(index))
                actions.add(() -> reader.firstPasses.put(
                        index, new FirstPass(shard.term, shard.value, shard.mark, List.copyOf(shard.finalVotes))));
        }
        if (!actions.isEmpty()) return;
        List<Writer> writers = reader.listWriters();
        for (Writer writer : writers) {
            for (int index : writer.shardIndexes) {
                if (reader.inspectedVotes.containsKey(writer) || writer.votes.containsKey(index)) continue;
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
                        && (writer.votes.containsKey(missing.shardIndex)
                                || shards[missing.shardIndex].term != missing.term);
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
                        || (shard.mark.knownDurable && rules.contains(Rule.SECOND_PASS_DURABLE_VOTE)));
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
