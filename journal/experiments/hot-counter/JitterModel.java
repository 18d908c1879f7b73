import java.util.*;

/** One hot item whose messages have the heavy-tailed delays of a busy network. Usage: java JitterModel.java */
public class JitterModel {
    record Event(double time, Runnable action) {}

    record Network(String name, double hopMillis, double sigma, double[] siteMillis) {}

    /** The mode times a deferred Prepare. A: twice its round trip later. b: at a fixed age of the attempt. B: of the request. T: B, and after the other
     * tentative votes. C: as a last agent. S: at the writer's slot. A writer older than {@code urgentMillis} takes a free item without a deferral. */
    record Policy(
            double spacing,
            char mode,
            double waitMillis,
            double lateHolds,
            double urgentMillis,
            boolean notice,
            double urgentLead,
            double rejectionShare) {}

    record Slot(double time, Object writer, double deadline) {}

    final PriorityQueue<Event> events = new PriorityQueue<>(Comparator.comparingDouble(Event::time));
    final List<Slot> slots = new ArrayList<>();
    final Random random = new Random(1);
    final Network network;
    final Policy policy;
    double meanDeferral = 30, now, markTime, freeTime, meanHold = 50, holdSum, errorSum;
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
        return 2 * network.siteMillis[1] + 2 + 0.9 * drawHops(2);
    }

    class Writer {
        final double startTime = now;
        final int site = random.nextInt(3);
        final double wan = network.siteMillis[site];
        final int hopCount = site == 0 ? 1 : 2;
        final double travel =
                (policy.notice ? 2 * Math.max(wan, network.siteMillis[1]) : 2 * wan + 40) + 1 + 9 * network.hopMillis;
        double slot = Double.NaN, expectedTime = Double.NaN;

        void sendAttempt(double clientTime) {
            attemptCount++;
            double gatewayTime = clientTime + 0.6 * drawHops(1);
            double beginTime = gatewayTime + wan + drawHops(hopCount);
            double prepareMillis = drawHops(1), tentativeTime = beginTime + prepareMillis + drawHops(1);
            double othersTime = beginTime + Math.max(drawQuorum(), prepareMillis + drawHops(1) + drawQuorum());
            double nominalBeginTime = gatewayTime + wan + hopCount * 1.2 * network.hopMillis;
            events.add(new Event(beginTime + drawHops(1), () -> {
                if (!Double.isNaN(expectedTime)) {
                    errorSum += Math.abs(now - expectedTime);
                    retryCount++;
                }
                double arrivalTime = now, deferral = getDeferral();
                boolean isUrgent = now - startTime > policy.urgentMillis && now - startTime < 1000 - travel / 2;
                if (deferral == 0
                        || (isUrgent && now >= freeTime)
                        || (now < freeTime && now - markTime + deferral < meanHold * policy.rejectionShare)) {
                    vote(gatewayTime, arrivalTime, othersTime, false, nominalBeginTime);
                } else {
                    double deferralTime = now + drawHops(1);
                    double sendTime = Math.max(
                            deferralTime,
                            switch (policy.mode) {
                                case 'A' ->
                                    deferralTime
                                            + (deferralTime - beginTime < 8
                                                    ? 0
                                                    : Math.min(2 * (deferralTime - beginTime), policy.waitMillis));
                                case 'b' -> beginTime + policy.waitMillis;
                                case 'B' -> nominalBeginTime + policy.waitMillis;
                                case 'T' -> Math.max(tentativeTime, nominalBeginTime + policy.waitMillis);
                                case 'C' -> Math.max(othersTime, nominalBeginTime + policy.waitMillis);
                                case 'S' ->
                                    Double.isNaN(slot)
                                            ? Math.max(tentativeTime, nominalBeginTime + policy.waitMillis)
                                            : Math.max(tentativeTime, slot - network.hopMillis);
                                default -> 0;
                            });
                    events.add(new Event(sendTime + drawHops(1), () -> {
                        meanDeferral += Math.min(now - arrivalTime - meanDeferral, meanDeferral) / 64;
                        vote(gatewayTime, arrivalTime, othersTime, policy.mode == 'C', nominalBeginTime);
                    }));
                }
            }));
        }

        void vote(double gatewayTime, double arrivalTime, double othersTime, boolean agent, double nominalBeginTime) {
            double durableTime = now + drawQuorum();
            double replyTime = Math.max(othersTime, durableTime + drawHops(1)) + wan + drawHops(hopCount);
            if (site > 0 && policy.notice) replyTime = Math.min(replyTime, now + wan + drawHops(5));
            if (now >= freeTime) {
                markTime = now;
                freeTime = agent
                        ? durableTime
                        : Math.max(durableTime, Math.max(othersTime, now + drawHops(1)) + drawHops(1));
                meanHold += (freeTime - now - meanHold) / 16;
                holdSum += freeTime - now;
                commitCount++;
                timelyCount += replyTime + 0.6 * drawHops(1) - startTime <= 1000 ? 1 : 0;
                return;
            }
            slot = assignSlot(this);
            double delay = slot
                    - getDeferral() * (slot - startTime > policy.urgentMillis + 20 ? policy.urgentLead : 1)
                    - (policy.mode == 'A' || policy.mode == 'b'
                            ? arrivalTime
                            : nominalBeginTime + 1.2 * network.hopMillis);
            expectedTime = arrivalTime + delay;
            double retryTime = Math.max(replyTime, gatewayTime + delay) + 0.6 * drawHops(1);
            if (retryTime < startTime + 5000) sendAttempt(retryTime);
        }
    }

    double getDeferral() {
        return policy.waitMillis < 0 ? 0 : meanDeferral;
    }

    double assignSlot(Writer writer) {
        slots.removeIf(slot -> slot.writer == writer || slot.time < now - 200);
        double jitter = Math.max(1, Math.min(network.hopMillis * 2, meanHold / 12));
        double margin = Math.max(2.5, network.hopMillis) * policy.spacing;
        double deadline = writer.startTime + 1000 - writer.travel / 2;
        double earliest = now
                + (writer.travel
                                + getDeferral()
                                        * (now + writer.travel - writer.startTime > policy.urgentMillis
                                                ? policy.urgentLead
                                                : 1))
                        * (policy.spacing == 0 ? 0 : 1)
                - jitter;
        double free = Math.max(markTime + meanHold, now), time = Math.max(earliest, free + margin);
        for (Slot slot : policy.spacing == 0 ? List.<Slot>of() : slots) {
            if (slot.time < free) continue;
            if (time + meanHold * policy.spacing / 2 <= slot.time) break;
            if (time <= deadline
                    && (slot.time > slot.deadline || deadline < slot.deadline)
                    && earliest <= slot.time - jitter) {
                time = Math.min(time, slot.time - jitter);
                break;
            }
            free = slot.time + (meanHold + jitter) * policy.spacing;
            time = Math.max(earliest, free + margin);
        }
        if (Math.max(time, now + writer.travel * 0.8) > deadline)
            time += meanHold * policy.lateHolds * (0.5 + random.nextDouble());
        slots.add(new Slot(time, writer, deadline));
        slots.sort(Comparator.comparingDouble(Slot::time));
        return time;
    }

    String run() {
        for (double time = 0; purchaseCount < 60_000; purchaseCount++) {
            events.add(new Event(time += 100 * random.nextExponential(), () -> new Writer().sendAttempt(now)));
        }
        for (Event event; (event = events.poll()) != null; event.action.run()) now = event.time;
        return "%6.2f (%2.0f %.1f)"
                .formatted(
                        100.0 * timelyCount / purchaseCount,
                        holdSum / commitCount,
                        (double) attemptCount / commitCount);
    }

    public static void main(String[] arguments) {
        double[] standard = {0, 20, 30};
        for (String s :
                "A,-1,300,1,1,0.83 A,35,300,1,1,0.83 A,35,300,0,1,0.83 b,35,300,1,1,0.83 B,35,300,1,1,0.83 T,35,300,1,1,0.83 C,0,300,1,1,0.83 S,50,300,1,1,0.83"
                        .split(" ")) {
            var p = s.split(",");
            System.out.printf("%-22s", s);
            for (double spacing : new double[] {1, 0.75})
                System.out.print(String.join(
                                " ",
                                List.of(4., 5., 6., 7.).parallelStream()
                                        .map(h -> new JitterModel(
                                                        new Network("", h, 0.8, standard),
                                                        new Policy(
                                                                spacing,
                                                                p[0].charAt(0),
                                                                Double.parseDouble(p[1]),
                                                                8,
                                                                Double.parseDouble(p[2]),
                                                                p[3].equals("1"),
                                                                Double.parseDouble(p[4]),
                                                                Double.parseDouble(p[5])))
                                                .run())
                                        .toList())
                        + " | ");
            System.out.println();
        }
    }
}
