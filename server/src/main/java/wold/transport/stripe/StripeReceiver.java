package wold.transport.stripe;

import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import wold.codec.DecodingException;

/** Restores what a {@link StripeSender} has sent, in its order. Throws {@link DecodingException} if the link must close. */
public final class StripeReceiver {
    private static final long MAX_BUFFERED_BYTES = 128L << 20;

    private record DirectFrame(int length, Runnable delivery) {}

    private final Consumer<byte[]> streamConsumer;
    private final Long2ObjectHashMap<Block> blockBySequence = new Long2ObjectHashMap<>();
    private final Long2ObjectHashMap<DirectFrame> frameBySequence = new Long2ObjectHashMap<>();
    private long nextSequence;
    private long nextDirectSequence;
    private long bufferedBytes;

    /** {@code streamConsumer} gets the bytes of the queued frames, divided at arbitrary offsets. */
    public StripeReceiver(Consumer<byte[]> streamConsumer) {
        this.streamConsumer = streamConsumer;
    }

    /** Runs {@code delivery} after everything that was sent before this frame of the primary connection. */
    public void receiveDirectFrame(int length, Runnable delivery) {
        reserveBytes(length);
        frameBySequence.put(nextDirectSequence++, new DirectFrame(length, delivery));
        deliverInOrder();
    }

    public void receivePiece(byte[] piece) {
        PieceHeader header = PieceHeader.decodeHeader(piece);
        if (header.blockLength() == 0) {
            if (header.sequence() < Math.max(nextSequence, nextDirectSequence)) {
                throw new DecodingException("sequence=" + header.sequence() + " is already used");
            }
            nextDirectSequence = header.sequence();
        } else if (header.sequence() >= nextSequence) {
            Block block = blockBySequence.get(header.sequence());
            if (block == null) {
                reserveBytes(header.blockLength());
                block = new Block(header);
                blockBySequence.put(header.sequence(), block);
            }
            block.addPiece(header, piece);
            deliverInOrder();
        }
    }

    private void reserveBytes(int length) {
        bufferedBytes += length;
        if (bufferedBytes > MAX_BUFFERED_BYTES) {
            throw new DecodingException("bufferedBytes=" + bufferedBytes + " wait for sequence=" + nextSequence);
        }
    }

    private void deliverInOrder() {
        while (true) {
            DirectFrame frame = frameBySequence.remove(nextSequence);
            Block block = blockBySequence.get(nextSequence);
            if (frame != null) {
                nextSequence++;
                bufferedBytes -= frame.length();
                frame.delivery().run();
            } else if (block != null && block.isComplete()) {
                blockBySequence.remove(nextSequence++);
                byte[] content = block.decodeContent();
                bufferedBytes -= content.length;
                streamConsumer.accept(content);
            } else {
                return;
            }
        }
    }
}
