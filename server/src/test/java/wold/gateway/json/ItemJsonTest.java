package wold.gateway.json;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import wold.item.Items;

final class ItemJsonTest {
    private static final JsonMapper MAPPER = JsonMapper.shared();
    private static final String TEXT = "plain prefix"
            + IntStream.concat(IntStream.range(0, 300), IntStream.of(0x2028, 0x1F600, '"'))
                    .mapToObj(Character::toString)
                    .collect(joining());

    /** The largest count exceeds the size of a document that is written in one pass. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 2000})
    void writesWhatJacksonParsesAsTheOriginalItems(int itemCount) {
        Map<String, Object> attributes = Map.of(
                TEXT,
                Map.of("S", TEXT),
                "list",
                Map.of(
                        "L",
                        List.of(
                                Map.of("BOOL", false),
                                Map.of("BOOL", true),
                                Map.of("NULL", true),
                                Map.of("L", List.of()),
                                Map.of("M", Map.of()))),
                "map",
                Map.of(
                        "M",
                        Map.of(
                                "number",
                                Map.of("N", "-1.5"),
                                "empty",
                                Map.of("B", ""),
                                "binary",
                                Map.of("B", "AQID/w=="))),
                "strings",
                Map.of("SS", List.of("", TEXT)),
                "numbers",
                Map.of("NS", List.of("1", "2")),
                "binaries",
                Map.of("BS", List.of("AQ==", "Ag==")));
        byte[] text = MAPPER.writeValueAsBytes(attributes);
        var reader = new JsonReader();
        reader.open(text, text.length);
        byte[] item = reader.readAttributes();

        JsonDocument chunks = Json.writeObject(json -> {
            json.writeArrayPropertyStart("Items");
            IntStream.range(0, itemCount).forEach(_ -> Json.writeItem(json, item));
            Json.writeItemMember(json.writeEndArray(), "Item", item);
        });
        var output = new ByteArrayOutputStream();
        chunks.forEach(output::writeBytes);
        byte[] document = output.toByteArray();

        var expected = MAPPER.readTree(text);
        assertThat(MAPPER.readTree(document).get("Items").values())
                .hasSize(itemCount)
                .containsOnly(expected);
        assertThat(MAPPER.readTree(document).get("Item")).isEqualTo(expected);
        assertThat(MAPPER.readTree(Json.formatItem(item))).isEqualTo(expected);
    }

    @Test
    void writesStringsAndBinariesThatSpanChunks() {
        byte[] binary = new byte[100_001];
        new Random(1).nextBytes(binary);
        String text = TEXT.repeat(1000);
        byte[] item = Items.encode(Map.of("b", binary, "s", text));
        var output = new ByteArrayOutputStream();

        Json.writeObject(json -> Json.writeItemMember(json, "Item", item)).forEach(output::writeBytes);

        var document = MAPPER.readTree(output.toByteArray());
        assertThat(document.at("/Item/b/B").asString())
                .isEqualTo(Base64.getEncoder().encodeToString(binary));
        assertThat(document.at("/Item/s/S").asString()).isEqualTo(text);
    }
}
