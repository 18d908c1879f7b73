package wold.routing;

import java.util.regex.Pattern;

/**
 * A node as its configuration describes it.
 *
 * @param id positive, unique in the cluster and never reused
 * @param peerAddress the {@code host:port} that other nodes connect to
 * @param endpoint the URL of the client API
 * @param gatewayOnly whether the node holds no shards, and only serves clients
 */
public record Member(int id, String name, String site, String peerAddress, String endpoint, boolean gatewayOnly) {
    private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");
    private static final Pattern ADDRESS_PATTERN = Pattern.compile("\\p{Graph}{1,255}");

    public Member {
        if (id < 1) {
            throw new IllegalArgumentException("node id=" + id + " must be positive");
        }
        checkFormat("name", name, NAME_PATTERN);
        checkFormat("site", site, NAME_PATTERN);
        checkFormat("peerAddress", peerAddress, ADDRESS_PATTERN);
        checkFormat("endpoint", endpoint, ADDRESS_PATTERN);
    }

    /** Creates a node that holds shards. */
    public Member(int id, String name, String site, String peerAddress, String endpoint) {
        this(id, name, site, peerAddress, endpoint, false);
    }

    /** Returns whether {@code other} is the same node, possibly at other addresses. */
    public boolean hasSameIdentity(Member other) {
        return id == other.id && name.equals(other.name) && site.equals(other.site) && gatewayOnly == other.gatewayOnly;
    }

    private static void checkFormat(String field, String value, Pattern pattern) {
        if (!pattern.matcher(value).matches()) {
            throw new IllegalArgumentException("node " + field + "='" + value + "' must match " + pattern);
        }
    }
}
