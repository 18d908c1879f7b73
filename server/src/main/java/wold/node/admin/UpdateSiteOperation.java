package wold.node.admin;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import wold.gateway.GatewayExtensions;
import wold.gateway.api.ApiError;
import wold.gateway.http.Response;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.placement.Membership;
import wold.routing.Site;

/** {@code UpdateSite}: changes a site's leader priority or capacity in the cluster map. */
record UpdateSiteOperation(Membership membership, Requester requester) implements GatewayExtensions.AdminOperation {
    private static final ObjectReader READER = OperatorApi.MAPPER
            .readerFor(Request.class)
            .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT);

    private static final Response MALFORMED = ApiError.VALIDATION.toResponse(
            "Expected a JSON object with the string Name, and the integer LeaderPriority or Capacity");

    private record Request(
            @Nullable String name,
            @Nullable Integer leaderPriority,
            @Nullable Integer capacity) {
        MapCommand.UpdateSite createCommand() {
            return new MapCommand.UpdateSite(Objects.requireNonNull(name), leaderPriority, capacity);
        }
    }

    @Override
    public void execute(byte[] body, Consumer<Response> callback) {
        Request request;
        try {
            request = READER.readValue(body);
        } catch (JacksonException _) {
            callback.accept(MALFORMED);
            return;
        }
        if (request == null
                || request.name() == null
                || (request.leaderPriority() == null && request.capacity() == null)) {
            callback.accept(MALFORMED);
            return;
        }
        try {
            var _ = request.createCommand().applyTo(Site.createDefault(request.name()));
        } catch (IllegalArgumentException exception) {
            callback.accept(ApiError.VALIDATION.toResponse(String.valueOf(exception.getMessage())));
            return;
        }
        membership.sendCommand(requester, request.createCommand(), status -> callback.accept(createResponse(status)));
    }

    private Response createResponse(MapStatus status) {
        return status == MapStatus.NOT_FOUND
                ? ApiError.RESOURCE_NOT_FOUND.toResponse("Name is not one of sites="
                        + membership.getMap().topology().getSites())
                : OperatorApi.createResponse(status);
    }
}
