package wold.transaction;

/** Steps from the sequential form to the parallel form. Each is enabled and measured by itself. */
final class ProtocolSteps {
    static final boolean PARALLEL_COMMIT = true;
    static final boolean SITE_REPLIES = true;
    static final boolean STORM_CONTROL = true;

    private ProtocolSteps() {}
}
