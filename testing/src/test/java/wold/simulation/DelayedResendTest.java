package wold.simulation;

import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.gateway.http.HttpSettings;
import wold.simulation.RecordingClient.Write;
import wold.transaction.support.TransactionSettings;

/** A client resends a committed token at the end of its ten minutes, and the resend reaches the ledger later. */
class DelayedResendTest {
    @Test
    void appliesOnceIfBodyTakesTheWholeTransferTimeout() {
        // Both the headers and the body can wait in the node for the maximum age.
        assertAppliedOnce(HttpSettings.DEFAULT.transferTimeoutMillis()
                + 2 * TransactionSettings.DEFAULT.getMaxRequestAgeMillis());
    }

    @Test
    @ExpectedToFail("L34: a signature is valid for longer than the retention exceeds ten minutes")
    void appliesOnceIfNetworkDelaysResendWhileItsSignatureIsValid() {
        assertAppliedOnce(120_000);
    }

    private static void assertAppliedOnce(long delayMillis) {
        var scenario = new Scenario();
        String key = scenario.createKey(COORDINATOR_SHARD);
        Write write = scenario.createTransaction(key);
        scenario.commitWrite(SITE_A, write);
        scenario.scheduler.runFor(599 * SECOND + delayMillis * MILLISECOND);
        // Another write advances the ledger's clock.
        scenario.commitWrite(SITE_A, scenario.createTransaction(scenario.createKey(COORDINATOR_SHARD)));
        scenario.scheduler.runFor(SECOND);
        scenario.commitWrite(SITE_A, write);
        scenario.assertApplied(key, write);
    }
}
