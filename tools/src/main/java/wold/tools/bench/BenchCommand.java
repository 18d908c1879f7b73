package wold.tools.bench;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** The {@code bench} command: loads the tables, runs the purchase workload, audits it and prints the figures. */
@Command(name = "bench", description = "Run the purchase workload against a cluster and audit the result.")
public final class BenchCommand implements Callable<Integer> {
    @Override
    public Integer call() {
        throw new UnsupportedOperationException("bench is not implemented yet");
    }
}
