import java.util.*;
import java.util.stream.*;

/**
 * One hot item at 10 purchases/s, with every message of a deferred attempt drawn separately. Compares retry schedules:
 * java SlotModel.java PURCHASE_COUNT [NAME=VALUE,... | search]...
 */
public class SlotModel {
    /** A message inside a site takes 0.5 to 1.5 times {@code hopMs}. A slow shard has twice the quorum round trip. */
    record Network(String name, double hopMs, double quorumMs, double slowShare, boolean isHotSlow) {}

    static final List<Network> NETWORKS = List.of(
            new Network("0.6", 0.6, 41.5, 0, false), new Network("8", 8, 42, 0, false), new Network("8,R=55", 8, 55, 0, false),
            new Network("15,R=55", 15, 55, 0, false), new Network("far", 0.6, 82, 0, false),
            new Network("1/2 slow", 0.6, 41.5, 0.5, false), new Network("1/6 slow,8", 8, 42, 1 / 6.0, false),
            new Network("own slow,8", 8, 42, 1 / 6.0, true));

    enum Parameter {
        QUANTILE(0.5), MARGIN(2.5), MAX_MARGIN(3), SPACING(1), GAP(0.5), LATE_DELAY(0.25), LEAD(1), MATCH(0.5), OVERBOOKING(0),
        TRAVEL(0), JITTER_LIMIT(1 / 12.0), LEAD_ARRIVAL(0), DEADLINE(0), LATE_SPACING(1), MARGIN_ARRIVAL(0), EARLY_REJECTION(1),
        EXTRA_DEFERRAL(0);

        final double defaultValue;

        Parameter(double defaultValue) { this.defaultValue = defaultValue; }
    }

    record Slot(double timeMs, double writerId, double deadlineMs) {}

    /** An arrival of a Prepare at the item. {@code deferralMs} is 0 for an attempt's first one. */
    record Event(double timeMs, double startMs, int site, double sendMs, double beginMs, double deferralMs) {}

    final Network network;
    final double[] parameters;
    final SplittableRandom random = new SplittableRandom(1);
    final List<Slot> slots = new ArrayList<>();
    final double[] holdsMs = new double[16];
    double holdMs, jitterMs, markMs, freeMs;
    int holdCount;

    SlotModel(Network network, double[] parameters) {
        this.network = network;
        this.parameters = parameters;
        Arrays.fill(holdsMs, holdMs = network.quorumMs);
    }

    double getValue(Parameter parameter) { return parameters[parameter.ordinal()]; }

    double drawHop() { return network.hopMs * (0.5 + random.nextDouble()); }

    double drawQuorum(boolean isSlow) { return network.quorumMs * (isSlow ? 2 : 1) + (random.nextDouble() - 0.5) * (2 + network.hopMs); }

    double drawQuorum() { return drawQuorum(random.nextDouble() < network.slowShare); }

    double getSiteDelay(int site) { return site == 0 ? network.hopMs : (site + 1) * (network.quorumMs > 80 ? 20 : 10); }

    Event sendAttempt(double sendMs, double startMs, int site) {
        double beginMs = sendMs + getSiteDelay(site) - network.hopMs + drawHop() + random.nextDouble();
        return new Event(beginMs + drawHop(), startMs, site, sendMs, beginMs, 0);
    }

    void recordHold(double sampleMs) {
        holdsMs[holdCount++ % holdsMs.length] = sampleMs;
        double[] sorted = holdsMs.clone();
        Arrays.sort(sorted);
        holdMs = sorted[(int) Math.clamp(getValue(Parameter.QUANTILE) * sorted.length, 0, sorted.length - 1)];
        jitterMs = Math.min(Math.max(1, sorted[12] - sorted[4]), holdMs * getValue(Parameter.JITTER_LIMIT));
    }

    double assignSlot(double nowMs, double writerId, double travelMs) {
        double arrivalJitterMs = 2 * network.hopMs;
        double deadlineMs = nowMs + 1000 - travelMs - getValue(Parameter.DEADLINE) * travelMs;
        slots.removeIf(slot -> slot.timeMs < nowMs - 2 * holdMs);
        for (Slot slot : slots) {
            if (slot.writerId == writerId && slot.timeMs < nowMs + holdMs * getValue(Parameter.MATCH)) {
                deadlineMs = slot.deadlineMs;
                slots.remove(slot);
                break;
            }
        }
        double marginMs = Math.min(getValue(Parameter.MARGIN) * jitterMs, getValue(Parameter.MAX_MARGIN)) + getValue(Parameter.MARGIN_ARRIVAL) * arrivalJitterMs;
        double leadMs = getValue(Parameter.LEAD) * jitterMs + getValue(Parameter.LEAD_ARRIVAL) * arrivalJitterMs;
        double earliestMs = nowMs + travelMs - jitterMs - getValue(Parameter.TRAVEL) * arrivalJitterMs;
        double expectedFreeMs = Math.max(markMs + holdMs, nowMs);
        double timeMs = Math.max(earliestMs, expectedFreeMs + marginMs);
        for (Slot slot : slots) {
            if (slot.timeMs < expectedFreeMs) continue;
            if (timeMs + holdMs * getValue(Parameter.GAP) <= slot.timeMs) break;
            boolean precedes = timeMs <= deadlineMs && (slot.timeMs > slot.deadlineMs || deadlineMs < slot.deadlineMs);
            if (precedes && earliestMs <= slot.timeMs - leadMs) {
                timeMs = Math.min(timeMs, slot.timeMs - leadMs);
                break;
            }
            expectedFreeMs = slot.timeMs + holdMs * (timeMs > deadlineMs ? getValue(Parameter.LATE_SPACING) : 1)
                    + getValue(Parameter.SPACING) * jitterMs - getValue(Parameter.OVERBOOKING) * arrivalJitterMs;
            timeMs = Math.max(earliestMs, expectedFreeMs + marginMs);
        }
        if (timeMs > deadlineMs) timeMs += holdMs * getValue(Parameter.LATE_DELAY);
        slots.add(new Slot(timeMs, writerId, deadlineMs));
        slots.sort(Comparator.comparingDouble(Slot::timeMs));
        return timeMs;
    }

    /** Returns the percentage later than 1 s, and the p99. */
    double[] simulatePurchases(int count) {
        var events = new PriorityQueue<>(Comparator.comparingDouble(Event::timeMs));
        double[] latenciesMs = new double[count];
        Arrays.fill(latenciesMs, 5000);
        double hopMs = network.hopMs, arrivalMs = 0, extraMs = getValue(Parameter.EXTRA_DEFERRAL) * hopMs, meanDeferralMs = 2 * hopMs + extraMs;
        var arrivals = new SplittableRandom(2);
        for (int startedCount = 0, finishedCount = 0; startedCount < count || !events.isEmpty(); ) {
            if (startedCount < count && (events.isEmpty() || arrivalMs < events.peek().timeMs)) {
                events.add(sendAttempt(arrivalMs, arrivalMs, arrivals.nextInt(3)));
                arrivalMs += 100 * arrivals.nextExponential();
                startedCount++;
                continue;
            }
            Event event = events.poll();
            double nowMs = event.timeMs;
            boolean isRejectedEarly = getValue(Parameter.EARLY_REJECTION) > 0.5 && nowMs < freeMs && nowMs + meanDeferralMs < markMs + holdMs - 2 * jitterMs;
            if (event.deferralMs == 0 && !isRejectedEarly) {
                double deferralMs = drawHop() + drawHop() + extraMs;
                events.add(new Event(nowMs + deferralMs, event.startMs, event.site, event.sendMs, event.beginMs, deferralMs));
                continue;
            }
            double othersMs = event.beginMs + drawQuorum();
            for (int index = random.nextInt(7) == 0 ? 5 : 1; index > 0; index--) othersMs = Math.max(othersMs, event.beginMs + drawHop() + drawQuorum() + drawHop());
            double durableMs = nowMs + drawQuorum(network.isHotSlow);
            double noticeGainMs = event.site == 0 ? 0 : network.quorumMs > 80 ? 80 : 40;
            double replyMs = Math.max(othersMs, durableMs + drawHop()) + getSiteDelay(event.site) - noticeGainMs + drawHop() - (event.site == 0 ? hopMs : 0);
            if (nowMs >= freeMs) {
                markMs = nowMs;
                freeMs = Math.max(durableMs, Math.max(othersMs, nowMs + drawHop()) + drawHop());
                recordHold(freeMs - markMs);
                latenciesMs[finishedCount++] = replyMs - event.startMs;
                continue;
            }
            double roundTripMs = network.quorumMs * (network.slowShare > 0.3 ? 2 : 1) + 2 * hopMs + 2 * getSiteDelay(event.site) - noticeGainMs + 1;
            double slotMs = assignSlot(nowMs, event.startMs, roundTripMs + meanDeferralMs);
            double sendMs = Math.max(replyMs, event.sendMs + Math.round(slotMs - meanDeferralMs - (nowMs - event.deferralMs)) + random.nextDouble());
            if (sendMs - event.startMs < 5000) events.add(sendAttempt(sendMs, event.startMs, event.site));
        }
        Arrays.sort(latenciesMs);
        return new double[] {100.0 * Arrays.stream(latenciesMs).filter(latency -> latency > 1000).count() / count, latenciesMs[count * 99 / 100]};
    }

    static List<double[]> simulateNetworks(double[] parameters, int count) {
        return NETWORKS.parallelStream().map(network -> new SlotModel(network, parameters).simulatePurchases(count)).toList();
    }

    static double computeCost(List<double[]> results) {
        return results.stream().mapToDouble(result -> Math.log(result[0] + 0.3)).sum() + 8 * Math.log(results.getFirst()[1]);
    }

    static void printRow(String label, List<double[]> results) {
        System.out.printf("%s | %.2f %s%n", results.stream().map(result -> "%6.2f %4.0f".formatted(100 - result[0], result[1])).collect(Collectors.joining(" | ")), computeCost(results), label);
    }

    static void searchParameters(double[] parameters, int count) {
        var random = new SplittableRandom(3);
        double lowestCost = computeCost(simulateNetworks(parameters, count));
        for (int step = 0; step < 300; step++) {
            double[] candidate = parameters.clone();
            int index = random.nextInt(candidate.length);
            candidate[index] = Math.max(0, candidate[index] + random.nextGaussian() * Math.max(0.2, 0.4 * candidate[index]));
            double cost = computeCost(simulateNetworks(candidate, count));
            if (cost < lowestCost - 0.03) {
                lowestCost = cost;
                parameters[index] = candidate[index];
            }
        }
        System.out.println(Stream.of(Parameter.values()).map(name -> "%s=%.2f".formatted(name, parameters[name.ordinal()])).collect(Collectors.joining(",")));
    }

    public static void main(String[] arguments) {
        int count = Integer.parseInt(arguments[0]);
        System.out.println("share within 1 s and p99 ms, for " + NETWORKS.stream().map(Network::name).collect(Collectors.joining(" | ")));
        for (String argument : Arrays.copyOfRange(arguments, 1, arguments.length)) {
            double[] parameters = Stream.of(Parameter.values()).mapToDouble(parameter -> parameter.defaultValue).toArray();
            for (String setting : argument.split(",")) {
                if (setting.equals("search")) searchParameters(parameters, count / 4);
                else parameters[Parameter.valueOf(setting.split("=")[0]).ordinal()] = Double.parseDouble(setting.split("=")[1]);
            }
            printRow(argument, simulateNetworks(parameters, count));
        }
    }
}
