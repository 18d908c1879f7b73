package wold.transaction.backup;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.runtime.Invariants;
import wold.runtime.KeyRange;
import wold.transaction.protocol.FieldCodec;
import wold.transaction.protocol.SnapshotState;

/** The encoding of a {@link SnapshotRequest} and of a {@link SnapshotResult}. */
final class SnapshotCodec {
    private enum RequestType {
        RENEW,
        ADVANCE,
        RELEASE,
        READ,
        DESCRIBE
    }

    private enum ResultType {
        PAGE,
        SHARD_STATUS,
        NOT_LEADER,
        FAILURE
    }

    private SnapshotCodec() {}

    static void writeRequest(ByteWriter writer, SnapshotRequest request) {
        switch (request) {
            case SnapshotRequest.Renew renew ->
                FieldCodec.writeDigest(writeEnum(writer, RequestType.RENEW), renew.token());
            case SnapshotRequest.Describe _ -> writeEnum(writer, RequestType.DESCRIBE);
            case SnapshotRequest.Advance advance -> advance.target().writeTo(writeEnum(writer, RequestType.ADVANCE));
            case SnapshotRequest.Release release ->
                FieldCodec.writeDigest(writeEnum(writer, RequestType.RELEASE), release.token());
            case SnapshotRequest.Read read ->
                writeEnum(writer, RequestType.READ)
                        .writeVarint(read.epoch())
                        .writeLong(read.nonce())
                        .writeBytes(read.range().start())
                        .writeBytes(read.range().end())
                        .writeVarint(read.maxRows());
        }
    }

    static SnapshotRequest readRequest(ByteReader reader) {
        return switch (reader.readEnum(RequestType.values())) {
            case RENEW -> new SnapshotRequest.Renew(FieldCodec.readDigest(reader));
            case DESCRIBE -> new SnapshotRequest.Describe();
            case ADVANCE -> new SnapshotRequest.Advance(SnapshotState.readFrom(reader));
            case RELEASE -> new SnapshotRequest.Release(FieldCodec.readDigest(reader));
            case READ ->
                new SnapshotRequest.Read(
                        reader.readVarint(),
                        reader.readLong(),
                        new KeyRange(reader.readBytes(), reader.readBytes()),
                        reader.readVarint());
        };
    }

    static void writeResult(ByteWriter writer, SnapshotResult result) {
        switch (result) {
            case SnapshotResult.Page page -> {
                FieldCodec.writeList(writeEnum(writer, ResultType.PAGE), page.items(), ByteWriter::writeBytes);
                writer.writeNullableBytes(page.nextKey());
            }
            case SnapshotResult.ShardStatus status ->
                status.state().writeTo(writeEnum(writer, ResultType.SHARD_STATUS));
            case SnapshotResult.NotLeader notLeader ->
                writeEnum(writer, ResultType.NOT_LEADER).writeVarint(notLeader.leaderId());
            case SnapshotResult.Failure failure -> writeEnum(writeEnum(writer, ResultType.FAILURE), failure);
            case SnapshotResult.Created _, SnapshotResult.Described _, SnapshotResult.Released _ ->
                throw Invariants.createViolation("no shard answers with result=%s", result);
        }
    }

    static SnapshotResult readResult(ByteReader reader) {
        return switch (reader.readEnum(ResultType.values())) {
            case PAGE ->
                new SnapshotResult.Page(FieldCodec.readList(reader, ByteReader::readBytes), reader.readNullableBytes());
            case SHARD_STATUS -> new SnapshotResult.ShardStatus(SnapshotState.readFrom(reader));
            case NOT_LEADER -> new SnapshotResult.NotLeader(reader.readVarint());
            case FAILURE -> reader.readEnum(SnapshotResult.Failure.values());
        };
    }

    private static ByteWriter writeEnum(ByteWriter writer, Enum<?> constant) {
        return writer.writeByte(constant.ordinal());
    }
}
