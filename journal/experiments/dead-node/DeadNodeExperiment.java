package wold.simulation;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.Digest;
import wold.item.Items;
import wold.item.KeySchema;
import wold.transaction.Operation;
import wold.transaction.Result;

/**
 * Simulates two-item transactions on six nodes around one event, and prints their latencies by period of arrival.
 * Arguments: kill, kill-site, replace, double or rebuild; the replacement delay in seconds; the number of seeds.
 * Compile and run it with dist/lib/* and dist/testing/* on the class path.
 */
final class DeadNodeExperiment {
    private static final int SHARD_COUNT = 64;
    private static final int HOT_KEY_COUNT = 20;
    private static final int HOT_RATE = 10 * HOT_KEY_COUNT;
    private static final int ORDINARY_RATE = 200;
    private static final double[] PERIOD_SECONDS = {-4, -1, 1.5, 3, 7, 15, 25};

    private record Sample(double arrivalSeconds, boolean isHot, long latencyMillis) {}

    private final Scheduler scheduler;
    private final Simulation simulation;
    private final KeySchema schema;
    private final ExpressionCompiler compiler = new ExpressionCompiler();
    private final List<Sample> samples;
    private final long eventNanos;
    private int lastMemberIndex;

    private DeadNodeExperiment(long seed, long replacementSeconds, List<Sample> samples) {
        this.samples = samples;
        scheduler = new Scheduler(seed, null);
        var base = SimulationSettings.createStandard(2, SHARD_COUNT);
        simulation = new Simulation(scheduler, new SimulationSettings(base.nodeCountBySite(), 0, SHARD_COUNT, 3, 1,
                base.siteDelayNanos(), base.tickNanos(), base.maxLoopDelayNanos(), 0, false, base.transaction(),
                base.forwarding(), replacementSeconds * SECOND));
        schema = new KeySchema(simulation.startCluster());
        eventNanos = scheduler.getNanos() + 10 * SECOND;
    }

    public static void main(String[] arguments) {
        var samples = new ArrayList<Sample>();
        for (int seed = 1; seed <= Integer.parseInt(arguments[2]); seed++) {
            new DeadNodeExperiment(seed, Long.parseLong(arguments[1]), samples).runEvent(arguments[0]);
        }
        for (int index = 1; index < PERIOD_SECONDS.length && PERIOD_SECONDS[index] + 5 < Long.getLong("seconds", 31); index++) {
            long[] ordinary = selectLatencies(samples, index, false);
            long[] hot = selectLatencies(samples, index, true);
            System.out.printf("%5.1f to %4.1f s: ordinary p50/p99 %d/%d ms; hot p50 %d ms, within 1 s %.1f%%%n",
                    PERIOD_SECONDS[index - 1], PERIOD_SECONDS[index], ordinary[ordinary.length / 2],
                    ordinary[ordinary.length * 99 / 100], hot[hot.length / 2],
                    100.0 * java.util.Arrays.stream(hot).filter(millis -> millis <= 1000).count() / hot.length);
        }
    }

    private static long[] selectLatencies(List<Sample> samples, int periodIndex, boolean isHot) {
        return samples.stream()
                .filter(sample -> sample.isHot == isHot && sample.arrivalSeconds >= PERIOD_SECONDS[periodIndex - 1]
                        && sample.arrivalSeconds < PERIOD_SECONDS[periodIndex])
                .mapToLong(Sample::latencyMillis).sorted().toArray();
    }

    private void runEvent(String event) {
        SimulatedCluster cluster = simulation.cluster;
        scheduleArrival();
        scheduler.runFor(eventNanos - scheduler.getNanos());
        switch (event) {
            case "kill" -> cluster.listSite(0).getFirst().destroyMachine();
            case "kill-site" -> cluster.listSite(0).forEach(SimulatedMachine::destroyMachine);
            case "replace" -> {
                cluster.listSite(0).getFirst().destroyMachine();
                cluster.addMachine(0).startProcess();
            }
            case "double" -> List.of(0, 0, 1, 1, 2, 2).forEach(site -> cluster.addMachine(site).startProcess());
            case "rebuild" -> {
                cluster.listSite(2).forEach(SimulatedMachine::destroyMachine);
                List.of(2, 2).forEach(site -> cluster.addMachine(site).startProcess());
            }
            default -> throw new IllegalArgumentException("unknown event=" + event);
        }
        scheduler.runFor(Long.getLong("seconds", 31) * SECOND);
    }

    private void scheduleArrival() {
        scheduler.scheduleTask((long) (scheduler.random.nextExponential() * SECOND / (HOT_RATE + ORDINARY_RATE)), () -> {
            boolean isHot = scheduler.random.nextInt(HOT_RATE + ORDINARY_RATE) < HOT_RATE;
            String counter = isHot ? "hot-" + scheduler.random.nextInt(HOT_KEY_COUNT) : "counter-" + lastMemberIndex % 3000;
            var operations = List.of(createAddition("member-" + lastMemberIndex++ % 3000), createAddition(counter));
            int site = scheduler.random.nextInt(3);
            boolean isSiteUp = simulation.cluster.listLoops().stream().anyMatch(loop -> loop.process.machine.site == site);
            sendTransaction(isSiteUp ? site : (site + 1 + scheduler.random.nextInt(2)) % 3, operations, isHot,
                    scheduler.getNanos(), 0, createToken());
            scheduleArrival();
        });
    }

    private void sendTransaction(
            int site, List<Operation> operations, boolean isHot, long arrivalNanos, long delayMillis, Digest token) {
        double arrivalSeconds = (double) (arrivalNanos - eventNanos) / SECOND;
        if (scheduler.getNanos() - arrivalNanos + delayMillis * MILLISECOND >= 5 * SECOND) {
            samples.add(new Sample(arrivalSeconds, isHot, 5000));
            return;
        }
        boolean isSiteUp = simulation.cluster.listLoops().stream().anyMatch(loop -> loop.process.machine.site == site);
        simulation.cluster.connectClient(delayMillis * MILLISECOND, machine -> !isSiteUp || machine.site == site,
                loop -> loop.<Result>startCall(
                        answer -> loop.getDatabase().writeTransaction(token, operations, answer),
                        new Result.Unknown(),
                        result -> {
                            switch (result) {
                                case Result.Committed _ -> samples.add(new Sample(
                                        arrivalSeconds, isHot, (scheduler.getNanos() - arrivalNanos) / MILLISECOND));
                                case Result.Cancelled cancelled -> sendTransaction(
                                        site, operations, isHot, arrivalNanos, cancelled.retryAfterMillis(), createToken());
                                default -> sendTransaction(site, operations, isHot, arrivalNanos, 20, token);
                            }
                        }));
    }

    private Digest createToken() {
        return new Digest(scheduler.random.nextLong(), scheduler.random.nextLong());
    }

    private Operation createAddition(String name) {
        byte[] key = Items.encode(Map.of("pk", name, "sk", "0"));
        WriteAction action = WriteAction.createUpdate(key).setUpdate("ADD balance :one").setValues(Items.encode(Map.of(":one", 1L)));
        return new Operation(schema.encodeKey(key), compiler.compileWrite(schema, action));
    }
}
