package wold.model;

import static wold.model.ReplicaModel.containsNode;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import wold.model.ReplicaModel.Action;
import wold.model.ReplicaModel.AskPartners;
import wold.model.ReplicaModel.AskTerms;
import wold.model.ReplicaModel.Campaign;
import wold.model.ReplicaModel.Cluster;
import wold.model.ReplicaModel.Deliver;
import wold.model.ReplicaModel.Message;
import wold.model.ReplicaModel.Operation;
import wold.model.ReplicaModel.PinQuorum;
import wold.model.ReplicaModel.ReleasePin;
import wold.model.ReplicaModel.Replicate;
import wold.model.ReplicaModel.Restart;
import wold.model.ReplicaModel.RestoreDisk;
import wold.model.ReplicaModel.Rule;
import wold.model.ReplicaModel.SkipLearners;
import wold.model.ReplicaModel.SyncLog;

/**
 * A schedule of {@link ReplicaModel} with three or five voters and a learner, in which each action's messages are delivered at once within a random partition, and
 * the others late or never. It reaches several successive changes of the voters, which the model's own schedules rarely do.
 */
final class SynchronousSchedule {
    private static final int STEP_COUNT = 120;
    private static final int MAX_MESSAGE_AGE = 12;

    private final SplittableRandom random;
    private final Cluster cluster;
    private final boolean hasPins;
    private final List<Message> delayedMessages = new ArrayList<>();

    /** The remaining steps without a campaign or a fault. */
    private int stableStepCount;

    SynchronousSchedule(long seed, int voterCount, Set<Rule> rules) {
        random = new SplittableRandom(seed);
        cluster = new Cluster(
                voterCount + 1, voterCount == 3 ? Operation.SKIPS : Operation.SKIPS_WITH_FIVE_VOTERS, rules);
        hasPins = seed % 2 == 0;
    }

    /** Throws {@link ReplicaModel.InvariantViolation} if the schedule violates an invariant. */
    void runSchedule() {
        for (int step = 0; step < STEP_COUNT; step++) {
            Action action = drawAction();
            int reachableNodes =
                    action instanceof Replicate ? -1 : random.ints(2).reduce(0, (a, b) -> a | b);
            cluster.network.clear();
            cluster.executeAction(action);
            for (int index = 0; index < cluster.network.size(); index++) {
                Message message = cluster.network.get(index);
                if (containsNode(reachableNodes, message.source()) && containsNode(reachableNodes, message.target())) {
                    cluster.executeAction(new Deliver(message));
                } else {
                    delayedMessages.add(message);
                }
            }
        }
        cluster.checkLiveness();
    }

    /**
     * Starts from a serving leader and a minimal quorum of which a random subset is pinned and attested for. Few schedules reach that
     * state by themselves, and then change the voters.
     */
    void runScheduleAfterPin() {
        int voters = ReplicaModel.getVoters(cluster.replicas[0].log);
        cluster.executeSynchronously(new Campaign(0));
        for (int follower = 1; follower < cluster.replicas.length; follower++) {
            cluster.replicateLog(0, follower);
        }
        int quorum = ((1 << (Integer.bitCount(voters) / 2 + 1)) - 1) << (random.nextInt(4) == 0 ? 1 : 0);
        for (int node = 0; node < cluster.replicas.length; node++) {
            if (containsNode(quorum, node) && random.nextInt(3) > 0) {
                cluster.executeAction(new PinQuorum(node, quorum));
            }
        }
        for (int node = 0; node < cluster.replicas.length; node++) {
            cluster.executeSynchronously(new AskPartners(node));
        }
        // A stable leader completes several changes.
        stableStepCount = random.nextInt(STEP_COUNT / 2);
        runSchedule();
    }

    private Action drawAction() {
        List<Action> actions = cluster.listLocalActions(random);
        if (stableStepCount-- > 0) {
            actions.removeIf(
                    action -> action instanceof Campaign || action instanceof Restart || action instanceof RestoreDisk);
        }
        if (!delayedMessages.isEmpty()) {
            int age = random.nextInt(Math.min(MAX_MESSAGE_AGE, delayedMessages.size()));
            actions.add(new Deliver(delayedMessages.reversed().get(age)));
        }
        int remainder =
                random.nextInt(actions.stream().mapToInt(this::getWeight).sum());
        int index = 0;
        for (; remainder >= getWeight(actions.get(index)); index++) {
            remainder -= getWeight(actions.get(index));
        }
        return actions.get(index);
    }

    private int getWeight(Action action) {
        return switch (action) {
            case SkipLearners _ -> 100;
            case SyncLog _ -> 40;
            case AskTerms _, Deliver _ -> 18;
            case Replicate _, AskPartners _ -> 8;
            case RestoreDisk _ -> 2;
            case PinQuorum _ -> hasPins ? 2 : 0;
            case Restart _, ReleasePin _ -> 1;
            default -> 6;
        };
    }
}
