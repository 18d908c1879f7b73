package wold.tools.bench.driver;

import wold.client.RetryPolicy;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.Schedule;
import wold.tools.bench.workload.TransactionFactory;

/**
 * The load that all generators of a run produce together.
 *
 * @param closedLoopClientCount if positive, this many clients send one transaction after another, instead of the
 *     schedule's Poisson arrivals
 * @param statementProbability the probability that a statement is requested together with an arrival
 * @param tickMicros the period at which a loop starts the arrivals that are due
 */
public record LoadPlan(
        Dataset dataset,
        TransactionFactory.Mix mix,
        Schedule schedule,
        RetryPolicy policy,
        ClientKind clientKind,
        int closedLoopClientCount,
        double statementProbability,
        int tickMicros) {}
