package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that show an open bug. Any change of a schedule can hide it, so a fix needs a scripted test. */
class OpenSeedTest {
    @Test
    @ExpectedToFail(
            value = "restarts set cluster time back, so a suspended gateway's old stamp later looks current",
            withExceptions = AssertionError.class)
    void refusesARequestFromBeforeASuspensionAfterClusterTimeWasSetBack() {
        assertThat(SeedRunner.runSeed(20_167_548, null).failure()).isNull();
    }
}
