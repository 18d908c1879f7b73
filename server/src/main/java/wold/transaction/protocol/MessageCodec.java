package wold.transaction.protocol;

import static wold.transaction.protocol.FieldCodec.readList;
import static wold.transaction.protocol.FieldCodec.readNullablePosition;
import static wold.transaction.protocol.FieldCodec.readPosition;
import static wold.transaction.protocol.FieldCodec.readReasons;
import static wold.transaction.protocol.FieldCodec.writeList;
import static wold.transaction.protocol.FieldCodec.writeNullablePosition;
import static wold.transaction.protocol.FieldCodec.writePosition;
import static wold.transaction.protocol.FieldCodec.writeReasons;

import java.util.List;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.Outbox;

/** The encoding of a {@link Message}. */
public final class MessageCodec {
    private enum Type {
        CALL,
        REPLY,
        NOTICE,
        COLLECTED,
        RETRY,
        LOAD_REPORT,
        WATCH,
        WATCHED,
        NOT_LEADER,
        PREPARE,
        RESOLVE,
        QUERY,
        VOTE_REPORT,
        FINALIZE_ACKNOWLEDGEMENT,
        QUERY_ANSWER,
        ORPHAN_QUERY,
        ORPHAN_RELEASE,
        WATERMARK_REPORT,

        SIZE_REPORT,
        SPACE_REFUSAL,
        DELEGATION_REQUEST,
        CONDITIONAL_COMMIT,
        OUTCOME_QUERY,
        NOTICE_QUERY,
        OUTCOME_PENDING,
        RANGE_REFUSAL,
        PEER_VOTE
    }

    // The flags of a Prepare.
    private static final int RELEASED_FLAG = 1;
    private static final int REPORTS_TENTATIVE_FLAG = 2;
    private static final int DELEGATION_FLAG = 4;
    private static final int REPLACES_VOTE_FLAG = 8;
    private static final int PEERS_FLAG = 16;

    private static final Message.Prepare.Kind[] PREPARE_KINDS = Message.Prepare.Kind.values();
    private static final int FIRST_TYPE = 48;
    private static final Type[] TYPES = Type.values();

    private final Outbox outbox;

    public MessageCodec(Outbox outbox) {
        this.outbox = outbox;
    }

    public void sendMessage(int nodeId, int address, Message message) {
        switch (message) {
            // The cases are tested in order, so the commonest come first.
            case Message.VoteReport report ->
                writeVoteReport(beginMessage(nodeId, address, Type.VOTE_REPORT, report.attempt()), report);
            case Message.Resolve resolve ->
                writeResolve(beginMessage(nodeId, address, Type.RESOLVE, resolve.attempt()), resolve);
            case Message.Prepare prepare ->
                writePrepare(beginMessage(nodeId, address, Type.PREPARE, prepare.attempt()), prepare);
            case Message.Call call -> writeCall(beginMessage(nodeId, address, Type.CALL), call);
            case Message.Reply reply ->
                ResultCodec.writeResult(
                        beginMessage(nodeId, address, Type.REPLY).writeLong(reply.requestId()), reply.result());
            case Message.Notice notice -> {
                ByteWriter writer = beginMessage(nodeId, address, Type.NOTICE).writeLong(notice.requestId());
                ResultCodec.writeResult(writer, notice.result());
                FieldCodec.writePositions(writer, notice.positions());
                writer.writeBoolean(notice.confirmsTerm());
            }
            case Message.Collected collected -> {
                ByteWriter writer =
                        beginMessage(nodeId, address, Type.COLLECTED).writeLong(collected.requestId());
                ResultCodec.writeResult(writer, collected.result());
                writePosition(writer, collected.position());
            }
            case Message.Retry retry ->
                beginMessage(nodeId, address, Type.RETRY)
                        .writeLong(retry.requestId())
                        .writeVarint(retry.sendCount())
                        .writeVarint(retry.leaderId())
                        .writeBoolean(retry.mayHaveStarted());
            case Message.LoadReport report ->
                beginMessage(nodeId, address, Type.LOAD_REPORT).writeVarint(report.levelPermille());
            case Message.Watch watch -> {
                ByteWriter writer = beginMessage(nodeId, address, Type.WATCH)
                        .writeLong(watch.requestId())
                        .writeVarint(watch.loopIndex());
                writePosition(writer, watch.position());
                writer.writeBoolean(watch.confirmsTerm());
            }
            case Message.Watched watched ->
                writePosition(
                        beginMessage(nodeId, address, Type.WATCHED).writeLong(watched.requestId()), watched.position());
            case Message.NotLeader notLeader ->
                beginMessage(nodeId, address, Type.NOT_LEADER)
                        .writeVarint(notLeader.shard())
                        .writeVarint(notLeader.leaderId());
            case Message.DelegationRequest request -> {
                ByteWriter writer = beginMessage(nodeId, address, Type.DELEGATION_REQUEST, request.attempt());
                writePosition(writer, request.tailPosition());
                writer.writeVarint(request.weight());
                if (request.acceptsPeers()) {
                    writer.writeBoolean(true);
                }
            }
            case Message.PeerVote vote ->
                beginMessage(nodeId, address, Type.PEER_VOTE, vote.attempt())
                        .writeVarint(vote.shard())
                        .writeBoolean(vote.isYes())
                        .writeBoolean(vote.isDurable())
                        .writeVarint(vote.epoch())
                        .writeLong(vote.timestamp())
                        .writeVarint(vote.recordCount());
            case Message.SpaceRefusal refusal ->
                beginMessage(nodeId, address, Type.SPACE_REFUSAL, refusal.attempt())
                        .writeVarint(refusal.participantShard());
            case Message.RangeRefusal refusal ->
                beginMessage(nodeId, address, Type.RANGE_REFUSAL, refusal.attempt())
                        .writeVarint(refusal.participantShard());
            case Message.SizeReport report ->
                beginMessage(nodeId, address, Type.SIZE_REPORT, report.attempt())
                        .writeVarint(report.participantShard())
                        .writeVarint(report.itemBytes());

            case Message.Query query ->
                beginMessage(nodeId, address, Type.QUERY, query.attempt()).writeVarint(query.senderTerm());
            case Message.FinalizeAcknowledgement acknowledgement ->
                beginMessage(nodeId, address, Type.FINALIZE_ACKNOWLEDGEMENT, acknowledgement.attempt())
                        .writeVarint(acknowledgement.participantShard());
            case Message.QueryAnswer answer -> {
                ByteWriter writer = beginMessage(nodeId, address, Type.QUERY_ANSWER, answer.attempt());
                writeNullablePosition(
                        writer.writeVarint(answer.participantShard()).writeVarint(answer.queryTerm()), answer.voteId());
                writeReasons(writer, answer.reasons());
                FieldCodec.writeIntegers(writer, answer.writeUnits());
                writer.writeBoolean(answer.released())
                        .writeVarint(answer.epoch())
                        .writeLong(answer.timestamp())
                        .writeVarint(answer.recordCount());
            }
            case Message.OrphanQuery query ->
                writePosition(beginMessage(nodeId, address, Type.ORPHAN_QUERY, query.attempt()), query.voteId());
            case Message.OrphanRelease release ->
                writePosition(beginMessage(nodeId, address, Type.ORPHAN_RELEASE, release.attempt()), release.voteId());
            case Message.OutcomeQuery query ->
                writeOutcomeQuery(beginMessage(nodeId, address, Type.OUTCOME_QUERY), query);
            case Message.NoticeQuery notice ->
                writeOutcomeQuery(
                        beginMessage(nodeId, address, Type.NOTICE_QUERY)
                                .writeLong(notice.requestId())
                                .writeVarint(notice.participantId()),
                        notice.query());
            case Message.OutcomePending pending ->
                writeOutcomeQuery(beginMessage(nodeId, address, Type.OUTCOME_PENDING), pending.query());
            case Message.WatermarkReport report ->
                writeList(
                        beginMessage(nodeId, address, Type.WATERMARK_REPORT)
                                .writeVarint(report.answerLoopIndex() == null ? 0 : report.answerLoopIndex() + 1),
                        report.watermarks(),
                        (writer, watermark) -> writer.writeVarint(watermark.shard())
                                .writeVarint(watermark.decidedIndex())
                                .writeVarint(watermark.resolvedIndex()));
        }
        outbox.endMessage();
    }

    public static void writeCall(ByteWriter writer, Message.Call call) {
        RequestCodec.writeRequest(
                writer.writeLong(call.requestId())
                        .writeVarint(call.sendCount())
                        .writeVarint(call.loopIndex())
                        .writeVarint(call.timeoutMillis())
                        .writeVarint(call.clusterMillis())
                        .writeVarint(call.mapVersion() + 1),
                call.request());
    }

    public static Message.Call readCall(ByteReader reader) {
        return new Message.Call(
                reader.readLong(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarlong(),
                reader.readVarlong() - 1,
                RequestCodec.readRequest(reader));
    }

    private static void writePrepare(ByteWriter writer, Message.Prepare prepare) {
        OperationList.writeOperations(writer, prepare.operations());
        writeNullablePosition(writer, prepare.abandonedAttempt());
        Message.Delegation delegation = prepare.delegation();
        writer.writeByte((prepare.released() ? RELEASED_FLAG : 0)
                        | (prepare.reportsTentative() ? REPORTS_TENTATIVE_FLAG : 0)
                        | (prepare.replacesVote() ? REPLACES_VOTE_FLAG : 0)
                        | (delegation == null ? 0 : DELEGATION_FLAG)
                        | (prepare.hasPeers() ? PEERS_FLAG : 0))
                .writeVarint(prepare.noticeNodeId())
                .writeVarint(prepare.retryLatencyMillis())
                .writeInt(prepare.writerId())
                .writeByte(prepare.kind().ordinal())
                .writeVarint(prepare.allowedBytes());
        if (delegation != null) {
            writePosition(writer, delegation.requestPosition());
            writer.writeVarint(delegation.epoch())
                    .writeLong(delegation.timestamp())
                    .writeVarint(delegation.recordCount());
            if (prepare.hasPeers()) {
                delegation.peers().writeTo(writer);
            }
        }
        writer.writeInt(prepare.sendMillis());
    }

    private static void writeVoteReport(ByteWriter writer, Message.VoteReport report) {
        writePosition(writer, report.voteId());
        writeReasons(writer.writeBoolean(report.durable()), report.reasons());
        FieldCodec.writeIntegers(writer, report.writeUnits());
        // Release 0.5.0 has a flag in the lowest bit.
        writer.writeVarint(report.retryDelayMillis() << 1)
                .writeVarint(report.epoch())
                .writeLong(report.timestamp())
                .writeVarint(report.recordCount());
    }

    private static void writeResolve(ByteWriter writer, Message.Resolve resolve) {
        writeNullablePosition(writer.writeVarint(resolve.senderTerm()), resolve.voteId());
        writer.writeBoolean(resolve.drop())
                .writeVarint(resolve.epoch())
                .writeLong(resolve.timestamp())
                .writeVarint(resolve.recordCount());
    }

    private static void writeOutcomeQuery(ByteWriter writer, Message.OutcomeQuery query) {
        writePosition(writer, query.attempt());
        writePosition(writer, query.voteId());
        writer.writeVarint(query.queryId()).writeLong(query.writerAgeNanos());
    }

    private static Message.OutcomeQuery readOutcomeQuery(ByteReader reader) {
        return new Message.OutcomeQuery(
                readPosition(reader), readPosition(reader), reader.readVarint(), reader.readLong());
    }

    /** Returns whether messages of {@code type} rely on at-most-once delivery: a call, and the answers that end its transmission. */
    public static boolean isCountedByGateway(int type) {
        int ordinal = type - FIRST_TYPE;
        return ordinal == Type.CALL.ordinal() || ordinal == Type.REPLY.ordinal() || ordinal == Type.RETRY.ordinal();
    }

    /** Returns whether {@code type} is the ConditionalCommit of release 0.5.0, which can be ignored because Commit follows it. */
    public static boolean isObsolete(int type) {
        return type == FIRST_TYPE + Type.CONDITIONAL_COMMIT.ordinal();
    }

    public static Message readMessage(int type, ByteReader reader) {
        if (type < FIRST_TYPE || type >= FIRST_TYPE + TYPES.length) {
            throw new DecodingException("type=" + type + " is not a transaction message");
        }
        return switch (TYPES[type - FIRST_TYPE]) {
            case CALL -> readCall(reader);
            case REPLY -> new Message.Reply(reader.readLong(), ResultCodec.readResult(reader));
            case NOTICE ->
                new Message.Notice(
                        reader.readLong(),
                        ResultCodec.readResult(reader),
                        readList(reader, FieldCodec::readPosition),
                        reader.readBoolean());
            case COLLECTED ->
                new Message.Collected(reader.readLong(), ResultCodec.readResult(reader), readPosition(reader));
            case RETRY ->
                new Message.Retry(reader.readLong(), reader.readVarint(), reader.readVarint(), reader.readBoolean());
            case LOAD_REPORT -> new Message.LoadReport(reader.readVarint());
            case WATCH ->
                new Message.Watch(reader.readLong(), reader.readVarint(), readPosition(reader), reader.readBoolean());
            case WATCHED -> new Message.Watched(reader.readLong(), readPosition(reader));
            case NOT_LEADER -> new Message.NotLeader(reader.readVarint(), reader.readVarint());
            case PREPARE -> readPrepare(reader);
            case DELEGATION_REQUEST ->
                new Message.DelegationRequest(
                        readPosition(reader),
                        readPosition(reader),
                        reader.readVarint(),
                        reader.hasRemaining() && reader.readBoolean());
            case PEER_VOTE ->
                new Message.PeerVote(
                        readPosition(reader),
                        reader.readVarint(),
                        reader.readBoolean(),
                        reader.readBoolean(),
                        reader.readVarint(),
                        reader.readLong(),
                        reader.readVarint());
            case SPACE_REFUSAL -> new Message.SpaceRefusal(readPosition(reader), reader.readVarint());
            case RANGE_REFUSAL -> new Message.RangeRefusal(readPosition(reader), reader.readVarint());
            case SIZE_REPORT -> new Message.SizeReport(readPosition(reader), reader.readVarint(), reader.readVarint());
            case CONDITIONAL_COMMIT -> throw new DecodingException("type=" + type + " is obsolete");
            case RESOLVE ->
                new Message.Resolve(
                        readPosition(reader),
                        reader.readVarlong(),
                        readNullablePosition(reader),
                        reader.readBoolean(),
                        reader.readVarint(),
                        reader.readLong(),
                        reader.readVarint());
            case QUERY -> new Message.Query(readPosition(reader), reader.readVarlong());
            case VOTE_REPORT -> readVoteReport(reader);
            case FINALIZE_ACKNOWLEDGEMENT ->
                new Message.FinalizeAcknowledgement(readPosition(reader), reader.readVarint());
            case QUERY_ANSWER ->
                new Message.QueryAnswer(
                        readPosition(reader),
                        reader.readVarint(),
                        reader.readVarlong(),
                        readNullablePosition(reader),
                        readReasons(reader),
                        FieldCodec.readIntegers(reader),
                        reader.readBoolean(),
                        reader.readVarint(),
                        reader.readLong(),
                        reader.readVarint());
            case ORPHAN_QUERY -> new Message.OrphanQuery(readPosition(reader), readPosition(reader));
            case ORPHAN_RELEASE -> new Message.OrphanRelease(readPosition(reader), readPosition(reader));
            case OUTCOME_QUERY -> readOutcomeQuery(reader);
            case NOTICE_QUERY ->
                new Message.NoticeQuery(reader.readLong(), reader.readVarint(), readOutcomeQuery(reader));
            case OUTCOME_PENDING -> new Message.OutcomePending(readOutcomeQuery(reader));
            case WATERMARK_REPORT -> {
                int answerLoopIndex = reader.readVarint() - 1;
                yield new Message.WatermarkReport(
                        readList(
                                reader,
                                source -> new Message.Watermark(
                                        source.readVarint(), source.readVarlong(), source.readVarlong())),
                        answerLoopIndex < 0 ? null : answerLoopIndex);
            }
        };
    }

    private static Message readVoteReport(ByteReader reader) {
        Position attempt = readPosition(reader);
        Position voteId = readPosition(reader);
        boolean durable = reader.readBoolean();
        var reasons = readReasons(reader);
        var writeUnits = FieldCodec.readIntegers(reader);
        int delayAndFlag = reader.readVarint();
        return new Message.VoteReport(
                attempt,
                voteId,
                durable,
                reasons,
                writeUnits,
                delayAndFlag >>> 1,
                reader.readVarint(),
                reader.readLong(),
                reader.readVarint());
    }

    private ByteWriter beginMessage(int nodeId, int address, Type type) {
        return outbox.beginMessage(nodeId, address, FIRST_TYPE + type.ordinal());
    }

    private ByteWriter beginMessage(int nodeId, int address, Type type, Position attempt) {
        ByteWriter writer = beginMessage(nodeId, address, type);
        writePosition(writer, attempt);
        return writer;
    }

    private static Message.Prepare readPrepare(ByteReader reader) {
        Position attempt = readPosition(reader);
        List<Operation> operations = readList(reader, FieldCodec::readOperation);
        Position abandonedAttempt = readNullablePosition(reader);
        int flags = reader.readByte();
        return new Message.Prepare(
                attempt,
                operations,
                abandonedAttempt,
                (flags & RELEASED_FLAG) != 0,
                (flags & REPORTS_TENTATIVE_FLAG) != 0,
                (flags & REPLACES_VOTE_FLAG) != 0,
                reader.readVarint(),
                reader.readVarint(),
                reader.readInt(),
                reader.readEnum(PREPARE_KINDS),
                reader.readVarint(),
                (flags & DELEGATION_FLAG) == 0
                        ? null
                        : new Message.Delegation(
                                readPosition(reader),
                                reader.readVarint(),
                                reader.readLong(),
                                reader.readVarint(),
                                (flags & PEERS_FLAG) == 0 ? Peers.NONE : Peers.readFrom(reader)),
                reader.hasRemaining() ? reader.readInt() : 0);
    }
}
