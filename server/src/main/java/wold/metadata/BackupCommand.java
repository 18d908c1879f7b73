package wold.metadata;

import static wold.metadata.ClusterMapCodec.readString;
import static wold.metadata.ClusterMapCodec.writeString;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/** A change of {@link Backups}. */
public sealed interface BackupCommand {
    record Configure(BackupConfiguration configuration) implements BackupCommand {}

    /** A {@code periodDays} of 0 turns it off. */
    record UpdateRecovery(Backups.Recovery recovery) implements BackupCommand {}

    record StartJob(BackupJob job) implements BackupCommand {}

    /** Deletes a completed backup, or cancels a running restore or import. */
    record DeleteJob(String id) implements BackupCommand {}

    /** Applies only if the runner still has {@code epoch} and {@code reportCount}. */
    record ClaimRunner(long epoch, long reportCount, int nodeId, String secret) implements BackupCommand {}

    /** Only the runner may send it. */
    record ReportRunner(String failure) implements BackupCommand {}

    /** Only the runner may send it. It applies only to a job in {@code expectedState}. */
    record UpdateJob(String id, BackupJob.State expectedState, BackupJob.State state, BackupJob.Progress progress)
            implements BackupCommand {}

    /** The ordinals are sent. */
    enum Type {
        CONFIGURE,
        UPDATE_RECOVERY,
        START_JOB,
        DELETE_JOB,
        CLAIM_RUNNER,
        REPORT_RUNNER,
        UPDATE_JOB
    }

    default void writeTo(ByteWriter writer) {
        switch (this) {
            case Configure command -> command.configuration.writeTo(writer.writeByte(Type.CONFIGURE.ordinal()));
            case UpdateRecovery(Backups.Recovery recovery) ->
                writer.writeByte(Type.UPDATE_RECOVERY.ordinal())
                        .writeVarint(recovery.tableId())
                        .writeVarint(recovery.periodDays())
                        .writeVarint(recovery.enabledMillis());
            case StartJob command -> command.job.writeTo(writer.writeByte(Type.START_JOB.ordinal()));
            case DeleteJob command -> writeString(writer.writeByte(Type.DELETE_JOB.ordinal()), command.id);
            case ClaimRunner command -> {
                writer.writeByte(Type.CLAIM_RUNNER.ordinal()).writeVarint(command.epoch);
                writeString(writer.writeVarint(command.reportCount).writeVarint(command.nodeId), command.secret);
            }
            case ReportRunner command -> writeString(writer.writeByte(Type.REPORT_RUNNER.ordinal()), command.failure);
            case UpdateJob command -> {
                writeString(writer.writeByte(Type.UPDATE_JOB.ordinal()), command.id);
                command.progress.writeTo(
                        writer.writeByte(command.expectedState.ordinal()).writeByte(command.state.ordinal()));
            }
        }
    }

    static BackupCommand readFrom(ByteReader reader) {
        return switch (reader.readEnum(Type.values())) {
            case CONFIGURE -> new Configure(BackupConfiguration.readFrom(reader));
            case UPDATE_RECOVERY ->
                new UpdateRecovery(
                        new Backups.Recovery(reader.readVarint(), reader.readVarint(), reader.readVarlong()));
            case START_JOB -> new StartJob(BackupJob.readFrom(reader));
            case DELETE_JOB -> new DeleteJob(readString(reader));
            case CLAIM_RUNNER ->
                new ClaimRunner(reader.readVarlong(), reader.readVarlong(), reader.readVarint(), readString(reader));
            case REPORT_RUNNER -> new ReportRunner(readString(reader));
            case UPDATE_JOB ->
                new UpdateJob(
                        readString(reader),
                        reader.readEnum(BackupJob.State.values()),
                        reader.readEnum(BackupJob.State.values()),
                        BackupJob.Progress.readFrom(reader));
        };
    }
}
