package wold.transaction.packing;

import java.util.ArrayDeque;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.LoopContext;
import wold.runtime.Outbox;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.MessageCodec;
import wold.transaction.protocol.OperationList;
import wold.transaction.protocol.Request;

/** Receives a loop's messages of {@link SubmitPacker#MESSAGE_TYPE}, and keeps the samples that it has confirmed. */
public final class SubmitUnpacker {
    /** Beyond this size of its samples, a loop confirms no further one. */
    private static final int MAX_SAMPLE_BYTES = 1 << 20;

    private static final long RETENTION_NANOS = 3 * SubmitPacker.SAMPLE_PERIOD_NANOS;
    private static final SubmitPacker.Kind[] KINDS = SubmitPacker.Kind.values();

    private record StoredSample(long id, int byteCount, long expiryNanos) {}

    private final LoopContext context;
    private final Outbox outbox;
    private final SubmitPacker packer;
    private final ByteWriter scratch;
    private final Long2ObjectHashMap<OperationReferences> referencesById = new Long2ObjectHashMap<>();
    private final ArrayDeque<StoredSample> expiryQueue = new ArrayDeque<>();
    private int sampleBytes;

    public SubmitUnpacker(LoopContext context, Outbox outbox, SubmitPacker packer, ByteWriter scratch) {
        this.context = context;
        this.outbox = outbox;
        this.packer = packer;
        this.scratch = scratch;
    }

    /** Returns the call that the message holds, if any. */
    public Message.@Nullable Call handleMessage(int senderId, int address, ByteReader body) {
        SubmitPacker.Kind kind = body.readEnum(KINDS);
        long sampleId = body.readLong();
        if (kind == SubmitPacker.Kind.CONFIRMATION || kind == SubmitPacker.Kind.MISS) {
            packer.handleAnswer(senderId, body.readVarint(), sampleId, kind == SubmitPacker.Kind.CONFIRMATION);
            return null;
        }
        int senderLoopIndex = body.readVarint();
        OperationReferences references = referencesById.get(sampleId);
        if (kind == SubmitPacker.Kind.SUBMIT && references != null) {
            OperationList operations = references.unpackOperations(body, scratch);
            Message.Call call = MessageCodec.readCall(body);
            if (!(call.request() instanceof Request.Submit submit)) {
                throw new DecodingException("packed operations belong to request=" + call.request());
            }
            return call.withRequest(submit.withOperations(operations));
        }
        if (kind == SubmitPacker.Kind.SUBMIT || references != null || storeSample(sampleId, body)) {
            SubmitPacker.Kind answer =
                    kind == SubmitPacker.Kind.SUBMIT ? SubmitPacker.Kind.MISS : SubmitPacker.Kind.CONFIRMATION;
            SubmitPacker.beginMessage(outbox, senderId, senderLoopIndex, answer, sampleId)
                    .writeVarint(address);
            outbox.endMessage();
        }
        return null;
    }

    public void tick() {
        while (!expiryQueue.isEmpty()
                && expiryQueue.getFirst().expiryNanos() <= context.clock().getNanos()) {
            StoredSample expired = expiryQueue.removeFirst();
            referencesById.remove(expired.id());
            sampleBytes -= expired.byteCount();
        }
    }

    private boolean storeSample(long id, ByteReader body) {
        int byteCount = body.getRemaining();
        if (sampleBytes + byteCount > MAX_SAMPLE_BYTES) {
            return false;
        }
        referencesById.put(id, OperationReferences.readFrom(body));
        expiryQueue.add(new StoredSample(id, byteCount, context.clock().getNanos() + RETENTION_NANOS));
        sampleBytes += byteCount;
        return true;
    }
}
