package wold.node.monitoring;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The compressed form in which reports carry histograms. */
public final class Histograms {
    private Histograms() {}

    static byte[] encodeHistogram(Histogram histogram) {
        byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
        return Arrays.copyOf(bytes, histogram.encodeIntoCompressedByteBuffer(ByteBuffer.wrap(bytes)));
    }

    /** The result grows when larger values are added to it. */
    public static Histogram decodeHistogram(byte[] encoded) {
        try {
            Histogram histogram = Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0);
            histogram.setAutoResize(true);
            return histogram;
        } catch (DataFormatException exception) {
            throw new IllegalArgumentException("a report has an invalid histogram", exception);
        }
    }
}
