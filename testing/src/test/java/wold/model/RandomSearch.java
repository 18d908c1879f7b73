package wold.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Runs a model's seeded schedules, and minimizes the counterexamples of the first batch of seeds that has any.
 *
 * @param runSchedule returns the counterexample of a seed, or null
 * @param replayActions replays other actions from a counterexample's initial state; empty if they violate nothing
 * @param <C> a counterexample
 * @param <A> an action
 */
record RandomSearch<C, A>(
        LongFunction<C> runSchedule,
        Function<C, List<A>> getActions,
        BiFunction<C, List<A>, Optional<C>> replayActions) {
    private static final int BATCH_SIZE = 20_000;
    private static final int MAX_MINIMIZED_COUNT = 30;

    Optional<C> findShortestCounterexample(long scheduleCount) {
        for (long firstSeed = 0; firstSeed < scheduleCount; firstSeed += BATCH_SIZE) {
            List<C> failures = LongStream.range(firstSeed, Math.min(scheduleCount, firstSeed + BATCH_SIZE))
                    .parallel()
                    .mapToObj(runSchedule)
                    .filter(Objects::nonNull)
                    .toList();
            if (!failures.isEmpty()) {
                return failures.stream()
                        .limit(MAX_MINIMIZED_COUNT)
                        .map(this::minimizeCounterexample)
                        .min(Comparator.comparingInt(
                                failure -> getActions.apply(failure).size()));
            }
        }
        return Optional.empty();
    }

    private C minimizeCounterexample(C original) {
        C result = original;
        for (int previousSize = -1; previousSize != getActions.apply(result).size(); ) {
            previousSize = getActions.apply(result).size();
            for (int index = previousSize - 1; index >= 0; index--) {
                var actions = new ArrayList<>(getActions.apply(result));
                actions.remove(index);
                result = replayActions.apply(result, actions).orElse(result);
            }
        }
        return result;
    }
}
