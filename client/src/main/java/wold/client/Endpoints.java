package wold.client;

import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import software.amazon.awssdk.services.dynamodb.DynamoDbClient;

/** Chooses the node for each request: in rotation within the nearest site, avoiding nodes that failed recently. */
final class Endpoints implements AutoCloseable {
    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** After its avoidance, a node's share of the requests grows over this time, in which a new JVM compiles their code. */
    private static final long SLOW_START_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final LongSupplier clock;
    private final List<List<Endpoint>> sites;
    private final AtomicInteger rotation = new AtomicInteger();

    /** The SDK client of one node. */
    final class Endpoint {
        final DynamoDbClient client;
        final int siteIndex;
        private volatile long avoidUntilNanos = clock.getAsLong() - SLOW_START_NANOS;

        private Endpoint(DynamoDbClient client, int siteIndex) {
            this.siteIndex = siteIndex;
            this.client = client;
        }

        void recordFailure() {
            avoidUntilNanos = clock.getAsLong() + AVOIDANCE_NANOS;
        }
    }

    Endpoints(List<List<URI>> urisBySite, Function<URI, DynamoDbClient> clientFactory) {
        this(urisBySite, clientFactory, System::nanoTime);
    }

    Endpoints(List<List<URI>> urisBySite, Function<URI, DynamoDbClient> clientFactory, LongSupplier clock) {
        this.clock = clock;
        sites = IntStream.range(0, urisBySite.size())
                .mapToObj(siteIndex -> urisBySite.get(siteIndex).stream()
                        .map(uri -> new Endpoint(clientFactory.apply(uri), siteIndex))
                        .toList())
                .toList();
    }

    /**
     * @param firstSiteIndex 0, or one more than the site of the call's last request without a reply. One timeout for
     *     every node of a silent site would exhaust the deadline.
     */
    Endpoint selectEndpoint(int firstSiteIndex) {
        int offset = rotation.getAndIncrement() & 0xffffff;
        long nowNanos = clock.getAsLong();
        Endpoint returningEndpoint = null;
        for (int siteStep = 0; siteStep < sites.size(); siteStep++) {
            List<Endpoint> site = sites.get((firstSiteIndex + siteStep) % sites.size());
            for (int step = 0; step < site.size(); step++) {
                Endpoint endpoint = site.get((offset + step) % site.size());
                long returnedNanos = nowNanos - endpoint.avoidUntilNanos;
                if (returnedNanos >= ThreadLocalRandom.current().nextLong(SLOW_START_NANOS)) {
                    return endpoint;
                }
                if (returnedNanos >= 0 && returningEndpoint == null) {
                    returningEndpoint = endpoint;
                }
            }
        }
        if (returningEndpoint != null) {
            return returningEndpoint;
        }
        if (firstSiteIndex == 0) {
            // A call may have time for only one request.
            return sites.stream()
                    .flatMap(List::stream)
                    .min(Comparator.comparingLong(endpoint -> endpoint.avoidUntilNanos - nowNanos))
                    .orElseThrow();
        }
        List<Endpoint> site = sites.get(firstSiteIndex % sites.size());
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
