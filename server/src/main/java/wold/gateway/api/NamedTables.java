package wold.gateway.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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

    /** The tables of a batch or transaction at twice its limit. Each name costs a search of the deleted tables. */
    private static final int MAX_NAME_COUNT = 200;

    /** An ARN's limit. */
    private static final int MAX_NAME_LENGTH = 1024;

    private NamedTables() {}

    /** Returns the first names and ARNs that precede any syntax error. */
    static List<String> findNames(byte[] body, int length) {
        List<String> names = new ArrayList<>();
        try (JsonParser parser = JsonMapper.shared().createParser(body, 0, length)) {
            for (JsonToken token; names.size() < MAX_NAME_COUNT && (token = parser.nextToken()) != null; ) {
                if (token != JsonToken.PROPERTY_NAME || ACTION_MEMBERS.contains(parser.currentName())) {
                    continue;
                }
                String member = parser.currentName();
                JsonToken value = parser.nextToken();
                if (value == JsonToken.VALUE_STRING && NAME_MEMBERS.contains(member)) {
                    names.add(parser.getString());
                } else if (value == JsonToken.START_OBJECT && member.equals("RequestItems")) {
                    for (String name;
                            names.size() < MAX_NAME_COUNT && (name = parser.nextName()) != null;
                            parser.skipChildren()) {
                        names.add(name);
                        parser.nextToken();
                    }
                } else {
                    parser.skipChildren();
                }
            }
        } catch (JacksonException _) {
            // The request gets its own error.
        }
        return names.stream()
                .filter(name -> name.length() <= MAX_NAME_LENGTH)
                .map(name -> name.replaceFirst("/stream/[^/]*$", ""))
                .toList();
    }
}
