package wold.transaction.read;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wold.runtime.LoopContext;
import wold.transaction.client.RequestRouter;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;

/**
 * One try of a multi-shard read. The second pass starts after every reply of the first, so the parts that pass it all
 * held their collected values, and no write that they did not return had taken effect, at one moment between the passes.
 */
final class ReadRound {
    /** One shard's share of the read. */
    static final class Part {
        final int shard;
        final Request.Selection selection;
        Result result = new Result.Unknown();

        @Nullable
        Position position;

        /** Whether it was evaluated after every other part had answered, so that later writes do not matter. */
        boolean collectedLast;

        /** The answer to the second pass. */
        @Nullable
        Result validation;

        private long readId;

        boolean valid;
        int allowedBytes;

        Part(int shard, Request.Selection selection, int allowedBytes) {
            this.allowedBytes = allowedBytes;
            this.shard = shard;
            this.selection = selection;
        }
    }

    private final RequestRouter requests;
    private final long mapVersion;
    private final RandomGenerator random;
    private final long readId;
    private final boolean omitsReports;
    private int outstandingCount;

    ReadRound(LoopContext loop, RequestRouter requests, long mapVersion, boolean omitsReports) {
        this.mapVersion = mapVersion;
        this.omitsReports = omitsReports;
        this.requests = requests;
        random = loop.random();
        readId = random.nextLong();
    }

    /** Runs the first pass, then passes on the first refusal, or null if every part has its result. */
    void collectParts(List<Part> parts, Consumer<@Nullable Result> onCollected) {
        outstandingCount = parts.size();
        for (Part part : parts) {
            // A range's first pass is narrowed to its result, so one with other limits must not be taken for it.
            part.readId = part.selection instanceof Request.Range ? random.nextLong() : readId;
            // A page that waits for marks is collected last, so no write can fail it.
            boolean delaysWrites =
                    omitsReports && !(part.selection instanceof Request.Range range && range.waitForMarks());
            requests.startRequest(
                    part.shard,
                    new Request.Collect(part.readId, part.selection, delaysWrites, part.allowedBytes),
                    mapVersion,
                    (result, position) -> {
                        part.result = result;
                        part.position = position;
                        if (--outstandingCount == 0) {
                            onCollected.accept(parts.stream()
                                    .filter(other -> other.position == null)
                                    .map(other -> other.result)
                                    .findFirst()
                                    .orElse(null));
                        }
                    });
        }
    }

    /** Runs the second pass, then {@code onValidated} once: with {@code stopAtFailure}, as soon as a part fails. */
    void validateParts(List<Part> parts, boolean stopAtFailure, Runnable onValidated) {
        outstandingCount = parts.size();
        for (Part part : parts) {
            requests.sendRequest(
                    part.shard,
                    new Request.Validate(part.readId, Objects.requireNonNull(part.position), part.collectedLast),
                    result -> {
                        if (outstandingCount == 0) {
                            return;
                        }
                        part.validation = result;
                        part.valid = result instanceof Result.Committed;
                        outstandingCount = stopAtFailure && !part.valid ? 0 : outstandingCount - 1;
                        if (outstandingCount == 0) {
                            onValidated.run();
                        }
                    });
        }
    }
}
