package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DelayedLogTailTest {
    private final TestCluster cluster =
            TestCluster.startCluster(3, 3, 1, RaftSettings.DEFAULT.withMaxLogBytes(1 << 20));

    @Test
    void keepsCommittedEntriesAcrossARestartAfterALogTailFromBeforeTheCheckpoint() {
        TestNode candidate = cluster.getNode(2);
        cluster.isLost = envelope -> envelope.targetId() == 2 || envelope.senderId() == 3;
        cluster.appendCommands(5);
        cluster.runFor(50);

        // Both followers suspect the leader briefly. Everything that node 3 sends is delayed.
        List<TestCluster.Envelope> tails = new ArrayList<>();
        cluster.isLost = envelope -> {
            if (envelope.type() == RaftMessage.LOG_TAIL) {
                tails.add(envelope);
            }
            return envelope.senderId() != 2;
        };
        candidate.falseSuspicionEndNanos = cluster.nowNanos + MILLISECONDS.toNanos(200);
        cluster.getNode(3).falseSuspicionEndNanos = candidate.falseSuspicionEndNanos;
        cluster.runFor(200);
        assertThat(tails).isNotEmpty();

        // Nodes 1 and 2 continue in the same term, and node 2 takes checkpoints.
        cluster.isLost = envelope -> envelope.senderId() == 3 || envelope.targetId() == 3;
        cluster.appendCommands(5, 20_000);
        cluster.runUnderLoad(2_500);
        for (int count = 0; count < 6; count++) {
            candidate.runIteration(candidate.storage::startCheckpoint);
            cluster.runFor(10);
        }
        cluster.appendCommands(3);
        cluster.runFor(100);
        long committedIndex = cluster.getHistory(0).maxCommittedIndex;
        assertThat(candidate.getStatus(0).lastIndex()).isEqualTo(committedIndex);

        cluster.isolatedNodeIds.add(1);
        cluster.runFor(400);
        candidate.deliverMessage(tails.getFirst());
        cluster.runFor(20);
        candidate.crash();
        candidate.start();
        cluster.isLost = _ -> false;
        cluster.runFor(20);

        assertThat(candidate.getStatus(0).lastIndex())
                .as("%s", candidate.getStatus(0))
                .isEqualTo(committedIndex);
        cluster.runUntil(5_000, () -> cluster.isEveryShardServedBy(2));
        assertThat(candidate.stateMachines.get(0).commandCount).isEqualTo(138);
    }
}
