package wold.node.admin;

import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.http.Response;
import wold.metadata.ClusterMap;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.placement.Membership;

/** {@code FinalizeUpgrade}, which {@code wold cluster finalize} sends. */
record FinalizeUpgradeOperation(Membership membership, Requester requester)
        implements GatewayExtensions.AdminOperation {
    @Override
    public void execute(byte[] body, Consumer<Response> callback) {
        int version;
        try {
            version = OperatorApi.MAPPER.readTree(body).path("Version").intValue();
        } catch (JacksonException _) {
            callback.accept(ApiError.VALIDATION.toResponse("Expected a JSON object with the integer Version"));
            return;
        }
        membership.sendCommand(requester, new MapCommand.FinalizeUpgrade(version), status -> {
            ClusterMap map = membership.getMap();
            callback.accept(
                    status == MapStatus.PROTECTED
                            ? ApiError.VALIDATION.toResponse(
                                    "These nodes have not reported a release that supports cluster version " + version
                                            + ": "
                                            + String.join(", ", map.versions().listOlderNodes(map.topology(), version)))
                            : OperatorApi.createResponse(status));
        });
    }
}
