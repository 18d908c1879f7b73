package wold.tools.trace;

/** The consecutive parts of a transaction's time, in their order. */
enum Stage {
    GATEWAY("gateway"),
    RESENDS("resends"),
    HOPS("hops"),
    QUEUE("queue"),
    EARLIER_VOTES("earlier votes"),
    VOTE_HOPS("vote hops"),
    VOTE("vote"),
    SYNC("sync"),
    REPLICATION("replication"),
    REPLY("reply"),
    /** Time at a node whose span is missing, with the hops to it. */
    UNRECORDED("unrecorded");

    final String label;

    Stage(String label) {
        this.label = label;
    }
}
