import java.util.*;

/** One hot item whose messages have the heavy-tailed delays of a busy network. Usage: java JitterModel.java */
public class JitterModel {
    record Event(double time, Runnable action) {}

    record Network(String name, double hopMillis, double sigma, double[] siteMillis) {}

    /** {@code spacing} is the distance of slots in holds, and {@code waitShare} the deferral's share of a quorum.
     * A writer older than {@code urgentMillis} takes a free item without a deferral. */
    record Policy(double spacing, double waitShare, double lateHolds, double urgentMillis) {}

    record Slot(double time, Object writer, double deadline) {}

    final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingDouble(Event::time));
    final List<Slot> slots = new ArrayList<>();
    final Random random = new Random(1);
    final Network network;
    final Policy policy;
    double now, markTime, freeTime, meanHold = 50, holdSum, errorSum;
    int purchaseCount, timelyCount, commitCount, attemptCount, retryCount;

    JitterModel(Network network, Policy policy) {
        this.network = network;
        this.policy = policy;
    }

    double drawHops(int count) {
        double millis = 0;
        while (count-- > 0) millis += network.hopMillis * Math.exp(network.sigma * random.nextGaussian());
        return millis;
    }

    double drawQuorum() {
        return 2 * network.siteMillis[1] + 1 + 0.8 * drawHops(2);
    }

    class Writer {
        final double startTime = now;
        final int site = random.nextInt(3);
        final double wan = network.siteMillis[site];
        final int hopCount = site == 0 ? 1 : 2;
        final double travel = 2 * Math.max(wan, network.siteMillis[1]) + 1 + 9 * network.hopMillis;
        double expectedTime = Double.NaN;

        void sendAttempt(double clientTime) {
            attemptCount++;
            double gatewayTime = clientTime + 0.6 * drawHops(1);
            double beginTime = gatewayTime + wan + drawHops(hopCount);
            double othersTime = beginTime + Math.max(drawQuorum(), drawHops(2) + drawQuorum());
            events.add(new Event(beginTime + drawHops(1), () -> {
                if (!Double.isNaN(expectedTime)) {
                    errorSum += Math.abs(now - expectedTime);
                    retryCount++;
                }
                double arrivalTime = now, deferral = getDeferral();
                boolean isUrgent = now - startTime > policy.urgentMillis && now - startTime < 1000 - travel / 2;
                if (deferral == 0 || (isUrgent && now >= freeTime) || (now < freeTime && now - markTime + deferral < meanHold * 5 / 6)) {
                    vote(gatewayTime, arrivalTime, othersTime);
                } else {
                    double sendTime = Math.max(now + drawHops(1), Math.min(othersTime, beginTime + deferral));
                    events.add(new Event(sendTime + drawHops(1), () -> vote(gatewayTime, arrivalTime, othersTime)));
                }
            }));
        }

        void vote(double gatewayTime, double arrivalTime, double othersTime) {
            double durableTime = now + drawQuorum();
            double replyTime = site == 0
                    ? Math.max(othersTime, durableTime + drawHops(1)) + drawHops(1)
                    : now + wan + drawHops(5);
            if (now >= freeTime) {
                markTime = now;
                freeTime = Math.max(durableTime, Math.max(othersTime, now + drawHops(1)) + drawHops(1));
                meanHold += (freeTime - now - meanHold) / 16;
                holdSum += freeTime - now;
                commitCount++;
                timelyCount += replyTime + 0.6 * drawHops(1) - startTime <= 1000 ? 1 : 0;
                return;
            }
            double delay = assignSlot(this) - getDeferral() - arrivalTime;
            expectedTime = arrivalTime + delay;
            double retryTime = Math.max(replyTime, gatewayTime + delay) + 0.6 * drawHops(1);
            if (retryTime < startTime + 5000) sendAttempt(retryTime);
        }
    }

    double getDeferral() {
        return network.hopMillis < 1 ? 0 : 2.5 * network.hopMillis + policy.waitShare * 2 * network.siteMillis[1];
    }

    double assignSlot(Writer writer) {
        slots.removeIf(slot -> slot.writer == writer || slot.time < now - 200);
        double jitter = Math.max(1, Math.min(network.hopMillis * 2, meanHold / 12));
        double margin = Math.max(2.5, network.hopMillis) * policy.spacing;
        double deadline = writer.startTime + 1000 - writer.travel / 2;
        double earliest = now + (writer.travel + getDeferral()) * (policy.spacing == 0 ? 0 : 1) - jitter;
        double free = Math.max(markTime + meanHold, now), time = Math.max(earliest, free + margin);
        for (Slot slot : policy.spacing == 0 ? List.<Slot>of() : slots) {
            if (slot.time < free) continue;
            if (time + meanHold * policy.spacing / 2 <= slot.time) break;
            if (time <= deadline && (slot.time > slot.deadline || deadline < slot.deadline) && earliest <= slot.time - jitter) {
                time = Math.min(time, slot.time - jitter);
                break;
            }
            free = slot.time + (meanHold + jitter) * policy.spacing;
            time = Math.max(earliest, free + margin);
        }
        if (Math.max(time, now + writer.travel * 0.8) > deadline) time += meanHold * policy.lateHolds * (0.5 + random.nextDouble());
        slots.add(new Slot(time, writer, deadline));
        slots.sort(Comparator.comparingDouble(Slot::time));
        return time;
    }

    String run() {
        for (double time = 0; purchaseCount < 60_000; purchaseCount++) {
            events.add(new Event(time += 100 * random.nextExponential(), () -> new Writer().sendAttempt(now)));
        }
        for (Event event; (event = events.poll()) != null; event.action.run()) now = event.time;
        return "%6.2f (%2.0f %.1f)".formatted(100.0 * timelyCount / purchaseCount, holdSum / commitCount, (double) attemptCount / commitCount);
    }

    public static void main(String[] arguments) {
        double[] standard = {0, 20, 30};
        for (Network network : List.of(new Network("far, quiet", 0.3, 0.5, new double[] {0, 40, 60}), new Network("quiet", 0.3, 0.5, standard),
                new Network("2 ms", 2, 0.6, standard), new Network("4 ms", 4, 0.6, standard), new Network("6 ms", 6, 0.7, standard), new Network("8 ms", 8, 0.8, standard))) {
            System.out.println(network.name + ": percent on time (mean hold, attempts) for spacings of 1, 0.75, 0.5, 0.25 and 0");
            for (double[] row : new double[][] {{0, 0.25, 1e3}, {0, 6, 1e3}, {0.4, 6, 1e3}, {0.8, 6, 1e3}, {0.4, 15, 1e3}, {0.4, 6, 300}, {0.4, 6, 500}, {0.4, 6, 700}, {0.8, 6, 500}}) {
                if (network.hopMillis < 1 && row[0] > 0) continue;
                System.out.printf("  wait %.1f late %5.2f urgent %4.0f %s%n", row[0], row[1], row[2], String.join(" ", List.of(1.0, 0.75, 0.5, 0.25, 0.0).parallelStream()
                        .map(spacing -> new JitterModel(network, new Policy(spacing, row[0], row[1], row[2])).run()).toList()));
            }
        }
    }
}
