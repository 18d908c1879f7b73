package wold.tools.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.junit.jupiter.api.Test;

class FailStopOutputStreamTest {
    @Test
    void repeatsNoBytesOfAPartialWrite() throws IOException {
        var text = new StringBuilder();
        var brieflyFullFile = new OutputStream() {
            private int byteCount;

            @Override
            public void write(int value) throws IOException {
                if (++byteCount == 9) {
                    throw new IOException("No space left on device");
                }
                text.append((char) value);
            }
        };
        var output = new BufferedOutputStream(new FailStopOutputStream(brieflyFullFile));
        output.write("first\nsecond\n".getBytes(UTF_8));

        assertThatIOException().isThrownBy(output::flush).withMessage("No space left on device");
        assertThatIOException().isThrownBy(output::flush);
        assertThat(text).hasToString("first\nse");
    }
}
