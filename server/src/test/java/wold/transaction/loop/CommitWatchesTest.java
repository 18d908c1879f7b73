package wold.transaction.loop;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.codec.ByteWriter;
import wold.raft.Replica;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.runtime.Outbox;
import wold.time.Clock;
import wold.transaction.packing.SubmitPacker;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Position;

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
        var context = new LoopContext(
                1,
                0,
                1,
                createStub(Clock.class, Map.of("getNanos", 0L)),
                new SplittableRandom(1),
                Runnable::run,
                _ -> {});
        CommitWatches watches = new CommitWatches(new MessageSender(
                this, new SubmitPacker(context, this), createStub(Router.class, Map.of()), new NodeHooks()));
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

    private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> resultsByMethod.get(method.getName())));
    }
}
