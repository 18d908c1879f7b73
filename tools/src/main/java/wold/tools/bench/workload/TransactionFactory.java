package wold.tools.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import wold.tools.bench.workload.Transaction.MerchantKind;

/** Draws transactions with the workload's mix of sizes, members and merchants. Immutable. */
public final class TransactionFactory {
    private static final double EARN_SHARE = 0.15;
    private static final double HOT_SHARE = 0.02;
    static final int MAX_AMOUNT = 100;

    private final Dataset dataset;
    private final Mix mix;
    private final int runTag;
    private final double hotShareOfPurchases;
    private final double busyShareOfPurchases;
    private final double[] cumulativeHotWeights;

    /**
     * The parameters that variants change.
     *
     * @param fixedItemCount the size of every transaction, or 0 for the standard distribution
     * @param onlyHot whether every transaction is a purchase at a hot merchant
     * @param busyShare the share of all transactions that are purchases at one further merchant
     */
    public record Mix(int hotMerchantCount, boolean zipf, int fixedItemCount, boolean onlyHot, double busyShare) {
        public Mix(int hotMerchantCount, boolean zipf, int fixedItemCount, boolean onlyHot) {
            this(hotMerchantCount, zipf, fixedItemCount, onlyHot, 0);
        }

        /** Returns the index of the first merchant after the hot ones and the busy one. */
        public int getFirstOrdinaryMerchant() {
            return Dataset.getActiveMerchant(hotMerchantCount + (busyShare > 0 ? 1 : 0));
        }
    }

    /** {@code runTag} has 24 bits, and tells this run's event rows from those of earlier runs. */
    public TransactionFactory(Dataset dataset, Mix mix, int runTag) {
        this.dataset = dataset;
        this.mix = mix;
        this.runTag = runTag;
        double purchaseShare = mix.fixedItemCount() == 0 ? 1 - EARN_SHARE : 1;
        hotShareOfPurchases = mix.onlyHot() ? 1 : HOT_SHARE / purchaseShare;
        busyShareOfPurchases = mix.busyShare() / purchaseShare;
        cumulativeHotWeights = new double[mix.hotMerchantCount()];
        Arrays.setAll(cumulativeHotWeights, rank -> mix.zipf() ? 1.0 / (rank + 1) : 1.0);
        Arrays.parallelPrefix(cumulativeHotWeights, Double::sum);
    }

    public Transaction createTransaction(RandomGenerator random, long wallMillis) {
        int itemCount = mix.fixedItemCount() > 0 ? mix.fixedItemCount() : drawItemCount(random);
        boolean purchase = itemCount > 2;
        int extraCount = Math.max(itemCount - 4, 0);
        int balanceCount = 1 + extraCount / 2;
        int[] members = new int[balanceCount + extraCount % 2];
        int[] amounts = new int[members.length];
        for (int row = 0; row < balanceCount; row++) {
            members[row] = drawDistinctMember(random, members, row);
            amounts[row] = (purchase ? -1 : 1) * random.nextInt(1, MAX_AMOUNT + 1);
        }
        if (members.length > balanceCount) {
            members[balanceCount] = members[0];
        }
        MerchantKind kind = purchase ? drawMerchantKind(random) : MerchantKind.ORDINARY;
        int merchant = switch (kind) {
            case ORDINARY -> random.nextInt(mix.getFirstOrdinaryMerchant(), dataset.merchantCount());
            case HOT -> drawHotMerchant(random);
            case BUSY -> Dataset.getActiveMerchant(mix.hotMerchantCount());
        };
        long high = drawEventIdHigh(random);
        long low = drawEventIdLow(random) | ((long) runTag << 8);
        return new Transaction(members, amounts, merchant, kind, high, low, wallMillis);
    }

    private MerchantKind drawMerchantKind(RandomGenerator random) {
        double quantile = random.nextDouble();
        if (quantile < hotShareOfPurchases) {
            return MerchantKind.HOT;
        }
        return quantile < hotShareOfPurchases + busyShareOfPurchases ? MerchantKind.BUSY : MerchantKind.ORDINARY;
    }

    /** An event id is a version 8 UUID: 90 random bits first, so that ids have no order, then 32 for tags and indexes. */
    static long drawEventIdHigh(RandomGenerator random) {
        return (random.nextLong() & ~0xf000L) | 0x8000L;
    }

    static long drawEventIdLow(RandomGenerator random) {
        return Long.MIN_VALUE | (random.nextLong(1L << 30) << 32);
    }

    /** The first 20% of the members receive 80% of the draws. */
    public int drawMember(RandomGenerator random) {
        int activeCount = dataset.memberCount() / 5;
        return random.nextInt(5) < 4 ? random.nextInt(activeCount) : random.nextInt(activeCount, dataset.memberCount());
    }

    public int drawHotMerchant(RandomGenerator random) {
        double weight = random.nextDouble(cumulativeHotWeights[cumulativeHotWeights.length - 1]);
        int index = Arrays.binarySearch(cumulativeHotWeights, weight);
        return Dataset.getActiveMerchant(index >= 0 ? index : -index - 1);
    }

    private static int drawItemCount(RandomGenerator random) {
        int percentile = random.nextInt(100);
        if (percentile < 15) {
            return 2;
        }
        return percentile < 85 ? 4 : percentile < 97 ? random.nextInt(5, 11) : random.nextInt(11, 26);
    }

    private int drawDistinctMember(RandomGenerator random, int[] members, int count) {
        int member = drawMember(random);
        for (int index = 0; index < count; index++) {
            if (members[index] == member) {
                return drawDistinctMember(random, members, count);
            }
        }
        return member;
    }
}
