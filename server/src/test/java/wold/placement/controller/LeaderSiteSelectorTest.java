package wold.placement.controller;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderSiteSelectorTest {
    private static final long DELAY_NANOS = 100;

    private final LeaderSiteSelector selector = new LeaderSiteSelector(DELAY_NANOS);

    @ParameterizedTest
    @CsvSource({
        "abc, 40, 60, 80, abc",
        "cba, 40, 60, 80, abc",
        "abc, 80, 60, 40, bca",
        "abc, 80, 40, 60, acb",
        "abc, 80, 42, 40, acb",
        "abc, 44, 40, 40, abc",
        "abc, 110, 100, 100, abc",
        "abc, 0, 60, 40, abc"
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

    @ParameterizedTest
    @CsvSource({
        "abc, 0.5, 0, bac",
        "abc, 0.04, 0, abc",
        "abc, 0.5, 0.5, abc",
        "bac, 0.04, 0, bac",
        "bac, 0, 0, abc",
        "bac, 0.1, 0.5, abc"
    })
    void swapsPairWhileFirstSiteLacksManyReplicas(String current, double aFraction, double bFraction, String expected) {
        List<String> order = new LeaderSiteSelector(0)
                .selectOrder(
                        List.of(current.split("", 3)),
                        (_, _) -> 0,
                        Map.of("a", aFraction, "b", bFraction)::get,
                        true,
                        0);
        assertThat(String.join("", order)).isEqualTo(expected);
    }

    private String selectOrder(String current, int abMillis, int acMillis, int bcMillis, long nowNanos) {
        Map<String, Integer> millisByPair = Map.of("ab", abMillis, "ac", acMillis, "bc", bcMillis);
        List<String> order = selector.selectOrder(
                List.of(current.split("", 3)),
                (site, other) ->
                        MILLISECONDS.toNanos(millisByPair.get(site.compareTo(other) < 0 ? site + other : other + site)),
                _ -> 0,
                true,
                nowNanos);
        return String.join("", order);
    }
}
