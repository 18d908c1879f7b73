package wold.tools.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.List;
import java.util.concurrent.TimeUnit;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.report.RunResult;

/** Synchronizes the generators of one run, and collects their results, through the {@link ControlTable}. */
final class Rendezvous {
    private static final int POLL_MILLIS = 250;
    private static final int CHUNK_CHARS = 256 * 1024;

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

    /** Waits for all generators, and checks that the run id is new and that they have the same {@code plan}. */
    void joinRun(String plan) {
        if (generator.count() > 1
                && table.findValue(getTopic("join"), getPart()).isPresent()) {
            throw new BenchException(
                    "generator %d of --run-id %s has already run; choose a new id".formatted(generator.index(), runId));
        }
        String description = "version " + RunResult.FORMAT_VERSION + ", " + generator.count() + " generators, " + plan;
        for (String other : exchangeValues("join", description)) {
            if (!other.equals(description)) {
                throw new BenchException("the generators' options differ: %s, and %s".formatted(description, other));
            }
        }
    }

    void awaitAll(String phase) {
        exchangeValues(phase, "done");
    }

    /** Returns every generator's {@code value} for {@code phase}, once all have posted one. */
    @CanIgnoreReturnValue
    List<String> exchangeValues(String phase, String value) {
        if (generator.count() == 1) {
            return List.of(value);
        }
        table.putValue(getTopic(phase), getPart(), value);
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        while (true) {
            List<String> values = table.listValues(getTopic(phase));
            if (values.size() >= generator.count()) {
                return values;
            }
            List<String> failures = table.listValues(getTopic("failure"));
            if (!failures.isEmpty()) {
                throw new BenchException(failures.getFirst());
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new BenchException("only %d of %d generators reached phase '%s' within %d s"
                        .formatted(values.size(), generator.count(), phase, timeoutSeconds));
            }
            BlockingClient.sleepMillis(POLL_MILLIS);
        }
    }

    /** Returns the sum of all results on generator 0, and {@code result} on the others. */
    RunResult gatherResults(RunResult result) {
        if (generator.index() > 0) {
            String json = new String(result.encode(), UTF_8);
            for (int offset = 0; offset < json.length(); offset += CHUNK_CHARS) {
                table.putValue(
                        getTopic("result/" + generator.index()),
                        "%010d".formatted(offset),
                        json.substring(offset, Math.min(offset + CHUNK_CHARS, json.length())));
            }
        }
        awaitAll("results");
        RunResult sum = result;
        for (int index = 1; generator.index() == 0 && index < generator.count(); index++) {
            String json = String.join("", table.listValues(getTopic("result/" + index)));
            sum = sum.merge(RunResult.decode(json.getBytes(UTF_8)));
        }
        return sum;
    }

    /** Lets the other generators stop at their next barrier, instead of waiting for its timeout. */
    void reportFailure(BenchException failure) {
        if (generator.count() > 1) {
            try {
                table.putValue(
                        getTopic("failure"),
                        getPart(),
                        "generator %d failed: %s".formatted(generator.index(), failure.getMessage()));
            } catch (BenchException e) {
                failure.addSuppressed(e);
            }
        }
    }

    private String getTopic(String phase) {
        return "run/" + runId + "/" + phase;
    }

    private String getPart() {
        return Integer.toString(generator.index());
    }
}
