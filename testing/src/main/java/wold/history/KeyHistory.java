package wold.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.history.PrecedenceGraph.Node;
import wold.history.PrecedenceGraph.Span;
import wold.history.Violation.Rule;

/**
 * The versions of one key. A lifetime runs from the write that creates the item to the one that deletes it; the longest
 * list that any read saw of a lifetime is its version order. Lifetimes, and reads of the absent item, exclude each other.
 */
final class KeyHistory {
    private record Observation(Node reader, ItemState state) {}

    private record Applied(Node node, Mutation mutation) {}

    /** One version, and the write that replaced it once that is known. */
    private static final class Version {
        final Node writer;
        final ItemState state;

        @Nullable
        Node successor;

        Version(Node writer, ItemState state) {
            this.writer = writer;
            this.state = state;
        }
    }

    private final String key;
    private final PrecedenceGraph graph;
    private final List<Violation> violations;
    private final List<Observation> observations = new ArrayList<>();
    private final List<Node> absentReaders = new ArrayList<>();
    private final Map<Long, List<Long>> orderByCreatorId = new LinkedHashMap<>();
    private final Map<Long, Applied> appendById = new LinkedHashMap<>();
    private final List<Applied> deletesAndChecks = new ArrayList<>();
    private final Map<Long, Long> possibleDeleteNanosById = new HashMap<>();
    private final Map<Long, Version> versionById = new HashMap<>();

    KeyHistory(String key, PrecedenceGraph graph, List<Violation> violations) {
        this.key = key;
        this.graph = graph;
        this.violations = violations;
    }

    void addRead(Node reader, ItemState state) {
        if (state.isAbsent()) {
            absentReaders.add(reader);
            return;
        }
        observations.add(new Observation(reader, state));
        List<Long> ids = state.writeIds();
        List<Long> longest = orderByCreatorId.getOrDefault(ids.getFirst(), ids);
        int commonCount = Math.min(ids.size(), longest.size());
        if (!ids.subList(0, commonCount).equals(longest.subList(0, commonCount))) {
            reportViolation(Rule.STRICT_SERIALIZABILITY, "diverges from " + longest + " in " + reader);
        }
        orderByCreatorId.put(ids.getFirst(), ids.size() > longest.size() ? ids : longest);
    }

    void collectWriteIds(Set<Long> target) {
        orderByCreatorId.values().forEach(target::addAll);
    }

    void addApplied(Node node, long requestId, Mutation mutation) {
        switch (mutation.action()) {
            case APPEND -> appendById.put(requestId, new Applied(node, mutation));
            case DELETE, CHECK -> deletesAndChecks.add(new Applied(node, mutation));
            case UNTRACKED -> {}
        }
    }

    /** Records a mutation of a request that has no known outcome and appends nothing that a read could observe. */
    void addPossibleDelete(Mutation mutation, long earliestNanos) {
        if (mutation.action() == Mutation.Action.DELETE
                && mutation.condition() instanceof Condition.LastWriteIs(long writeId)) {
            possibleDeleteNanosById.merge(writeId, earliestNanos, Math::min);
        }
    }

    void addEdges() {
        int violationCount = violations.size();
        orderByCreatorId.values().forEach(this::addVersions);
        if (violations.size() > violationCount) {
            return;
        }
        appendById.forEach((id, append) -> {
            if (!versionById.containsKey(id)) {
                reportViolation(Rule.NO_LOST_WRITE, "never shows the write of " + append.node());
            }
        });
        deletesAndChecks.stream().filter(KeyHistory::isDelete).forEach(this::addDelete);
        var lifetimes = new ArrayList<Span>();
        orderByCreatorId.values().forEach(order -> lifetimes.add(closeLifetime(order)));
        deletesAndChecks.stream().filter(applied -> !isDelete(applied)).forEach(this::addCheck);
        for (Observation observation : observations) {
            Version version = versionById.get(observation.state().writeIds().getLast());
            if (version == null) {
                continue; // A divergent read, which addRead has reported.
            }
            if (version.state.balance() != observation.state().balance()) {
                reportViolation(Rule.BALANCE, "should be " + version.state + " in " + observation.reader());
            }
            addReadEdges(observation.reader(), version);
        }
        graph.addExclusion(lifetimes, absentReaders);
    }

    private void addVersions(List<Long> order) {
        Version previous = null;
        for (int index = 0; index < order.size(); index++) {
            Applied append = appendById.get(order.get(index));
            if (append == null) {
                reportViolation(Rule.NOT_APPLIED, "shows id=" + order.get(index) + ", which appended nothing to it");
                return;
            }
            ItemState before = previous == null ? ItemState.ABSENT : previous.state;
            var state = new ItemState(
                    order.subList(0, index + 1),
                    before.balance() + append.mutation().amount());
            var version = new Version(append.node(), state);
            if (versionById.put(order.get(index), version) != null) {
                reportViolation(Rule.AT_MOST_ONCE, "shows two writes of " + append.node());
            }
            if (state.balance() < 0) {
                reportViolation(Rule.BALANCE, "became " + state + " by " + append.node());
            }
            if (!append.mutation().condition().holdsFor(before)) {
                reportViolation(Rule.CONDITION, "was " + before + " before " + append.node());
            }
            if (previous != null) {
                setSuccessor(previous, append.node());
            }
            previous = version;
        }
    }

    private void addDelete(Applied delete) {
        Version version = findNamedVersion(delete);
        if (version != null && version.successor != null) {
            reportViolation(Rule.CONDITION, "was replaced by both " + version.successor + " and " + delete.node());
        } else if (version != null) {
            setSuccessor(version, delete.node());
        }
    }

    private void addCheck(Applied check) {
        if (check.mutation().condition() instanceof Condition.Absent) {
            absentReaders.add(check.node());
            return;
        }
        Version version = findNamedVersion(check);
        if (version != null) {
            addReadEdges(check.node(), version);
        }
    }

    private @Nullable Version findNamedVersion(Applied applied) {
        if (!(applied.mutation().condition() instanceof Condition.LastWriteIs(long writeId))) {
            return null;
        }
        Version version = versionById.get(writeId);
        if (version == null) {
            reportViolation(Rule.CONDITION, "never had the version named by " + applied.node());
        }
        return version;
    }

    /** Without a known delete, the lifetime ends at any time after a delete with an unknown outcome, or never. */
    private Span closeLifetime(List<Long> order) {
        Version first = Objects.requireNonNull(versionById.get(order.getFirst()));
        Version last = Objects.requireNonNull(versionById.get(order.getLast()));
        Node end = last.successor;
        if (end == null) {
            long earliestNanos = possibleDeleteNanosById.getOrDefault(order.getLast(), Long.MAX_VALUE);
            end = graph.addNode(
                    "the end of version=" + order.getLast() + " of key=" + key, earliestNanos, Long.MAX_VALUE);
            setSuccessor(last, end);
        }
        return new Span(first.writer, end);
    }

    private void setSuccessor(Version version, Node successor) {
        version.successor = successor;
        graph.addEdge(version.writer, successor);
    }

    private void addReadEdges(Node reader, Version version) {
        graph.addEdge(version.writer, reader);
        if (version.successor != null) {
            graph.addEdge(reader, version.successor);
        }
    }

    private void reportViolation(Rule rule, String text) {
        violations.add(new Violation(rule, "key=" + key + " " + text));
    }

    private static boolean isDelete(Applied applied) {
        return applied.mutation().action() == Mutation.Action.DELETE;
    }
}
