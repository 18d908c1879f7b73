package wold.raft;

import wold.codec.ByteReader;
import wold.runtime.DiskTrust;

/**
 * The id from which all groups were created while the node had its present disk identity. A replica of such a group that
 * has no log record has never voted, so it counts in the group's first election without a recovery.
 */
final class NewGroupBound {
    /** Differs from the first byte of every record of {@link wold.raft.log.GroupStorage}. */
    private static final int RECORD_FORMAT = 64;

    private final RaftLoop loop;
    private int firstNewGroup = Integer.MAX_VALUE;

    NewGroupBound(RaftLoop loop) {
        this.loop = loop;
    }

    boolean isNewGroup(int shard) {
        updateBound();
        return shard >= firstNewGroup;
    }

    void updateBound() {
        int bound = loop.rollbackDetector.getRollbackCount() > 0
                ? Integer.MAX_VALUE
                : Math.min(firstNewGroup, loop.placement.getFirstNewGroup());
        if (bound != firstNewGroup) {
            firstNewGroup = bound;
            writeRecord();
        }
    }

    void prepareCheckpoint() {
        if (firstNewGroup != Integer.MAX_VALUE) {
            writeRecord();
        }
    }

    /** Returns false, without advancing {@code body}, for any other record. */
    boolean replayRecord(ByteReader body) {
        if (body.getArray()[body.getPosition()] != RECORD_FORMAT) {
            return false;
        }
        body.skip(1);
        if (body.readLong() == loop.storage.getDiskIdentity() && loop.diskTrust == DiskTrust.BY_IDENTITY) {
            firstNewGroup = body.readInt();
        }
        return true;
    }

    private void writeRecord() {
        loop.storage
                .beginRecord(loop.context.loopIndex())
                .writeByte(RECORD_FORMAT)
                .writeLong(loop.storage.getDiskIdentity())
                .writeInt(firstNewGroup);
        loop.syncQueue.recordWrite(loop.storage.endRecord());
    }
}
