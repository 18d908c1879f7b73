package wold.gateway.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import wold.gateway.json.JsonReader;
import wold.gateway.json.MalformedJsonException;
import wold.item.ValidationException;

/** Finds the tables of a request whose validation has ended before they were resolved. */
final class NamedTables {
    private static final Set<String> NAME_MEMBERS = Set.of("TableName", "ResourceArn", "StreamArn");
    private static final Set<String> ACTION_MEMBERS = Set.of("Get", "Put", "Update", "Delete", "ConditionCheck");

    /** The tables of a batch or transaction at twice its limit. Each name costs a search of the deleted tables. */
    private static final int MAX_NAME_COUNT = 200;

    /** Exceeds the members and actions of such a transaction. */
    private static final int MAX_ENTRY_COUNT = 4096;

    /** An ARN's limit. */
    private static final int MAX_NAME_LENGTH = 1024;

    private final JsonReader json;
    private final byte[] body;
    private final List<String> names = new ArrayList<>();
    private int entryCount;

    private NamedTables(JsonReader json, byte[] body) {
        this.json = json;
        this.body = body;
    }

    /** Returns the first names and ARNs that precede any syntax error. {@code json} must be closed. */
    static List<String> findNames(JsonReader json, byte[] body, int length) {
        var search = new NamedTables(json, body);
        try {
            json.open(body, length);
            search.readMembers(0);
        } catch (MalformedJsonException | ValidationException _) {
            // The request gets its own error.
        } finally {
            json.close();
        }
        return search.names;
    }

    /** {@code depth} is 0 for the request, 1 for an element of TransactItems, and 2 for its action. */
    private void readMembers(int depth) {
        for (String member; acceptEntry() && (member = json.nextMember()) != null; ) {
            if (NAME_MEMBERS.contains(member) && startsWith('"')) {
                addName(json.readString());
            } else if (depth == 0 && member.equals("RequestItems") && startsWith('{')) {
                json.beginObject();
                for (String name; acceptEntry() && (name = json.nextMember()) != null; skipValue()) {
                    addName(name);
                }
            } else if (depth == 0 && member.equals("TransactItems") && startsWith('[')) {
                json.beginArray();
                while (acceptEntry() && json.nextElement()) {
                    readObject(1);
                }
            } else if (depth == 1 && ACTION_MEMBERS.contains(member)) {
                readObject(2);
            } else {
                skipValue();
            }
        }
    }

    private void readObject(int depth) {
        if (startsWith('{')) {
            json.beginObject();
            readMembers(depth);
        } else {
            skipValue();
        }
    }

    private boolean acceptEntry() {
        return names.size() < MAX_NAME_COUNT && entryCount++ < MAX_ENTRY_COUNT;
    }

    private boolean startsWith(char character) {
        int offset = json.findNextToken();
        return offset < body.length && body[offset] == character;
    }

    private void skipValue() {
        json.skipValue(json.findNextToken());
    }

    private void addName(String nameOrArn) {
        if (nameOrArn.length() <= MAX_NAME_LENGTH) {
            names.add(nameOrArn.replaceFirst("/stream/[^/]*$", ""));
        }
    }
}
