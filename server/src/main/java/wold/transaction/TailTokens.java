package wold.transaction;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.ledger.LedgerEntry;
import wold.ledger.TokenLedger;

/** A leader's ledger in its tail state: the applied ledger, under the records that are not yet applied. */
final class TailTokens {
    private final TokenLedger ledger;
    private final LeaderLog log;
    private final Map<Digest, LedgerEntry> unappliedByToken = new HashMap<>();

    TailTokens(TokenLedger ledger, LeaderLog log) {
        this.ledger = ledger;
        this.log = log;
    }

    @Nullable
    LedgerEntry findEntry(Digest token) {
        LedgerEntry entry = unappliedByToken.isEmpty() ? null : unappliedByToken.get(token);
        return entry != null ? entry : ledger.findEntry(token);
    }

    /** Appends a final result, together with the encoded item changes that it reports. */
    void appendResult(Digest token, Digest payload, Result result, byte[] changes) {
        byte[] outcome = new Outcome.Final(result).encode();
        log.appendCommand(new Command.RecordOutcome(token, payload, log.getClockMillis(), outcome, changes), true);
        unappliedByToken.put(token, new LedgerEntry(payload, outcome));
        log.awaitApply(() -> unappliedByToken.remove(token));
    }

    /** Sends a result that rests on the token's ledger entry. */
    void replyFromEntry(Caller caller, Digest token, Result result) {
        if (unappliedByToken.containsKey(token)) {
            log.replyAfterCommit(caller, result);
        } else {
            log.reply(caller, result);
        }
    }
}
