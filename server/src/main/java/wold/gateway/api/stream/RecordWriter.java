package wold.gateway.api.stream;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.json.Json;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.StreamDefinition;
import wold.item.StreamView;
import wold.transaction.changelog.ChangeRecord;

/** Writes the records of one shard in DynamoDB's JSON form. */
final class RecordWriter {
    private final JsonGenerator json;
    private final KeySchema schema;
    private final StreamView view;
    private final String region;
    private final String eventIdPrefix;

    RecordWriter(JsonGenerator json, StreamDefinition stream, int shard, String region) {
        this.json = json;
        this.region = region;
        schema = new KeySchema(stream.table());
        view = stream.view();
        eventIdPrefix = stream.id() + "-" + shard + "-";
    }

    void writeRecord(ChangeRecord record) {
        boolean isExpiry = record.kind() == ChangeRecord.Kind.EXPIRE;
        byte[] keys = schema.decodeKey(record.key());
        ChangeRecord.Origin origin = record.origin();
        json.writeStartObject()
                .writeStringProperty(
                        "eventID",
                        eventIdPrefix + record.position().timestamp() + "-"
                                + record.position().ordinal())
                .writeStringProperty(
                        "eventName", isExpiry ? "REMOVE" : record.kind().name())
                .writeStringProperty("eventVersion", "1.1")
                .writeStringProperty("eventSource", "aws:dynamodb")
                .writeStringProperty("awsRegion", region)
                .writeObjectPropertyStart("dynamodb")
                .writeNumberProperty("ApproximateCreationDateTime", origin.wallMillis() / 1000)
                .writeStringProperty("SequenceNumber", StreamNames.formatSequenceNumber(record.position()))
                .writeNumberProperty(
                        "SizeBytes", getSize(keys) + getSize(record.oldImage()) + getSize(record.newImage()))
                .writeStringProperty("StreamViewType", view.name());
        Json.writeItemMember(json, "Keys", keys);
        Json.writeItemMember(json, "OldImage", record.oldImage());
        Json.writeItemMember(json, "NewImage", record.newImage());
        json.writeEndObject()
                .writeObjectPropertyStart("transaction")
                .writeStringProperty("Id", formatId(origin))
                .writeStringProperty("CommitTimestamp", Long.toString(origin.commitTimestamp()))
                .writeNumberProperty("RecordCount", origin.recordCount())
                .writeEndObject();
        if (isExpiry) {
            json.writeObjectPropertyStart("userIdentity")
                    .writeStringProperty("Type", "Service")
                    .writeStringProperty("PrincipalId", "dynamodb.amazonaws.com")
                    .writeEndObject();
        }
        json.writeEndObject();
    }

    /** The map may no longer have the record's table, so the key of a deleted item stays encoded. */
    void writeArchiveRecord(ChangeRecord record) {
        json.writeStartObject()
                .writeObjectPropertyStart("transaction")
                .writeStringProperty("Id", formatId(record.origin()))
                .writeStringProperty(
                        "CommitTimestamp", Long.toString(record.origin().commitTimestamp()))
                .writeEndObject()
                .writeObjectPropertyStart("dynamodb")
                .writeStringProperty("SequenceNumber", StreamNames.formatSequenceNumber(record.position()))
                .writeEndObject()
                .writeNumberProperty("TableNumber", KeyLayout.getTableId(record.key()))
                .writeNumberProperty("Millis", record.origin().wallMillis());
        Json.writeItemMember(json, "Item", record.newImage());
        if (record.newImage() == null) {
            json.writeBinaryProperty("DeletedKey", record.key());
        }
        json.writeEndObject();
    }

    private static String formatId(ChangeRecord.Origin origin) {
        return origin.id().shard() + "-" + origin.id().term() + "-"
                + origin.id().index();
    }

    private static int getSize(byte @Nullable [] item) {
        return item == null ? 0 : Items.getSize(item);
    }
}
