package wold.tools.bench.audit;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.HistoryRow;
import wold.tools.bench.workload.KeyType;
import wold.tools.bench.workload.Transaction;

/**
 * What clients were told and what a scan found, as mergeable checksums. Balances and counters are compared with the
 * event rows of all runs, and this run's event rows with the transactions reported committed. Not thread-safe.
 *
 * @param balances by member: the balance, minus the opening balance and the event amounts
 * @param purchaseCounts by merchant: the counter, minus the purchases among the event rows
 * @param pointTotals by merchant: the counter, minus the debits among the event rows
 * @param events by member: this run's stored event rows, minus the ones reported committed
 * @param itemCounts the scanned items, by {@link Dataset.Entity} ordinal, and then the history rows
 * @param violations the first few violations that one reply or one item showed
 */
public record Audit(
        Checksum balances,
        Checksum purchaseCounts,
        Checksum pointTotals,
        Checksum events,
        long[] itemCounts,
        List<String> violations) {
    private static final int MAX_MESSAGES = 10;
    private static final int HISTORY_INDEX = Dataset.Entity.values().length;

    public static Audit createEmpty() {
        return new Audit(
                Checksum.createEmpty(),
                Checksum.createEmpty(),
                Checksum.createEmpty(),
                Checksum.createEmpty(),
                new long[HISTORY_INDEX + 1],
                new ArrayList<>());
    }

    public void recordViolation(String message) {
        if (violations.size() < MAX_MESSAGES) {
            violations.add(message);
        }
    }

    /** Records that one token of {@code transaction} was reported committed. */
    public void recordCommit(Transaction transaction) {
        if (transaction.isPurchase() && Dataset.isSuspended(transaction.merchant())) {
            recordViolation("a purchase at suspended merchant " + transaction.merchant() + " committed");
        }
        for (int row = 0; row < transaction.members().length; row++) {
            long hash = hashEvent(
                    transaction.eventIdHigh(),
                    transaction.eventIdLow() | row,
                    transaction.amounts()[row],
                    transaction.merchant());
            events.add(transaction.members()[row], -1, hash);
        }
    }

    void recordAccount(int member, long balance) {
        itemCounts[Dataset.Entity.ACCOUNT.ordinal()]++;
        if (balance < 0) {
            recordViolation("member %d has the negative balance %d".formatted(member, balance));
        }
        balances.add(member, balance - Dataset.getOpeningBalance(member));
    }

    void recordEvent(int member, long idHigh, long idLow, long amount, int merchant, int runTag) {
        itemCounts[Dataset.Entity.EVENT.ordinal()]++;
        balances.add(member, -amount);
        if (amount < 0) {
            pointTotals.add(merchant, amount);
            if (Transaction.getRowIndex(idLow) == 0) {
                purchaseCounts.add(merchant, -1);
            }
        }
        if (Transaction.getRunTag(idLow) == runTag) {
            events.add(member, 1, hashEvent(idHigh, idLow, amount, merchant));
        }
    }

    void recordHistoryRow(Dataset dataset, int member, HistoryRow row) {
        recordHistoryRows(1);
        int rowIndex = HistoryRow.getRowIndex(row.eventIdLow());
        if (rowIndex < 0
                || rowIndex >= dataset.historyRowsPerMember()
                || !row.maskEventId()
                        .equals(HistoryRow.createRow(dataset, member, rowIndex).maskEventId())) {
            recordViolation("member %d has a history row that was not loaded: %s".formatted(member, row));
        }
    }

    void recordHistoryRows(long rowCount) {
        itemCounts[HISTORY_INDEX] += rowCount;
    }

    void recordMerchant(int merchant, String status) {
        itemCounts[Dataset.Entity.MERCHANT.ordinal()]++;
        if (!status.equals(Dataset.isSuspended(merchant) ? "suspended" : "active")) {
            recordViolation("merchant %d has changed its status to '%s'".formatted(merchant, status));
        }
    }

    void recordCounter(int merchant, long purchaseCount, long pointsTotal) {
        itemCounts[Dataset.Entity.COUNTER.ordinal()]++;
        purchaseCounts.add(merchant, purchaseCount);
        pointTotals.add(merchant, pointsTotal);
    }

    private static long hashEvent(long idHigh, long idLow, long amount, int merchant) {
        return Hashing.komihash5_0()
                .hashLongLongLongToLong(
                        idHigh & KeyType.EVENT_ID_MASK, idLow & KeyType.EVENT_ID_MASK, (amount << 32) + merchant);
    }

    public void merge(Audit other) {
        balances.merge(other.balances);
        purchaseCounts.merge(other.purchaseCounts);
        pointTotals.merge(other.pointTotals);
        events.merge(other.events);
        for (int index = 0; index < itemCounts.length; index++) {
            itemCounts[index] += other.itemCounts[index];
        }
        other.violations.forEach(this::recordViolation);
    }

    public long countItems(Dataset.Entity entity) {
        return itemCounts[entity.ordinal()];
    }

    public long countHistoryRows() {
        return itemCounts[HISTORY_INDEX];
    }

    /** Returns the failures, once every generator's replies and the whole scan have been merged. */
    public List<String> listFailures(Dataset dataset) {
        List<String> failures = new ArrayList<>(violations);
        checkCount(failures, Dataset.Entity.ACCOUNT, dataset.memberCount());
        checkCount(failures, Dataset.Entity.MERCHANT, dataset.merchantCount());
        checkCount(failures, Dataset.Entity.COUNTER, dataset.merchantCount());
        if (countHistoryRows() != dataset.countHistoryRows()) {
            failures.add(
                    "expected %d history rows, found %d".formatted(dataset.countHistoryRows(), countHistoryRows()));
        }
        describeDifferences(failures, balances.listDifferences(false), "member", "balance minus event rows");
        describeDifferences(
                failures, purchaseCounts.listDifferences(false), "merchant", "purchase_count minus purchases");
        describeDifferences(failures, pointTotals.listDifferences(false), "merchant", "points_total minus debits");
        describeDifferences(failures, events.listDifferences(true), "member", "stored minus committed event rows");
        return failures;
    }

    private void checkCount(List<String> failures, Dataset.Entity entity, long expectedCount) {
        if (countItems(entity) != expectedCount) {
            failures.add("expected %d %s items, found %d".formatted(expectedCount, entity, countItems(entity)));
        }
    }

    private static void describeDifferences(
            List<String> failures, List<Checksum.Difference> differences, String keyName, String quantityName) {
        for (Checksum.Difference difference : differences.subList(0, Math.min(differences.size(), MAX_MESSAGES))) {
            String subject = difference.key() < 0 ? "one or more " + keyName + "s" : keyName + " " + difference.key();
            failures.add(
                    difference.quantity() == 0
                            ? "%s: %s cancel in total, but not item by item".formatted(subject, quantityName)
                            : "%s: %s is %+d".formatted(subject, quantityName, difference.quantity()));
        }
    }
}
