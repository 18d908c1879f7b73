package wold.node.warmup;

import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ApiRequest;
import wold.gateway.api.RequestDigests;
import wold.gateway.http.Response;
import wold.load.AdmissionPolicy;
import wold.node.warmup.ShadowRequests.Request;
import wold.transaction.protocol.ResendContext;

/** Sends requests to random loops of a {@link ShadowCluster}, and repeats some as a real client would. */
final class ShadowClient {
    private static final int MAX_QUEUED_COUNT = 4000;
    private static final int REPEAT_PERCENT = 2;

    private final ShadowCluster cluster;
    private final ShadowRequests requests;
    private final ArrayDeque<Request> queue = new ArrayDeque<>();
    private long commitCount;
    private long successCount;

    ShadowClient(ShadowCluster cluster) {
        this.cluster = cluster;
        requests = new ShadowRequests(cluster.random);
    }

    /** Returns the number of transactions that were answered with success. */
    long getCommitCount() {
        return commitCount;
    }

    /** Returns the number of other requests that were answered with success. */
    long getSuccessCount() {
        return successCount;
    }

    void queueRecords() {
        for (int record = 0; record < ShadowRequests.getRecordCount(); record++) {
            queue.add(requests.createRecordRequest(record));
        }
    }

    /** Sends {@code count} requests, the queued ones first. */
    void sendRequests(int count) {
        for (int index = 0; index < count; index++) {
            Request request = queue.isEmpty() ? requests.createRandomRequest() : queue.remove();
            sendRequest(request);
            if (cluster.random.nextInt(200) == 0) {
                // This copy arrives while the first one is running.
                queueRepeat(request);
            }
        }
    }

    /** They share a node and a shard, so that one frame and one log grow past their usual sizes. */
    void sendLargeTransactions() {
        ShadowNode node = selectNode();
        requests.listLargeTransactions().forEach(request -> sendRequest(node, request));
    }

    /** They share a coordinator, so that its queue, its batches and the buckets of its ledger's index overflow. */
    void sendBacklog(int count) {
        ShadowNode node = selectNode();
        var digests = new RequestDigests();
        for (int index = 0; index < count; index++) {
            sendRequest(
                    node,
                    requests.createTransaction(token ->
                            node.node.getMap().topology().getRanges().getShardOfToken(digests.digestToken(token))
                                    == 0));
        }
    }

    void sendRequest(Request request) {
        sendRequest(selectNode(), request);
    }

    private ShadowNode selectNode() {
        return cluster.getNode(cluster.random.nextInt(ShadowCluster.SHADOW_NODE_TOTAL));
    }

    private void sendRequest(ShadowNode node, Request request) {
        int loopIndex = cluster.random.nextInt(ShadowNode.LOOP_COUNT);
        AdmissionPolicy policy = node.getPolicy(loopIndex);
        // The scenario depends on the requests that change tables, so they are never refused.
        boolean isRefused = policy.isShedding()
                && !request.target().endsWith("Table")
                && policy.checkRank(cluster.random.nextBoolean(), AdmissionPolicy.MIN_IN_FLIGHT_COUNT) != null;
        if (!node.isPaused && !isRefused) {
            node.getApi(loopIndex)
                    .execute(
                            new AsciiString(request.target()),
                            ShadowCluster.ACCESS_KEY,
                            new Call(
                                    request,
                                    node.node.getTransport().getClusterClock().getMillis()));
        }
        policy.clearRank();
    }

    private void queueRepeat(Request request) {
        if (!request.token().isEmpty() && queue.size() < MAX_QUEUED_COUNT) {
            queue.add(cluster.random.nextInt(8) == 0 ? requests.createTokenRequest(request.token()) : request);
        }
    }

    private final class Call implements ApiRequest {
        private final Request request;
        private final long arrivalMillis;

        Call(Request request, long arrivalMillis) {
            this.arrivalMillis = arrivalMillis;
            this.request = request;
        }

        @Override
        public byte[] getBody() {
            return request.body();
        }

        @Override
        public int getBodyLength() {
            return request.body().length;
        }

        @Override
        public long getArrivalMillis() {
            return arrivalMillis;
        }

        @Override
        public @Nullable CharSequence getInvocationId() {
            return new AsciiString(new UUID(cluster.random.nextLong(), cluster.random.nextLong()).toString());
        }

        @Override
        public ResendContext getResendContext() {
            return new ResendContext(cluster.getWallMillis() / 1000);
        }

        @Override
        public boolean tryReserve(int byteCount) {
            return true;
        }

        @Override
        public int getFirstAttemptNonce() {
            return cluster.random.nextInt() | 1;
        }

        @Override
        public void releaseInput() {}

        @Override
        public void sendResponse(Response response) {
            if (response.status() == 200 && request.token().isEmpty()) {
                successCount++;
            } else if (response.status() == 200) {
                commitCount++;
            }
            if (cluster.random.nextInt(100) < (response.status() == 200 ? REPEAT_PERCENT : 10 * REPEAT_PERCENT)) {
                queueRepeat(request);
            }
        }
    }
}
