package wold.transaction.client;

import java.util.List;
import wold.item.ShardRanges;
import wold.transaction.protocol.IndexRequest;
import wold.transaction.protocol.Request;

/** Finds the shard that owns a request's token or first key. */
final class RequestOwners {
    /** The request names its shard, or is one part of a read that is planned as a whole. */
    static final int NO_OWNER = -1;

    private RequestOwners() {}

    static int findOwner(ShardRanges ranges, Request request) {
        return switch (request) {
            case Request.Submit submit -> ranges.getShardOfToken(submit.token());
            case Request.Read read -> ranges.getShardOfKey(read.selection().getFirstKey());
            case Request.Write write -> ranges.getShardOfKey(write.operation().key());
            case Request.ReadShards read ->
                ranges.getShardOfKey(read.selection().getFirstKey());
            case Request.Describe describe -> ranges.getShardOfToken(describe.token());
            case Request.Revoke revoke -> ranges.getShardOfToken(revoke.token());
            case Request.Index(IndexRequest.PredictEntries predict) ->
                ranges.getShardOfKey(predict.operation().key());
            case Request.Index(IndexRequest.MeasureCollection measure) -> ranges.getShardOfKey(measure.itemKey());
            default -> NO_OWNER;
        };
    }

    /** Returns the request that replaces {@code request} under another range table. */
    static Request adaptRequest(ShardRanges ranges, Request request) {
        return switch (request) {
            case Request.Read read -> createRead(ranges, read.selection());
            case Request.ReadShards read -> createRead(ranges, read.selection());
            default -> request;
        };
    }

    static Request createRead(ShardRanges ranges, Request.Selection selection) {
        boolean isOneShard = switch (selection) {
            case Request.Keys(List<byte[]> keys, boolean _) -> {
                int shard = ranges.getShardOfKey(keys.getFirst());
                yield keys.size() == 1 || keys.stream().allMatch(key -> ranges.getShardOfKey(key) == shard);
            }
            case Request.Range range -> !new RangeShards(range.range(), ranges).hasPart(1);
        };
        return isOneShard ? new Request.Read(selection) : new Request.ReadShards(selection);
    }
}
