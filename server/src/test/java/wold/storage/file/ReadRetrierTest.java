package wold.storage.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.runtime.StorageException;

class ReadRetrierTest {
    private final IOException deviceError = new IOException(Libc.describeError(5));

    @Test
    void completesAReadAfterATransientError() {
        AtomicInteger waitCount = new AtomicInteger();
        new ReadRetrier(() -> failIf(false), waitCount::incrementAndGet)
                .retryRead("path=rows-1", deviceError, () -> failIf(waitCount.get() < 5));
        assertThat(waitCount).hasValue(5);
    }

    @ParameterizedTest
    @CsvSource({"true,DEVICE_ERROR", "false,CORRUPT"})
    void reportsDamageOnlyIfOtherFilesWork(boolean isProbeFailing, StorageException.Kind expectedKind) {
        var retrier = new ReadRetrier(() -> failIf(isProbeFailing), () -> {});
        assertThatThrownBy(() -> retrier.retryRead("path=rows-1", deviceError, () -> failIf(true)))
                .isInstanceOfSatisfying(
                        StorageException.class, e -> assertThat(e.getKind()).isEqualTo(expectedKind));
    }

    private boolean failIf(boolean condition) throws IOException {
        if (condition) {
            throw deviceError;
        }
        return true;
    }
}
