package wold.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import wold.item.ConflictMode;
import wold.item.HashRange;
import wold.item.Provisioning;
import wold.item.ShardSplit;
import wold.item.StreamDefinition;
import wold.item.StreamView;
import wold.item.TableDefinition;
import wold.metadata.rights.Rights;
import wold.routing.Member;
import wold.runtime.VersionRange;

class MapCommandCodecTest {
    @Test
    void decodesEveryCommand() {
        var id = new UUID(-1, 2);
        var key = new AccessKey(
                "id", "secret", Rights.parseNames(List.of("data"), Set.of("orders", "cards")), "name", 1, 2, 3);
        var member = new Member(7, "a7", "a", "host:1", "http://host:2", true);
        var table = new TableDefinition(
                0,
                "orders",
                new TableDefinition.KeyAttribute("k", TableDefinition.KeyType.S),
                null,
                5,
                true,
                "t",
                false,
                ConflictMode.PIPELINED);
        List<MapCommand> commands = List.of(
                new MapCommand.RecordCall(),
                MapCommand.RecordCall.createRefusal("ValidationException"),
                new MapCommand.CreateTable(table, StreamView.KEYS_ONLY),
                new MapCommand.SetStreamRetention(60),
                new MapCommand.StartStreamSegment(7, 1_700_000_000_000L, StreamSegment.PENDING),
                new MapCommand.RecordStreamExpiry(1L << 52),
                new MapCommand.CompleteStream(
                        7, StreamDefinition.State.DISABLING, new StreamDefinition.Bounds(1, 2, 3)),
                new MapCommand.UpdateTable(
                        "orders",
                        id,
                        new TableUpdate.Settings(
                                true,
                                ConflictMode.PIPELINED,
                                null,
                                true,
                                new Provisioning(Map.of(
                                        Provisioning.Setting.WARM_READ_UNITS,
                                        3,
                                        Provisioning.Setting.INFREQUENT_ACCESS,
                                        0)))),
                new MapCommand.UpdateTable("orders", id, new TableUpdate.TimeToLive(true, "t")),
                new MapCommand.UpdateTable("orders", id, new TableUpdate.Tags(Map.of("a", "b"), List.of("c"))),
                new MapCommand.UpdateTable(
                        "orders", id, new TableUpdate.IdempotencyChange(true, new TableUpdate.TimeToLive(true, "t"))),
                new MapCommand.DeleteTable("orders", id),
                new MapCommand.UndeleteTable("orders", id),
                new MapCommand.PurgeTable("orders", id),
                new MapCommand.CompleteTransition("orders", id, TableDefinition.State.UNDELETING),
                new MapCommand.CompletePurge(9),
                new MapCommand.CompleteReplacements(List.of(new UUID(1, 2), new UUID(3, 4))),
                new MapCommand.RebuildIndexes(3),
                new MapCommand.PublishTables(List.of(new TablePublication(
                        "staging", id, "orders", true, "t", ConflictMode.PIPELINED, new UUID(3, 4), 6, id))),
                new MapCommand.UpdateArchive(
                        MapCommand.ArchiveAction.REPORT,
                        new ArchiveStatus("id", 1, 2, 3, 4, List.of(new ArchiveStatus.Window(-5, 6)))),
                new MapCommand.ChangeBackups(new BackupCommand.Configure(new BackupConfiguration(
                        "s3://a", "b", "c", true, List.of("d"), List.of("e"), "f", 1, 2, false))),
                new MapCommand.ChangeBackups(new BackupCommand.UpdateRecovery(new Backups.Recovery(1, 2, 3))),
                new MapCommand.ChangeBackups(new BackupCommand.DeleteJob("id")),
                new MapCommand.ChangeBackups(new BackupCommand.ClaimRunner(1, 2, 3, "secret")),
                new MapCommand.ChangeBackups(new BackupCommand.ReportRunner("failure")),
                new MapCommand.ChangeBackups(new BackupCommand.UpdateJob(
                        "id",
                        BackupJob.State.RUNNING,
                        BackupJob.State.FAILED,
                        new BackupJob.Progress(1, 2, 3, 4, 5, "a", "b"))),
                new MapCommand.AddAccessKey(key),
                new MapCommand.RevokeAccessKey("id"),
                new MapCommand.RecordKeyUse("id", 7),
                new MapCommand.ReportVersions(7, new VersionRange(4, 5)),
                new MapCommand.FinalizeUpgrade(5),
                new MapCommand.InitializeSettings(ClusterSettings.NONE.withDefaults()),
                new MapCommand.UpdateSettings(new ClusterSettings(Map.of("leader_sites", 2))),
                new MapCommand.AddNode(member),
                new MapCommand.RemoveNode("a7", member),
                new MapCommand.StartSplit(3, new HashRange(5, 9)),
                new MapCommand.ReopenSplits(List.of(ShardSplit.createCopying(7, 9, 1L << 31, List.of(1, 2, 3), 2)
                        .withSourceShard(4))),
                new MapCommand.AdvanceSplit(7, ShardSplit.Phase.PUBLISHED, 11),
                new MapCommand.UpdateSite("a", null, 50));

        assertThat(commands).<Class<?>>map(Object::getClass).containsOnly(MapCommand.class.getPermittedSubclasses());
        for (MapCommand command : commands) {
            var request = new MapRequest(-5, new Requester(key, 1, -1, 3, true, 4), command, List.of(8L, -9L));
            assertThat(MapCommandCodec.decodeRequest(MapCommandCodec.encodeRequest(request)))
                    .isEqualTo(request);
        }
    }
}
