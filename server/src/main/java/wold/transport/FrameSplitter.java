package wold.transport;

/** Divides an inbound frame among the loops, so that only one of them reads past the messages of the others. */
final class FrameSplitter {
    private FrameSplitter() {}

    /**
     * Returns a frame or null for each loop. The loop with the most bytes gets {@code frame} itself, and the others a
     * copy of their messages. Throws {@code DecodingException} if a message is truncated.
     */
    static byte[][] splitFrame(byte[] frame, int loopCount) {
        int[] lengthByLoop = new int[loopCount];
        for (FrameCursor cursor = new FrameCursor(frame); cursor.advanceMessage(); ) {
            lengthByLoop[cursor.getAddress() % loopCount] += cursor.getMessageLength();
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
        return frames;
    }
}
