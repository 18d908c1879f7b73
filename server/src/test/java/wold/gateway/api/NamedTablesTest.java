package wold.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.gateway.json.JsonReader;

class NamedTablesTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"{\"RequestItems\":{|\"accounts\":1,", "{|\"TableName\":\"accounts\","})
    void boundsTheNamesOfAnInvalidRequest(String prefix, String member) {
        byte[] body = (prefix + member.repeat(10_000)).getBytes(UTF_8);

        assertThat(NamedTables.findNames(new JsonReader(), body, body.length))
                .hasSize(200)
                .containsOnly("accounts");
    }
}
