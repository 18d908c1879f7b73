package wold.transaction.participant;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.Message;
import wold.transaction.replica.ShardLeader;

/** A Prepare from its arrival until its answer. {@link #run} repeats its handling after a wait. */
final class PrepareTask implements Runnable {
    final ShardLeader leader;
    final int senderId;
    final Message.Prepare prepare;
    final long arrivalNanos;

    /** Null unless the transaction reports its capacity units. */
    final @Nullable CapacityMeter meter;

    private final Consumer<PrepareTask> answerPrepare;

    PrepareTask(
            ShardLeader leader,
            int senderId,
            Message.Prepare prepare,
            long arrivalNanos,
            Consumer<PrepareTask> answerPrepare) {
        this.leader = leader;
        this.senderId = senderId;
        this.prepare = prepare;
        this.arrivalNanos = arrivalNanos;
        this.answerPrepare = answerPrepare;
        meter = CapacityMeter.extractRequest(prepare.operations());
    }

    /** The vote of a released attempt marks nothing, unless a coordinator of release 0.5.0 could take it for a cancellation. */
    WriteSetEvaluator.WriterKind getWriterKind() {
        if (prepare.released() && (leader.records != null || leader.isVersion6Active())) {
            return WriteSetEvaluator.WriterKind.NON_MARKING;
        }
        return prepare.delegation() == null
                ? WriteSetEvaluator.WriterKind.VOTE
                : WriteSetEvaluator.WriterKind.FINAL_VOTE;
    }

    /** The term may have ended, or the coordinator been fenced, since the Prepare arrived. */
    @Override
    public void run() {
        if (leader.isServing() && !leader.isFenced(prepare.attempt().shard(), prepare.senderTerm())) {
            answerPrepare.accept(this);
        }
    }
}
