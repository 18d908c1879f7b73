package wold.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;
import wold.tools.archive.ArchiveOptions;
import wold.tools.archive.Archiver;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;

/** A backup that succeeds is current, complete and restorable, whatever its items are. */
class BackupValidityTest extends BackupTestBase {
    @Test
    void singleWorkerDoesNotJoinTheSnapshotOfAKilledBackup() {
        createTable("single");
        client.callCluster("CreateSnapshot", Map.of("ClientRequestToken", "single", "LeaseSeconds", 3));
        putItem("single", "{\"id\":{\"S\":\"new\"}}");
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table single --name single").requireSuccess();
        assertCopyIsEqual(backup, "single");
    }

    @Test
    void workersDoNotCompleteTheSnapshotOfAKilledBackup() {
        createTable("stale");
        client.callCluster("CreateSnapshot", Map.of("ClientRequestToken", "stale", "LeaseSeconds", 120));
        String worker = "--table stale --name stale --workers 2 --worker-index ";
        runBackup(directory, worker + 0).requireSuccess();
        assertThat(runBackup(directory, worker + 1).requireFailure()).contains("older than every worker");
        assertThat(directory.resolve("backup.json")).doesNotExist();
    }

    @Test
    void mergeVerifiesTheCopiedDataFiles() throws Exception {
        importTable("merged", createItems(100));
        Path first = directory.resolve("first");
        Path second = directory.resolve("second");
        String worker = "--table merged --name merged --workers 2 --worker-index ";
        runBackup(first, worker + 0).requireSuccess();
        runBackup(second, worker + 1).requireSuccess();
        assertThat(new ProcessBuilder("cp", "-r", second + "/.", first.toString())
                        .start()
                        .waitFor())
                .isZero();
        String key = BackupDirectory.getDataFileKey("merged", 3);
        Files.write(first.resolve(key), new byte[0]);
        assertThat(runBackup(first, worker + 0).requireFailure()).contains(key + " is damaged");
        Files.delete(first.resolve(key));
        assertThat(runBackup(first, worker + 0).requireFailure()).contains("cannot read data file");
        assertThat(first.resolve("backup.json")).doesNotExist();
        Files.copy(second.resolve(key), first.resolve(key));
        runBackup(first, worker + 0).requireSuccess();
        assertCopyIsEqual(first, "merged");
    }

    @Test
    void selectsATableByItsArn() {
        createTable("named-by-arn");

        String arn = client.callCluster("DescribeTable", Map.of("TableName", "named-by-arn"))
                .requiredAt("/Table/TableArn")
                .asString();

        runBackup(directory, "--table " + arn).requireSuccess();

        assertThat(TableExport.readExports(new FileLocation(directory), List.of()))
                .map(export -> export.schema().name())
                .containsExactly("named-by-arn");
    }

    @Test
    void omitsATableThatWasCreatedBetweenTwoWorkers() {
        createTable("before");
        String worker = "--name growing --workers 2 --worker-index ";
        runBackup(directory, worker + 1).requireSuccess();
        createTable("after");
        runBackup(directory, worker + 0).requireSuccess();
        assertThat(TableExport.readExports(new FileLocation(directory), List.of()))
                .map(export -> export.schema().name())
                .contains("before")
                .doesNotContain("after");
    }

    @Test
    void includesATableThatWasDeletedBetweenTwoWorkers() throws IOException {
        importTable("deleted", createItems(40));
        Path backup = directory.resolve("backup");
        String worker = "--name shrinking --workers 2 --worker-index ";
        runBackup(backup, worker + 1).requireSuccess();
        client.callCluster("DeleteTable", Map.of("TableName", "deleted"));
        runBackup(backup, worker + 0).requireSuccess();
        assertThat(countItems(backup)).containsEntry("deleted", 40L);
    }

    @Test
    void failsIfATableWasPurgedBetweenTwoWorkers() {
        createTable("purged");
        String worker = "--name purging --workers 2 --worker-index ";
        runBackup(directory, worker + 1).requireSuccess();
        client.callCluster("DeleteTable", Map.of("TableName", "purged"));
        runCommand("table purge --cluster %s purged", cluster.getClusterFilePath())
                .requireSuccess();
        assertThat(runBackup(directory, worker + 0).requireFailure())
                .contains("of table purged", "was deleted and purged");
        assertThat(directory.resolve("backup.json")).doesNotExist();
    }

    @Test
    void readsNoTableThatTakesTheNameDuringTheBackup() throws IOException {
        importTable("swapped", createItems(40));
        Path backup = directory.resolve("backup");
        var readCount = new AtomicInteger();
        try (var proxy = new InterceptingProxy(client, directory, (operation, _) -> {
            int count = operation.equals("ReadSnapshot") ? readCount.incrementAndGet() : 0;
            if (count == 1 || count == 4) {
                sendRequest("DeleteTable", Map.of("TableName", "swapped"));
            }
            if (count == 1) {
                createTable("swapped");
            } else if (count == 4) {
                undeleteOldestTable("swapped");
            }
            return Optional.empty();
        })) {
            runCommand("backup --cluster %s --output %s --table swapped --concurrency 1", proxy.clusterFile, backup)
                    .requireSuccess();
        }
        assertThat(countItems(backup)).isEqualTo(Map.of("swapped", 40L));
    }

    @Test
    void includesATableThatExistsOnlyAroundTheSnapshot() throws IOException {
        Path backup = directory.resolve("backup");
        var changeCount = new AtomicInteger();
        try (var proxy = new InterceptingProxy(client, directory, (operation, _) -> {
            if (operation.equals("CreateSnapshot") && changeCount.compareAndSet(0, 1)) {
                createTable("short_lived");
                putItem("short_lived", "{\"id\":{\"S\":\"a\"}}");
            } else if (operation.equals("DescribeSnapshot") && changeCount.compareAndSet(1, 2)) {
                sendRequest("DeleteTable", Map.of("TableName", "short_lived"));
            }
            return Optional.empty();
        })) {
            runCommand("backup --cluster %s --output %s", proxy.clusterFile, backup)
                    .requireSuccess();
        }
        assertThat(countItems(backup)).containsEntry("short_lived", 1L);
    }

    /** The proxy describes the table as the cluster does while it completes a replacement or an undeletion. */
    @Test
    void includesATableThatIsStillBeingReplaced() throws IOException {
        importTable("replacing", createItems(10));
        Path backup = directory.resolve("backup");
        try (var proxy = new InterceptingProxy(
                client,
                directory,
                (operation, body) -> Optional.of(operation)
                        .filter(_ -> operation.equals("DescribeTable") && body.contains("replacing"))
                        .map(_ -> new String(sendRequest(operation, new RawValue(body)), UTF_8)
                                .replace("ACTIVE", "CREATING"))
                        .map(description -> new AdminClient.Response(200, description.getBytes(UTF_8))))) {
            runCommand("backup --cluster %s --output %s", proxy.clusterFile, backup)
                    .requireSuccess();
        }
        assertThat(countItems(backup)).containsEntry("replacing", 10L);
    }

    @Test
    void failsIfTheKeyOfOneWorkerCoversFewerTables() throws IOException {
        List.of("covered", "uncovered").forEach(this::createTable);
        JsonNode key = client.callCluster(
                "CreateAccessKey", Map.of("Rights", List.of("backup"), "TableNames", List.of("covered")));
        ClusterFile file = client.getClusterFile();
        Path limitedFile = Files.writeString(
                cluster.getClusterFilePath().resolveSibling("limited.json"),
                Files.readString(cluster.getClusterFilePath())
                        .replace(file.accessKeyId(), key.path("AccessKeyId").asString())
                        .replace(
                                file.secretAccessKey(),
                                key.path("SecretAccessKey").asString()));
        Path backup = directory.resolve("backup");
        String worker = "--name limited --workers 2 --worker-index ";
        runCommand("backup --cluster %s --output %s %s", limitedFile, backup, worker + 0)
                .requireSuccess();
        assertThat(runBackup(backup, worker + 1).requireFailure()).contains("only some workers have read table");
        assertThat(backup.resolve("backup.json")).doesNotExist();
    }

    @Test
    void archiverExitsIfItsBaseKeepsFailing() throws Exception {
        try (var proxy = new InterceptingProxy(
                        client,
                        directory,
                        (operation, _) -> InterceptingProxy.refuseIf(operation.equals("CreateSnapshot")));
                var archiver =
                        ArchiverProcess.startArchiver(this, proxy.clusterFile, directory.resolve("archive"), "")) {
            assertThat(archiver.awaitExit().requireFailure()).contains("cannot complete the base", "AccessDenied");
        } finally {
            runCommand("backup --cluster %s --stop-continuous", cluster.getClusterFilePath())
                    .requireSuccess();
        }
    }

    /** Each request of {@code blockedOperation} takes the timeout on the archiver's clock, and gets pages that resolve nothing, or an error. */
    @ParameterizedTest
    @CsvSource({"GetRecords, the changes have not advanced", "DescribeStream, cannot read the changes for 120 s"})
    void archiverExitsIfItsReaderStandsStillOrKeepsFailing(String blockedOperation, String expectedMessage)
            throws IOException {
        var nowNanos = new AtomicLong();
        InterceptingProxy.Interceptor blockReader = (operation, body) -> {
            if (!operation.equals(blockedOperation)) {
                return Optional.empty();
            }
            nowNanos.addAndGet(ClusterClient.RETRY_TIMEOUT.toNanos() + 1);
            if (!operation.equals("GetRecords")) {
                return InterceptingProxy.refuseIf(true);
            }
            JsonNode response = new ClusterClient(client).callOperation(operation, JsonFiles.MAPPER.readTree(body));
            response.required("Pages").forEach(page -> ((ObjectNode) page).put("ResolvedTimestamp", "0"));
            return Optional.of(new AdminClient.Response(200, JsonFiles.MAPPER.writeValueAsBytes(response)));
        };
        // A base would compete with the snapshots of the other tests.
        try (var proxy = new InterceptingProxy(client, directory, (operation, body) -> {
                    if (operation.equals("CreateSnapshot")) {
                        return Optional.of(new AdminClient.Response(503, "{}".getBytes(UTF_8)));
                    }
                    return blockReader.interceptRequest(operation, body);
                });
                var proxyClient = new AdminClient(ClusterFile.read(proxy.clusterFile))) {
            var archiver = new Archiver(
                    new FileLocation(directory.resolve("archive")),
                    FileCipher.PLAINTEXT,
                    new ArchiveOptions(),
                    new BackupOptions(),
                    proxyClient,
                    new PrintWriter(Writer.nullWriter()),
                    nowNanos::get);

            assertThatThrownBy(archiver::runWithLock)
                    .isInstanceOf(CommandException.class)
                    .hasMessageContaining(expectedMessage);
        } finally {
            runCommand("backup --cluster %s --stop-continuous", cluster.getClusterFilePath())
                    .requireSuccess();
        }
    }

    @Test
    void refusesAChangedManifestOfAnEncryptedBackup() throws IOException {
        importTable("signed", createItems(40));
        Path keyFile = directory.resolve("backup.key");
        runCommand("encryption add-key %s", keyFile).requireSuccess();
        String key = " --key-file " + keyFile;
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table signed" + key).requireSuccess();
        String options = "--skip-token-wait --table signed:signed_copy" + key;
        Path manifest = backup.resolve("backup.json");
        String original = Files.readString(manifest);
        String withoutFile = original.replaceFirst("\\{\"itemCount\"[^}]*},", "");
        Files.writeString(manifest, withoutFile);
        assertThat(runRestore(backup, options).requireFailure()).contains("fails authentication");
        Files.writeString(manifest, withoutFile.replaceFirst(",\"woldHmac\":\"[^\"]*\"", ""));
        assertThat(runRestore(backup, options).requireFailure()).contains("its signature is missing");
        Files.writeString(manifest, original.replaceFirst("\"files\":.*", "\"files\":[]}]}"));
        assertThat(runRestore(backup, options).requireFailure()).contains("neither a signature nor a data file");

        Path export =
                ((FileLocation) new BackupDirectory(new FileLocation(backup)).getExportDirectory("signed")).path();
        Path fileList = export.resolve(BackupDirectory.FILE_LIST_NAME);
        Files.write(fileList, Files.readAllLines(fileList).reversed());
        assertThat(runRestore(export, options + " --partition-key id:S --sort-key rank:N")
                        .requireFailure())
                .contains("was changed");
        Files.writeString(manifest, original);
        runRestore(backup, options).requireSuccess();
        assertThat(scanTable("signed_copy")).hasSize(40);
    }

    @Test
    void failsIfAnotherWorkerRanThePreviousRelease() throws IOException {
        createTable("releases");
        Path backup = directory.resolve("backup");
        String worker = "--table releases --name releases --workers 2 --worker-index ";
        runBackup(backup, worker + 0).requireSuccess();
        Path partFile = ((FileLocation) new BackupDirectory(new FileLocation(backup)).getPartFile(0, 2)).path();
        // Release 0.4.0 writes the bare digest.
        Files.writeString(partFile, Files.readString(partFile).replace("worker-0:", ""));

        assertThat(runBackup(backup, worker + 1).requireFailure()).contains("the workers run different releases");
        assertThat(backup.resolve("backup.json")).doesNotExist();
    }

    /** Such parts do not show whether their workers had the same key. */
    @Test
    void completesNoPartsOfThePreviousRelease() throws IOException {
        createTable("unmarked");
        String worker = "--table unmarked --name unmarked --workers 2 --worker-index ";
        runBackup(directory, worker + 0).requireSuccess();
        runBackup(directory, worker + 1).requireSuccess();
        Files.delete(directory.resolve("backup.json"));
        for (int index = 0; index < 2; index++) {
            Path partFile =
                    ((FileLocation) new BackupDirectory(new FileLocation(directory)).getPartFile(index, 2)).path();
            Files.writeString(partFile, Files.readString(partFile).replace("worker-" + index + ":", ""));
        }

        assertThat(runBackup(directory, worker + 1).requireFailure()).contains("the workers run different releases");
    }

    /** The command of release 0.4.0 completes any parts with equal digests. */
    @Test
    void writesPartsThatThePreviousReleaseRefuses() {
        createTable("digests");
        String worker = "--table digests --name digests --workers 2 --worker-index ";
        runBackup(directory, worker + 0).requireSuccess();
        runBackup(directory, worker + 1).requireSuccess();

        assertThat(List.of(0, 1))
                .map(index -> JsonFiles.readValue(
                                new FileLocation(((FileLocation)
                                                new BackupDirectory(new FileLocation(directory)).getPartFile(index, 2))
                                        .path()),
                                BackupPart.class)
                        .cutDigest())
                .doesNotHaveDuplicates();
    }

    @Test
    void failsIfOnlyOneWorkerEncrypts() {
        createTable("mixed");
        Path keyFile = directory.resolve("backup.key");
        runCommand("encryption add-key %s", keyFile).requireSuccess();
        Path backup = directory.resolve("backup");
        String worker = "--table mixed --name mixed --workers 2 --worker-index ";
        runBackup(backup, worker + 0).requireSuccess();
        assertThat(runBackup(backup, worker + "1 --key-file " + keyFile).requireFailure())
                .contains("the workers differ in their encryption");
        assertThat(backup.resolve("backup.json")).doesNotExist();
    }

    @Test
    void omitsATimeToLiveThatWasEnabledBetweenTwoWorkers() {
        createTable("points");
        String worker = "--table points --name points --workers 2 --worker-index ";
        runBackup(directory, worker + 1).requireSuccess();
        enableTimeToLive("points");
        runBackup(directory, worker + 0).requireSuccess();
        assertThat(TableExport.readExports(new FileLocation(directory), List.of())
                        .getFirst()
                        .schema()
                        .timeToLiveAttribute())
                .isNull();
    }

    @Test
    void omitsATimeToLiveThatIsNewerThanTheSnapshot() throws IOException {
        createTable("expiring");
        var isSnapshotRequested = new AtomicBoolean();
        var isEnabled = new AtomicBoolean();
        try (var proxy = new InterceptingProxy(client, directory, (operation, _) -> {
            if (operation.equals("CreateSnapshot")) {
                isSnapshotRequested.set(true);
            } else if (isSnapshotRequested.get() && !isEnabled.getAndSet(true)) {
                enableTimeToLive("expiring");
            }
            return Optional.empty();
        })) {
            runCommand(
                            "backup --cluster %s --output %s --table expiring",
                            proxy.clusterFile, directory.resolve("backup"))
                    .requireSuccess();
        }
        assertThat(isEnabled).isTrue();
        assertThat(readSchema(directory.resolve("backup")).timeToLiveAttribute())
                .isNull();
    }

    @Test
    void keepsASettingThatHoldsOnlyAroundTheSnapshot() throws IOException {
        createTable("toggled");
        var changeCount = new AtomicInteger();
        try (var proxy = new InterceptingProxy(client, directory, (operation, _) -> {
            boolean isCreation = operation.equals("CreateSnapshot");
            if (isCreation ? changeCount.compareAndSet(0, 1) : changeCount.compareAndSet(1, 2)) {
                sendRequest("UpdateTable", Map.of("TableName", "toggled", "DeletionProtectionEnabled", isCreation));
            }
            return Optional.empty();
        })) {
            runCommand(
                            "backup --cluster %s --output %s --table toggled",
                            proxy.clusterFile, directory.resolve("backup"))
                    .requireSuccess();
        }
        assertThat(changeCount).hasValue(2);
        assertThat(readSchema(directory.resolve("backup")).deletionProtected()).isTrue();
    }

    @Test
    void renewsTheLeaseWhileItsDescriptionIsUnanswered() throws IOException {
        var creationAndRenewal = new CountDownLatch(2);
        var isRenewedFirst = new AtomicBoolean();
        try (var proxy = new InterceptingProxy(client, directory, (operation, _) -> {
                    if (operation.equals("CreateSnapshot")) {
                        creationAndRenewal.countDown();
                    } else if (operation.equals("DescribeSnapshot")) {
                        for (int pollCount = 0; pollCount < 300 && creationAndRenewal.getCount() > 0; pollCount++) {
                            Throttle.sleepFor(Duration.ofMillis(100));
                        }
                        isRenewedFirst.set(creationAndRenewal.getCount() == 0);
                    }
                    return Optional.empty();
                });
                var proxyClient = new AdminClient(ClusterFile.read(proxy.clusterFile));
                var _ = SnapshotLease.createSnapshot(
                        new ClusterClient(proxyClient), "undescribed", 6, new PrintWriter(new StringWriter()))) {
            assertThat(isRenewedFirst).isTrue();
        } finally {
            client.callCluster("ReleaseSnapshot", Map.of("ClientRequestToken", "undescribed"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"expired", "not yet current"})
    void retriesARequestThatANodeWithAWrongClockRefuses(String reason) throws IOException {
        byte[] body = "{\"__type\":\"InvalidSignatureException\",\"message\":\"Signature %s: 20270101T000000Z\"}"
                .formatted(reason)
                .getBytes(UTF_8);
        var isRefused = new AtomicBoolean();
        try (var proxy = new InterceptingProxy(
                        client,
                        directory,
                        (_, _) -> isRefused.getAndSet(true)
                                ? Optional.empty()
                                : Optional.of(new AdminClient.Response(400, body)));
                var proxyClient = new AdminClient(ClusterFile.read(proxy.clusterFile))) {
            assertThat(TableSchema.listTableNames(new ClusterClient(proxyClient)))
                    .isEqualTo(listTables());
        }
    }

    @Test
    void renewsAtThePaceOfTheCreatorsLease() throws Exception {
        client.callCluster("CreateSnapshot", Map.of("ClientRequestToken", "leases", "LeaseSeconds", 6));
        var creationAndRenewal = new CountDownLatch(2);
        try (var proxy = new InterceptingProxy(client, directory, (operation, _) -> {
                    if (operation.equals("CreateSnapshot")) {
                        creationAndRenewal.countDown();
                    }
                    return Optional.empty();
                });
                var proxyClient = new AdminClient(ClusterFile.read(proxy.clusterFile));
                var _ = SnapshotLease.createSnapshot(
                        new ClusterClient(proxyClient), "leases", 3600, new PrintWriter(new StringWriter()))) {
            assertThat(creationAndRenewal.await(1, TimeUnit.MINUTES)).isTrue();
        } finally {
            client.callCluster("ReleaseSnapshot", Map.of("ClientRequestToken", "leases"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"long_names", "expanded_numbers", "deep_nesting"})
    void restoresAnItemAtTheServersLimits(String name) {
        String attribute = switch (name) {
            case "long_names" ->
                "\"%1$s\":{\"M\":{\"%1$s\":{\"S\":\"%2$s\"}}}"
                        .formatted("\\ud83d\\ude00\\u0001€".repeat(8_000), "1" + "0".repeat(30));
            case "expanded_numbers" ->
                "\"NS\":{\"NS\":[\"-1E-130\",\"1234567890123456789012345678.0123456789\"]},\"N\":{\"L\":["
                        + String.join(",", Collections.nCopies(130_000, "{\"N\":\"1E125\"}")) + "]}";
            default -> "\"v\":" + "{\"L\":[".repeat(31) + "{\"NULL\":true}" + "]}".repeat(31);
        };
        createTable(name);
        putItem(name, "{\"id\":{\"S\":\"a\"}," + attribute + "}");
        putItem(name, "{\"id\":{\"S\":\"b\"}}");
        runBackup(directory, "--table " + name).requireSuccess();
        assertCopyIsEqual(directory, name);
    }

    @Test
    void restoresManyFilesOfEscapedTextWithHalfOfItsHeap() throws Exception {
        int fileCount = 72;
        String value = "€" + "\\u0001".repeat(400_000);
        Path export = writeExport("escaped", List.of()).resolve("AWSDynamoDB/01");
        List<DataFile> files = new ArrayList<>();
        for (int index = 0; index < fileCount; index++) {
            Path dataFile = export.resolve("data/" + index + ".json.gz");
            try (var output = new GZIPOutputStream(Files.newOutputStream(dataFile))) {
                output.write("{\"Item\":{\"id\":{\"S\":\"%d\"},\"v\":{\"S\":\"%s\"}}}"
                        .formatted(index, value)
                        .getBytes(UTF_8));
            }
            files.add(DataFile.createFrom(
                    1, DataFile.createMd5().digest(Files.readAllBytes(dataFile)), dataFile.toString()));
        }
        Files.write(export.resolve("manifest-files.json"), JsonFiles.encodeLines(files));
        Path summary = export.resolve("manifest-summary.json");
        Files.writeString(
                summary, Files.readString(summary).replace("\"itemCount\": 0", "\"itemCount\": " + fileCount));
        Process restore = startJava(
                "-XX:+UseG1GC -Xmx384m -XX:+ExitOnOutOfMemoryError wold.tools.Main restore --skip-token-wait --partition-key id:S --cluster %s --input %s"
                        .formatted(cluster.getClusterFilePath(), export));
        String output = new String(restore.getInputStream().readAllBytes(), UTF_8);
        assertThat(new Run(restore.waitFor(), output).requireSuccess()).contains("Loaded " + fileCount + " items");
    }

    @Test
    void measuresABatchInBytesForTheRateLimit() throws IOException {
        String item = "{\"id\":{\"S\":\"" + "€".repeat(100) + "\"}}";
        var file = new FileLocation(writeExport("euros", List.of(item)).resolve("AWSDynamoDB/01/data/abc.json.gz"));
        try (var reader = TableExport.Layout.EXPORT.createReader(file, file.openInput())) {
            assertThat(reader.readBatch().byteCount()).isEqualTo(item.getBytes(UTF_8).length);
        }
    }

    @Test
    void createsFilesThatOnlyTheirOwnerCanRead() throws IOException {
        importTable("private", createItems(1));
        Path backup = Files.createDirectory(directory.resolve("backup"));
        runBackup(backup, "--table private").requireSuccess();
        try (Stream<Path> paths = Files.walk(backup)) {
            assertThat(paths.skip(1))
                    .isNotEmpty()
                    .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                            .endsWith("------"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForTokensWhateverTheSourcesWallClockSaid(boolean isReadAsExport) throws Exception {
        String name = "skewed_" + isReadAsExport;
        createTable(name);
        Path backup = directory.resolve("backup");
        runBackup(backup, "--table " + name).requireSuccess();
        // The cluster recognizes only its latest snapshot.
        runBackup(directory.resolve("later"), "--table " + name).requireSuccess();
        client.callCluster("DeleteTable", Map.of("TableName", name));
        Path input = isReadAsExport
                ? ((FileLocation) new BackupDirectory(new FileLocation(backup)).getExportDirectory(name)).path()
                : backup;
        Path manifest = input.resolve(isReadAsExport ? BackupDirectory.SUMMARY_NAME : "backup.json");
        Files.writeString(
                manifest,
                Files.readString(manifest).replaceAll("Time\":\"\\d{4}-\\d\\d-\\d\\d", "Time\":\"2001-01-01"));
        assertRestoreWaits(input, isReadAsExport ? "--partition-key id:S" : "", name);
    }

    @Test
    void waitsForTokensBeforeRenamingARestoredTable() throws Exception {
        createTable("original");
        runBackup(directory.resolve("first"), "--table original").requireSuccess();
        runRestore(directory.resolve("first"), "--table original:renamed").requireSuccess();
        runBackup(directory.resolve("second"), "--table renamed").requireSuccess();
        client.callCluster("DeleteTable", Map.of("TableName", "original"));
        assertRestoreWaits(directory.resolve("second"), "--table renamed:original", "original");
    }

    @Test
    void waitsForTokensWhateverTheAgeOfAnExportFromAws() throws Exception {
        assertRestoreWaits(writeExport("migrated", createItems(1)), "--partition-key id:S", "migrated");
    }

    private void assertRestoreWaits(Path input, String options, String name) throws Exception {
        long startNanos = System.nanoTime();
        Process restore = startRestore(input, options);
        try {
            String waitLine = restore.inputReader(UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("Waiting"))
                    .findFirst()
                    .orElseThrow();
            assertThat(Duration.ofSeconds(Long.parseLong(waitLine.split(" ", 3)[1]))
                            .plusNanos(System.nanoTime() - startNanos))
                    .as("the ten minutes of resends, and the validity of the last one's signature")
                    .isGreaterThan(Duration.ofMinutes(20));
            assertThat(listTables()).doesNotContain(name);
        } finally {
            restore.destroyForcibly().waitFor();
        }
    }

    private static TableSchema readSchema(Path backup) {
        return TableExport.readExports(new FileLocation(backup), List.of())
                .getFirst()
                .schema();
    }

    private static Map<String, Long> countItems(Path backup) {
        return TableExport.readExports(new FileLocation(backup), List.of()).stream()
                .collect(Collectors.toMap(
                        export -> export.schema().name(),
                        export -> export.files().stream()
                                .mapToLong(DataFile::itemCount)
                                .sum()));
    }

    private void enableTimeToLive(String tableName) {
        sendRequest(
                "UpdateTimeToLive",
                Map.of(
                        "TableName",
                        tableName,
                        "TimeToLiveSpecification",
                        Map.of("Enabled", true, "AttributeName", "deadline")));
    }

    private void putItem(String tableName, String item) {
        sendRequest("PutItem", Map.of("TableName", tableName, "Item", new RawValue(item)));
    }

    private void assertCopyIsEqual(Path backup, String name) {
        runRestore(backup, "--table " + name + ":" + name + "_copy --skip-token-wait")
                .requireSuccess();
        assertThat(Arrays.mismatch(scanItems(name + "_copy"), scanItems(name)))
                .as("offset of the first difference between the scans")
                .isEqualTo(-1);
    }

    /** Returns the JSON text of the items of all pages. Equal tables need not have equal page boundaries. */
    private byte[] scanItems(String tableName) {
        var items = new StringJoiner(",");
        var request = new HashMap<String, Object>(Map.of("TableName", tableName));
        String keyPrefix = "\"LastEvaluatedKey\":";
        while (true) {
            String page = new String(sendRequest("Scan", request), UTF_8);
            int itemsEnd = page.lastIndexOf("],\"Count\"");
            String pageItems = page.substring("{\"Items\":[".length(), itemsEnd);
            if (!pageItems.isEmpty()) {
                items.add(pageItems);
            }
            int keyOffset = page.indexOf(keyPrefix, itemsEnd);
            if (keyOffset < 0) {
                return items.toString().getBytes(UTF_8);
            }
            request.put(
                    "ExclusiveStartKey",
                    new RawValue(page.substring(keyOffset + keyPrefix.length(), page.length() - 1)));
        }
    }

    private byte[] sendRequest(String operation, Object request) {
        var retrying = new ClusterClient(client);
        return retrying.sendRequest(operation, request, retrying.getNodes())
                .requireSuccess()
                .body();
    }
}
