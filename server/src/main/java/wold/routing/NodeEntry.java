package wold.routing;

/** A node as the cluster map lists it. */
public record NodeEntry(Member member, State state) {
    public int getId() {
        return member.id();
    }

    public String getSite() {
        return member.site();
    }

    public NodeEntry withState(State newState) {
        return new NodeEntry(member, newState);
    }

    /** ACTIVE and DEAD alternate; either leads to DRAINING, and that to REMOVED. The ordinals are stored. */
    public enum State {
        ACTIVE,
        /** Silent for the replacement delay. Its replicas move to other nodes of its site. */
        DEAD,
        /** Its removal was requested, and it still holds replicas. */
        DRAINING,
        /** Holds no replica. The entry remains so that peers refuse the node and its id is not reused. */
        REMOVED
    }
}
