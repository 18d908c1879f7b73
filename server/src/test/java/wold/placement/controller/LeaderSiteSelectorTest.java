package wold.placement.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.routing.Site;
import wold.routing.Topology;

class LeaderSiteSelectorTest {
    private static final long DELAY_NANOS = 100;

    private final LeaderSiteSelector selector = new LeaderSiteSelector(DELAY_NANOS);
    private List<Site> sites = Topology.createDefaultSites(List.of("a", "b", "c"));

    @ParameterizedTest
    @CsvSource({
        "abc, 40, 60, 80, abc",
        "cba, 40, 60, 80, abc",
        "abc, 80, 60, 40, bca",
        "abc, 80, 40, 60, acb",
        "abc, 80, 42, 40, acb",
        "abc, 44, 40, 40, abc",
        "abc, 110, 100, 100, abc",
        "abc, 0, 60, 40, abc",
        "bac, 0, 0, 80, abc"
    })
    void putsNearestPairFirstIfGainIsClear(String current, int abMillis, int acMillis, int bcMillis, String expected) {
        selectOrder(current, abMillis, acMillis, bcMillis, 0);
        assertThat(selectOrder(current, abMillis, acMillis, bcMillis, DELAY_NANOS))
                .isEqualTo(expected);
    }

    @Test
    void restartsDelayWhenGainDisappears() {
        assertThat(selectOrder("abc", 80, 60, 40, 0)).isEqualTo("abc");
        assertThat(selectOrder("abc", 40, 60, 80, 50)).isEqualTo("abc");
        assertThat(selectOrder("abc", 80, 60, 40, 100)).isEqualTo("abc");
        assertThat(selectOrder("abc", 80, 60, 40, 200)).isEqualTo("bca");
    }

    /** Each entry is name:leaderPriority:capacity, in slot order. */
    @ParameterizedTest
    @CsvSource({
        "a:0:100 b:0:100 c:1:100, 40, 60, 80, cab",
        "a:0:100 b:0:100 c:1:100, 40, 80, 60, cba",
        "a:0:100 b:0:100 c:1:100, 0, 0, 80, cab",
        "a:0:100 b:1:100 c:0:100, 40, 60, 80, bac",
        "a:0:100 b:1:100 c:2:100, 40, 60, 80, cba",
        "a:0:10 b:0:100 c:0:100, 40, 60, 80, bca",
        "a:1:10 b:0:100 c:0:200, 40, 60, 80, acb",
        "b:0:100 a:0:100 c:0:100, 40, 60, 80, bac"
    })
    void ordersByPriorityThenCapacityThenRoundTripThenSlot(
            String entries, int abMillis, int acMillis, int bcMillis, String expected) {
        sites = Stream.of(entries.split(" ", -1))
                .map(entry -> entry.split(":", -1))
                .map(fields -> new Site(fields[0], Integer.parseInt(fields[1]), Integer.parseInt(fields[2])))
                .toList();
        selectOrder("abc", abMillis, acMillis, bcMillis, 0);
        assertThat(selectOrder("abc", abMillis, acMillis, bcMillis, DELAY_NANOS))
                .isEqualTo(expected);
        selectOrder(expected, abMillis, acMillis, bcMillis, 2 * DELAY_NANOS);
        assertThat(selectOrder(expected, abMillis, acMillis, bcMillis, 3 * DELAY_NANOS))
                .isEqualTo(expected);
    }

    private List<Site> parseOrder(String names) {
        return sites.stream()
                .sorted(Comparator.comparingInt(site -> names.indexOf(site.name())))
                .toList();
    }

    private static String formatOrder(List<Site> order) {
        return order.stream().map(Site::name).collect(Collectors.joining());
    }

    private String selectOrder(String current, int abMillis, int acMillis, int bcMillis, long nowNanos) {
        Map<String, Integer> millisByPair = Map.of("ab", abMillis, "ac", acMillis, "bc", bcMillis);
        List<Site> order = selector.selectOrder(
                sites,
                parseOrder(current),
                (site, other) -> MILLISECONDS.toNanos(millisByPair.get(
                        Stream.of(site.name(), other.name()).sorted().collect(Collectors.joining()))),
                nowNanos);
        return formatOrder(order);
    }
}
