package wold.tools.command;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Refuses every write after a failed one. That may have been partial, and a buffer above this stream would repeat all its bytes. */
final class FailStopOutputStream extends FilterOutputStream {
    private boolean hasFailed;

    FailStopOutputStream(OutputStream target) {
        super(target);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
        if (hasFailed) {
            throw new IOException("an earlier write has failed");
        }
        try {
            out.write(bytes, offset, length);
        } catch (IOException exception) {
            hasFailed = true;
            throw exception;
        }
    }
}
