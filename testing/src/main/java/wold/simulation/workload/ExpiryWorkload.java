package wold.simulation.workload;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import wold.item.ConflictMode;
import wold.simulation.ItemModel;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulatedProcess;
import wold.simulation.SimulationFailure;

/**
 * Puts items with an expiry time, and disables expiry at a random time. An item may vanish only if it was put before that,
 * and wall clocks of two sites have passed its time.
 */
final class ExpiryWorkload implements HttpWorkload {
    private static final String TABLE_NAME = "expiring";
    private static final int CLIENT_COUNT = 3;
    private static final long NEVER_SECONDS = Long.MAX_VALUE;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SimulatedHttpClient client;
    private final Map<String, Long> expirySecondsByConfirmedName = new LinkedHashMap<>();
    private int itemCount;
    private int runningClientCount = CLIENT_COUNT;
    private boolean isDisabled;
    private boolean isActive = true;

    ExpiryWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.client = new SimulatedHttpClient(cluster);
    }

    @Override
    public void startClients() {
        cluster.awaitTable(
                ItemModel.createDefinition(TABLE_NAME).withSettings(false, "expiry", ConflictMode.EXCLUSIVE));
        for (int index = 0; index < CLIENT_COUNT; index++) {
            putNextItem();
        }
        scheduler.scheduleTask(scheduler.random.nextLong(SECOND, 8 * SECOND), () -> {
            if (isActive) {
                disableExpiry();
            }
        });
    }

    @Override
    public void stopClients() {
        isActive = false;
    }

    @Override
    public void stopBackgroundWork() {
        if (!isDisabled) {
            disableExpiry();
            scheduler.runUntil(
                    SimulatedCluster.LIVENESS_TIMEOUT_NANOS, this::isIdle, () -> "UpdateTimeToLive has no outcome");
        }
    }

    @Override
    public boolean isIdle() {
        return runningClientCount == 0;
    }

    @Override
    public void auditTable() {
        Set<String> storedNames = client.scanTable(TABLE_NAME).keySet();
        expirySecondsByConfirmedName.forEach((name, expirySeconds) -> {
            if (!storedNames.contains(name)) {
                scheduler.recordEvent("item.expired", name);
                long siteCount = Arrays.stream(cluster.maxWallMillisBySite)
                        .filter(millis -> millis / 1000 > expirySeconds)
                        .count();
                if (siteCount < 2) {
                    throw new SimulationFailure("item=%s was deleted, but siteCount=%d reached expirySeconds=%d"
                            .formatted(name, siteCount, expirySeconds));
                }
            }
        });
    }

    private void disableExpiry() {
        runningClientCount++;
        String body = "{'TableName':'%s','TimeToLiveSpecification':{'Enabled':false,'AttributeName':'expiry'}}"
                .formatted(TABLE_NAME);
        client.repeatCall("UpdateTimeToLive", body, reply -> {
            SimulatedHttpClient.checkSuccess(reply, body);
            isDisabled = true;
            putNextItem();
        });
    }

    private void putNextItem() {
        if (!isActive) {
            runningClientCount--;
            return;
        }
        String name = "item-" + itemCount++;
        long expirySeconds = SimulatedProcess.WALL_EPOCH_MILLIS / 1000
                + (isDisabled || scheduler.random.nextBoolean() ? -1 : scheduler.drawLogUniform(1, 3600));
        long effectiveSeconds = isDisabled ? NEVER_SECONDS : expirySeconds;
        String body = "{'TableName':'%s','Item':{%s,'expiry':{'N':'%d'}}}"
                .formatted(TABLE_NAME, SimulatedHttpClient.formatKey(name), expirySeconds);
        client.repeatCall("PutItem", body, reply -> {
            // A retry after a short token window is refused with its outcome.
            if (!cluster.settings.hasShortTokenWindow()
                    || !reply.body().path("Outcome").asString("").equals("COMMITTED")) {
                SimulatedHttpClient.checkSuccess(reply, body);
            }
            expirySecondsByConfirmedName.put(name, effectiveSeconds);
            scheduler.scheduleTask(scheduler.random.nextLong(400 * MILLISECOND), this::putNextItem);
        });
    }
}
