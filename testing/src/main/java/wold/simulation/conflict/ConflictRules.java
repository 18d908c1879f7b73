package wold.simulation.conflict;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.item.ConflictMode;
import wold.item.KeyLayout;
import wold.item.TableDefinition;
import wold.simulation.Scheduler;
import wold.simulation.SimulationFailure;
import wold.transaction.protocol.Position;
import wold.transaction.replica.LeaderObserver;
import wold.transaction.replica.ShardLeader;

/**
 * Checks the promises about conflicts that no client can observe, from the messages that each leader receives and the entries that it
 * appends. This class holds what the leaders of a cluster share.
 */
public final class ConflictRules {
    enum Rule {
        /** A writer that meets another's mark never gets a yes from that Prepare. */
        NO_WAIT,
        /** A conflict ends the token, so that the server does not repeat the transaction. */
        NO_SERVER_RETRY,
        CONFLICT_WINDOW,
        REASON_FOR_EACH_ITEM,
        /** A condition is evaluated on the last installed value, never beside a pending write or before its record has committed. */
        COMMITTED_STATE,
        /** Every leader that evaluates a record computes the same result. */
        SAME_EVALUATION
    }

    /** The promised 10 ms, as a clock with the highest drift measures them. */
    private static final long WINDOW_NANOS = 9_940_000;

    final Scheduler scheduler;

    /** A mark can end after one round trip between sites. */
    final long windowNanos;

    private final Set<Integer> pipelinedTableIds = new HashSet<>();
    private final Map<Integer, LeaderChecker> lastLeaderByShard = new HashMap<>();
    private final Map<Position, String> resultByRecord = new HashMap<>();

    /** {@code siteDelayNanos} are the one-way delays between the sites. */
    public ConflictRules(Scheduler scheduler, List<Long> siteDelayNanos) {
        this.scheduler = scheduler;
        windowNanos = Math.min(WINDOW_NANOS, 2 * Collections.min(siteDelayNanos));
    }

    /** {@code tables} returns those in the cluster map of the leader's node. */
    public LeaderObserver createObserver(ShardLeader leader, Supplier<Collection<TableDefinition>> tables) {
        var checker = new LeaderChecker(this, leader, tables);
        lastLeaderByShard.merge(leader.shard, checker, (last, _) -> last.getTerm() > leader.term ? last : checker);
        return checker;
    }

    void recordModes(Collection<TableDefinition> tables) {
        for (TableDefinition table : tables) {
            if (table.conflictMode() == ConflictMode.PIPELINED) {
                pipelinedTableIds.add(table.id());
            }
        }
    }

    /** Returns whether {@code key} is of an item whose table no leader has seen pipelined. */
    boolean isExclusiveItem(byte[] key) {
        return !KeyLayout.isIndexEntry(key) && !pipelinedTableIds.contains(KeyLayout.getTableId(key));
    }

    /** Returns whether the newest leader of {@code shard} has a record without a result. */
    public boolean hasUnresolvedRecords(int shard) {
        LeaderChecker checker = lastLeaderByShard.get(shard);
        return checker != null && checker.hasRecords();
    }

    boolean isDeposed(ShardLeader leader) {
        return leader.term
                < Objects.requireNonNull(lastLeaderByShard.get(leader.shard)).getTerm();
    }

    /** Returns whether an earlier evaluation of {@code record} exists. */
    boolean checkSameResult(Position record, String result) {
        String firstResult = resultByRecord.putIfAbsent(record, result);
        if (firstResult != null) {
            checkRule(
                    Rule.SAME_EVALUATION,
                    firstResult.equals(result),
                    "record=%s has the results %s and %s",
                    record,
                    firstResult,
                    result);
        }
        return firstResult != null;
    }

    /** Counts the check in the coverage, and fails the seed unless it {@code holds}. */
    @FormatMethod
    void checkRule(Rule rule, boolean holds, String format, @Nullable Object... arguments) {
        scheduler.addCoverage("conflictRule." + rule, 1);
        if (!holds) {
            throw new SimulationFailure(rule + ": " + format.formatted(arguments));
        }
    }
}
