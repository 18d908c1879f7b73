package wold.metadata;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.routing.Topology;

/**
 * The backups that the cluster runs itself, from cluster version 6 on.
 *
 * @param configuration null until an operator sets one
 * @param recoveries the continuous backup runs while there is one
 * @param jobs oldest first
 */
@RecordBuilder
public record Backups(
        @Nullable BackupConfiguration configuration,
        List<Recovery> recoveries,
        List<BackupJob> jobs,
        BackupRunner runner) {
    public static final Backups NONE = new Backups(null, List.of(), List.of(), BackupRunner.NONE);

    /** The point-in-time recovery of the live or deleted table with {@code tableId}. */
    public record Recovery(int tableId, int periodDays, long enabledMillis) {}

    /** Only nodes on one machine are known to share a directory. */
    public Optional<BackupConfiguration> findConfiguration(Topology topology) {
        return Optional.ofNullable(configuration)
                .or(() -> Optional.of(BackupConfiguration.LOCAL).filter(_ -> isOneMachine(topology)));
    }

    public static boolean isOneMachine(Topology topology) {
        return topology.getNodes().stream()
                .allMatch(node -> node.member().peerAddress().startsWith("127.0.0.1:"));
    }

    public Optional<Recovery> findRecovery(int tableId) {
        return recoveries.stream()
                .filter(recovery -> recovery.tableId == tableId)
                .findFirst();
    }

    public Optional<BackupJob> findJob(String id) {
        return jobs.stream().filter(job -> job.id().equals(id)).findFirst();
    }

    public Optional<BackupJob> findJobByToken(BackupJob.Kind kind, String token) {
        return jobs.stream()
                .filter(job -> job.kind() == kind && job.token().equals(token))
                .findFirst();
    }

    /** Returns the restore or import that will create the table {@code name}. */
    public Optional<BackupJob> findReservation(String name) {
        return jobs.stream()
                .filter(job -> job.reservesName() && job.table().name().equals(name))
                .findFirst();
    }

    /** Returns whether a restore reads the backup {@code id}. */
    public boolean isBeingRestored(String id) {
        return jobs.stream()
                .anyMatch(job -> job.state() == BackupJob.State.RUNNING
                        && job.getParameter(BackupJob.SOURCE_BACKUP_ID).equals(id));
    }

    public boolean needsRunner() {
        return !recoveries.isEmpty() || !jobs.stream().allMatch(BackupJob::isFinished);
    }

    public Backups withRunner(BackupRunner newRunner) {
        return BackupsBuilder.builder(this).runner(newRunner).build();
    }

    public Backups withRecoveries(Stream<Recovery> newRecoveries) {
        return BackupsBuilder.builder(this).recoveries(newRecoveries.toList()).build();
    }

    public Backups withJobs(Stream<BackupJob> newJobs) {
        return BackupsBuilder.builder(this).jobs(newJobs.toList()).build();
    }

    /** Replaces the job with that id. */
    public Backups withJob(BackupJob changed) {
        return withJobs(jobs.stream().map(job -> job.id().equals(changed.id()) ? changed : job));
    }

    /** Writes all but the runner, whose reports would make gossip resend the jobs. */
    void writeRecords(ByteWriter writer) {
        writer.writeBoolean(configuration != null);
        if (configuration != null) {
            configuration.writeTo(writer);
        }
        ClusterMapCodec.writeList(
                writer,
                recoveries,
                (target, recovery) -> target.writeVarint(recovery.tableId)
                        .writeVarint(recovery.periodDays)
                        .writeVarint(recovery.enabledMillis));
        ClusterMapCodec.writeList(writer, jobs, (target, job) -> job.writeTo(target));
    }

    static Backups readFrom(ByteReader reader) {
        return new Backups(
                reader.readBoolean() ? BackupConfiguration.readFrom(reader) : null,
                ClusterMapCodec.readList(
                        reader, source -> new Recovery(source.readVarint(), source.readVarint(), source.readVarlong())),
                ClusterMapCodec.readList(reader, BackupJob::readFrom),
                BackupRunner.readFrom(reader));
    }
}
