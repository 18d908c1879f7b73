package wold.client;

import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;

/** Chooses the node for each request: in rotation within the nearest site, avoiding nodes that failed recently. */
final class Endpoints implements AutoCloseable {
    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final List<List<Endpoint>> sites;
    private final AtomicInteger rotation = new AtomicInteger();

    /** The SDK client of one node. */
    static final class Endpoint {
        final DynamoDbClient client;
        private volatile long avoidUntilNanos = System.nanoTime();

        private Endpoint(DynamoDbClient client) {
            this.client = client;
        }

        void recordFailure() {
            avoidUntilNanos = System.nanoTime() + AVOIDANCE_NANOS;
        }
    }

    Endpoints(List<List<URI>> urisBySite, Function<URI, DynamoDbClient> clientFactory) {
        sites = urisBySite.stream()
                .map(uris -> uris.stream().map(clientFactory).map(Endpoint::new).toList())
                .toList();
    }

    /**
     * @param failoverCount the call's earlier requests without a reply. Each moves it to the next site, because one
     *     timeout for every node of a silent site would exhaust the deadline.
     */
    Endpoint selectEndpoint(int failoverCount) {
        int offset = rotation.getAndIncrement() & 0xffffff;
        long nowNanos = System.nanoTime();
        for (int siteStep = 0; siteStep < sites.size(); siteStep++) {
            List<Endpoint> site = sites.get((failoverCount + siteStep) % sites.size());
            for (int step = 0; step < site.size(); step++) {
                Endpoint endpoint = site.get((offset + step) % site.size());
                if (nowNanos - endpoint.avoidUntilNanos >= 0) {
                    return endpoint;
                }
            }
        }
        if (failoverCount == 0) {
            // A call may have time for only one request.
            return sites.stream()
                    .flatMap(List::stream)
                    .min(Comparator.comparingLong(endpoint -> endpoint.avoidUntilNanos - nowNanos))
                    .orElseThrow();
        }
        List<Endpoint> site = sites.get(failoverCount % sites.size());
        return site.get(offset % site.size());
    }

    boolean canFailOver() {
        return sites.size() > 1 || sites.get(0).size() > 1;
    }

    /** Avoids every node in the site of {@code endpoint}, if there is another site. */
    void recordSiteFailure(Endpoint endpoint) {
        if (sites.size() > 1) {
            sites.stream()
                    .filter(site -> site.contains(endpoint))
                    .flatMap(List::stream)
                    .forEach(Endpoint::recordFailure);
        }
    }

    @Override
    public void close() {
        sites.forEach(site -> site.forEach(endpoint -> endpoint.client.close()));
    }
}
