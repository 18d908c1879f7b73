package wold.transport;

import wold.runtime.Outbox;

/** Divides an inbound frame among the loops, so that only one of them reads past the messages of the others. */
final class FrameSplitter {
    /** {@code priorityLoopMask} has a bit for each loop that gets a message of {@link Outbox#PRIORITY_TYPE}. */
    record Parts(byte[][] frameByLoop, long priorityLoopMask) {
        boolean hasPriority(int loopIndex) {
            return (priorityLoopMask >>> loopIndex & 1) != 0;
        }
    }

    private FrameSplitter() {}

    /**
     * Returns a frame or null for each loop. The loop with the most bytes gets {@code frame} itself, and the others a
     * copy of their messages. Throws {@code DecodingException} if a message is truncated.
     */
    static Parts splitFrame(byte[] frame, int loopCount) {
        long priorityLoopMask = 0;
        int[] lengthByLoop = new int[loopCount];
        for (FrameCursor cursor = new FrameCursor(frame); cursor.advanceMessage(); ) {
            lengthByLoop[cursor.getAddress() % loopCount] += cursor.getMessageLength();
            if (cursor.getType() == Outbox.PRIORITY_TYPE) {
                priorityLoopMask |= 1L << (cursor.getAddress() % loopCount);
            }
        }
        int largestIndex = 0;
        for (int loopIndex = 1; loopIndex < loopCount; loopIndex++) {
            if (lengthByLoop[loopIndex] > lengthByLoop[largestIndex]) {
                largestIndex = loopIndex;
            }
        }
        byte[][] frames = new byte[loopCount][];
        if (lengthByLoop[largestIndex] < frame.length) {
            for (FrameCursor cursor = new FrameCursor(frame); cursor.advanceMessage(); ) {
                int loopIndex = cursor.getAddress() % loopCount;
                if (loopIndex != largestIndex) {
                    if (frames[loopIndex] == null) {
                        frames[loopIndex] = new byte[lengthByLoop[loopIndex]];
                        lengthByLoop[loopIndex] = 0;
                    }
                    int length = cursor.getMessageLength();
                    System.arraycopy(
                            frame, cursor.getMessageOffset(), frames[loopIndex], lengthByLoop[loopIndex], length);
                    lengthByLoop[loopIndex] += length;
                }
            }
        }
        frames[largestIndex] = frame;
        return new Parts(frames, priorityLoopMask);
    }
}
