package wold.metadata;

/** A change of the cluster map. It runs again on a newer map whenever another writer was faster. */
public interface MapChange {
    /** Returns {@code map} itself, not a copy, if there is nothing to write. */
    Outcome applyTo(ClusterMap map);

    /** The changed map, and the status that the caller gets once that map has committed. {@code recordsCall} excludes the call's other attempts. */
    record Outcome(ClusterMap map, MapStatus status, boolean recordsCall) {
        public Outcome(ClusterMap map, MapStatus status) {
            this(map, status, true);
        }

        public static Outcome accept(ClusterMap map) {
            return new Outcome(map, MapStatus.OK);
        }

        /** Accepts {@code grownMap} unless its encoding exceeds {@code maxBytes} without the placement, which moves enlarge, or its tags exceed the {@link TagBudget}. */
        public static Outcome acceptIfSmallerThan(int maxBytes, ClusterMap map, ClusterMap grownMap) {
            ClusterMap fittedMap = TagBudget.fitTags(grownMap);
            return fittedMap == null || ClusterMapCodec.measureWithoutReplicas(fittedMap) > maxBytes
                    ? new Outcome(map, MapStatus.LIMIT_EXCEEDED)
                    : accept(fittedMap);
        }
    }
}
