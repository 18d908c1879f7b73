package wold.tools.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TransactionFactoryTest {
    private static final Dataset DATASET = new Dataset("", 6_000_000, 1_000_000, false, KeyType.STRING, 0, 0);

    private static List<Transaction> drawTransactions(TransactionFactory.Mix mix) {
        var factory = new TransactionFactory(DATASET, mix, 0xffffff);
        var random = new SplittableRandom(1);
        return Stream.generate(() -> factory.createTransaction(random, 0))
                .limit(200_000)
                .toList();
    }

    private static double measureShare(List<Transaction> transactions, Predicate<Transaction> predicate) {
        return (double) transactions.stream().filter(predicate).count() / transactions.size();
    }

    @Test
    void drawsTheStandardMix() {
        List<Transaction> all = drawTransactions(new TransactionFactory.Mix(300, false, 0, false));
        assertThat(all.stream().mapToInt(Transaction::countItems).average().orElseThrow())
                .isCloseTo(4.54, within(0.03));
        assertThat(all.stream().map(Transaction::countItems).distinct())
                .hasSize(23)
                .contains(2, 4, 25);
        assertThat(measureShare(all, Transaction::isPurchase)).isCloseTo(0.85, within(0.005));
        assertThat(measureShare(all, Transaction::isHot)).isCloseTo(0.02, within(0.001));
        assertThat(measureShare(all, drawn -> drawn.members()[0] < 1_200_000)).isCloseTo(0.8, within(0.005));
        assertThat(measureShare(
                        all, drawn -> IntStream.range(0, drawn.countItems()).anyMatch(drawn::mayFailCondition)))
                .isCloseTo(0.01, within(0.001));
        assertThat(all.stream()
                        .filter(Transaction::isHot)
                        .map(Transaction::merchant)
                        .distinct())
                .hasSize(300)
                .noneMatch(Dataset::isSuspended);
        assertThat(Transaction.getRunTag(all.getFirst().eventIdLow())).isEqualTo(0xffffff);
    }

    @Test
    void givesTheBusyMerchantItsShareBesideTheHotOnes() {
        List<Transaction> all = drawTransactions(new TransactionFactory.Mix(3, false, 0, false, 0.25));
        assertThat(measureShare(all, drawn -> drawn.merchant() == 3)).isCloseTo(0.25, within(0.005));
        assertThat(measureShare(all, Transaction::isHot)).isCloseTo(0.02, within(0.001));
        assertThat(all)
                .allMatch(drawn -> (drawn.merchant() == 3) == (drawn.merchantKind() == Transaction.MerchantKind.BUSY));
    }

    @Test
    void skewsHotMerchantsByZipf() {
        List<Transaction> all = drawTransactions(new TransactionFactory.Mix(3, true, 4, true));
        assertThat(measureShare(all, drawn -> drawn.merchant() == 0)).isCloseTo(6.0 / 11, within(0.005));
        assertThat(measureShare(all, drawn -> drawn.merchant() == 2)).isCloseTo(2.0 / 11, within(0.005));
    }

    @Test
    void resendsATokenWithIdenticalBytes() {
        Transaction transaction = drawTransactions(new TransactionFactory.Mix(1, false, 25, false))
                .getFirst();
        UUID token = UUID.randomUUID();
        var writer = new RequestWriter(DATASET);
        assertThat(transaction.countItems()).isEqualTo(25);
        assertThat(writer.writeTransaction(transaction, token))
                .isEqualTo(writer.writeTransaction(transaction, token))
                .asString()
                .contains(token.toString());
    }
}
