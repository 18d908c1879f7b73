package wold.tools.bench;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.report.RunResult;

/**
 * Synchronizes the generators of one run, and collects their results, through the {@link ControlTable}. Only generator 0
 * reads everyone's values, and results are summed in a tree, so that no work grows with the square of their number.
 */
final class Rendezvous {
    private static final int MIN_POLL_MILLIS = 250;
    private static final int POLL_MILLIS_PER_GENERATOR = 10;
    private static final int CHUNK_CHARS = 128 * 1024;
    private static final int CHILD_COUNT = 5;

    private final ControlTable table;
    private final String runId;
    private final Generator generator;
    private final int timeoutSeconds;

    Rendezvous(ControlTable table, String runId, Generator generator, int timeoutSeconds) {
        this.table = table;
        this.runId = runId;
        this.generator = generator;
        this.timeoutSeconds = timeoutSeconds;
    }

    /** Returns how long after generator 0 the others may learn of a decision. */
    int getPollMillis() {
        return Math.max(MIN_POLL_MILLIS, POLL_MILLIS_PER_GENERATOR * generator.count());
    }

    /** Waits for all generators, and checks that the run id is new and that they have the same {@code plan}. */
    void joinRun(String plan) {
        if (generator.count() > 1
                && table.findValue(getTopic("join"), getPart()).isPresent()) {
            throw new BenchException(
                    "generator %d of --run-id %s has already run; choose a new id".formatted(generator.index(), runId));
        }
        String description = "version " + RunResult.FORMAT_VERSION + ", " + generator.count() + " generators, " + plan;
        String difference = agreeOnValue(
                "join",
                description,
                descriptions -> descriptions.stream()
                        .filter(other -> !other.equals(description))
                        .findFirst()
                        .map(other -> description + ", and " + other)
                        .orElse(""));
        if (!difference.isEmpty()) {
            throw new BenchException("the generators' options differ: " + difference);
        }
    }

    void awaitAll(String phase) {
        agreeOnValue(phase, "", _ -> "");
    }

    /** Once all generators have posted a {@code value}, generator 0 applies {@code decide}, and all return its result. */
    @CanIgnoreReturnValue
    String agreeOnValue(String phase, String value, Function<List<String>, String> decide) {
        if (generator.count() == 1) {
            return decide.apply(List.of(value));
        }
        table.putValue(getTopic(phase), getPart(), value);
        if (generator.index() > 0) {
            return waitForValue("the end of phase '" + phase + "'", () -> table.findValue(getTopic("decision"), phase));
        }
        String decision = decide.apply(waitForValue(
                "all %d generators in phase '%s'".formatted(generator.count(), phase),
                () -> Optional.of(table.listValues(getTopic(phase)))
                        .filter(values -> values.size() >= generator.count())));
        table.putValue(getTopic("decision"), phase, decision);
        return decision;
    }

    /** Returns the sum of all results on generator 0, and a partial sum on the others. Only generator 0 waits for all. */
    RunResult gatherResults(String phase, RunResult result) {
        RunResult sum = result;
        int firstChild = CHILD_COUNT * generator.index() + 1;
        for (int child = firstChild; child < Math.min(firstChild + CHILD_COUNT, generator.count()); child++) {
            String topic = getTopic(phase + "/" + child);
            waitForValue("the " + phase + " of generator " + child, () -> table.findValue(topic + "/complete", "0"));
            sum = sum.merge(RunResult.decode(String.join("", table.listValues(topic))));
        }
        if (generator.index() > 0) {
            String topic = getTopic(phase + "/" + generator.index());
            String text = sum.encode();
            for (int offset = 0; offset < text.length(); offset += CHUNK_CHARS) {
                table.putValue(
                        topic,
                        "%010d".formatted(offset),
                        text.substring(offset, Math.min(offset + CHUNK_CHARS, text.length())));
            }
            table.putValue(topic + "/complete", "0", "");
        }
        return sum;
    }

    /** Lets the other generators stop at their next barrier, instead of waiting for its timeout. */
    void reportFailure(BenchException failure) {
        try {
            if (generator.count() > 1
                    && table.findValue(getTopic("failure"), "0").isEmpty()) {
                table.putValue(
                        getTopic("failure"),
                        "0",
                        "generator %d failed: %s".formatted(generator.index(), failure.getMessage()));
            }
        } catch (BenchException e) {
            failure.addSuppressed(e);
        }
    }

    private <T> T waitForValue(String description, Supplier<Optional<T>> findValue) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        while (true) {
            Optional<T> value = findValue.get();
            if (value.isPresent()) {
                return value.get();
            }
            Optional<String> failure = table.findValue(getTopic("failure"), "0");
            if (failure.isPresent()) {
                throw new BenchException(failure.get());
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new BenchException(
                        "timed out after %d s of waiting for %s".formatted(timeoutSeconds, description));
            }
            BlockingClient.sleepMillis(getPollMillis());
        }
    }

    private String getTopic(String phase) {
        return "run/" + runId + "/" + phase;
    }

    private String getPart() {
        return Integer.toString(generator.index());
    }
}
