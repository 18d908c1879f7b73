package wold.tools.bench.driver;

import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.tools.bench.audit.Audit;
import wold.tools.bench.audit.PageReader;
import wold.tools.bench.http.LoopClient;
import wold.tools.bench.http.Reply;
import wold.tools.bench.report.Measurements.Kind;
import wold.tools.bench.workload.Dataset;

/** A Query for all event rows of one member, through its last page. The rows must include the member's history. */
final class StatementCall extends ScheduledCall {
    private static final AsciiString TARGET = LoopClient.createTarget("Query");

    private final Dataset dataset;
    private final int member;
    private final Audit returnedRows = Audit.createEmpty();
    private @Nullable JsonNode lastKey;

    StatementCall(LoopDriver driver, int site, long arrivalNanos, Dataset dataset, int member) {
        super(driver, site, arrivalNanos);
        this.dataset = dataset;
        this.member = member;
    }

    @Override
    void sendRequest(boolean newToken) {
        byte[] body = driver.writer.writeStatementQuery(member, lastKey);
        driver.send(site, fallbackOffset, attemptNumber, TARGET, body, this::handleReply);
    }

    private void handleReply(Reply reply) {
        if (!reply.isSuccess()) {
            handleError(reply);
            return;
        }
        lastKey = new PageReader(returnedRows, dataset, 0).readPage(reply.body());
        if (lastKey != null) {
            sendRequest(true);
            return;
        }
        returnedRows.violations().forEach(driver.audit::recordViolation);
        if (returnedRows.countHistoryRows() != dataset.historyRowsPerMember()) {
            driver.audit.recordViolation("a statement of member %d has %d history rows, expected %d"
                    .formatted(member, returnedRows.countHistoryRows(), dataset.historyRowsPerMember()));
        }
        recordEnd(true);
    }

    @Override
    void giveUp() {
        recordEnd(false);
    }

    @Override
    Kind getKind() {
        return Kind.STATEMENT;
    }
}
