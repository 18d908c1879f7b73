package wold.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
}
