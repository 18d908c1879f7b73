package wold.gateway.api.parameter;

import static wold.item.ValidationException.createForParameter;

import org.jspecify.annotations.Nullable;
import wold.gateway.json.JsonReader;
import wold.item.Value;
import wold.item.ValueType;

/** The change of one attribute in AttributeUpdates. Without a {@code value} it removes the attribute. */
record LegacyUpdate(Action action, @Nullable Value value) {
    enum Action {
        ADD,
        PUT,
        DELETE
    }

    LegacyUpdate {
        if (value == null && action != Action.DELETE) {
            throw createForParameter("Only DELETE action is allowed when no attribute value is specified");
        }
        if (value != null && !value.getType().isSet()) {
            ValueType type = value.getType();
            if (action == Action.DELETE) {
                throw createForParameter("DELETE action with value is not supported for the type " + type);
            }
            if (action == Action.ADD && type != ValueType.N && type != ValueType.L) {
                throw createForParameter("ADD action is not supported for the type " + type);
            }
        }
    }

    static LegacyUpdate readUpdate(JsonReader json) {
        json.beginObject();
        Action action = Action.PUT;
        Value value = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "Action" -> action = json.readEnum(Action.values());
                case "Value" -> value = json.readAttributeValue();
                default -> throw json.createUnsupportedError();
            }
        }
        return new LegacyUpdate(action, value);
    }
}
