package wold.transaction.client;

import java.util.Arrays;
import java.util.List;
import wold.time.TimerWheel;
import wold.transaction.loop.Watermarks;
import wold.transaction.protocol.Position;

/**
 * The notices that wait for replicas of this node. They are words of one array, so a poll reads it sequentially, and
 * reads a request only to complete it.
 */
final class NoticePoller {
    // The words of a notice: a header, and then the positions that are not known to be committed.
    private static final int REQUEST_ID = 0;
    private static final int CHECK_MILLIS = 1;
    private static final int POSITION_COUNT = 2;
    private static final int HEADER_WORDS = 3;
    private static final int POSITION_WORDS = 3;
    /** A position may never commit, so at this interval a notice is removed if its request has ended. */
    private static final int CHECK_INTERVAL_MILLIS = 50;

    private final RequestRouter requests;
    private final Watermarks watermarks;
    private final TimerWheel timers;
    private long[] words = {};

    private int wordCount;

    NoticePoller(RequestRouter requests, Watermarks watermarks, TimerWheel timers) {
        this.requests = requests;
        this.watermarks = watermarks;
        this.timers = timers;
    }

    void addNotice(long requestId, List<Position> positions) {
        int endOffset = wordCount + HEADER_WORDS + POSITION_WORDS * positions.size();
        if (endOffset > words.length) {
            words = Arrays.copyOf(words, 2 * endOffset);
        }
        words[wordCount + REQUEST_ID] = requestId;
        words[wordCount + CHECK_MILLIS] = timers.getNowMillis() + CHECK_INTERVAL_MILLIS;
        words[wordCount + POSITION_COUNT] = positions.size();
        wordCount += HEADER_WORDS;
        for (int index = 0; wordCount < endOffset; index++) {
            Position position = positions.get(index);
            words[wordCount++] = position.shard();
            words[wordCount++] = position.term();
            words[wordCount++] = position.index();
        }
    }

    /** Reports and removes the notices whose positions have all committed. */
    void pollNotices() {
        int keptWordCount = 0;
        for (int offset = 0; offset < wordCount; ) {
            int positionCount = (int) words[offset + POSITION_COUNT];
            int nextOffset = offset + HEADER_WORDS + POSITION_WORDS * positionCount;
            int endOffset = nextOffset;
            for (; positionCount > 0 && isCommitted(endOffset - POSITION_WORDS); positionCount--) {
                endOffset -= POSITION_WORDS;
            }
            if (positionCount == 0) {
                requests.handleLocalCommits(words[offset + REQUEST_ID]);
            } else if (isAwaited(offset)) {
                words[offset + POSITION_COUNT] = positionCount;
                System.arraycopy(words, offset, words, keptWordCount, endOffset - offset);
                keptWordCount += endOffset - offset;
            }
            offset = nextOffset;
        }
        wordCount = keptWordCount;
    }

    private boolean isCommitted(int offset) {
        return watermarks.isCommitted((int) words[offset], words[offset + 1], words[offset + 2]);
    }

    private boolean isAwaited(int offset) {
        if (timers.getNowMillis() < words[offset + CHECK_MILLIS]) {
            return true;
        }
        words[offset + CHECK_MILLIS] = timers.getNowMillis() + CHECK_INTERVAL_MILLIS;
        return requests.isPending(words[offset + REQUEST_ID]);
    }
}
