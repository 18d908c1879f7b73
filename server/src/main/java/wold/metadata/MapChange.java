package wold.metadata;

/** A change of the cluster map. It runs again on a newer map whenever another writer was faster. */
public interface MapChange {
    /** Returns {@code map} itself, not a copy, if there is nothing to write. */
    Outcome applyTo(ClusterMap map);

    /**
     * The changed map, and the status that the caller gets once that map has committed.
     *
     *  @param maxBytes the limit that the writer's {@link MapBudget} applies to the map
     */
    record Outcome(ClusterMap map, MapStatus status, int maxBytes) {
        static final int NO_LIMIT = Integer.MAX_VALUE;

        public Outcome(ClusterMap map, MapStatus status) {
            this(map, status, NO_LIMIT);
        }

        public static Outcome accept(ClusterMap map) {
            return new Outcome(map, MapStatus.OK);
        }

        /** Accepts {@code grownMap} unless its tags exceed the {@link TagBudget}, or the writer finds it too large for {@code maxBytes}. */
        public static Outcome acceptIfSmallerThan(int maxBytes, ClusterMap map, ClusterMap grownMap) {
            ClusterMap fittedMap = TagBudget.fitTags(grownMap);
            return fittedMap == null
                    ? new Outcome(map, MapStatus.LIMIT_EXCEEDED)
                    : new Outcome(fittedMap, MapStatus.OK, maxBytes);
        }
    }
}
