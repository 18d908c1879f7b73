package wold.transport;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.CacheLines;
import wold.runtime.Invariants;
import wold.runtime.LoopContext;
import wold.runtime.MessageHandler;
import wold.runtime.Network;
import wold.runtime.Outbox;
import wold.runtime.Routes;

/**
 * One loop's outbox and inbox. Frames from peers and from other loops arrive as tasks of the loop's executor. Each
 * iteration calls {@link #deliverLocalMessages} before the other components flush, and {@link #flushLocalFrames} after them.
 */
public final class LoopTransport implements Outbox {
    private static final Logger LOG = LoggerFactory.getLogger(LoopTransport.class);
    /** Bounds one iteration if handlers keep answering each other. */
    private static final int MAX_LOCAL_ROUNDS = 16;
    /** The batch is small enough that the state of its first message is still in the cache when the last is handled. */
    private static final int PREFETCHED_MESSAGES = 64;

    private final Transport transport;
    private final LoopContext context;
    private final long maxInboxBytes;
    private final FrameOutbox peerOutbox;
    private final FrameOutbox bulkOutbox;
    private final FrameOutbox contactOutbox;
    private final FrameOutbox siblingOutbox;
    private final FrameOutbox ownOutbox;
    private final ArrayDeque<byte[]> ownFrames = new ArrayDeque<>();
    private final AtomicLong inboxBytes = new AtomicLong();

    private @Nullable Routes routes;
    private @Nullable Forwarder forwarder;
    private @Nullable SharedLinks sharedLinks;

    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    private FrameOutbox openOutbox;
    private MessageHandler handler = (_, _, type, _) -> {
        throw Invariants.createViolation("message type=%d arrived before setHandler", type);
    };

    LoopTransport(Transport transport, LoopContext context, TransportSettings settings) {
        this.transport = transport;
        this.context = context;
        maxInboxBytes = settings.maxInboxBytes();

        peerOutbox = new FrameOutbox(this::dispatchFrame);
        bulkOutbox = new FrameOutbox(
                (nodeId, frame) -> transport.sendFrame(Network.FIRST_BULK_POOL - context.loopIndex(), nodeId, frame));
        contactOutbox =
                new FrameOutbox((nodeId, frame) -> transport.getLoop(0).postProbes(nodeId, frame.toByteArray()));
        siblingOutbox = new FrameOutbox(
                (loopIndex, frame) -> transport.getLoop(loopIndex).postLocalFrame(frame.toByteArray()));
        ownOutbox = new FrameOutbox((_, frame) -> ownFrames.add(frame.toByteArray()));
        openOutbox = peerOutbox;
    }

    /**
     * Sets the receiver of the types from 16 on. A peer's message for which it throws {@link DecodingException} is
     * logged and dropped, so it must not let one escape from a half-finished state change.
     */
    public void setHandler(MessageHandler newHandler) {
        handler = newHandler;
    }

    /** Returns the outbox for the messages that follow {@code newRoutes}. Called once, before the loop runs. */
    public Forwarder createForwarder(Routes newRoutes) {
        routes = newRoutes;
        forwarder = new Forwarder(context, this, newRoutes, transport);
        return forwarder;
    }

    @Override
    public ByteWriter beginMessage(int nodeId, int address, int type) {
        if (openOutbox.hasOpenMessage()) {
            throw Invariants.createViolation("message type=%d begins inside another message", type);
        }
        int destination = nodeId;
        if (nodeId == context.nodeId()) {
            destination = address % context.loopCount();
            openOutbox = destination == context.loopIndex() ? ownOutbox : siblingOutbox;
        } else {
            openOutbox = switch (type) {
                case BULK_TYPE -> bulkOutbox;
                case CONTACT_TYPE -> contactOutbox;
                default -> peerOutbox;
            };
        }
        return openOutbox.beginMessage(destination, address, type);
    }

    @Override
    public void endMessage() {
        openOutbox.endMessage();
    }

    /** Delivers the messages that this loop has sent to itself, and the answers to them. */
    public void deliverLocalMessages() {
        for (int round = 0; round < MAX_LOCAL_ROUNDS && ownOutbox.hasMessages(); round++) {
            ownOutbox.flushFrames();
            for (int remaining = ownFrames.size(); remaining > 0; remaining--) {
                deliverFrame(context.nodeId(), ownFrames.remove());
            }
        }
    }

    /** Runs the failure detector, on loop 0. Called every few milliseconds. */
    public void tick() {
        if (context.loopIndex() == 0) {
            transport.getDetector().tick();
            if (forwarder != null) {
                transport.getFallbackRoutes().tick(context.clock().getNanos(), forwarder);
            }
        }
    }

    /** Posts the frames for the node's other loops. Messages that remain for this loop post a task, so another iteration follows. */
    public void flushLocalFrames() {
        siblingOutbox.flushFrames();
        if (ownOutbox.hasMessages()) {
            context.executor().execute(this::deliverLocalMessages);
        }
    }

    /** Sends the frames for other nodes, or submits them to the shared links. */
    public void flushPeerFrames() {
        peerOutbox.flushFrames();
        bulkOutbox.flushFrames();
        contactOutbox.flushFrames();
        if (context.loopIndex() == 0) {
            transport.getDetector().flushProbes();
        }
    }

    /** Any thread may call it. */
    void postPeerFrame(int senderId, byte[] frame) {
        if (inboxBytes.get() > maxInboxBytes) {
            transport.getCounters().droppedFrames().increment();
            return;
        }
        inboxBytes.addAndGet(frame.length);
        context.executor().execute(() -> {
            inboxBytes.addAndGet(-frame.length);
            deliverFrame(senderId, frame);
        });
    }

    void setSharedLinks(SharedLinks links) {
        sharedLinks = links;
    }

    /** Inside a site, probes join the data frames. A link between sites can queue seconds of a log, so they bypass it. */
    void sendProbes(int nodeId, ByteWriter frame) {
        if (routes != null && routes.sharesLinks() && routes.isInOwnSite(nodeId)) {
            dispatchFrame(nodeId, frame);
        } else {
            transport.sendProbeFrame(nodeId, frame);
        }
    }

    /** Any thread may call it. */
    private void postProbes(int nodeId, byte[] frame) {
        context.executor()
                .execute(() -> sendProbes(nodeId, new ByteWriter(frame.length).writeRaw(frame, 0, frame.length)));
    }

    private void dispatchFrame(int nodeId, ByteWriter frame) {
        if (routes != null && routes.sharesLinks()) {
            transport.recordSharedLinkUse();
            getSharedLinks().submitFrame(nodeId, frame, routes.getSendSchedule(nodeId));
        } else {
            sendFrame(nodeId, frame);
        }
    }

    private SharedLinks getSharedLinks() {
        return Objects.requireNonNull(sharedLinks, "attachLinkOwner was not called");
    }

    private void sendFrame(int nodeId, ByteWriter frame) {
        transport.sendFrame(context.loopIndex(), nodeId, frame);
    }

    /** Only large frames are subject to the inbox limit, so that the loops of a node lose no message under normal load. */
    private void postLocalFrame(byte[] frame) {
        if (frame.length >= FrameOutbox.TARGET_FRAME_BYTES) {
            postPeerFrame(context.nodeId(), frame);
        } else {
            context.executor().execute(() -> deliverFrame(context.nodeId(), frame));
        }
    }

    private void deliverFrame(int senderId, byte[] frame) {

        // Another core may have written the frame, and each header is found only through the one before it.
        prefetchSum += CacheLines.prefetchBytes(frame, 0, frame.length);
        // A reader in the young generation takes the short path of the write barrier.
        ByteReader body = new ByteReader(frame);
        FrameCursor cursor = new FrameCursor(frame);
        FrameCursor prefetchCursor = new FrameCursor(frame);
        for (int messageIndex = 0; cursor.advanceMessage(); messageIndex++) {
            // Only replication messages are prefetched here, and a node sends none to itself.
            if (messageIndex % PREFETCHED_MESSAGES == 0 && senderId != context.nodeId()) {
                prefetchMessages(prefetchCursor);
            }
            if (!isAddressedHere(cursor)) {
                continue;
            }
            try {
                dispatchMessage(senderId, cursor.getAddress(), cursor.getType(), cursor.wrapBody(body));
            } catch (DecodingException exception) {
                if (senderId == context.nodeId() || openOutbox.hasOpenMessage()) {
                    throw exception;
                }
                transport.getCounters().malformedMessages().increment();
                LOG.error("dropped malformed message type={} from node={}", cursor.getType(), senderId, exception);
            }
        }
    }

    private void prefetchMessages(FrameCursor cursor) {

        for (int remaining = PREFETCHED_MESSAGES; remaining > 0 && cursor.advanceMessage(); remaining--) {
            if (cursor.getType() > Transport.MAX_TRANSPORT_TYPE && isAddressedHere(cursor)) {
                handler.queueMessagePrefetch(cursor.getAddress(), cursor.getType());
            }
        }
    }

    private boolean isAddressedHere(FrameCursor cursor) {
        return cursor.getAddress() % context.loopCount() == context.loopIndex();
    }

    private void dispatchMessage(int senderId, int address, int type, ByteReader message) {
        if (type > Transport.MAX_TRANSPORT_TYPE) {
            handler.handleMessage(senderId, address, type, message);
        } else if (type == Forwarder.ENVELOPE && forwarder != null) {
            forwarder.handleEnvelope(address, message, handler);
        } else if (address == 0) {
            transport.getDetector().handleProbe(senderId, type, message);
        } else {
            throw new DecodingException("probe has address=" + address + ", expected 0");
        }
    }
}
