package wold.transaction;

import java.util.List;
import wold.transaction.protocol.Request;
import wold.transaction.replica.ShardLeader;

/** Compares a request with the range in the shard's own state, because its sender's range table may be outdated. */
final class OwnershipCheck {
    private OwnershipCheck() {}

    static boolean ownsRequest(ShardLeader leader, Request request) {
        return switch (request) {
            case Request.Submit submit -> leader.ownsToken(submit.token());
            case Request.Read read -> ownsSelection(leader, read.selection());
            case Request.Write write -> leader.ownsKey(write.operation().key());
            case Request.Collect collect -> ownsSelection(leader, collect.selection());
            case Request.ReadShards read -> leader.ownsKey(read.selection().getFirstKey());
            case Request.Describe describe -> leader.ownsToken(describe.token());
            case Request.Revoke revoke -> leader.ownsToken(revoke.token());
            // These name no key and no token.
            case Request.DropTable _,
                    Request.SetTableHidden _,
                    Request.FenceMap _,
                    Request.ChangeMap _,
                    Request.ResetDateFloor _,
                    Request.EstimateSize _,
                    Request.Inspect _,
                    Request.CollectFinalVote _,
                    Request.Validate _ -> true;
        };
    }

    private static boolean ownsSelection(ShardLeader leader, Request.Selection selection) {
        return switch (selection) {
            case Request.Keys keys -> ownsKeys(leader, keys.keys());
            case Request.Range range -> leader.range.containsKeys(range.range());
        };
    }

    private static boolean ownsKeys(ShardLeader leader, List<byte[]> keys) {
        for (int index = 0; index < keys.size(); index++) {
            if (!leader.ownsKey(keys.get(index))) {
                return false;
            }
        }
        return true;
    }
}
