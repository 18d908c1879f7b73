package wold.check;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.check.Requests.Request;
import wold.history.Event;
import wold.history.ItemState;
import wold.history.RecordedOutcome;
import wold.history.RecordedOutcome.ReasonCode;
import wold.history.RecordedOutcome.Status;
import wold.history.WriteRequest;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.http.Reply;
import wold.tools.cluster.ClusterFile.Node;

/** Sends single calls, records them in the history, and checks what one reply alone can show. Thread-safe. */
final class Recorder {
    /** An isolated node may answer "unknown" until it has detected the isolation, and must refuse after this time. */
    private static final long DETECTION_NANOS = TimeUnit.SECONDS.toNanos(3);

    final IsolationLog isolations = new IsolationLog();
    final CommitTimeline commits = new CommitTimeline();
    final Requests requests;

    private final NodeClients clients;
    private final Findings findings;
    private final Queue<Event> events = new ConcurrentLinkedQueue<>();
    private final Map<String, ItemState> lastSeenByKey = new ConcurrentHashMap<>();

    Recorder(NodeClients clients, Requests requests, Findings findings) {
        this.clients = clients;
        this.requests = requests;
        this.findings = findings;
    }

    List<Event> listEvents() {
        return List.copyOf(events);
    }

    /** Returns the item as a recently recorded read saw it. */
    ItemState getLastSeen(String key) {
        return lastSeenByKey.getOrDefault(key, ItemState.ABSENT);
    }

    @CanIgnoreReturnValue
    RecordedOutcome sendWrite(Node node, TrackedWrite write) {
        WriteRequest payload = write.request();
        Request request = write.isPlain() ? requests.createPlainWrite(payload) : requests.createTransaction(payload);
        long startNanos = System.nanoTime();
        Reply reply = clients.sendRequest(node, request, write.isPlain() ? payload.token() : null);
        RecordedOutcome outcome = decodeReply(node, request, reply, () -> Replies.decodeWrite(reply), Status.UNKNOWN);
        events.add(new Event.Write(startNanos, System.nanoTime(), payload, outcome));
        countOutcome(write, outcome);
        if (outcome.isFinal()) {
            checkMajority(node, write.tokenCreationNanos(), request, reply);
        } else if (outcome == Status.REFUSED && isolations.isIsolatedSince(node, startNanos)) {
            findings.addEvidence(Promise.MINORITY_REFUSES, reply.hasResponse() ? 1 : 0);
        } else if (outcome == Status.UNKNOWN && reply.hasResponse()) {
            checkMajority(node, write.tokenCreationNanos() - DETECTION_NANOS, request, reply);
        }
        if (reply.isSuccess() && request.operation().equals("UpdateItem")) {
            recordRead(node, request, reply, write.tokenCreationNanos(), body -> decodeNewItem(body, payload));
        }
        return outcome;
    }

    @CanIgnoreReturnValue
    RecordedOutcome sendLookup(Node node, TrackedWrite write, boolean revoking) {
        String token = Objects.requireNonNull(write.request().token());
        Request request = requests.createLookup(token, revoking);
        long startNanos = System.nanoTime();
        Reply reply = clients.sendRequest(node, request, null);
        RecordedOutcome outcome = decodeReply(node, request, reply, () -> Replies.decodeLookup(reply), Status.UNKNOWN);
        events.add(new Event.Lookup(startNanos, System.nanoTime(), token, revoking, outcome));
        if (outcome.isFinal() || outcome == Status.ABSENT) {
            checkMajority(node, write.tokenCreationNanos(), request, reply);
        }
        return outcome;
    }

    /** Returns the body of a successful read, or null after a failure. */
    @CanIgnoreReturnValue
    @Nullable
    JsonNode sendRead(Node node, Request request, Function<JsonNode, Map<String, ItemState>> decoder) {
        return sendRead(node, request, decoder, () -> false);
    }

    /** {@code isIndexRetired} says after the reply whether the request's index may be deleted, which makes it invalid. */
    @CanIgnoreReturnValue
    @Nullable
    JsonNode sendRead(
            Node node,
            Request request,
            Function<JsonNode, Map<String, ItemState>> decoder,
            BooleanSupplier isIndexRetired) {
        long startNanos = System.nanoTime();
        Reply reply = clients.sendRequest(node, request, null);
        if (reply.isError("ValidationException") && isIndexRetired.getAsBoolean()) {
            return null;
        }
        if (reply.isSuccess()) {
            checkMajority(node, startNanos, request, reply);
            return recordRead(node, request, reply, startNanos, decoder);
        }
        if (!(request.operation().equals("TransactGetItems") && reply.isError("TransactionCanceledException"))) {
            decodeReply(node, request, reply, () -> Replies.decodeFailure(reply), Status.UNKNOWN);
        }
        return null;
    }

    @CanIgnoreReturnValue
    private @Nullable JsonNode recordRead(
            Node node,
            Request request,
            Reply reply,
            long startNanos,
            Function<JsonNode, Map<String, ItemState>> decoder) {
        long endNanos = System.nanoTime();
        Map<String, ItemState> states =
                decodeReply(node, request, reply, () -> decoder.apply(BlockingClient.parseBody(reply)), Map.of());
        // Sharing equal states keeps a long history small.
        var sharedStates = new LinkedHashMap<String, ItemState>();
        states.forEach((key, state) ->
                sharedStates.put(key, lastSeenByKey.merge(key, state, (old, _) -> old.equals(state) ? old : state)));
        events.add(new Event.Read(startNanos, endNanos, sharedStates));
        findings.addEvidence(Promise.CONSISTENT_READS, states.isEmpty() ? 0 : 1);
        return BlockingClient.parseBody(reply);
    }

    private static Map<String, ItemState> decodeNewItem(JsonNode body, WriteRequest payload) {
        String key = payload.mutations().getFirst().key();
        ItemState state = Replies.decodeItem(key, body.required("Attributes"));
        if (state.writeIds().getLast() != payload.id()) {
            throw new IllegalArgumentException("the new item does not end with id=" + payload.id());
        }
        return Map.of(key, state);
    }

    @CanIgnoreReturnValue
    private <T> T decodeReply(Node node, Request request, Reply reply, Supplier<T> decoder, T fallback) {
        findings.addEvidence(Promise.NO_ERROR, reply.hasResponse() ? 1 : 0);
        try {
            return decoder.get();
        } catch (RuntimeException exception) {
            findings.addViolation(Promise.NO_ERROR, exception + ": " + describeCall(node, request, reply));
            return fallback;
        }
    }

    private void checkMajority(Node node, long sinceNanos, Request request, Reply reply) {
        if (isolations.isIsolatedSince(node, sinceNanos)) {
            findings.addViolation(Promise.MINORITY_REFUSES, "the isolated " + describeCall(node, request, reply));
        }
    }

    private static String describeCall(Node node, Request request, Reply reply) {
        return "node=" + node.name() + " answered " + reply.describe() + " to " + request;
    }

    private void countOutcome(TrackedWrite write, RecordedOutcome outcome) {
        if (outcome == Status.MISMATCH) {
            findings.addEvidence(Promise.PAYLOAD_MISMATCH, 1);
        } else if (outcome.isFinal() && write.hasOutcome().getAndSet(true)) {
            findings.addEvidence(Promise.IDEMPOTENCY, 1);
        } else if (outcome == Status.COMMITTED) {
            findings.addEvidence(Promise.DURABILITY, 1);
            commits.recordCommit(write.tokenCreationNanos(), System.nanoTime());
        } else if (outcome.isFinal()) {
            findings.addEvidence(Promise.NOT_APPLIED, 1);
            findings.addEvidence(Promise.CONFLICTS, hasReason(outcome, ReasonCode.CONFLICT) ? 1 : 0);
            findings.addEvidence(Promise.CONDITIONS, hasReason(outcome, ReasonCode.CONDITION_FAILED) ? 1 : 0);
        }
    }

    static boolean hasReason(RecordedOutcome outcome, ReasonCode code) {
        return outcome instanceof RecordedOutcome.Cancelled(var reasons)
                && reasons.stream().anyMatch(reason -> reason.code() == code);
    }
}
