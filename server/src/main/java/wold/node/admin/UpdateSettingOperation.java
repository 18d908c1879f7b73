package wold.node.admin;

import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.http.Response;
import wold.metadata.ClusterSettings;
import wold.metadata.MapCommand;
import wold.metadata.Requester;
import wold.placement.Membership;

/** {@code UpdateSetting}, which {@code wold setting set} sends. */
record UpdateSettingOperation(Membership membership, Requester requester) implements GatewayExtensions.AdminOperation {
    @Override
    public void execute(byte[] body, Consumer<Response> callback) {
        ClusterSettings change;
        try {
            JsonNode request = OperatorApi.MAPPER.readTree(body);
            change = new ClusterSettings(Map.of(
                    request.path("Name").asString(""), request.path("Value").intValue()));
            change.checkValues();
        } catch (JacksonException _) {
            callback.accept(ApiError.VALIDATION.toResponse(
                    "Expected a JSON object with the string Name and the integer Value"));
            return;
        } catch (IllegalArgumentException exception) {
            callback.accept(ApiError.VALIDATION.toResponse(String.valueOf(exception.getMessage())));
            return;
        }
        membership.sendCommand(
                requester,
                new MapCommand.UpdateSettings(change),
                status -> callback.accept(OperatorApi.createResponse(status)));
    }
}
