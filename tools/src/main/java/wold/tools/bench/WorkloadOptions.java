package wold.tools.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import wold.client.RetryPolicy;
import wold.tools.bench.driver.ClientKind;
import wold.tools.bench.driver.LoadPlan;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.KeyType;
import wold.tools.bench.workload.Schedule;
import wold.tools.bench.workload.TransactionFactory;

/** The options that define the load. All generators of a run must agree on them. */
final class WorkloadOptions {
    private static final int TRANSACTIONS_PER_HOT_MERCHANT = 500;
    private static final double LOAD_AFTER_BURST = 0.8;

    @Option(names = "--rate", paramLabel = "N", description = "Transactions per second, over all generators.")
    int ratePerSecond = 10_000;

    @Option(names = "--seconds", paramLabel = "N", description = "Length of the measured period.")
    int seconds = 60;

    @Option(names = "--warmup-seconds", paramLabel = "N", description = "Length of the ramp before it.")
    int warmupSeconds = 20;

    @Option(names = "--members", paramLabel = "N", description = "Number of accounts.")
    int memberCount = 6_000_000;

    @Option(
            names = "--merchants",
            paramLabel = "N",
            description = "Number of merchants. Default: 1000000, or --members if that is less.")
    @Nullable
    Integer merchantCount;

    @Option(names = "--history-rows", paramLabel = "N", description = "Earlier event rows to load for each member.")
    int historyRowsPerMember;

    @Option(
            names = "--statement-rate",
            paramLabel = "N",
            description = "Queries per second for all event rows of a member, over all generators.")
    int statementsPerSecond;

    @Option(
            names = "--busy-merchant-rate",
            paramLabel = "N",
            description = "Purchases per second, out of --rate, at one further merchant.")
    int busyPurchasesPerSecond;

    @Option(names = "--variant", paramLabel = "NAME", description = "One of: ${COMPLETION-CANDIDATES}.")
    Variant variant = Variant.STANDARD;

    @Option(names = "--burst-factor", paramLabel = "X", description = "burst: the multiple of --rate.")
    double burstFactor = 1.3;

    @Option(names = "--burst-seconds", paramLabel = "N", description = "burst: its length.")
    int burstSeconds = 30;

    @Option(
            names = "--phase-factors",
            split = ",",
            paramLabel = "X",
            description = "The multiple of --rate in each part of --phases.")
    List<Double> phaseFactors = new ArrayList<>();

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "single-counter: closed-loop clients; operations: their initial number.")
    int clientCount = 1000;

    @Option(names = "--operation-seconds", paramLabel = "N", description = "operations: measured time for each.")
    int operationSeconds = 2;

    @Option(
            names = "--operations",
            paramLabel = "REGEX",
            description = "operations: measure only the op_ lines whose names contain a match.")
    Pattern operationFilter = Pattern.compile("op_");

    @Option(
            names = "--hot-readers",
            paramLabel = "N",
            description =
                    "Closed-loop readers of the hot counters, for each read operation; operations has 8 instead of 0.")
    int hotReaderCount;

    @Option(names = "--items", paramLabel = "N", description = "Items in every transaction; 0 is the standard mix.")
    int fixedItemCount;

    @Option(names = "--item-bytes", paramLabel = "N", description = "Size of accounts and events; 0 is standard.")
    int itemBytes;

    @Option(names = "--key-type", paramLabel = "TYPE", description = "One of: string, number, binary.")
    KeyType keyType = KeyType.STRING;

    @Option(names = "--table-prefix", paramLabel = "TEXT", description = "Prefix of every table name.")
    String tablePrefix = "";

    @Option(names = "--deadline-ms", paramLabel = "N", description = "Time after which a client stops retrying.")
    int deadlineMillis = RetryPolicy.DEFAULT.deadlineMillis();

    @Option(names = "--tick-micros", paramLabel = "N", description = "Period at which due arrivals are sent.")
    int tickMicros = 1000;

    /** Throws a {@link BenchException} that names the option if one is out of range. */
    LoadPlan createPlan(ClientKind clientKind, List<Integer> phaseEndSeconds) {
        checkOptions();
        checkPhases(phaseEndSeconds);
        int hotMerchantCount =
                variant == Variant.SINGLE_COUNTER ? 1 : Math.max(1, ratePerSecond / TRANSACTIONS_PER_HOT_MERCHANT);
        int merchants = merchantCount != null ? merchantCount : Math.min(memberCount, 1_000_000);
        boolean isSingleCounter = variant == Variant.SINGLE_COUNTER;
        var mix = new TransactionFactory.Mix(
                hotMerchantCount,
                variant == Variant.SKEWED_HOT,
                isSingleCounter && fixedItemCount == 0 ? 4 : fixedItemCount,
                isSingleCounter,
                (double) busyPurchasesPerSecond / ratePerSecond);
        checkRange("--merchants", merchants, mix.getFirstOrdinaryMerchant() + 1, 1 << 30);
        return new LoadPlan(
                new Dataset(
                        tablePrefix,
                        memberCount,
                        merchants,
                        variant == Variant.SINGLE_TABLE,
                        keyType,
                        itemBytes,
                        historyRowsPerMember),
                mix,
                createSchedule(phaseEndSeconds),
                new RetryPolicy(
                        RetryPolicy.DEFAULT.requestTimeoutMillis(),
                        deadlineMillis,
                        !isSingleCounter && variant != Variant.NO_JITTER),
                clientKind,
                isSingleCounter ? clientCount : 0,
                (double) statementsPerSecond / ratePerSecond,
                tickMicros);
    }

    private Schedule createSchedule(List<Integer> phaseEndSeconds) {
        List<Schedule.Step> steps = new ArrayList<>();
        if (variant == Variant.BURST) {
            steps.add(new Schedule.Step(1000L * burstSeconds, burstFactor));
            steps.add(new Schedule.Step(1000L * seconds, LOAD_AFTER_BURST));
        }
        for (int index = 0; index < phaseFactors.size(); index++) {
            int endSeconds = index < phaseEndSeconds.size() ? phaseEndSeconds.get(index) : seconds;
            steps.add(new Schedule.Step(1000L * endSeconds, phaseFactors.get(index)));
        }
        return steps.isEmpty()
                ? Schedule.createConstant(ratePerSecond, 1000L * warmupSeconds, 1000L * seconds)
                : new Schedule(ratePerSecond, 1000L * warmupSeconds, List.copyOf(steps));
    }

    private void checkPhases(List<Integer> phaseEndSeconds) {
        int previousSeconds = 0;
        for (int endSeconds : phaseEndSeconds) {
            checkRange("each of --phases, in ascending order,", endSeconds, previousSeconds + 1, seconds - 1);
            previousSeconds = endSeconds;
        }
        if (phaseFactors.isEmpty()) {
            return;
        }
        if (variant == Variant.BURST) {
            throw new BenchException("--variant burst sets the load over time, so it cannot have --phase-factors");
        }
        if (phaseFactors.size() != phaseEndSeconds.size() + 1
                || !phaseFactors.stream().allMatch(factor -> factor >= 0.01 && factor <= 100)) {
            throw new BenchException(
                    "--phase-factors must be %d values from 0.01 to 100, one for each part of --phases, got %s"
                            .formatted(phaseEndSeconds.size() + 1, phaseFactors));
        }
    }

    private void checkOptions() {
        checkRange("--rate", ratePerSecond, 1, 100_000_000);
        checkRange("--seconds", seconds, 1, 86_400);
        checkRange("--warmup-seconds", warmupSeconds, 0, 86_400);
        checkRange("--members", memberCount, 500, Integer.MAX_VALUE - 100);
        checkRange("--history-rows", historyRowsPerMember, 0, 1_000_000);
        checkRange("--statement-rate, which cannot exceed --rate,", statementsPerSecond, 0, ratePerSecond);
        checkRange(
                "--busy-merchant-rate, which cannot exceed 80% of --rate,",
                busyPurchasesPerSecond, 0, ratePerSecond * 4L / 5);
        checkRange("--clients", clientCount, 1, 100_000);
        checkRange("--hot-readers", hotReaderCount, 0, 10_000);
        checkRange("--operation-seconds", operationSeconds, 1, 3600);
        checkRange("--item-bytes", itemBytes, 0, 32_768);
        checkRange("--deadline-ms", deadlineMillis, 1000, 60_000);
        checkRange("--tick-micros", tickMicros, 50, 100_000);
        if (fixedItemCount != 0 && fixedItemCount != 2) {
            checkRange("--items, unless it is 2,", fixedItemCount, 4, 100);
        }
        if (variant == Variant.BURST) {
            checkRange("--burst-seconds, which --seconds includes,", burstSeconds, 1, seconds - 1);
            if (!(burstFactor >= 1 && burstFactor <= 100)) {
                throw new BenchException("--burst-factor must be from 1 to 100, got " + burstFactor);
            }
        }
        if (variant == Variant.SINGLE_TABLE && keyType != KeyType.STRING) {
            throw new BenchException("--variant single-table has string keys, so it cannot have another --key-type");
        }
        if (variant == Variant.SINGLE_TABLE && (historyRowsPerMember > 0 || statementsPerSecond > 0)) {
            throw new BenchException(
                    "--variant single-table has no event table for --history-rows or --statement-rate");
        }
        if (variant == Variant.SINGLE_COUNTER && statementsPerSecond > 0) {
            throw new BenchException(
                    "--variant single-counter has no arrival rate, so it cannot have a --statement-rate");
        }
        if (busyPurchasesPerSecond > 0 && (variant == Variant.SINGLE_COUNTER || fixedItemCount == 2)) {
            throw new BenchException(
                    "--busy-merchant-rate needs purchases at an arrival rate, so it cannot have --variant single-counter or --items 2");
        }
        if (!tablePrefix.matches("[A-Za-z0-9_.-]{0,200}")) {
            throw new BenchException(
                    "--table-prefix must be at most 200 of A-Z a-z 0-9 _ . -, got '" + tablePrefix + "'");
        }
    }

    static void checkRange(String option, long value, long min, long max) {
        if (value < min || value > max) {
            throw new BenchException("%s must be from %d to %d, got %d".formatted(option, min, max, value));
        }
    }
}
