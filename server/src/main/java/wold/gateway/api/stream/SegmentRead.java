package wold.gateway.api.stream;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import wold.catalog.Catalog;
import wold.gateway.api.Failures;
import wold.item.StreamDefinition;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.StreamSegment;
import wold.transaction.changelog.ChangeRecord;
import wold.transaction.changelog.RecordPage;
import wold.transaction.changelog.RecordPosition;
import wold.transaction.changelog.StreamCursor;

/**
 * Limits the reads of a stream shard to one {@link StreamSegment} (docs/contributors/streams.md). Each method calls back once, or fails the
 * {@link StreamCall}.
 */
final class SegmentRead {
    private final StreamCall streamCall;
    private final StreamDefinition stream;
    private final long startTimestamp;

    /** It has no requester, since one call can send several commands, and their repetition changes nothing. */
    private final Catalog catalog;

    SegmentRead(StreamCall streamCall, StreamDefinition stream, long startTimestamp) {
        this.streamCall = streamCall;
        this.stream = stream;
        this.startTimestamp = startTimestamp;
        catalog = streamCall.getCall().getContext().catalog();
    }

    /** Ends the segment unless it has an end, and passes a cursor at that end. Runs {@code onOpen} if the stream can get no further segment. */
    void closeSegment(Consumer<StreamCursor> onClosed, Runnable onOpen) {
        Runnable passEnd = () -> findEnd().ifPresentOrElse(end -> onClosed.accept(createCursor(end)), onOpen);
        refreshSegments(() -> {
            if (findEnd().isPresent() || !catalog.isVersion6Active()) {
                passEnd.run();
            } else {
                startSegment(listSegments().getLast(), StreamSegment.PENDING, () -> completePendingSegment(passEnd));
            }
        });
    }

    /** Passes {@code page} without the records of later segments. */
    void limitPage(RecordPage page, Consumer<RecordPage> onLimited) {
        Runnable passPage = () -> onLimited.accept(limitPage(page, findEnd()));
        if (findEnd().isPresent()
                || (page.records().isEmpty() && !listSegments().getLast().isPending())) {
            passPage.run();
        } else {
            // A segment that this read of the map lacks takes its timestamp later, and so above those of the page.
            refreshSegments(passPage);
        }
    }

    private static RecordPage limitPage(RecordPage page, OptionalLong endTimestamp) {
        if (endTimestamp.isEmpty()) {
            return page;
        }
        long end = endTimestamp.getAsLong();
        if (page.nextCursor().position().timestamp() < end && (page.hasMore() || page.resolvedTimestamp() < end - 1)) {
            return page;
        }
        List<ChangeRecord> records = page.records().stream()
                .filter(record -> record.position().timestamp() < end)
                .toList();
        return new RecordPage(records, createCursor(end), page.resolvedTimestamp(), false, true);
    }

    private static StreamCursor createCursor(long endTimestamp) {
        return new StreamCursor(new RecordPosition(endTimestamp, 0), true, 0);
    }

    /** A segment that has expired ends at its start. */
    private OptionalLong findEnd() {
        List<StreamSegment> segments = listSegments();
        return startTimestamp < segments.getFirst().startTimestamp()
                ? OptionalLong.of(startTimestamp)
                : segments.stream()
                        .filter(segment -> !segment.isPending() && segment.startTimestamp() > startTimestamp)
                        .mapToLong(StreamSegment::startTimestamp)
                        .findFirst();
    }

    private List<StreamSegment> listSegments() {
        return catalog.getStreams().listSegments(stream);
    }

    private void refreshSegments(Runnable onCurrent) {
        catalog.refresh(requireSuccess(() -> completePendingSegment(onCurrent)));
    }

    /** Any reader does this, because the node that has added the segment can fail. */
    private void completePendingSegment(Runnable onComplete) {
        List<StreamSegment> segments = listSegments();
        if (findEnd().isPresent() || !segments.getLast().isPending()) {
            onComplete.run();
        } else {
            catalog.fenceTimestamps(
                    timestamp -> startSegment(segments.get(segments.size() - 2), timestamp + 1, onComplete),
                    _ -> streamCall.sendError(Failures.CATALOG_UNREADABLE));
        }
    }

    private void startSegment(StreamSegment previous, long timestamp, Runnable onStored) {
        catalog.startStreamSegment(
                new MapCommand.StartStreamSegment(stream.id(), previous.creationMillis(), timestamp),
                requireSuccess(onStored));
    }

    private Consumer<MapStatus> requireSuccess(Runnable onSuccess) {
        return status -> {
            if (status == MapStatus.OK) {
                onSuccess.run();
            } else {
                streamCall.sendError(Failures.CATALOG_UNREADABLE);
            }
        };
    }
}
