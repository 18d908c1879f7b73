package wold.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class RepliesTest {
    private static final List<String> KEYS = Stream.of("a/0", "a/1", "b/0", "b/1", "c/0", "c/1")
            .sorted(KeySpace::compareKeys)
            .toList();

    @Test
    void scanPageWithASyntheticEndKeyCoversOnlyTheKeysBeforeIt() {
        String endKey =
                "{\"pk\": {\"S\": \"%s\"}, \"sk\": {\"S\": \"high\"}}".formatted(KeySpace.getPartition(KEYS.get(2)));

        assertThat(listCoveredKeys("{\"Items\": [], \"LastEvaluatedKey\": " + endKey + "}"))
                .isEqualTo(KEYS.subList(0, 4));
    }

    @Test
    void lastScanPageCoversAllKeys() {
        assertThat(listCoveredKeys("{\"Items\": []}")).isEqualTo(KEYS);
    }

    private static List<String> listCoveredKeys(String body) {
        return List.copyOf(
                Replies.decodeScanPage(JsonMapper.shared().readTree(body), KEYS).keySet());
    }
}
