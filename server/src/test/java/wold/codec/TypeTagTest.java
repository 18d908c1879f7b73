package wold.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each line of {@code type-tags.txt} has an enum whose ordinals are sent or stored, and its released constants. */
class TypeTagTest {
    @Test
    void encodedEnumsKeepTheirReleasedOrdinals() throws IOException, ClassNotFoundException {
        List<String> lines = Files.readAllLines(Path.of("src/test/resources/type-tags.txt"));
        assertThat(lines).isNotEmpty();
        for (String line : lines) {
            String[] words = line.split(" ", -1);
            assertThat(Stream.of(Class.forName(words[0]).getEnumConstants())
                            .map(constant -> ((Enum<?>) constant).name()))
                    .as("append new constants to " + words[0])
                    .startsWith(Arrays.copyOfRange(words, 1, words.length));
        }
    }
}
