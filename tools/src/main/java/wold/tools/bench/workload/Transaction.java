package wold.tools.bench.workload;

/**
 * The content of one earn or purchase, which is the same under each of its tokens.
 *
 * @param members the member of each event row. A member that equals the first one marks the zero-amount row.
 * @param amounts the signed amount of each event row, which its member's balance also changes by
 * @param eventIdLow the low half of the first row's event id; the low byte of each row's id is the row's index
 */
public record Transaction(
        int[] members,
        int[] amounts,
        int merchant,
        MerchantKind merchantKind,
        long eventIdHigh,
        long eventIdLow,
        long createdAtMillis) {

    /** How many purchases the merchant gets. */
    public enum MerchantKind {
        ORDINARY,
        HOT,
        BUSY
    }

    /** The item index of the merchant's status check in a purchase. */
    public static final int STATUS_ITEM_INDEX = 3;

    /** Returns the run tag that {@link TransactionFactory} put into an event id. */
    public static int getRunTag(long eventIdLow) {
        return (int) eventIdLow >>> 8;
    }

    public static int getRowIndex(long eventIdLow) {
        return (int) eventIdLow & 0xff;
    }

    public boolean isHot() {
        return merchantKind == MerchantKind.HOT;
    }

    public boolean isPurchase() {
        return amounts[0] < 0;
    }

    public int countItems() {
        int rowCount = members.length;
        return isPurchase() ? 2 * rowCount + (amounts[rowCount - 1] == 0 ? 1 : 2) : 2;
    }

    long sumDebits() {
        long total = 0;
        for (int amount : amounts) {
            total -= amount;
        }
        return total;
    }

    /** Returns whether the opening state allows the condition of the item at {@code itemIndex} to be false. */
    public boolean mayFailCondition(int itemIndex) {
        if (!isPurchase()) {
            return false;
        }
        if (itemIndex == STATUS_ITEM_INDEX) {
            return Dataset.isSuspended(merchant);
        }
        int row = itemIndex == 0 ? 0 : itemIndex / 2 - 1;
        boolean isDebit = itemIndex != 2 && itemIndex % 2 == 0 && amounts[row] < 0;
        return isDebit && Dataset.getOpeningBalance(members[row]) == 0;
    }
}
