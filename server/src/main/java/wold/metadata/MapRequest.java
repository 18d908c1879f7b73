package wold.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command on its way to the metadata group's leader.
 *
 * @param id random, and equal for all transmissions
 * @param requester null for the cluster's own commands, which are idempotent
 * @param sectionHashes of the sender's map, whose sections the reply omits
 */
public record MapRequest(long id, @Nullable Requester requester, MapCommand command, List<Long> sectionHashes) {}
