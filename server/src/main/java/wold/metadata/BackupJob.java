package wold.metadata;

import static wold.metadata.ClusterMapCodec.readString;
import static wold.metadata.ClusterMapCodec.writeString;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.TableDefinition;

/**
 * A backup, restore, export or import that a client has requested. A completed backup stays until its deletion.
 *
 * @param id the last part of its ARN, which sorts by {@code startMillis}
 * @param token identifies the request, so that a resend starts no second job
 * @param table the source of a backup or an export, or the target of a restore or an import
 * @param parameters by the names of the request's members
 */
@RecordBuilder
public record BackupJob(
        String id,
        Kind kind,
        State state,
        String token,
        TableDefinition table,
        Map<String, String> parameters,
        long startMillis,
        Progress progress) {
    // The configuration at the start of a backup.
    public static final String DESTINATION = "Destination";
    public static final String ENCRYPTED = "Encrypted";

    public static final String TABLE_ARN = "TableArn";
    public static final String BUCKET = "S3Bucket";
    public static final String PREFIX = "S3Prefix";
    public static final String COMPRESSION = "InputCompressionType";
    public static final String SOURCE_TABLE_NAME = "SourceTableName";
    public static final String SOURCE_TABLE_ID = "SourceTableId";
    public static final String SOURCE_BACKUP_ID = "SourceBackupId";

    /** The id of the table that a restore has published. */
    public static final String TARGET_TABLE_NUMBER = "TargetTableNumber";

    /** The ordinals are stored. */
    public enum Kind {
        BACKUP,
        RESTORE_BACKUP,
        RESTORE_TO_TIME,
        EXPORT,
        IMPORT;

        public boolean createsTable() {
            return this != BACKUP && this != EXPORT;
        }
    }

    /** RUNNING leads to any other state, PUBLISHED to COMPLETED or FAILED, and a backup's COMPLETED to DELETING. The ordinals are stored. */
    public enum State {
        RUNNING,
        /** The table has its name, and the runner has yet to delete the restore's state. */
        PUBLISHED,
        COMPLETED,
        FAILED,
        /** The runner deletes what the job has written, and then the job. */
        DELETING
    }

    /**
     * What the runner has reported. 0 or an empty string is unknown.
     *
     * @param timeMillis the time of the items
     * @param timestamp a commit timestamp from after a backup's snapshot
     * @param directory that of a completed backup below its destination, or of an export in its bucket
     * @param message the cause of the last failure, or what the job waits for
     */
    @RecordBuilder
    public record Progress(
            long timeMillis,
            long timestamp,
            long endMillis,
            long itemCount,
            long byteCount,
            String directory,
            String message) {
        public static final Progress NONE = new Progress(0, 0, 0, 0, 0, "", "");

        void writeTo(ByteWriter writer) {
            writer.writeVarint(timeMillis).writeVarint(timestamp).writeVarint(endMillis);
            writeString(writer.writeVarint(itemCount).writeVarint(byteCount), directory);
            writeString(writer, message);
        }

        static Progress readFrom(ByteReader reader) {
            return new Progress(
                    reader.readVarlong(),
                    reader.readVarlong(),
                    reader.readVarlong(),
                    reader.readVarlong(),
                    reader.readVarlong(),
                    readString(reader),
                    readString(reader));
        }
    }

    public BackupJob {
        parameters = Collections.unmodifiableSortedMap(new TreeMap<>(parameters));
    }

    public boolean isFinished() {
        return state == State.COMPLETED || state == State.FAILED;
    }

    /** Returns whether the name of {@link #table} is reserved for this job. */
    public boolean reservesName() {
        return kind.createsTable() && (state == State.RUNNING || state == State.DELETING);
    }

    /** Returns an empty string for a missing parameter. */
    public String getParameter(String name) {
        return parameters.getOrDefault(name, "");
    }

    public BackupJob withState(State newState) {
        return BackupJobBuilder.builder(this).state(newState).build();
    }

    /** An import keeps its parameters, with which a resend is compared. */
    public BackupJob withPublication(int tableId) {
        Map<String, String> extended = new TreeMap<>(parameters);
        if (kind != Kind.IMPORT) {
            extended.put(TARGET_TABLE_NUMBER, Integer.toString(tableId));
        }
        return BackupJobBuilder.builder(this)
                .state(State.PUBLISHED)
                .parameters(extended)
                .build();
    }

    public BackupJob withProgress(Progress newProgress) {
        return BackupJobBuilder.builder(this).progress(newProgress).build();
    }

    void writeTo(ByteWriter writer) {
        writeString(writer, id);
        writeString(writer.writeByte(kind.ordinal()).writeByte(state.ordinal()), token);
        ClusterMapCodec.writeTable(writer, table);
        ClusterMapCodec.writeTags(writer, parameters);
        progress.writeTo(writer.writeVarint(startMillis));
    }

    static BackupJob readFrom(ByteReader reader) {
        return new BackupJob(
                readString(reader),
                reader.readEnum(Kind.values()),
                reader.readEnum(State.values()),
                readString(reader),
                ClusterMapCodec.readTable(reader),
                ClusterMapCodec.readTags(reader),
                reader.readVarlong(),
                Progress.readFrom(reader));
    }
}
