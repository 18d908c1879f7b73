import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Runs CommitCpuBenchmark from several builds in one thread, alternating at every step, so that all see the same host
 * load. Prints each build's median time, and its median ratio to the first build.
 *
 * <p>Usage: java CompareBuilds.java CLASSPATH... with the node's JVM options. A class path has no wildcards.
 */
public class CompareBuilds {
    static final int WARM_UP_ROUNDS = 20;
    static final int MEASURED_ROUNDS = 35;
    static final int STEPS_PER_ROUND = 300;

    /** {@code micros} has a row for the leader and one for both followers, with an element per round. */
    record Build(Object benchmark, Method runStep, double[][] micros) {}

    public static void main(String[] classPaths) throws Exception {
        List<Build> builds = new ArrayList<>();
        for (String classPath : classPaths) builds.add(loadBuild(classPath));
        for (int round = -WARM_UP_ROUNDS; round < MEASURED_ROUNDS; round++) {
            for (int step = 0; step < STEPS_PER_ROUND; step++) {
                for (Build build : builds) build.runStep.invoke(build.benchmark);
            }
            for (Build build : builds) recordRound(build, round);
        }
        for (Build build : builds) {
            for (int role = 0; role < 2; role++) {
                double[] micros = build.micros[role];
                double[] firstMicros = builds.getFirst().micros[role];
                double[] ratios = new double[MEASURED_ROUNDS];
                Arrays.setAll(ratios, round -> micros[round] / firstMicros[round]);
                System.out.printf("%s=%.2f ratio=%.3f ", role == 0 ? "leader" : "followers", computeMedian(micros), computeMedian(ratios));
            }
            System.out.println();
        }
    }

    static Build loadBuild(String classPath) throws Exception {
        List<URL> urls = new ArrayList<>();
        for (String element : classPath.split(":")) urls.add(Path.of(element).toUri().toURL());
        Class<?> type = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())
                .loadClass("wold.benchmark.CommitCpuBenchmark");
        return new Build(makeAccessible(type.getDeclaredConstructor()).newInstance(),
                makeAccessible(type.getDeclaredMethod("runStep")), new double[2][MEASURED_ROUNDS]);
    }

    static void recordRound(Build build, int round) throws Exception {
        long committedCount = resetCounter(build.benchmark, "committedCount");
        List<?> nodes = (List<?>) makeAccessible(build.benchmark.getClass().getDeclaredField("nodes")).get(build.benchmark);
        for (int index = 0; index < nodes.size(); index++) {
            long busyNanos = resetCounter(nodes.get(index), "busyNanos");
            if (round >= 0) build.micros[Math.min(index, 1)][round] += busyNanos / 1e3 / committedCount;
        }
    }

    /** Returns the counter's previous value. */
    static long resetCounter(Object owner, String name) throws Exception {
        Field field = makeAccessible(owner.getClass().getDeclaredField(name));
        long value = field.getLong(owner);
        field.setLong(owner, 0);
        return value;
    }

    static double computeMedian(double[] values) {
        return Arrays.stream(values).sorted().toArray()[values.length / 2];
    }

    static <T extends AccessibleObject> T makeAccessible(T member) {
        member.setAccessible(true);
        return member;
    }
}
