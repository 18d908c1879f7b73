package wold.gateway.api.table;

import static wold.metadata.TableUpdate.Tags.MAX_TAG_COUNT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.ApiError;
import wold.gateway.api.Call;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.gateway.json.Violations;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.metadata.TableUpdate;

/** TagResource, UntagResource and ListTagsOfResource. */
public final class TagRequests {
    private static final int MAX_KEY_CHARS = 128;
    private static final int MAX_VALUE_CHARS = 256;
    private static final Pattern TAG_TEXT = Pattern.compile("[\\p{L}\\p{Z}\\p{N}_.:/=+\\-@]*");
    private static final String RESERVED_PREFIX = "aws:";
    private static final String TOO_MANY_TAGS = "Number of Tags exceed the current limit for the provided ResourceArn";

    /** A request's table, and the value of its only other member. */
    private record Body<T>(String tableName, @Nullable T value) {}

    private TagRequests() {}

    public static Runnable prepareTag(Call call) {
        Body<Map<String, String>> body = readBody(call, "Tags", TagRequests::readTags);
        Map<String, String> addedTags = Parameters.require(body.value(), "Tags");
        if (addedTags.isEmpty()) {
            throw new ValidationException("Tags must have at least one element");
        }
        return () -> TableRequests.updateTable(
                call,
                new TableTarget(body.tableName(), null),
                new TableUpdate.Tags(addedTags, List.of()),
                table -> call.sendResponse(
                        table.options().tags().keySet().containsAll(addedTags.keySet())
                                ? Response.EMPTY_JSON
                                : ApiError.VALIDATION.toResponse(TOO_MANY_TAGS)));
    }

    public static Runnable prepareUntag(Call call) {
        Body<List<String>> body =
                readBody(call, "TagKeys", json -> Parameters.readList(json, MAX_TAG_COUNT, TagRequests::readKey));
        List<String> keys = Parameters.require(body.value(), "TagKeys");
        return () -> TableRequests.updateTable(
                call,
                new TableTarget(body.tableName(), null),
                new TableUpdate.Tags(Map.of(), keys),
                _ -> call.sendResponse(Response.EMPTY_JSON));
    }

    public static Runnable prepareList(Call call) {
        Body<String> body = readBody(call, "NextToken", JsonReader::readString);
        if (body.value() != null) {
            throw new ValidationException("Invalid NextToken: the first response has all tags");
        }
        return () -> TableRequests.readTable(
                call, body.tableName(), table -> call.respondWithObject(json -> writeTags(json, table)));
    }

    private static <T> Body<T> readBody(Call call, String memberName, Function<JsonReader, T> memberReader) {
        JsonReader json = call.getJson();
        String arn = null;
        T value = null;
        for (String name; (name = json.nextMember()) != null; ) {
            if (name.equals("ResourceArn")) {
                arn = json.readString();
            } else if (name.equals(memberName)) {
                value = memberReader.apply(json);
            } else {
                throw json.createUnsupportedError();
            }
        }
        if (!Parameters.require(arn, "ResourceArn").startsWith("arn:")) {
            throw new ValidationException(
                    "Invalid TableArn: ResourceArn must be the TableArn of DescribeTable, got " + arn);
        }
        return new Body<>(call.getContext().tables().resolveName(arn), value);
    }

    /** Reads a list of tags, whose keys must differ. */
    static Map<String, String> readTags(JsonReader json) {
        Map<String, String> tags = new HashMap<>();
        json.beginArray();
        while (json.nextElement()) {
            json.beginObject();
            String key = null;
            String value = null;
            for (String name; (name = json.nextMember()) != null; ) {
                switch (name) {
                    case "Key" -> key = readKey(json);
                    case "Value" -> value = readText(json, "Tags.Value", 0, MAX_VALUE_CHARS);
                    default -> throw json.createUnsupportedError();
                }
            }
            if (tags.put(Parameters.require(key, "Tags.Key"), Parameters.require(value, "Tags.Value")) != null) {
                throw new ValidationException("Duplicate Tag Keys provided as input: Duplicate Tag Key found " + key);
            }
            if (tags.size() > MAX_TAG_COUNT) {
                throw new ValidationException(TOO_MANY_TAGS);
            }
        }
        return tags;
    }

    private static String readKey(JsonReader json) {
        String key = readText(json, "Tags.Key", 1, MAX_KEY_CHARS);
        if (key.regionMatches(true, 0, RESERVED_PREFIX, 0, RESERVED_PREFIX.length())) {
            throw new ValidationException("Tag Key cannot be prefixed with " + RESERVED_PREFIX + ", Key: " + key);
        }
        return key;
    }

    private static String readText(JsonReader json, String memberName, int minChars, int maxChars) {
        String text = json.readString();
        int length = text.codePointCount(0, text.length());
        if (length < minChars || length > maxChars) {
            throw Violations.createError(
                    memberName, text, Violations.formatLengthConstraint(length, minChars, maxChars));
        }
        if (!TAG_TEXT.matcher(text).matches()) {
            throw Violations.createError(memberName, text, "satisfy regular expression pattern: " + TAG_TEXT);
        }
        return text;
    }

    static void writeTags(JsonGenerator json, TableDefinition table) {
        json.writeArrayPropertyStart("Tags");
        table.options()
                .tags()
                .forEach((key, value) -> json.writeStartObject()
                        .writeStringProperty("Key", key)
                        .writeStringProperty("Value", value)
                        .writeEndObject());
        json.writeEndArray();
    }
}
