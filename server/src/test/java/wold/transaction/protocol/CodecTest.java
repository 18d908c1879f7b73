package wold.transaction.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.Digest;
import wold.item.HashRange;
import wold.item.RestorePoint;
import wold.item.StreamView;
import wold.ledger.RecordOrigin;
import wold.load.Refusal;
import wold.runtime.IdRuns;
import wold.runtime.KeyRange;
import wold.runtime.Outbox;
import wold.runtime.Row;
import wold.transaction.support.RequestMemory;

class CodecTest {
    private static final byte[] KEY = {0, 0, 0, 2, 9, 9, 9, 9, 1};
    private static final byte[] VALUE = {7, 8};
    private static final Digest TOKEN = new Digest(-1, 2);
    private static final Digest PAYLOAD = new Digest(3, -4);
    private static final Position ATTEMPT = new Position(1023, 5, 1L << 40);
    private static final Position VOTE = new Position(7, 300, 9);
    private static final SplitBatch BATCH = new SplitBatch(ATTEMPT, 300, KEY, VALUE, new byte[] {5});
    private static final Operation OPERATION = new Operation(KEY, VALUE);
    private static final List<Reason> REASONS = List.of(Reason.NONE, new Reason(Reason.Code.CONDITION_FAILED, VALUE));
    private static final Request.Keys KEYS = new Request.Keys(List.of(KEY), true);
    private static final Request.Range RANGE = new Request.Range(new KeyRange(KEY, VALUE), true, 5, 6, false);

    private static final ResendContext CONTEXT =
            new ResendContext(1L << 31, 11, List.of(RestorePoint.NONE, new RestorePoint(7, 3, 9)));

    private static final List<Message> MESSAGES = List.of(
            createCall(new Request.Submit(
                    TOKEN,
                    PAYLOAD,
                    List.of(new Operation(KEY, VALUE, VALUE, 0), OPERATION),
                    new long[] {0, 1L << 35},
                    List.of(),
                    43,
                    CONTEXT)),
            createCall(new Request.Submit(
                    TOKEN,
                    PAYLOAD,
                    List.of(),
                    new long[0],
                    List.of(Reason.NONE, Reason.createInvalid("key").withKeyLocator(1 << 18)),
                    0,
                    ResendContext.UNSIGNED)),
            createCall(new Request.Describe(TOKEN, CONTEXT)),
            createCall(new Request.Revoke(TOKEN, CONTEXT)),
            createCall(new Request.Write(new WriteId(TOKEN, -7, 9), OPERATION, 43, CONTEXT)),
            createCall(new Request.Write(null, OPERATION, 0, CONTEXT)),
            createCall(new Request.Write(new WriteId(TOKEN, -7, 9, null, new Digest(5, 6)), OPERATION, 43, CONTEXT)),
            createCall(new Request.Write(new WriteId(TOKEN, -7, 9), OPERATION, 43, CONTEXT)),
            createCall(new Request.Write(null, OPERATION, 0, CONTEXT)),
            createCall(new Request.DropTable(4)),
            createCall(new Request.RetireIds(createIds())),
            createCall(new Request.Broadcast(new HashRange(7, 9), new Request.DropTable(4))),
            createCall(new Request.Import(BATCH)),
            createCall(new Request.FinishSplit()),
            createCall(new Request.Index(new IndexRequest.DropIndexes(1 << 22))),
            createCall(new Request.Index(new IndexRequest.MeasureCollection(KEY))),
            createCall(new Request.Index(new IndexRequest.PredictEntries(new Operation(KEY, VALUE, VALUE, -1), 8192))),
            createCall(new Request.Index(new IndexRequest.WriteEntries(1L << 53, List.of(new Operation(KEY, VALUE))))),
            createCall(new Request.SetTableHidden(4, true, 1L << 40)),
            createCall(new Request.FenceMap(1L << 40)),
            createCall(new Request.ResetDateFloor(1L << 33)),
            createCall(new Request.Read(KEYS)),
            createCall(new Request.Collect(8, RANGE, true, 4096)),
            createCall(new Request.Inspect(ATTEMPT, Request.Inspect.Awaited.OUTCOME)),
            createCall(new Request.CollectFinalVote(9, ATTEMPT, VOTE)),
            createCall(new Request.Validate(8, VOTE, true)),
            createCall(new Request.ReadShards(RANGE)),
            new Message.Reply(1, new Result.Cancelled(REASONS, -1)),
            new Message.Reply(1, new Result.Written(null, VALUE)),
            new Message.Reply(1, new Result.Written(VALUE, null, 400)),
            new Message.Reply(1, new Result.Refused(Refusal.DISK_FULL)),
            new Message.Reply(1, new Result.Items(Arrays.asList(null, VALUE), BitSet.valueOf(new byte[] {1}))),
            new Message.Reply(1, new Result.Votes(List.of(VOTE), true, VOTE)),
            new Message.Reply(
                    1,
                    new Result.Versions(List.of(
                            new ItemVersions(VALUE, null),
                            new ItemVersions(null, new ItemVersions.PendingWrite(ATTEMPT, VOTE, VALUE))))),
            new Message.Collected(1, new Result.Page(List.of(new Row(KEY, VALUE)), true), VOTE),
            new Message.Collected(1, new Result.Page(List.of(new Row(KEY, VALUE)), false, KEY), VOTE),
            new Message.Reply(1, new Result.Committed(List.of(400, 1))),
            new Message.Reply(1, new Result.TableSize(1L << 33, 1L << 40, 1L << 34)),
            new Message.Notice(1, new Result.Committed(), List.of(ATTEMPT, VOTE), true),
            new Message.Retry(1, 2, 3, true),
            new Message.Watch(1, 2, VOTE, true),
            new Message.Watched(1, VOTE),
            new Message.NotLeader(1, 2),
            new Message.Prepare(
                    ATTEMPT,
                    List.of(OPERATION),
                    VOTE,
                    true,
                    false,
                    true,
                    6,
                    43,
                    -7,
                    Message.Prepare.Kind.MUST_VOTE,
                    9_000,
                    null,
                    -3),
            new Message.Prepare(
                    ATTEMPT,
                    List.of(OPERATION),
                    null,
                    false,
                    true,
                    false,
                    0,
                    43,
                    -7,
                    Message.Prepare.Kind.LATER,
                    9_000,
                    new Message.Delegation(VOTE, 3, 1L << 53, 2, new Peers(List.of(4, 300), 1L << 54)),
                    5),
            new Message.DelegationRequest(ATTEMPT, VOTE, 17, false),
            new Message.PeerVote(ATTEMPT, 3, true, false, 4, 1L << 54, 5),
            new Message.SpaceRefusal(ATTEMPT, 3),
            new Message.RangeRefusal(ATTEMPT, 3),
            new Message.SizeReport(ATTEMPT, 3, 9_000),
            new Message.Resolve(ATTEMPT, 6, null, true, 4, 1L << 55, 55),
            new Message.Query(ATTEMPT, 6),
            new Message.VoteReport(ATTEMPT, VOTE, true, REASONS, List.of(1, 400), 44, 5, 1L << 56, 56),
            new Message.FinalizeAcknowledgement(ATTEMPT, 7),
            new Message.QueryAnswer(ATTEMPT, 7, 6, VOTE, REASONS, List.of(2), true, 300, 1L << 57, 57),
            new Message.OrphanQuery(ATTEMPT, VOTE),
            new Message.OrphanRelease(ATTEMPT, VOTE),
            new Message.OutcomeQuery(ATTEMPT, VOTE, 5, 1L << 33),
            new Message.NoticeQuery(-9, 4, new Message.OutcomeQuery(ATTEMPT, VOTE, 5, 1L << 33)),
            new Message.OutcomePending(new Message.OutcomeQuery(ATTEMPT, VOTE, 5, 1L << 33)),
            new Message.WatermarkReport(List.of(new Message.Watermark(7, 8, 1L << 40)), null),
            new Message.WatermarkReport(List.of(), 0));

    private static final class RecordingOutbox implements Outbox {
        final ByteWriter writer = new ByteWriter(1);
        int type;

        @Override
        public ByteWriter beginMessage(int nodeId, int address, int messageType) {
            type = messageType;
            return writer;
        }

        @Override
        public void endMessage() {}
    }

    @Test
    void decodesEveryMessageToWhatWasSent() {
        for (Message message : MESSAGES) {
            RecordingOutbox sent = encode(message);
            ByteReader reader = new ByteReader(sent.writer.toByteArray());
            assertThat(MessageCodec.readMessage(sent.type, reader))
                    .hasSameClassAs(message)
                    .usingRecursiveComparison()
                    .isEqualTo(message);
            assertThat(reader.hasRemaining()).isFalse();
        }
    }

    @Test
    void answersDamagedMessagesWithDecodingExceptionOnly() {
        Random random = new Random(1);
        int rejectedCount = 0;
        for (int step = 0; step < 100_000; step++) {
            RecordingOutbox sent = encode(MESSAGES.get(random.nextInt(MESSAGES.size())));
            byte[] bytes = sent.writer.toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                MessageCodec.readMessage(
                        random.nextBoolean() ? sent.type : 48 + random.nextInt(32),
                        new ByteReader(Arrays.copyOf(bytes, bytes.length - random.nextInt(2))));
            } catch (DecodingException expected) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isGreaterThan(10_000);
    }

    @Test
    void decodesEveryCommandToWhatWasStored() {
        List<Command> commands = List.of(
                new Command.Begin(TOKEN, PAYLOAD, new int[] {1023, 0, 1023}, new long[0], RecordOrigin.UNKNOWN, null),
                new Command.Begin(
                        TOKEN,
                        PAYLOAD,
                        new int[] {1, 2},
                        new long[] {0, 1L << 35},
                        CONTEXT.createOrigin(4),
                        new EntryPlan(List.of(0), new Result.Written(null, VALUE, 2, List.of(7, 1)))),
                new Command.Decision(4, 5, VALUE, KEY, 0, 0, 0),
                new Command.Decision(4, 5, VALUE, KEY, 7, 1L << 53, 100),
                new Command.End(new long[] {4, 300}),
                new Command.DropVotes(new long[] {1L << 40}),
                new Command.Vote(ATTEMPT, REASONS, 0, 0, new byte[0]),
                new Command.Vote(ATTEMPT, List.of(), 1L << 53, 2, VALUE),
                new Command.Vote(ATTEMPT, List.of(), 1L << 53, 2, List.of(5, 1), VALUE),
                new Command.Resolve(9, Command.Resolution.RELEASED, true, 300, 2),
                new Command.SetStream(9, 8, StreamView.OLD_IMAGE, true, 1L << 53),
                new Command.Write(1L << 53, VALUE),
                new Command.AdvanceTimestamp(1L << 53, 1L << 41),
                new Command.RecordOutcome(TOKEN, PAYLOAD, 5, VALUE, KEY, CONTEXT.createOrigin(4), 1L << 53),
                new Command.RecordOperations(new OperationRecord(
                        new Position(3, 4, 5),
                        new Peers(List.of(4, 300), 1L << 54),
                        null,
                        List.of(new Operation(KEY, VALUE)),
                        1L << 53,
                        2,
                        RequestMemory.MAX_TRANSACTION_BYTES,
                        Integer.MAX_VALUE,
                        true,
                        List.of(),
                        List.of())),
                new Command.RecordOperations(new OperationRecord(
                        null,
                        Peers.NONE,
                        new OperationRecord.LedgerKey(TOKEN, PAYLOAD, CONTEXT.createOrigin(4)),
                        List.of(new Operation(KEY, VALUE, VALUE, 7)),
                        1L << 53,
                        0,
                        900,
                        -1,
                        false,
                        List.of(new Command.SetStream(9, 8, StreamView.OLD_IMAGE, true, 5)),
                        List.of(11, 12))),
                new Command.ResolveRecord(
                        3, 9, 7, 2, new Command.Vote(new Position(3, 4, 5), List.of(), 1L << 53, 1, VALUE)),
                new Command.ResolveRecord(3, 9, 7, 1, new Command.Write(1L << 53, VALUE)),
                new Command.ResolveRecord(
                        3,
                        9,
                        7,
                        1,
                        new Command.RecordOutcome(TOKEN, PAYLOAD, 5, VALUE, KEY, CONTEXT.createOrigin(4), 1L << 53)),
                new Command.RaiseRecord(9, 1L << 53, 7),
                new Command.Fence(3, 4),
                new Command.AdvanceClock(5),
                new Command.SetClockOffset(1L << 36),
                new Command.SetSnapshot(new SnapshotState(TOKEN, 7, SnapshotState.Phase.CUT, 8, 9)),
                new Command.SetRange(new HashRange(7, HashRange.HASH_COUNT)),
                new Command.FenceMap(1L << 40),
                new Command.Split(300, new HashRange(7, 9), 1L << 50, List.of(2, -3), BATCH),
                new Command.Import(BATCH),
                new Command.FinishSplit(300),
                new Command.SetDateLimit(1L << 33, 1L << 34),
                new Command.SetTableHidden(6, true, 1L << 40),
                new Command.SetIndex(new AddedIndex(2, 3, KEY, 1L << 31, 5, 6)),
                new Command.DropIndexes(1 << 22),
                new Command.RetireIds(createIds()),
                new Command.DropTable(6));
        for (Command command : commands) {
            ByteWriter writer = new ByteWriter(1);
            CommandCodec.writeCommand(writer, command);
            assertThat(readCommand(new ByteReader(writer.toByteArray())))
                    .hasSameClassAs(command)
                    .usingRecursiveComparison()
                    .isEqualTo(command);
        }
    }

    private static Command readCommand(ByteReader reader) {
        return switch (CommandCodec.readType(reader)) {
            case SPLIT -> CommandCodec.readSplit(reader);
            case IMPORT -> new Command.Import(SplitBatch.readFrom(reader));
            case FINISH_SPLIT -> new Command.FinishSplit(reader.readVarint());
            case SET_STREAM -> CommandCodec.readSetStream(reader);
            case BEGIN -> CommandCodec.readBegin(reader);
            case DECISION -> CommandCodec.readDecision(reader);
            case END -> new Command.End(CommandCodec.readIndexes(reader));
            case DROP_VOTES -> new Command.DropVotes(CommandCodec.readIndexes(reader));
            case VOTE -> CommandCodec.readVote(reader);
            case RESOLVE -> CommandCodec.readResolve(reader);
            case ADVANCE_TIMESTAMP -> CommandCodec.readAdvanceTimestamp(reader);
            case WRITE ->
                new Command.Write(CommandCodec.readLeadingTimestamp(reader), reader.readRaw(reader.getRemaining()));
            case RECORD_OUTCOME -> CommandCodec.readRecordOutcome(reader);
            case FENCE -> CommandCodec.readFence(reader);
            case SET_CLOCK_OFFSET -> new Command.SetClockOffset(reader.readVarlong());
            case ADVANCE_CLOCK -> new Command.AdvanceClock(reader.readVarlong());
            case SET_SNAPSHOT -> new Command.SetSnapshot(SnapshotState.readFrom(reader));
            case SET_DATE_LIMIT -> new Command.SetDateLimit(reader.readVarlong(), reader.readVarlong());
            case SET_RANGE -> new Command.SetRange(HashRange.readFrom(reader));
            case FENCE_MAP -> new Command.FenceMap(reader.readVarlong());
            case SET_TABLE_HIDDEN -> CommandCodec.readSetTableHidden(reader);
            case SET_INDEX -> new Command.SetIndex(AddedIndex.readFrom(reader));
            case DROP_INDEXES -> new Command.DropIndexes(reader.readVarint());
            case RETIRE_IDS -> new Command.RetireIds(IdRuns.readFrom(reader));
            case RECORD_OPERATIONS -> new Command.RecordOperations(OperationRecord.readFrom(reader));
            case RESOLVE_RECORD -> CommandCodec.readResolveRecord(reader);
            case RAISE_RECORD -> CommandCodec.readRaiseRecord(reader);
            case DROP_TABLE -> new Command.DropTable(reader.readVarint());
            case PACKED_VOTE, PACKED_DECISION, PACKED_RESOLVE ->
                throw new AssertionError("the codec has packed a command");
        };
    }

    private static Message createCall(Request request) {
        return new Message.Call(-5, 2, 3, 2000, 1L << 36, 12, request);
    }

    private static RecordingOutbox encode(Message message) {
        RecordingOutbox outbox = new RecordingOutbox();
        new MessageCodec(outbox).sendMessage(1, 0, message);
        return outbox;
    }

    private static IdRuns createIds() {
        var ids = new IdRuns();
        ids.addIds(2, 5);
        ids.addIds(9, 1 << 22);
        return ids;
    }
}
