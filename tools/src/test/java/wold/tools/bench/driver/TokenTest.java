package wold.tools.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wold.tools.bench.audit.Audit;
import wold.tools.bench.driver.Token.Outcome;
import wold.tools.bench.http.Reply;
import wold.tools.bench.workload.Transaction;

class TokenTest {
    private static final Reply SUCCESS = createReply(200, "{}");
    private static final Reply CONFLICT = createCancellation("None", "None", "TransactionConflict", "None");
    private static final Reply EMPTY_BALANCE = createCancellation("ConditionalCheckFailed", "None", "None", "None");
    private static final int FUNDED_MEMBER = 1;
    private static final int EMPTY_MEMBER = 199;

    private final Audit audit = Audit.createEmpty();

    private static Reply createReply(int status, String body) {
        return new Reply(status, body.getBytes(UTF_8), -1);
    }

    private static Reply createError(String name) {
        return createReply(400, "{\"__type\":\"api#" + name + "\"}");
    }

    private static Reply createCancellation(String... codes) {
        String reasons =
                Stream.of(codes).map(code -> "{\"Code\":\"" + code + "\"}").collect(Collectors.joining(","));
        return createReply(
                400, "{\"__type\":\"api#TransactionCanceledException\",\"CancellationReasons\":[" + reasons + "]}");
    }

    private static Transaction createPurchase(int member) {
        return new Transaction(new int[] {member}, new int[] {-5}, 0, Transaction.MerchantKind.ORDINARY, 1, 256, 0);
    }

    private Token createToken(int member) {
        return new Token(UUID.randomUUID(), createPurchase(member), audit);
    }

    private void assertRecordedOneCommit() {
        Audit expected = Audit.createEmpty();
        expected.recordCommit(createPurchase(FUNDED_MEMBER));
        assertThat(audit.events().sums()).isEqualTo(expected.events().sums());
        assertThat(audit.violations()).isEmpty();
    }

    @Test
    void recordsAReplayedCommitOnce() {
        Token token = createToken(FUNDED_MEMBER);
        assertThat(token.acceptReply(SUCCESS)).isEqualTo(Outcome.COMMITTED);
        token.acceptReply(SUCCESS);
        assertRecordedOneCommit();
    }

    @Test
    void recordsACommitThatSettlementDiscovers() {
        Token token = createToken(FUNDED_MEMBER);
        assertThat(token.acceptReply(createReply(0, "timeout"))).isNull();
        token.acceptCancelReply(createReply(200, "{\"Status\":\"IN_PROGRESS\"}"));
        assertThat(token.isUnsettled()).isTrue();
        token.acceptCancelReply(createReply(200, "{\"Status\":\"COMMITTED\"}"));
        assertThat(token.isUnsettled()).isFalse();
        assertRecordedOneCommit();
    }

    @Test
    void needsNoSettlementAfterRefusalsAlone() {
        Token token = createToken(FUNDED_MEMBER);
        token.acceptReply(createError("ThrottlingException"));
        assertThat(token.isUnsettled()).isFalse();
        token.acceptReply(createError("TransactionInProgressException"));
        token.acceptReply(createError("ThrottlingException"));
        assertThat(token.isUnsettled()).isTrue();
    }

    @Test
    void findsADuplicateWithAnotherOutcome() {
        Token token = createToken(FUNDED_MEMBER);
        token.acceptReply(CONFLICT);
        token.acceptReply(SUCCESS);
        assertThat(audit.violations()).singleElement().asString().endsWith("reported CONFLICT and then COMMITTED");
    }

    @Test
    void acceptsOnlyDeclinesThatTheOpeningStateAllows() {
        assertThat(createToken(EMPTY_MEMBER).acceptReply(EMPTY_BALANCE)).isEqualTo(Outcome.DECLINED);
        assertThat(audit.violations()).isEmpty();
        createToken(FUNDED_MEMBER).acceptReply(EMPTY_BALANCE);
        createToken(EMPTY_MEMBER).acceptReply(createCancellation("None", "ConditionalCheckFailed", "None", "None"));
        createToken(EMPTY_MEMBER).acceptReply(createCancellation("None", "None", "None", "ConditionalCheckFailed"));
        createToken(EMPTY_MEMBER).acceptReply(createCancellation("ConditionalCheckFailed"));
        createToken(EMPTY_MEMBER).acceptReply(createCancellation("None", "None", "None", "None"));
        assertThat(audit.violations()).hasSize(5).allMatch(message -> message.contains("wrongly cancelled"));
    }

    @Test
    void findsAMismatchForAnUnchangedPayload() {
        createToken(FUNDED_MEMBER).acceptReply(createError("IdempotentParameterMismatchException"));
        assertThat(audit.violations()).singleElement().asString().contains("mismatch");
    }
}
