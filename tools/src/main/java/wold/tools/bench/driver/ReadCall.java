package wold.tools.bench.driver;

import io.netty.util.AsciiString;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.LoopClient;
import wold.tools.bench.http.Reply;
import wold.tools.bench.report.Measurements.Kind;

/** A strong read of one balance. */
final class ReadCall extends ScheduledCall {
    private static final AsciiString TARGET = LoopClient.createTarget("GetItem");

    private final int member;

    ReadCall(LoopDriver driver, int site, long arrivalNanos, int member) {
        super(driver, site, arrivalNanos);
        this.member = member;
    }

    @Override
    void sendRequest(boolean newToken) {
        driver.send(
                site, fallbackOffset, attemptNumber, TARGET, driver.writer.writeBalanceRead(member), this::handleReply);
    }

    private void handleReply(Reply reply) {
        if (!reply.isSuccess()) {
            handleError(reply);
            return;
        }
        var balance =
                BlockingClient.parseBody(reply).path("Item").path("balance").path("N");
        if (balance.asLong(-1) < 0) {
            driver.audit.recordViolation("a read of member %d returned %.200s".formatted(member, reply.getText()));
        }
        recordEnd(true);
    }

    @Override
    void giveUp() {
        recordEnd(false);
    }

    @Override
    Kind getKind() {
        return Kind.READ;
    }
}
