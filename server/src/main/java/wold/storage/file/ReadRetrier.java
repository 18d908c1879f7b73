package wold.storage.file;

import java.io.IOException;
import wold.runtime.StorageException;
import wold.runtime.StorageException.Kind;
import wold.storage.file.FileDisk.FileOperation;

/**
 * Distinguishes a bad block, which is damage, from an outage of the device, after which the data is intact.
 *
 * @param probeDevice fails unless the device can write, sync and read another file
 * @param waitForRetry blocks between two attempts
 */
record ReadRetrier(FileOperation<?> probeDevice, Runnable waitForRetry) {
    static final int MAX_ATTEMPT_COUNT = 30;

    /** Repeats {@code read}, which has thrown {@code firstFailure}, and returns once it succeeds. */
    void retryRead(String description, IOException firstFailure, FileOperation<?> read) {
        IOException failure = firstFailure;
        for (int attemptCount = 1; ; attemptCount++) {
            String message = "cannot read " + description + ": " + failure;
            if (FileDisk.classifyFailure(failure) != Kind.DEVICE_ERROR) {
                throw new StorageException(Kind.FAILED, message, failure);
            }
            try {
                probeDevice.run();
            } catch (IOException e) {
                // A device that reports a lack of space is working.
                if (FileDisk.classifyFailure(e) != Kind.FULL) {
                    throw new StorageException(Kind.DEVICE_ERROR, message + "; other files fail too", e);
                }
            }
            if (attemptCount == MAX_ATTEMPT_COUNT) {
                throw new StorageException(Kind.CORRUPT, message, failure);
            }
            waitForRetry.run();
            try {
                read.run();
                return;
            } catch (IOException e) {
                failure = e;
            }
        }
    }
}
