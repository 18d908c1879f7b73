package wold.simulation.workload;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedHttpClient;
import wold.simulation.SimulatedHttpClient.Reply;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulationFailure;

/** Deletes a table and creates it again, with retries. No earlier attempt of a deletion may delete the new table. */
final class TableCycleWorkload implements HttpWorkload {
    private static final String TABLE = "{'TableName':'cycled'}";
    private static final String DEFINITION = "{'TableName':'cycled','BillingMode':'PAY_PER_REQUEST',"
            + "'KeySchema':[{'AttributeName':'k','KeyType':'HASH'}],"
            + "'AttributeDefinitions':[{'AttributeName':'k','AttributeType':'S'}]}";

    private final SimulatedCluster cluster;
    private final SimulatedHttpClient client;
    private boolean isActive = true;
    private boolean hasTable;

    TableCycleWorkload(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.client = new SimulatedHttpClient(cluster);
    }

    @Override
    public void startClients() {
        createTable();
    }

    @Override
    public void stopClients() {
        isActive = false;
    }

    @Override
    public boolean isIdle() {
        return hasTable;
    }

    @Override
    public void auditTable() {
        checkTableIsActive(cluster.awaitResult(
                () -> "no description of " + TABLE, callback -> client.repeatCall("DescribeTable", TABLE, callback)));
    }

    private void createTable() {
        client.repeatCall(
                "CreateTable",
                DEFINITION,
                _ -> client.repeatCall("DescribeTable", TABLE, reply -> {
                    hasTable = isTableActive(reply);
                    if (hasTable) {
                        cluster.scheduler.scheduleTask(
                                cluster.scheduler.drawLogUniform(200 * MILLISECOND, 3 * SECOND), this::deleteTable);
                    } else {
                        client.scheduleRetry(this::createTable);
                    }
                }));
    }

    private void deleteTable() {
        if (isActive) {
            hasTable = false;
            client.repeatCall("DescribeTable", TABLE, reply -> {
                checkTableIsActive(reply);
                sendDeletionToPausedLoops();
                sendDeletion(reply.body().at("/Table/TableId").asString());
            });
        }
    }

    /** After a jump of a wall clock, the creation's date can be hours ahead, and only the TableId overrides it. */
    private void sendDeletion(String tableId) {
        client.repeatCall("DeleteTable", TABLE, reply -> reply.isRetryable() && !isRefusedByDate(reply), reply -> {
            if (isRefusedByDate(reply)) {
                client.repeatCall(
                        "DeleteTable", "{'TableName':'cycled','TableId':'" + tableId + "'}", this::handleDeletion);
            } else {
                handleDeletion(reply);
            }
        });
    }

    private static boolean isRefusedByDate(Reply reply) {
        return reply.body().toString().contains("sent before the table");
    }

    /** Stands for earlier attempts that have timed out. */
    private void sendDeletionToPausedLoops() {
        SimulatedHttpClient.Call call = client.createCall("DeleteTable", TABLE);
        for (SimulatedLoop loop : cluster.listLoops()) {
            if (loop.process.getRemainingPauseNanos() > 0) {
                client.sendRequest(loop, call, client.encodeRequest(loop, call, 1), _ -> {});
            }
        }
    }

    private void handleDeletion(Reply reply) {
        if (!reply.hasErrorType("ResourceNotFoundException") && !reply.hasErrorType("ResourceInUseException")) {
            SimulatedHttpClient.checkSuccess(reply, "DeleteTable");
        }
        createTable();
    }

    private static boolean isTableActive(Reply description) {
        return description.body().at("/Table/TableStatus").asString("").equals("ACTIVE");
    }

    private static void checkTableIsActive(Reply description) {
        if (!isTableActive(description)) {
            throw new SimulationFailure("an earlier DeleteTable deleted a newer table: " + description);
        }
    }
}
