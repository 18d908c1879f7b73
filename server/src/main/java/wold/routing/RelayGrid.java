package wold.routing;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The relays of one site in rows and columns, as one node sees them. A message moves along a row into the column of the
 * destination's relay, and then along that column. A few relays form a single column.
 */
final class RelayGrid {
    private static final int CANDIDATE_COUNT = 3;
    /** A relay with more links than this gains more from the fewer links of a grid than the grid's hop costs. */
    private static final int MAX_LINKS_WITHOUT_GRID = 20;

    private final int[] relayIds;
    private final int columnCount;
    /** Negative unless this node is a relay. */
    private final int ownIndex;

    RelayGrid(int[] relayIds, int siteNodeCount, int ownId) {
        this.relayIds = relayIds;
        columnCount = relayIds.length + siteNodeCount / relayIds.length > MAX_LINKS_WITHOUT_GRID
                ? (int) Math.round(Math.sqrt(relayIds.length))
                : 1;
        ownIndex = Arrays.stream(relayIds).boxed().toList().indexOf(ownId);
    }

    /**
     * Returns the next hops towards a node of the relay {@code relayIndex}, in order of preference. They are all in
     * that relay's column. The substitutes vary with {@code nodeIndex}, so that no one relay inherits another's load.
     */
    int[] selectCandidates(int relayIndex, int nodeIndex) {
        int column = relayIndex % columnCount;
        int rowCount = Math.ceilDiv(relayIds.length - column, columnCount);
        boolean entersColumn = ownIndex >= 0 && ownIndex % columnCount != column;
        int firstRow = (entersColumn ? ownIndex : relayIndex) / columnCount;
        int skippedRowCount = entersColumn ? 0 : nodeIndex;
        return IntStream.range(0, Math.min(CANDIDATE_COUNT, rowCount))
                .map(rank -> rank == 0 ? firstRow : firstRow + 1 + (skippedRowCount + rank - 1) % (rowCount - 1))
                .map(row -> relayIds[row % rowCount * columnCount + column])
                .toArray();
    }
}
