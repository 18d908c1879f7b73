package wold.tools.bench.driver;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.AsciiString;
import java.util.UUID;
import java.util.function.Consumer;
import wold.client.RetryPolicy.Failure;
import wold.tools.bench.driver.Token.Outcome;
import wold.tools.bench.http.LoopClient;
import wold.tools.bench.http.Reply;
import wold.tools.bench.report.Interval;
import wold.tools.bench.report.Measurements.Counter;
import wold.tools.bench.report.Measurements.Kind;
import wold.tools.bench.workload.Transaction;

/** One transaction under all of its tokens. */
final class TransactionCall extends ScheduledCall {
    private static final AsciiString WRITE_TARGET = LoopClient.createTarget("TransactWriteItems");
    private static final AsciiString CANCEL_TARGET = LoopClient.createTarget("CancelTransaction");
    private static final int DUPLICATE_PERCENT = 1;
    private static final int MAX_DUPLICATE_DELAY_MILLIS = 2000;
    private static final int MAX_SETTLEMENT_BACKOFF_MILLIS = 1000;

    /** Later the ledger may have forgotten the token, and CancelTransaction would not find its commit. */
    private static final long SETTLEMENT_LIMIT_NANOS = MINUTES.toNanos(9);

    private final Transaction transaction;
    private Token token;
    private int tokenCount;

    TransactionCall(LoopDriver driver, int site, long arrivalNanos, Transaction transaction) {
        super(driver, site, arrivalNanos);
        this.transaction = transaction;
        token = createToken(driver, transaction);
    }

    private static Token createToken(LoopDriver driver, Transaction transaction) {
        long high = (driver.random.nextLong() & ~0xf000L) | 0x4000L;
        long low = (driver.random.nextLong() >>> 2) | Long.MIN_VALUE;
        return new Token(new UUID(high, low), transaction, driver.audit);
    }

    @Override
    void sendRequest(boolean newToken) {
        if (newToken) {
            if (tokenCount++ > 0) {
                token = createToken(driver, transaction);
            }
            if (driver.random.nextInt(100) < DUPLICATE_PERCENT) {
                scheduleDuplicate(token);
            }
        }
        sendToken(site, token, attemptNumber, this::handleReply);
    }

    private void sendToken(int targetSite, Token sentToken, int sentAttemptNumber, Consumer<Reply> callback) {
        incrementCounter(Counter.REQUESTS);
        driver.send(
                targetSite,
                fallbackOffset,
                sentAttemptNumber,
                WRITE_TARGET,
                driver.writer.writeTransaction(transaction, sentToken.id),
                callback);
    }

    private void scheduleDuplicate(Token duplicated) {
        incrementCounter(Counter.DUPLICATES);
        duplicated.recordUnknownEffect();
        driver.runLater(
                driver.random.nextInt(MAX_DUPLICATE_DELAY_MILLIS + 1),
                () -> sendToken(driver.drawOtherSite(site), duplicated, 1, duplicated::acceptReply));
    }

    private void handleReply(Reply reply) {
        switch (token.acceptReply(reply)) {
            case null -> handleError(reply);
            case COMMITTED -> finishCall(Outcome.COMMITTED);
            case DECLINED -> finishCall(Outcome.DECLINED);
            case CANCELLED -> giveUp();
            case CONFLICT -> {
                incrementCounter(Counter.CONFLICTS);
                retryCall(Failure.CONFLICT, reply);
            }
        }
    }

    private void finishCall(Outcome outcome) {
        long latencyNanos = recordEnd(true);
        long timeMillis = driver.toRunMillis(arrivalNanos + latencyNanos);
        Interval interval = driver.getInterval(timeMillis);
        interval.latencyMillis.recordValue(NANOSECONDS.toMillis(latencyNanos));
        if (latencyNanos <= GOODPUT_LIMIT_NANOS) {
            interval.goodCount++;
        }
        recordArrival(latencyNanos > GOODPUT_LIMIT_NANOS);
        if (outcome == Outcome.COMMITTED) {
            interval.recordCommittedRange(token.computeHashRange(driver.digests));
            interval.recordCommit(timeMillis);
            getSeries().commitCount++;
            getSeries().committedTokenCount += tokenCount;
        } else {
            getSeries().declineCount++;
        }
        driver.releaseClient();
    }

    @Override
    void giveUp() {
        long latencyNanos = recordEnd(false);
        Interval interval = driver.getInterval(driver.toRunMillis(System.nanoTime()));
        interval.latencyMillis.recordValue(NANOSECONDS.toMillis(latencyNanos));
        interval.failureCount++;
        recordArrival(true);
        if (token.isUnsettled()) {
            incrementCounter(Counter.SETTLED);
            driver.settlements.addSettlement(arrivalNanos, this::settleToken);
        }
        driver.releaseClient();
    }

    private void recordArrival(boolean isLate) {
        driver.getInterval(driver.toRunMillis(arrivalNanos)).recordArrival(transaction.isHot(), isLate);
    }

    /** Learns the token's outcome for the audit. This cannot wait for the end of a run longer than the ledger's window. */
    private void settleToken() {
        if (System.nanoTime() - arrivalNanos > SETTLEMENT_LIMIT_NANOS) {
            driver.audit.recordViolation("the outcome of token " + token.id + " stayed unknown for 9 minutes");
            driver.settlements.finishSettlement();
            return;
        }
        driver.send(site, fallbackOffset, 1, CANCEL_TARGET, token.requestCancellation(), reply -> {
            token.acceptCancelReply(reply);
            if (token.isUnsettled()) {
                driver.runLater(driver.random.nextInt(MAX_SETTLEMENT_BACKOFF_MILLIS), this::settleToken);
            } else {
                driver.settlements.finishSettlement();
            }
        });
    }

    @Override
    Kind getKind() {
        return switch (transaction.merchantKind()) {
            case ORDINARY -> Kind.ORDINARY;
            case HOT -> Kind.HOT;
            case BUSY -> Kind.BUSY;
        };
    }
}
