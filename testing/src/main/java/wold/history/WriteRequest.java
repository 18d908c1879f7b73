package wold.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One payload of a transaction or plain write, which a client may send several times.
 *
 * @param id unique in the history; requests with equal tokens and different ids are different payloads
 * @param token null for a plain write without a request id, which is sent once
 * @param mutations on distinct keys
 */
public record WriteRequest(long id, @Nullable String token, List<Mutation> mutations) {}
