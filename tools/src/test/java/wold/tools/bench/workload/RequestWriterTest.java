package wold.tools.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.item.ConflictMode;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.TableDefinition;

class RequestWriterTest {
    @ParameterizedTest
    @CsvSource({"STRING,false", "NUMBER,false", "BINARY,false", "STRING,true"})
    void predictsTheHashThatNodesGiveAKey(KeyType keyType, boolean singleTable) {
        var writer = new RequestWriter(new Dataset("", 1000, 1000, singleTable, keyType, 0, 0));
        JsonNode value = JsonMapper.shared()
                .readTree(writer.writeKey(Dataset.Entity.ACCOUNT, 731))
                .findValue(keyType.getAttributeType());
        Object id = switch (keyType) {
            case STRING -> value.asString();
            case NUMBER -> value.asLong();
            case BINARY -> value.binaryValue();
        };
        var attribute =
                new TableDefinition.KeyAttribute("id", TableDefinition.KeyType.valueOf(keyType.getAttributeType()));
        byte[] key = new KeySchema(
                        new TableDefinition(2, "table", attribute, null, 0, false, null, false, ConflictMode.EXCLUSIVE))
                .encodeKey(Items.encode(Map.of("id", id)));
        assertThat(writer.hashPartitionKey(Dataset.Entity.ACCOUNT, 731)).isEqualTo((int) KeyLayout.getPrefix(key));
    }
}
