package wold.gateway.api;

import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Finds the tables of a request whose validation has ended before they were resolved. */
final class NamedTables {
    private static final Set<String> NAME_MEMBERS = Set.of("TableName", "ResourceArn", "StreamArn");

    /** Other members can hold attributes of items. */
    private static final Set<String> ACTION_MEMBERS =
            Set.of("TransactItems", "Get", "Put", "Update", "Delete", "ConditionCheck");

    private NamedTables() {}

    /** Passes each name or ARN that precedes the first syntax error. */
    static void findNames(byte[] body, int length, Consumer<String> onName) {
        try (JsonParser parser = JsonMapper.shared().createParser(body, 0, length)) {
            for (JsonToken token; (token = parser.nextToken()) != null; ) {
                if (token != JsonToken.PROPERTY_NAME || ACTION_MEMBERS.contains(parser.currentName())) {
                    continue;
                }
                String member = parser.currentName();
                JsonToken value = parser.nextToken();
                if (value == JsonToken.VALUE_STRING && NAME_MEMBERS.contains(member)) {
                    onName.accept(parser.getString().replaceFirst("/stream/[^/]*$", ""));
                } else if (value == JsonToken.START_OBJECT && member.equals("RequestItems")) {
                    for (String name; (name = parser.nextName()) != null; parser.skipChildren()) {
                        onName.accept(name);
                        parser.nextToken();
                    }
                } else {
                    parser.skipChildren();
                }
            }
        } catch (JacksonException _) {
            // The request gets its own error.
        }
    }
}
