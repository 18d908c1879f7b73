package wold.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.metadata.AccessKey;
import wold.metadata.ArchiveStatus;
import wold.metadata.BackupCommand;
import wold.metadata.BackupConfiguration;
import wold.metadata.BackupConfigurationBuilder;
import wold.metadata.BackupJob;
import wold.metadata.BackupJob.Kind;
import wold.metadata.BackupJob.State;
import wold.metadata.Backups;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterMapCodec;
import wold.metadata.MapChange.Outcome;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.metadata.rights.Rights;
import wold.routing.Topologies;
import wold.routing.Topology;

class BackupChangesTest {
    private static final TableDefinition TABLE = createTable(20, "orders");
    private static final Requester ADMIN = new Requester(new AccessKey("id", "secret", Rights.ALL), 0, 0, 0, false);

    private ClusterMap map = ClusterMap.createBootstrap(
                    Topology.createBootstrap(Topologies.createMembers(1), 4, 3), ADMIN.accessKey())
            .withTable(TABLE);

    @Test
    void revokesTheKeyOfAReplacedRunner() {
        setRecovery(35);
        Requester first = claimRunner(1);
        assertThat(executeCommand(new BackupCommand.ReportRunner(""), first)).isEqualTo(MapStatus.OK);
        assertThat(executeCommand(new BackupCommand.ClaimRunner(1, 0, 2, "late"), null))
                .isEqualTo(MapStatus.ALREADY_EXISTS);

        Requester second = claimRunner(2);
        assertThat(map.findAccessKey(first.accessKey().id())).isNull();
        assertThat(executeCommand(new BackupCommand.ReportRunner(""), first)).isEqualTo(MapStatus.UNAUTHORIZED);
        assertThat(executeCommand(new BackupCommand.ReportRunner(""), ADMIN)).isEqualTo(MapStatus.UNAUTHORIZED);
        assertThat(startArchive(ADMIN)).isEqualTo(MapStatus.ALREADY_EXISTS);
        assertThat(startArchive(second)).isEqualTo(MapStatus.OK);
    }

    @Test
    void reportsARunnerThatNeverStarted() {
        setRecovery(35);
        claimRunner(1);
        claimRunner(2);

        assertThat(map.backups().runner().failure()).contains("id=1 has not started");
    }

    @Test
    void endsTheArchiveWithTheLastRecoveryOrItsDestination() {
        setRecovery(7);
        startArchive(claimRunner(1));
        executeCommand(new BackupCommand.Configure(createConfiguration("s3://first")), ADMIN);
        assertThat(map.streams().archive()).isEqualTo(ArchiveStatus.NONE);
        assertThat(map.backups().runner().nodeId()).isZero();

        Requester runner = claimRunner(1);
        assertThat(startArchive(runner)).isEqualTo(MapStatus.OK);
        map = map.withoutTable(TABLE.name());
        executeCommand(new BackupCommand.ReportRunner(""), runner);
        assertThat(map.streams().archive()).isEqualTo(ArchiveStatus.NONE);
        assertThat(map.backups().needsRunner()).isFalse();
        assertThat(map.findAccessKey(runner.accessKey().id())).isNull();
    }

    @Test
    void refusesARecoveryWhileACommandRecordsTheChanges() {
        startArchive(ADMIN);

        assertThat(setRecovery(35)).isEqualTo(MapStatus.ALREADY_EXISTS);
    }

    @Test
    void passesTheRecoveryOfAReplacedTableOn() {
        setRecovery(7);
        TableDefinition published = createTable(21, TABLE.name());

        assertThat(BackupChanges.recordPublication(map, ADMIN, published, TABLE)
                        .backups()
                        .findRecovery(published.id()))
                .contains(new Backups.Recovery(published.id(), 7, 1));
    }

    @Test
    void publishesOnlyTheTableOfARunningJob() {
        TableDefinition target = createTable(0, "copy");
        startJob("1", Kind.IMPORT, target);
        assertThat(startJob("2", Kind.IMPORT, target)).isEqualTo(MapStatus.ALREADY_EXISTS);
        Requester runner = claimRunner(1);
        assertThat(BackupChanges.recordPublication(map, runner, target, null)
                        .backups()
                        .jobs())
                .extracting(BackupJob::state)
                .containsExactly(State.PUBLISHED);

        executeCommand(new BackupCommand.DeleteJob("1"), ADMIN);
        assertThat(BackupChanges.recordPublication(map, runner, target, null)).isNull();
        assertThat(finishJob("1", runner)).isEqualTo(MapStatus.NOT_FOUND);
    }

    @Test
    void keepsEveryBackupButOnlyTheLatestOtherJobs() {
        setRecovery(35);
        Requester runner = claimRunner(1);
        for (int index = 0; index <= BackupChanges.MAX_HISTORY_COUNT + 1; index++) {
            startJob("job" + index, index == 0 ? Kind.BACKUP : Kind.EXPORT, TABLE);
            finishJob("job" + index, runner);
        }

        assertThat(map.backups().jobs())
                .extracting(BackupJob::id)
                .hasSize(BackupChanges.MAX_HISTORY_COUNT + 1)
                .startsWith("job0", "job2");
        assertThat(ClusterMapCodec.decode(ClusterMapCodec.encode(map)).backups())
                .isEqualTo(map.backups());
    }

    @Test
    void excludesTheDestinationsBucketFromExportsAndImports() {
        BackupConfiguration configuration = BackupConfigurationBuilder.builder(createConfiguration("s3://team-a/x"))
                .buckets(List.of("team-*", "other"))
                .build();

        assertThat(Stream.of("team-a", "team-ab", "other", "other-2").filter(configuration::allowsBucket))
                .containsExactly("team-ab", "other");
    }

    private static TableDefinition createTable(int id, String name) {
        var key = new TableDefinition.KeyAttribute("id", TableDefinition.KeyType.S);
        return new TableDefinition(id, name, key, null, 0, false, null, false, ConflictMode.EXCLUSIVE);
    }

    private static BackupConfiguration createConfiguration(String destination) {
        return BackupConfigurationBuilder.builder(BackupConfiguration.LOCAL)
                .destination(destination)
                .build();
    }

    @CanIgnoreReturnValue
    private MapStatus setRecovery(int periodDays) {
        return executeCommand(new BackupCommand.UpdateRecovery(new Backups.Recovery(TABLE.id(), periodDays, 1)), ADMIN);
    }

    @CanIgnoreReturnValue
    private Requester claimRunner(int nodeId) {
        var runner = map.backups().runner();
        executeCommand(new BackupCommand.ClaimRunner(runner.epoch(), runner.reportCount(), nodeId, "s" + nodeId), null);
        AccessKey key = map.findAccessKey(map.backups().runner().getKeyId());
        return new Requester(Objects.requireNonNull(key), 0, 0, 0, false);
    }

    @CanIgnoreReturnValue
    private MapStatus startArchive(Requester requester) {
        var command = new MapCommand.UpdateArchive(
                MapCommand.ArchiveAction.START, new ArchiveStatus("archive", 0, 1, 0, 1, List.of()));
        return applyOutcome(ArchiveChanges.updateArchive(map, command, requester, 1));
    }

    @CanIgnoreReturnValue
    private MapStatus startJob(String id, Kind kind, TableDefinition table) {
        var job = new BackupJob(id, kind, State.RUNNING, id, table, Map.of("a", "b"), 1, BackupJob.Progress.NONE);
        return executeCommand(new BackupCommand.StartJob(job), ADMIN);
    }

    @CanIgnoreReturnValue
    private MapStatus finishJob(String id, Requester runner) {
        return executeCommand(
                new BackupCommand.UpdateJob(id, State.RUNNING, State.COMPLETED, BackupJob.Progress.NONE), runner);
    }

    @CanIgnoreReturnValue
    private MapStatus executeCommand(BackupCommand command, Requester requester) {
        return applyOutcome(BackupChanges.executeCommand(map, command, requester));
    }

    private MapStatus applyOutcome(Outcome outcome) {
        map = outcome.map();
        return outcome.status();
    }
}
