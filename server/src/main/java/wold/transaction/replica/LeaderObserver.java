package wold.transaction.replica;

import wold.transaction.protocol.Command;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Position;

/** Observes what one leader receives and appends during its term. The simulator checks the rules of conflicts with it. */
public interface LeaderObserver {
    LeaderObserver NONE = new LeaderObserver() {};

    /** Precedes the handling of {@code message}. */
    default void onMessage(Message.LeaderMessage message) {}

    /** Follows the append of {@code command}. */
    default void onCommand(long index, Command command) {}

    /** Replaces {@link #onCommand} for a yes vote, which is appended without a command object. */
    default void onYesVote(long index, Position attempt) {}

    /** The record at {@code index} has a yes vote, whose marks wait for its peers. */
    default void onRecordMarked(long index) {}

    /** The committed record at {@code index} waits for a reader. */
    default void onRecordPostponed(long index) {}

    /** The Prepare of {@code attempt} lacks memory, waits for a reader or a disk read, or has met a holder whose client may have its outcome already. */
    default void onPrepareDelayed(Position attempt) {}
}
