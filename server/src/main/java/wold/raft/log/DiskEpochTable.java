package wold.raft.log;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** The disk epochs of a group's members. Every append and acknowledgement reads one, so they share an array. */
final class DiskEpochTable {
    private static final int NODE_ID = 0;
    private static final int CLAIMED = 1;
    private static final int RECOVERED = 2;
    private static final int MEMBER_WORDS = 3;

    private long[] words = {};

    DiskEpoch getEpoch(int nodeId) {
        int offset = findOffset(nodeId);
        return offset < 0 ? DiskEpoch.NONE : new DiskEpoch(words[offset + CLAIMED], words[offset + RECOVERED]);
    }

    void putEpoch(int nodeId, DiskEpoch epoch) {
        int offset = findOffset(nodeId);
        if (offset < 0) {
            offset = words.length;
            words = Arrays.copyOf(words, offset + MEMBER_WORDS);
            words[offset + NODE_ID] = nodeId;
        }
        words[offset + CLAIMED] = epoch.claimed();
        words[offset + RECOVERED] = epoch.recovered();
    }

    Map<Integer, DiskEpoch> copyEpochs() {
        var copy = new TreeMap<Integer, DiskEpoch>();
        for (int offset = 0; offset < words.length; offset += MEMBER_WORDS) {
            int nodeId = (int) words[offset + NODE_ID];
            copy.put(nodeId, getEpoch(nodeId));
        }
        return copy;
    }

    /** Searches the newest members first, because removed ones stay. Returns a negative offset for an unknown member. */
    private int findOffset(int nodeId) {
        int offset = words.length - MEMBER_WORDS;
        while (offset >= 0 && words[offset + NODE_ID] != nodeId) {
            offset -= MEMBER_WORDS;
        }
        return offset;
    }
}
