package wold.transaction;

import java.util.List;
import wold.expression.WritePrograms;
import wold.item.Digest;
import wold.ledger.LedgerEntry;

/** Writes one item in one log entry, without a mark. */
final class PlainWriter {
    private final LoopServices services;
    private final LeaderLog log;
    private final TailItems items;
    private final TailTokens tokens;

    PlainWriter(LoopServices services, LeaderLog log, TailItems items, TailTokens tokens) {
        this.services = services;
        this.log = log;
        this.items = items;
        this.tokens = tokens;
    }

    void handleWrite(Caller caller, Request.Write write) {
        Operation operation = write.operation();
        Digest requestId = write.requestId();
        LedgerEntry entry = requestId == null ? null : tokens.findEntry(requestId);
        if (requestId != null && entry != null) {
            tokens.replyFromEntry(
                    caller,
                    requestId,
                    entry.payload().equals(computePayload(operation))
                                    && Outcome.decode(entry.outcome()) instanceof Outcome.Final(Result result)
                            ? result
                            : new Result.Mismatch());
            return;
        }
        if (!log.isAcceptingWork()) {
            log.requestRetry(caller, false);
            return;
        }
        // The metadata group is exempt, so that an operator can add nodes to an overloaded or full cluster.
        Result refusal = log.shard == services.router.getShardCount() ? null : services.admission.findRefusal();
        if (refusal != null) {
            log.reply(caller, refusal);
            return;
        }
        TailItems.Effect effect = items.evaluate(operation);
        if (effect == null) {
            items.loadItems(List.of(operation.key()), () -> handleWrite(caller, write));
        } else {
            appendWrite(caller, write, effect);
        }
    }

    void handleDropTable(Caller caller, int tableId) {
        log.appendCommand(new Command.DropTable(tableId), true);
        items.dropTable(tableId);
        log.replyAfterCommit(caller, Outcome.Final.COMMITTED.result());
    }

    /** A rejected write is appended too: the commit confirms this leader, and a delayed duplicate stays rejected. */
    private void appendWrite(Caller caller, Request.Write write, TailItems.Effect effect) {
        byte[] program = write.operation().program();
        ItemChange change = effect.change();
        Result result = change == null
                ? new Result.Cancelled(List.of(effect.reason()), -1)
                : new Result.Written(
                        WritePrograms.returnsOldItem(program) ? effect.oldItem() : null,
                        WritePrograms.returnsNewItem(program) ? change.value() : null);
        byte[] changes =
                change == null ? ItemChange.NO_CHANGES : ItemChange.encodeAll(List.of(change), services.scratch);
        if (write.requestId() == null) {
            log.appendCommand(new Command.Write(changes), true);
        } else {
            tokens.appendResult(write.requestId(), computePayload(write.operation()), result, changes);
        }
        if (change != null && change.isWrite()) {
            items.addWrite(change);
        }
        log.replyAfterCommit(caller, result);
        services.reach("writer.afterWriteAppended");
    }

    private Digest computePayload(Operation operation) {
        return Operation.computeDigest(List.of(operation), services.scratch);
    }
}
