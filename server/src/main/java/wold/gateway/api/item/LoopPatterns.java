package wold.gateway.api.item;

import java.util.List;
import java.util.stream.Stream;
import wold.codec.ByteWriter;
import wold.item.ScalarList;

/**
 * What one loop has learned about each kind of object.
 *
 * @param writesByKind by the ordinal of a {@link WriteKind}
 * @param programWriter scratch space
 */
public record LoopPatterns(
        RequestPatterns<TransactAction> actions,
        RequestPatterns<GetRequests.ItemRead> gets,
        List<RequestPatterns<WriteItemRequest.Body>> writesByKind,
        ByteWriter programWriter) {
    /** No value starts earlier than in <code>{"Key":{"k":{"S":"</code>. */
    private static final int HASHED_REQUEST_BYTES = 16;

    /** An action has at least <code>{"Put":</code> and one more letter before that. */
    private static final int HASHED_ACTION_BYTES = 24;

    public static LoopPatterns create() {
        ScalarList variables = new ScalarList();
        return new LoopPatterns(
                new RequestPatterns<>(new TransactAction.Syntax(), HASHED_ACTION_BYTES, variables),
                new RequestPatterns<>(new GetRequests.Syntax(), HASHED_REQUEST_BYTES, variables),
                Stream.of(WriteKind.values())
                        .map(kind -> new RequestPatterns<>(
                                new WriteItemRequest.Syntax(kind), HASHED_REQUEST_BYTES, variables))
                        .toList(),
                new ByteWriter(0));
    }
}
