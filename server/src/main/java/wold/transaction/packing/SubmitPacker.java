package wold.transaction.packing;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.item.Digest;
import wold.runtime.LoopContext;
import wold.runtime.Outbox;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.MessageCodec;
import wold.transaction.protocol.Request;

/**
 * Sends a loop's transactions as differences from a sample of its recent operations, from cluster version 6 on. It uses a
 * sample toward a shard only after that shard's {@link SubmitUnpacker} has confirmed it. A sample is named by its digest, so a
 * receiver can lack it, but never has another under its id.
 */
public final class SubmitPacker {
    /** The body of this message type starts with a {@link Kind} and the id of a sample. */
    public static final int MESSAGE_TYPE = 75;

    /** A sample is replaced after this time, and used for at most twice as long. */
    static final long SAMPLE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final int SAMPLED_SUBMIT_COUNT = 64;

    /** A sample has about the size of one transaction, so this bounds the waste on a route that is rarely used. */
    private static final int SUBMITS_PER_DEFINITION = 16;

    enum Kind {
        /** The sender's loop, the packed operations, and their call without them. */
        SUBMIT,
        /** The sender's loop, and the sample. */
        DEFINITION,
        /** The shard at which the receiver has stored the sample. */
        CONFIRMATION,
        /** The shard at which the receiver has dropped a transaction, because it lacks the sample. */
        MISS
    }

    private record Sample(long id, OperationReferences references) {}

    /** What is known about the presumed leader of one shard. */
    private static final class Route {
        final int nodeId;

        @Nullable
        Sample confirmedSample;

        /** Of the transactions that were sent while the latest sample was not confirmed. */
        int submitCount;

        Route(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final LoopContext context;
    private final Outbox outbox;
    private final Int2ObjectHashMap<Route> routesByShard = new Int2ObjectHashMap<>();
    private OperationReferences nextReferences = new OperationReferences();
    private int sampledSubmitCount;
    private @Nullable Sample sample;
    private long periodEndNanos;

    public SubmitPacker(LoopContext context, Outbox outbox) {
        this.context = context;
        this.outbox = outbox;
        periodEndNanos = context.clock().getNanos() + SAMPLE_PERIOD_NANOS;
    }

    /** Returns false if the caller must send {@code call} itself. */
    @SuppressWarnings("ReferenceEquality")
    public boolean trySendCall(int nodeId, int shard, Message.Call call) {
        // A resend must not depend on the state of a receiver that may have restarted.
        if (call.sendCount() > 1 || !(call.request() instanceof Request.Submit submit)) {
            return false;
        }
        if (sampledSubmitCount < SAMPLED_SUBMIT_COUNT) {
            addToSample(submit, call.requestId());
        }
        Route route = routesByShard.get(shard);
        if (route == null || route.nodeId != nodeId) {
            route = new Route(nodeId);
            routesByShard.put(shard, route);
        }
        if (sample != null && route.confirmedSample != sample && ++route.submitCount % SUBMITS_PER_DEFINITION == 0) {
            sample.references()
                    .writeTo(beginMessage(outbox, nodeId, shard, Kind.DEFINITION, sample.id())
                            .writeVarint(context.loopIndex()));
            outbox.endMessage();
        }
        if (route.confirmedSample == null) {
            return false;
        }
        ByteWriter writer = beginMessage(outbox, nodeId, shard, Kind.SUBMIT, route.confirmedSample.id());
        route.confirmedSample.references().packOperations(submit.operations(), writer.writeVarint(context.loopIndex()));
        MessageCodec.writeCall(writer, call.withRequest(submit.withOperations(List.of())));
        outbox.endMessage();
        return true;
    }

    /** Starts the next sample when it is due, and stops the use of the one before the latest. */
    @SuppressWarnings("ReferenceEquality")
    public void tick() {
        long nowNanos = context.clock().getNanos();
        if (nowNanos < periodEndNanos) {
            return;
        }
        routesByShard.values().removeIf(route -> sample == null || route.confirmedSample != sample);
        routesByShard.values().forEach(route -> route.submitCount = 0);
        sample = null;
        nextReferences = new OperationReferences();
        sampledSubmitCount = 0;
        periodEndNanos = nowNanos + SAMPLE_PERIOD_NANOS;
    }

    void handleAnswer(int senderId, int shard, long sampleId, boolean isConfirmed) {
        Route route = routesByShard.get(shard);
        if (route == null || route.nodeId != senderId) {
            return;
        }
        if (!isConfirmed) {
            route.confirmedSample = null;
        } else if (sample != null && sample.id() == sampleId) {
            route.confirmedSample = sample;
        }
    }

    static ByteWriter beginMessage(Outbox outbox, int nodeId, int address, Kind kind, long sampleId) {
        return outbox.beginMessage(nodeId, address, MESSAGE_TYPE)
                .writeByte(kind.ordinal())
                .writeLong(sampleId);
    }

    /** Request ids start at random, so no client can choose operations whose digests collide. */
    private void addToSample(Request.Submit submit, long requestId) {
        submit.operations().forEach(nextReferences::addReference);
        if (++sampledSubmitCount == SAMPLED_SUBMIT_COUNT) {
            var content = new ByteWriter(1024).writeLong(requestId);
            nextReferences.writeTo(content);
            sample = new Sample(
                    Digest.compute(content.getArray(), 0, content.getLength()).high(), nextReferences);
        }
    }
}
