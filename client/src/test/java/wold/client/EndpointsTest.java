package wold.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EndpointsTest {
    @Test
    void leavesASiteThatFailsAgainWhileAllAreAvoided() {
        var endpoints = new Endpoints(Collections.nCopies(3, List.of(URI.create("http://127.0.0.1:1"))), uri -> null);
        List<Endpoints.Endpoint> bySite =
                IntStream.range(0, 3).mapToObj(endpoints::selectEndpoint).toList();
        bySite.forEach(Endpoints.Endpoint::recordFailure);

        bySite.get(0).recordFailure();

        assertThat(endpoints.selectEndpoint(0)).isSameAs(bySite.get(1));
    }

    @ParameterizedTest
    @CsvSource({"9999, 0, 0", "11000, 1500, 2500", "14000, 7500, 8500", "15000, 10000, 10000"})
    void returnsToAFailedNodeGradually(long elapsedMillis, long minCount, long maxCount) {
        long[] nowNanos = {0};
        var endpoints = new Endpoints(
                Collections.nCopies(3, List.of(URI.create("http://127.0.0.1:1"))), uri -> null, () -> nowNanos[0]);
        endpoints.selectEndpoint(0).recordFailure();
        nowNanos[0] = elapsedMillis * 1_000_000;
        assertThat(IntStream.range(0, 10_000)
                        .filter(index -> endpoints.selectEndpoint(0).siteIndex == 0)
                        .count())
                .isBetween(minCount, maxCount);
    }
}
