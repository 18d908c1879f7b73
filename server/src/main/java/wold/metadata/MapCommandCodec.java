package wold.metadata;

import static wold.metadata.ClusterMapCodec.readList;
import static wold.metadata.ClusterMapCodec.readString;
import static wold.metadata.ClusterMapCodec.writeList;
import static wold.metadata.ClusterMapCodec.writeString;

import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.ConflictMode;
import wold.item.HashRange;
import wold.item.IndexDefinition;
import wold.item.Provisioning;
import wold.item.ShardSplit;
import wold.item.StreamDefinition;
import wold.item.StreamView;
import wold.item.TableDefinition;

/** The encoding of a {@link MapRequest} and of a {@link MapResult}. Neither is stored. */
public final class MapCommandCodec {
    private enum CommandType {
        RECORD_CALL,
        CREATE_TABLE,
        UPDATE_TABLE,
        DELETE_TABLE,
        UNDELETE_TABLE,
        PURGE_TABLE,
        COMPLETE_TRANSITION,
        COMPLETE_PURGE,
        PUBLISH_TABLES,
        ADD_ACCESS_KEY,
        REVOKE_ACCESS_KEY,
        RECORD_KEY_USE,
        ADD_NODE,
        REMOVE_NODE,
        UPDATE_SITE,
        REPORT_VERSIONS,
        FINALIZE_UPGRADE,
        INITIALIZE_SETTINGS,
        UPDATE_SETTINGS,
        COMPLETE_STREAM,
        SET_STREAM_RETENTION,
        START_SPLIT,
        ADVANCE_SPLIT,
        UPDATE_ARCHIVE,
        REBUILD_INDEXES,
        COMPLETE_REPLACEMENTS,
        REOPEN_SPLITS,
        RECORD_STREAM_EXPIRY,
        RECORD_REFUSAL,
        START_STREAM_SEGMENT,
        CHANGE_BACKUPS
    }

    private static final int SPLIT_FORMAT_VERSION = 5;

    private enum UpdateType {
        SETTINGS,
        TIME_TO_LIVE,
        TAGS,
        STREAM,
        INDEX,
        IDEMPOTENCY
    }

    private MapCommandCodec() {}

    public static byte[] encodeRequest(MapRequest request) {
        ByteWriter writer = new ByteWriter(256).writeLong(request.id());
        writeNullable(writer, request.requester(), (target, requester) -> {
            ClusterMapCodec.writeAccessKey(target, requester.accessKey());
            target.writeLong(requester.arrivalMillis())
                    .writeLong(requester.signedSeconds())
                    .writeLong(requester.callId())
                    .writeBoolean(requester.isFirstAttempt());
        });
        writeCommand(writer, request.command());
        writeList(writer, request.sectionHashes(), ByteWriter::writeLong);
        if (request.requester() != null) {
            writer.writeLong(request.requester().sharedCallId());
        }
        return writer.toByteArray();
    }

    public static MapRequest decodeRequest(byte[] encoded) {
        var reader = new ByteReader(encoded);
        long id = reader.readLong();
        Requester requester = readNullable(
                reader,
                source -> new Requester(
                        ClusterMapCodec.readAccessKey(source),
                        source.readLong(),
                        source.readLong(),
                        source.readLong(),
                        source.readBoolean()));
        MapCommand command = readCommand(reader);
        List<Long> sectionHashes = readList(reader, ByteReader::readLong);
        if (requester != null) {
            requester = requester.withSharedCallId(reader.readLong());
        }
        return new MapRequest(id, requester, command, sectionHashes);
    }

    public static void writeResult(ByteWriter writer, MapResult result) {
        writeEnum(writer, result.status());
        writeNullable(writer.writeLong(result.clusterMillis()), result.table(), ClusterMapCodec::writeTable);
    }

    public static MapResult readResult(ByteReader reader) {
        return new MapResult(
                reader.readEnum(MapStatus.values()),
                reader.readLong(),
                readNullable(reader, ClusterMapCodec::readTable));
    }

    private static void writeCommand(ByteWriter writer, MapCommand command) {
        switch (command) {
            case MapCommand.RecordCall(int refusalCode)
            when refusalCode != 0 -> {
                writeEnum(writer, CommandType.RECORD_REFUSAL);
                writer.writeVarint(refusalCode);
            }
            case MapCommand.RecordCall _ -> writeEnum(writer, CommandType.RECORD_CALL);
            case MapCommand.CreateTable create -> {
                writeEnum(writer, CommandType.CREATE_TABLE);
                ClusterMapCodec.writeTable(writer, create.definition());
                writeNullable(writer, create.streamView(), MapCommandCodec::writeEnum);
            }
            case MapCommand.CompleteStream complete -> {
                writeEnum(writer, CommandType.COMPLETE_STREAM);
                writeEnum(writer.writeVarint(complete.streamId()), complete.state());
                Streams.writeBounds(writer, complete.bounds());
            }
            case MapCommand.StartStreamSegment start -> {
                writeEnum(writer, CommandType.START_STREAM_SEGMENT);
                writer.writeVarint(start.streamId())
                        .writeVarint(start.previousMillis())
                        .writeVarint(start.startTimestamp());
            }
            case MapCommand.SetStreamRetention retention -> {
                writeEnum(writer, CommandType.SET_STREAM_RETENTION);
                writer.writeVarint(retention.retentionSeconds());
            }
            case MapCommand.RecordStreamExpiry expiry -> {
                writeEnum(writer, CommandType.RECORD_STREAM_EXPIRY);
                writer.writeVarint(expiry.timestamp());
            }
            case MapCommand.UpdateTable update -> {
                writeTarget(writer, CommandType.UPDATE_TABLE, update.name(), update.tableId());
                writeUpdate(writer, update.update());
            }
            case MapCommand.DeleteTable delete ->
                writeTarget(writer, CommandType.DELETE_TABLE, delete.name(), delete.tableId());
            case MapCommand.UndeleteTable undelete ->
                writeTarget(writer, CommandType.UNDELETE_TABLE, undelete.name(), undelete.tableId());
            case MapCommand.PurgeTable purge ->
                writeTarget(writer, CommandType.PURGE_TABLE, purge.name(), purge.tableId());
            case MapCommand.CompleteTransition complete -> {
                writeTarget(writer, CommandType.COMPLETE_TRANSITION, complete.name(), complete.tableId());
                writeEnum(writer, complete.state());
            }
            case MapCommand.CompleteReplacements complete -> {
                writeEnum(writer, CommandType.COMPLETE_REPLACEMENTS);
                writeList(writer, complete.tableIds(), MapCommandCodec::writeUuid);
            }
            case MapCommand.CompletePurge complete -> {
                writeEnum(writer, CommandType.COMPLETE_PURGE);
                writer.writeVarint(complete.tableId());
            }
            case MapCommand.RebuildIndexes rebuild -> {
                writeEnum(writer, CommandType.REBUILD_INDEXES);
                writer.writeVarint(rebuild.generation());
            }
            case MapCommand.PublishTables publish -> {
                writeEnum(writer, CommandType.PUBLISH_TABLES);
                writeList(writer, publish.publications(), MapCommandCodec::writePublication);
            }

            case MapCommand.UpdateArchive update -> {
                writeEnum(writer, CommandType.UPDATE_ARCHIVE);
                writeEnum(writer, update.action());
                update.status().writeTo(writer);
            }
            case MapCommand.ChangeBackups(BackupCommand change) -> {
                writeEnum(writer, CommandType.CHANGE_BACKUPS);
                change.writeTo(writer);
            }
            case MapCommand.AddAccessKey add -> {
                writeEnum(writer, CommandType.ADD_ACCESS_KEY);
                ClusterMapCodec.writeAccessKey(writer, add.accessKey());
            }
            case MapCommand.RevokeAccessKey revoke -> {
                writeEnum(writer, CommandType.REVOKE_ACCESS_KEY);
                writeString(writer, revoke.id());
            }
            case MapCommand.RecordKeyUse use -> {
                writeEnum(writer, CommandType.RECORD_KEY_USE);
                writeString(writer, use.id());
                writer.writeLong(use.useMillis());
            }
            case MapCommand.ReportVersions report -> {
                writeEnum(writer, CommandType.REPORT_VERSIONS);
                ClusterVersions.writeRange(writer.writeVarint(report.nodeId()), report.range());
            }
            case MapCommand.FinalizeUpgrade upgrade -> {
                writeEnum(writer, CommandType.FINALIZE_UPGRADE);
                writer.writeInt(upgrade.version());
            }
            case MapCommand.InitializeSettings initial -> {
                writeEnum(writer, CommandType.INITIALIZE_SETTINGS);
                initial.settings().writeTo(writer);
            }
            case MapCommand.UpdateSettings update -> {
                writeEnum(writer, CommandType.UPDATE_SETTINGS);
                update.settings().writeTo(writer);
            }
            case MapCommand.AddNode add -> {
                writeEnum(writer, CommandType.ADD_NODE);
                ClusterMapCodec.writeMember(writer, add.member());
            }
            case MapCommand.RemoveNode remove -> {
                writeEnum(writer, CommandType.REMOVE_NODE);
                writeString(writer, remove.name());
                writeNullable(writer, remove.member(), ClusterMapCodec::writeMember);
            }
            case MapCommand.StartSplit start -> {
                writeEnum(writer, CommandType.START_SPLIT);
                writeNullable(
                        writer.writeVarint(start.shard()),
                        start.measuredRange(),
                        (target, range) -> range.writeTo(target));
            }
            case MapCommand.AdvanceSplit advance -> {
                writeEnum(writer, CommandType.ADVANCE_SPLIT);
                writeEnum(writer.writeVarint(advance.child()), advance.phase());
                writer.writeLong(advance.timestamp());
            }
            case MapCommand.ReopenSplits reopen -> {
                writeEnum(writer, CommandType.REOPEN_SPLITS);
                ClusterMapCodec.writeList(
                        writer, reopen.splits(), (target, split) -> split.writeTo(target.writeVarint(split.child())));
            }
            case MapCommand.UpdateSite update -> {
                writeEnum(writer, CommandType.UPDATE_SITE);
                writeString(writer, update.name());
                writeNullable(writer, update.leaderPriority(), ByteWriter::writeInt);
                writeNullable(writer, update.capacity(), ByteWriter::writeInt);
            }
        }
    }

    private static MapCommand readCommand(ByteReader reader) {
        return switch (reader.readEnum(CommandType.values())) {
            case RECORD_CALL -> new MapCommand.RecordCall();
            case RECORD_REFUSAL -> new MapCommand.RecordCall(reader.readVarint());
            case CREATE_TABLE -> new MapCommand.CreateTable(ClusterMapCodec.readTable(reader), readView(reader));
            case COMPLETE_STREAM ->
                new MapCommand.CompleteStream(
                        reader.readVarint(),
                        reader.readEnum(StreamDefinition.State.values()),
                        Streams.readBounds(reader));
            case START_STREAM_SEGMENT ->
                new MapCommand.StartStreamSegment(reader.readVarint(), reader.readVarlong(), reader.readVarlong());
            case SET_STREAM_RETENTION -> new MapCommand.SetStreamRetention(reader.readVarint());
            case RECORD_STREAM_EXPIRY -> new MapCommand.RecordStreamExpiry(reader.readVarlong());
            case UPDATE_TABLE -> new MapCommand.UpdateTable(readString(reader), readUuid(reader), readUpdate(reader));
            case DELETE_TABLE -> new MapCommand.DeleteTable(readString(reader), readUuid(reader));
            case UNDELETE_TABLE -> new MapCommand.UndeleteTable(readString(reader), readUuid(reader));
            case PURGE_TABLE -> new MapCommand.PurgeTable(readString(reader), readUuid(reader));
            case COMPLETE_TRANSITION ->
                new MapCommand.CompleteTransition(
                        readString(reader), readUuid(reader), reader.readEnum(TableDefinition.State.values()));
            case COMPLETE_REPLACEMENTS ->
                new MapCommand.CompleteReplacements(readList(reader, MapCommandCodec::readUuid));
            case COMPLETE_PURGE -> new MapCommand.CompletePurge(reader.readVarint());
            case REBUILD_INDEXES -> new MapCommand.RebuildIndexes(reader.readVarint());
            case PUBLISH_TABLES -> new MapCommand.PublishTables(readList(reader, MapCommandCodec::readPublication));

            case UPDATE_ARCHIVE ->
                new MapCommand.UpdateArchive(
                        reader.readEnum(MapCommand.ArchiveAction.values()), ArchiveStatus.readFrom(reader));
            case CHANGE_BACKUPS -> new MapCommand.ChangeBackups(BackupCommand.readFrom(reader));
            case ADD_ACCESS_KEY -> new MapCommand.AddAccessKey(ClusterMapCodec.readAccessKey(reader));
            case REVOKE_ACCESS_KEY -> new MapCommand.RevokeAccessKey(readString(reader));
            case RECORD_KEY_USE -> new MapCommand.RecordKeyUse(readString(reader), reader.readLong());
            case REPORT_VERSIONS ->
                new MapCommand.ReportVersions(reader.readVarint(), ClusterVersions.readRange(reader));
            case FINALIZE_UPGRADE -> new MapCommand.FinalizeUpgrade(reader.readInt());
            case INITIALIZE_SETTINGS -> new MapCommand.InitializeSettings(ClusterSettings.readFrom(reader));
            case UPDATE_SETTINGS -> new MapCommand.UpdateSettings(ClusterSettings.readFrom(reader));
            case ADD_NODE -> new MapCommand.AddNode(ClusterMapCodec.readMember(reader));
            case REMOVE_NODE ->
                new MapCommand.RemoveNode(readString(reader), readNullable(reader, ClusterMapCodec::readMember));
            case START_SPLIT ->
                new MapCommand.StartSplit(reader.readVarint(), readNullable(reader, HashRange::readFrom));
            case ADVANCE_SPLIT ->
                new MapCommand.AdvanceSplit(
                        reader.readVarint(), reader.readEnum(ShardSplit.Phase.values()), reader.readLong());
            case REOPEN_SPLITS ->
                new MapCommand.ReopenSplits(ClusterMapCodec.readList(
                        reader, source -> ShardSplit.readFrom(source, source.readVarint(), SPLIT_FORMAT_VERSION)));
            case UPDATE_SITE ->
                new MapCommand.UpdateSite(
                        readString(reader),
                        readNullable(reader, ByteReader::readInt),
                        readNullable(reader, ByteReader::readInt));
        };
    }

    private static void writeUpdate(ByteWriter writer, TableUpdate update) {
        switch (update) {
            case TableUpdate.Settings settings -> {
                writeEnum(writer, UpdateType.SETTINGS);
                writeNullable(writer, settings.deletionProtected(), ByteWriter::writeBoolean);
                writeNullable(writer, settings.conflictMode(), MapCommandCodec::writeEnum);
                writeNullable(writer, settings.requiresInvocationId(), ByteWriter::writeBoolean);
                writeNullable(writer, settings.logsAccess(), ByteWriter::writeBoolean);
                settings.provisioning().writeTo(writer);
            }
            case TableUpdate.TimeToLive timeToLive -> {
                writeEnum(writer, UpdateType.TIME_TO_LIVE);
                writeString(writer.writeBoolean(timeToLive.enabled()), timeToLive.attributeName());
            }
            case TableUpdate.StreamChange change -> {
                writeEnum(writer, UpdateType.STREAM);
                writeNullable(writer, change.view(), MapCommandCodec::writeEnum);
                writeUpdate(writer, change.otherUpdate());
            }
            case TableUpdate.IndexChange change -> {
                writeEnum(writer, UpdateType.INDEX);
                writeEnum(writer, change.action());
                change.index().writeTo(writer);
                writeList(writer, change.expectedStorageIds(), ByteWriter::writeInt);
                writeUpdate(writer, change.otherUpdate());
            }
            case TableUpdate.IdempotencyChange change -> {
                writeEnum(writer, UpdateType.IDEMPOTENCY);
                writeUpdate(writer.writeBoolean(change.isRequired()), change.otherUpdate());
            }
            case TableUpdate.Tags tags -> {
                writeEnum(writer, UpdateType.TAGS);
                ClusterMapCodec.writeTags(writer, tags.addedTags());
                writeList(writer, tags.removedKeys(), ClusterMapCodec::writeString);
            }
        }
    }

    private static TableUpdate readUpdate(ByteReader reader) {
        return switch (reader.readEnum(UpdateType.values())) {
            case SETTINGS ->
                new TableUpdate.Settings(
                        readNullable(reader, ByteReader::readBoolean),
                        readNullable(reader, source -> source.readEnum(ConflictMode.values())),
                        readNullable(reader, ByteReader::readBoolean),
                        readNullable(reader, ByteReader::readBoolean),
                        Provisioning.readFrom(reader));
            case TIME_TO_LIVE -> new TableUpdate.TimeToLive(reader.readBoolean(), readString(reader));
            case IDEMPOTENCY -> new TableUpdate.IdempotencyChange(reader.readBoolean(), readUpdate(reader));
            case STREAM -> new TableUpdate.StreamChange(readView(reader), readUpdate(reader));
            case INDEX ->
                new TableUpdate.IndexChange(
                        reader.readEnum(TableUpdate.IndexChange.Action.values()),
                        IndexDefinition.readFrom(reader),
                        readList(reader, ByteReader::readInt),
                        readUpdate(reader));
            case TAGS ->
                new TableUpdate.Tags(ClusterMapCodec.readTags(reader), readList(reader, ClusterMapCodec::readString));
        };
    }

    private static @Nullable StreamView readView(ByteReader reader) {
        return readNullable(reader, source -> source.readEnum(StreamView.values()));
    }

    private static void writePublication(ByteWriter writer, TablePublication publication) {
        writeString(writer, publication.stagingName());
        writeNullable(writer, publication.stagingTableId(), MapCommandCodec::writeUuid);
        writeString(writer, publication.name());
        writer.writeBoolean(publication.deletionProtected());
        writeNullable(writer, publication.timeToLiveAttribute(), ClusterMapCodec::writeString);
        writeEnum(writer, publication.conflictMode());
        writeNullable(writer, publication.sourceTableId(), MapCommandCodec::writeUuid);
        writer.writeVarint(publication.epoch());
        writeNullable(writer, publication.replacedTableId(), MapCommandCodec::writeUuid);
    }

    private static TablePublication readPublication(ByteReader reader) {
        return new TablePublication(
                readString(reader),
                readNullable(reader, MapCommandCodec::readUuid),
                readString(reader),
                reader.readBoolean(),
                readNullable(reader, ClusterMapCodec::readString),
                reader.readEnum(ConflictMode.values()),
                readNullable(reader, MapCommandCodec::readUuid),
                reader.readVarint(),
                readNullable(reader, MapCommandCodec::readUuid));
    }

    private static void writeTarget(ByteWriter writer, CommandType type, String tableName, UUID tableId) {
        writeEnum(writer, type);
        writeString(writer, tableName);
        writeUuid(writer, tableId);
    }

    private static void writeUuid(ByteWriter writer, UUID uuid) {
        writer.writeLong(uuid.getMostSignificantBits()).writeLong(uuid.getLeastSignificantBits());
    }

    private static UUID readUuid(ByteReader reader) {
        return new UUID(reader.readLong(), reader.readLong());
    }

    private static void writeEnum(ByteWriter writer, Enum<?> constant) {
        writer.writeByte(constant.ordinal());
    }

    private static <T> void writeNullable(ByteWriter writer, @Nullable T value, BiConsumer<ByteWriter, T> writeValue) {
        writer.writeBoolean(value != null);
        if (value != null) {
            writeValue.accept(writer, value);
        }
    }

    private static <T> @Nullable T readNullable(ByteReader reader, Function<ByteReader, T> readValue) {
        return reader.readBoolean() ? readValue.apply(reader) : null;
    }
}
