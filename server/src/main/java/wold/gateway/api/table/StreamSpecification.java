package wold.gateway.api.table;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.Call;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.api.stream.StreamNames;
import wold.gateway.json.JsonReader;
import wold.item.StreamDefinition;
import wold.item.StreamView;
import wold.item.TableDefinition;
import wold.item.ValidationException;

/** The member StreamSpecification. Without a {@code view}, the stream is disabled. */
record StreamSpecification(@Nullable StreamView view, boolean hasUnusedView) {
    static StreamSpecification readFrom(JsonReader json) {
        json.beginObject();
        Boolean isEnabled = null;
        int viewOffset = -1;
        boolean hasView = false;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "StreamEnabled" -> isEnabled = json.readBoolean();
                case "StreamViewType" -> {
                    viewOffset = json.findNextToken();
                    hasView = !json.readString().isEmpty();
                }
                default -> throw json.createUnsupportedError();
            }
        }
        if ((isEnabled == null && viewOffset < 0)
                || !Parameters.require(isEnabled, "StreamSpecification.StreamEnabled")) {
            return new StreamSpecification(null, hasView);
        }
        if (viewOffset < 0) {
            throw ValidationException.createForParameter(
                    "StreamSpecification.StreamViewType is required when StreamEnabled is true");
        }
        // Terraform sends an empty view with a disabled stream, so it is validated only now.
        int endOffset = json.getPosition();
        json.setPosition(viewOffset);
        StreamView view = json.readEnum(StreamView.values());
        json.setPosition(endOffset);
        return new StreamSpecification(view, false);
    }

    void checkForNewTable() {
        if (hasUnusedView) {
            throw ValidationException.createForParameter(
                    "Table is being created with a stream disabled, UpdateViewType should not be specified");
        }
    }

    /** Writes the members of a table's description that concern its latest stream. */
    static void writeMembers(JsonGenerator json, Call call, StreamDefinition stream) {
        json.writeStringProperty("LatestStreamArn", StreamNames.formatArn(call, stream))
                .writeStringProperty("LatestStreamLabel", StreamNames.formatLabel(stream));
        if (stream.isOpen()) {
            json.writeObjectPropertyStart("StreamSpecification")
                    .writeBooleanProperty("StreamEnabled", true)
                    .writeStringProperty("StreamViewType", stream.view().name())
                    .writeEndObject();
        }
    }

    /** A stream's ARN has its table's name, which the publication of a staging table changes. */
    void checkTableName(String tableName) {
        if (view != null && TableDefinition.isStagingName(tableName)) {
            throw new ValidationException("The staging table " + tableName + " cannot have a stream");
        }
    }
}
