package wold.transaction.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.codec.ByteWriter;
import wold.item.ShardRanges;
import wold.load.AdmissionLevel;
import wold.load.LoadControl;
import wold.load.NodeLevels;
import wold.raft.Replica;
import wold.routing.Router;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.ManualClock;
import wold.runtime.Outbox;
import wold.time.ClusterClock;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Position;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

class CommitWatchesTest implements Outbox {
    private static final Position POSITION = new Position(0, 3, 10);
    private static final int GATEWAY_ID = 2;

    private int messageCount;

    /** The entries that the replica lacked can have replaced it as a voter. A commit needs no voter's confirmation. */
    @ParameterizedTest
    @CsvSource({"true,true,1", "true,false,0", "false,false,1"})
    void confirmsAReadOnlyIfItIsAVoterAtTheWatchedPosition(boolean isRead, boolean remainsVoter, int expectedCount) {
        var resultsByMethod = new HashMap<String, Object>(Map.of(
                "getTerm", POSITION.term(),
                "getCommitIndex", POSITION.index() - 1,
                "formsMajorityWithLeader", true,
                "hasVerifiedLeader", true,
                "isCommitted", true));
        Replica replica = createStub(Replica.class, resultsByMethod);
        CommitWatches watches = createServices().watches;
        var pending = watches.addWatch(replica, null, GATEWAY_ID, new Message.Watch(1, 0, POSITION, isRead));

        resultsByMethod.put("getCommitIndex", POSITION.index());
        resultsByMethod.put("formsMajorityWithLeader", remainsVoter);

        assertThat(watches.reportCommitted(replica, pending)).isNull();
        assertThat(messageCount).isEqualTo(expectedCount);
    }

    @Override
    public ByteWriter beginMessage(int nodeId, int address, int type) {
        return new ByteWriter(64);
    }

    @Override
    public void endMessage() {
        messageCount++;
    }

    private LoopServices createServices() {
        var clock = new ManualClock();
        var context = new LoopContext(1, 0, 1, clock, new SplittableRandom(1), Runnable::run, FaultInjector.NONE);
        TransactionSettings settings = TransactionSettings.DEFAULT;
        return new LoopServices(
                context,
                this,
                createStub(Router.class, Map.of()),
                createStub(LoopStorage.class, Map.of()),
                new LoadControl(
                        context,
                        new AdmissionLevel(1),
                        new NodeLevels(context, () -> ShardRanges.createEqual(1), _ -> 1),
                        settings.getMaxQueueNanos()),
                new Watermarks(2),
                new RequestMemory(settings.maxRequestBytes()),
                new ClusterClock(clock),
                settings);
    }

    private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> resultsByMethod.get(method.getName())));
    }
}
