package wold.transaction.packing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.Digest;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.RandomItems;
import wold.runtime.LoopContext;
import wold.runtime.Outbox;
import wold.time.Clock;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.MessageCodec;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.ResendContext;

class SubmitPackerTest implements Clock, Outbox {
    private static final int GATEWAY_ID = 1;
    private static final int LEADER_ID = 2;
    private static final int SHARD = 7;

    private enum Delivery {
        PLAIN,
        PACKED,
        LOST
    }

    private record SentMessage(int nodeId, int address, ByteWriter body) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final RandomItems items = new RandomItems(random);
    private final ExpressionCompiler compiler = new ExpressionCompiler();
    private final ArrayDeque<SentMessage> network = new ArrayDeque<>();
    private final LoopContext context = new LoopContext(GATEWAY_ID, 0, 1, this, random, Runnable::run, _ -> {});
    private final SubmitPacker packer = new SubmitPacker(context, this);
    private final SubmitUnpacker gateway = createUnpacker();
    private SubmitUnpacker leader = createUnpacker();
    private long nanos;
    private long requestId;
    private int lastMessageBytes;

    @Test
    void restoresEveryCallWhileSamplesAreReplaced() {
        assertThat(sendCalls(100)).startsWith(Delivery.PLAIN).endsWith(Delivery.PACKED);
        for (int step = 0; step < 20; step++) {
            advanceClock(SubmitPacker.SAMPLE_PERIOD_NANOS / 2);
            assertThat(sendCalls(100)).containsOnly(Delivery.PACKED);
        }
    }

    @Test
    void omitsNamesInstructionsAndKeyAttributes() {
        Message.Call call = createCall(1, List.of());
        for (int index = 0; index < 100; index++) {
            Map<String, Object> key = Map.of("pk", "customer-" + (1000 + index));
            call = createCall(1, List.of(createOperation(2, createUpdate(key, 1_000_001L + index))));
            sendCall(call);
        }
        var withoutOperations = new ByteWriter(0);
        MessageCodec.writeCall(withoutOperations, createCall(1, List.of()));

        assertThat(lastMessageBytes - withoutOperations.getLength()).isEqualTo(29);
    }

    @Test
    void losesOneCallToARestartedLeaderAndThenDefinesTheSampleAgain() {
        sendCalls(100);
        leader = createUnpacker();

        assertThat(sendCalls(30))
                .startsWith(Delivery.LOST, Delivery.PLAIN)
                .containsOnlyOnce(Delivery.LOST)
                .endsWith(Delivery.PACKED);
    }

    @Test
    void usesNoSampleForAResendAnotherLeaderOrAfterAnIdleTime() {
        sendCalls(100);
        assertThat(packer.trySendCall(LEADER_ID, SHARD, createCall(2, createOperations())))
                .isFalse();
        assertThat(packer.trySendCall(LEADER_ID + 1, SHARD, createCall(1, createOperations())))
                .isFalse();
        assertThat(sendCalls(30)).startsWith(Delivery.PLAIN).endsWith(Delivery.PACKED);

        advanceClock(SubmitPacker.SAMPLE_PERIOD_NANOS);
        advanceClock(SubmitPacker.SAMPLE_PERIOD_NANOS);
        assertThat(sendCalls(10)).containsOnly(Delivery.PLAIN);
    }

    private List<Delivery> sendCalls(int count) {
        List<Delivery> deliveries = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            deliveries.add(sendCall(createCall(1, createOperations())));
        }
        return deliveries;
    }

    /** Asserts that a call which arrives has the encoding of {@code call}. */
    private Delivery sendCall(Message.Call call) {
        Delivery delivery = packer.trySendCall(LEADER_ID, SHARD, call) ? Delivery.LOST : Delivery.PLAIN;
        for (SentMessage message = network.poll(); message != null; message = network.poll()) {
            Message.Call received = deliverMessage(message);
            if (received != null) {
                assertThat(encodeCall(received)).isEqualTo(encodeCall(call));
                lastMessageBytes = message.body().getLength();
                delivery = Delivery.PACKED;
            }
        }
        return delivery;
    }

    private Message.@Nullable Call deliverMessage(SentMessage message) {
        var body = new ByteReader(message.body().toByteArray());
        return message.nodeId() == LEADER_ID
                ? leader.handleMessage(GATEWAY_ID, message.address(), body)
                : gateway.handleMessage(LEADER_ID, message.address(), body);
    }

    private static byte[] encodeCall(Message.Call call) {
        var writer = new ByteWriter(0);
        MessageCodec.writeCall(writer, call);
        return writer.toByteArray();
    }

    private Message.Call createCall(int sendCount, List<Operation> operations) {
        var submit = new Request.Submit(
                new Digest(1, 2), new Digest(3, 4), operations, new long[0], List.of(), 50, ResendContext.UNSIGNED);
        return new Message.Call(requestId++, sendCount, 0, 2000, 5, 6, submit);
    }

    private List<Operation> createOperations() {
        List<Operation> operations = new ArrayList<>();
        for (int remaining = random.nextInt(6); remaining > 0; remaining--) {
            int tableId = random.nextInt(2, 4);
            Map<String, Object> key = items.createKey(tableId);
            WriteAction action = switch (random.nextInt(5)) {
                case 0 -> WriteAction.createDelete(Items.encode(key));
                case 1 ->
                    WriteAction.createConditionCheck(Items.encode(key))
                            .setCondition(random.nextBoolean() ? "attribute_exists(pk)" : "attribute_not_exists(pk)");
                case 2 -> createUpdate(key, items.createValue());
                default -> WriteAction.createPut(Items.encode(items.createItem(key)));
            };
            Operation operation = createOperation(tableId, action.setActionCount(remaining));
            operations.add(
                    random.nextInt(4) > 0
                            ? operation
                            : new Operation(
                                    operation.key(),
                                    operation.program(),
                                    new byte[] {(byte) random.nextInt(2)},
                                    random.nextInt(2)));
        }
        return operations;
    }

    private static WriteAction createUpdate(Map<String, Object> key, Object value) {
        return WriteAction.createUpdate(Items.encode(key))
                .setUpdate("SET balance = :value, tier = :tier")
                .setValues(Items.encode(Map.of(":value", value, ":tier", "standard")));
    }

    private Operation createOperation(int tableId, WriteAction action) {
        KeySchema schema = RandomItems.createSchema(tableId);
        return new Operation(action.encodeKey(schema), compiler.compileWrite(schema, action));
    }

    private SubmitUnpacker createUnpacker() {
        return new SubmitUnpacker(context, this, packer, new ByteWriter(0));
    }

    private void advanceClock(long durationNanos) {
        nanos += durationNanos;
        packer.tick();
        leader.tick();
    }

    @Override
    public long getNanos() {
        return nanos;
    }

    @Override
    public long getWallMillis() {
        return 0;
    }

    @Override
    public ByteWriter beginMessage(int nodeId, int address, int type) {
        network.add(new SentMessage(nodeId, address, new ByteWriter(0)));
        return network.getLast().body();
    }

    @Override
    public void endMessage() {}
}
