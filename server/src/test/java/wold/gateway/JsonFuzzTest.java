package wold.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.gateway.GatewayFixture.Reply;

/** Compares the request decoder with Jackson on seeded random input. */
class JsonFuzzTest {
    private static final List<String> FRAGMENTS = List.of(
            "{",
            "}",
            "[",
            "]",
            ",",
            ":",
            "\"",
            "\\",
            " ",
            "\n",
            "null",
            "true",
            "-",
            "0",
            "1e5",
            ".5",
            "\\u",
            "\\ud800",
            "\0",
            "\377",
            "\303\251",
            "\"L\":[",
            "{\"M\":{",
            "\"a\":1,",
            "");
    private static final Map<String, String> REQUESTS = Map.of(
            "TransactWriteItems", new String(GatewayFixture.readPurchase(), UTF_8),
            "PutItem",
                    "{'TableName':'accounts','Item':{'member_id':{'S':'m'},'a':{'L':[{'NS':['1','2']},{'M':{'b':{'BOOL':true},'c':{'NULL':true},'d':{'BS':['AA==']}}}]}}}",
            "Scan",
                    "{'TableName':'events','Limit':10,'Segment':0,'TotalSegments':2,'ConsistentRead':false,'Select':null}",
            "BatchGetItem",
                    "{'RequestItems':{'accounts':{'Keys':[{'member_id':{'S':'m'}}],'ProjectionExpression':'a[0]'}}}",
            "CreateTable",
                    "{'TableName':'new','KeySchema':[{'AttributeName':'p','KeyType':'HASH'}],'AttributeDefinitions':[{'AttributeName':'p','AttributeType':'B'}]}");

    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void acceptsMutatedRequestOnlyIfItIsJsonWithTheSameMeaning() {
        REQUESTS.forEach((operation, request) -> {
            var random = new SplittableRandom(operation.hashCode());
            int acceptedCount = 0;
            for (int round = 0; round < 10_000; round++) {
                String mutated = mutate(request.replace('\'', '"'), random);
                fixture.database.operations.clear();
                Reply reply = fixture.call(operation, mutated.getBytes(ISO_8859_1));
                assertThat(reply.response().status()).as(mutated).isIn(200, 400);
                if (reply.response().status() == 200 || !fixture.database.operations.isEmpty()) {
                    acceptedCount++;
                    assertSameOperationsAfterJackson(operation, mutated);
                }
            }
            assertThat(acceptedCount).as(operation).isPositive();
        });
    }

    private void assertSameOperationsAfterJackson(String operation, String body) {
        var operations = List.copyOf(fixture.database.operations);
        String text = new String(body.getBytes(ISO_8859_1), UTF_8);
        assertThat(text.getBytes(UTF_8)).as("valid UTF-8").isEqualTo(body.getBytes(ISO_8859_1));
        JsonNode tree = JsonMapper.shared().readTree(text);
        fixture.database.operations.clear();
        fixture.call(
                operation,
                JsonMapper.shared()
                        .writerWithDefaultPrettyPrinter()
                        .with(JsonWriteFeature.ESCAPE_NON_ASCII)
                        .writeValueAsBytes(tree));
        assertThat(fixture.database.operations)
                .as(body)
                .usingRecursiveComparison()
                .isEqualTo(operations);
    }

    private static String mutate(String request, SplittableRandom random) {
        var text = new StringBuilder(request);
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            int start = random.nextInt(text.length() + 1);
            int deletedCount = random.nextInt(20) == 0 ? random.nextInt(200) : random.nextInt(2);
            text.replace(start, start + deletedCount, FRAGMENTS.get(random.nextInt(FRAGMENTS.size())));
        }
        return text.toString();
    }

    @Test
    void storesRandomNamesAndStringsUnchanged() {
        var random = new SplittableRandom(7);
        for (int round = 0; round < 5_000; round++) {
            var item = Map.of(
                    "member_id", Map.of("S", "m"), "x" + generateString(random), Map.of("S", generateString(random)));
            var writer = JsonMapper.shared().writer();
            byte[] body = (random.nextBoolean() ? writer : writer.with(JsonWriteFeature.ESCAPE_NON_ASCII))
                    .writeValueAsBytes(Map.of("TableName", "accounts", "Item", item));
            fixture.call("PutItem", body);
            JsonNode stored = fixture.call("GetItem", "{'TableName':'accounts','Key':{'member_id':{'S':'m'}}}")
                    .getJson();
            assertThat(stored.get("Item")).isEqualTo(JsonMapper.shared().valueToTree(item));
        }
    }

    private static String generateString(SplittableRandom random) {
        var text = new StringBuilder();
        for (int count = random.nextInt(30); count > 0; count--) {
            text.appendCodePoint(
                    switch (random.nextInt(24)) {
                        case 0 -> random.nextInt(0x20);
                        case 1 -> random.nextInt(0x80, 0xD800);
                        case 2 -> random.nextInt(0x10000, 0x110000);
                        default -> random.nextInt(0x20, 0x80);
                    });
        }
        return text.toString();
    }
}
