package wold.raft;

import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import wold.runtime.ScratchFile;

/** A scratch file in memory. Operations take effect at once, and {@code callbackExecutor} delays their callbacks. */
public final class FakeScratchFile implements ScratchFile {
    byte[] content = {};
    long freeDiskBytes = Long.MAX_VALUE;

    private final Executor callbackExecutor;

    public FakeScratchFile(Executor callbackExecutor) {
        this.callbackExecutor = callbackExecutor;
    }

    @Override
    public long getFreeDiskBytes() {
        return freeDiskBytes;
    }

    @Override
    public void writeBytes(long offset, byte[] bytes, Runnable onWritten) {
        content = Arrays.copyOf(content, Math.max(content.length, (int) offset + bytes.length));
        System.arraycopy(bytes, 0, content, (int) offset, bytes.length);
        callbackExecutor.execute(onWritten);
    }

    @Override
    public void readBytes(long offset, int length, Consumer<byte[]> onRead) {
        byte[] bytes = Arrays.copyOfRange(content, (int) offset, (int) offset + length);
        callbackExecutor.execute(() -> onRead.accept(bytes));
    }

    @Override
    public void deleteFile() {
        content = new byte[0];
    }
}
