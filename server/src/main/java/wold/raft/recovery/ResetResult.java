package wold.raft.recovery;

/** What a node has done with a {@link ResetOrder}. Every value after {@link #PENDING} is a refusal. */
public enum ResetResult {
    APPLIED("the order's effect is durable"),
    PENDING("the order must be repeated"),
    KEY_REVOKED("the access key of the order has been revoked"),
    MEMBER_UNREACHABLE("a member that may hold commits does not answer"),
    MAJORITY_INTACT("a majority of its voters has intact disks"),
    SOURCE_BEHIND("another member has a longer log than SourceId"),
    GENERATION_USED("a member has already reached Generation"),
    SOURCE_NOT_RESET("SourceId has not applied the order"),
    DONOR_CHANGED("the replica that had its rows has changed since the plan; run the command again");

    private final String description;

    ResetResult(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }

    public boolean isRefusal() {
        return this != APPLIED && this != PENDING;
    }
}
