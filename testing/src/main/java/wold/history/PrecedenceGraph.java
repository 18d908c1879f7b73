package wold.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Constraints on a serial order. Real time needs no edges: each node has an interval in which it takes effect, the
 * intervals are narrowed along the edges, and an order exists exactly if there is no cycle and no interval is empty.
 *
 * <p>Reads of an absent item do not name a version, so they add choices between two edges. An edge is added when its
 * alternative is impossible; a choice that stays open is accepted, so a contradiction is always real.
 */
final class PrecedenceGraph {
    /** An operation that takes effect at one instant. */
    static final class Node {
        private final Object label;
        private final List<Node> successors = new ArrayList<>(2);
        private long earliestNanos;
        private long latestNanos;

        /** The predecessor that set {@link #earliestNanos}, if any. */
        private @Nullable Node earliestCause;

        private int unsortedPredecessorCount;
        private int lastSearchId;

        private Node(Object label, long earliestNanos, long latestNanos) {
            this.label = label;
            this.earliestNanos = earliestNanos;
            this.latestNanos = latestNanos;
        }

        @Override
        public String toString() {
            return label.toString();
        }
    }

    /** The part of the serial order from {@code first} to {@code last}. */
    record Span(Node first, Node last) {}

    /** Two spans that must not overlap. */
    private record Choice(Span left, Span right) {}

    private final List<Node> nodes = new ArrayList<>();
    private List<Choice> choices = new ArrayList<>();
    private int searchId;

    Node addNode(Object label, long earliestNanos, long latestNanos) {
        var node = new Node(label, earliestNanos, latestNanos);
        nodes.add(node);
        return node;
    }

    void addEdge(Node predecessor, Node successor) {
        predecessor.successors.add(successor);
    }

    /** Requires that no two {@code spans} overlap, and that none contains one of {@code points}. */
    void addExclusion(List<Span> spans, List<Node> points) {
        var sorted = new ArrayList<>(spans);
        points.forEach(point -> sorted.add(new Span(point, point)));
        sorted.sort(Comparator.comparingLong(span -> span.first().earliestNanos));
        var openSpans = new ArrayList<Span>();
        var openPoints = new ArrayList<Span>();
        for (Span span : sorted) {
            pairWithOpenSpans(span, openSpans);
            if (span.first().equals(span.last())) {
                openPoints.add(span);
            } else {
                pairWithOpenSpans(span, openPoints);
                openSpans.add(span);
            }
        }
    }

    /** Drops the spans that real time already orders before {@code span}, and adds a choice for each other one. */
    private void pairWithOpenSpans(Span span, List<Span> openSpans) {
        openSpans.removeIf(open -> open.last().latestNanos < span.first().earliestNanos);
        openSpans.forEach(open -> choices.add(new Choice(open, span)));
    }

    /** Returns a description of constraints that no serial order satisfies, if there are any. */
    Optional<String> findContradiction() {
        Optional<String> contradiction = narrowIntervals();
        while (contradiction.isEmpty() && addForcedEdges()) {
            contradiction = narrowIntervals();
        }
        return contradiction;
    }

    private Optional<String> narrowIntervals() {
        nodes.forEach(node -> node.successors.forEach(successor -> successor.unsortedPredecessorCount++));
        var order = nodes.stream()
                .filter(node -> node.unsortedPredecessorCount == 0)
                .collect(Collectors.toCollection(ArrayList::new));
        for (int index = 0; index < order.size(); index++) {
            Node node = order.get(index);
            for (Node successor : node.successors) {
                if (node.earliestNanos > successor.earliestNanos) {
                    successor.earliestNanos = node.earliestNanos;
                    successor.earliestCause = node;
                }
                if (--successor.unsortedPredecessorCount == 0) {
                    order.add(successor);
                }
            }
        }
        if (order.size() < nodes.size()) {
            return Optional.of(describeCycle());
        }
        for (Node node : order.reversed()) {
            if (node.earliestNanos > node.latestNanos) {
                return Optional.of("the last call ended before the first one started:" + describeCauses(node));
            }
            for (Node successor : node.successors) {
                node.latestNanos = Math.min(node.latestNanos, successor.latestNanos);
            }
        }
        return Optional.empty();
    }

    /** Returns whether an edge was added. If both alternatives are impossible, the added one exposes that. */
    private boolean addForcedEdges() {
        var openChoices = new ArrayList<Choice>();
        for (Choice choice : choices) {
            if (mustPrecede(choice.left().first(), choice.right().last())) {
                addEdge(choice.left().last(), choice.right().first());
            } else if (mustPrecede(choice.right().first(), choice.left().last())) {
                addEdge(choice.right().last(), choice.left().first());
            } else {
                openChoices.add(choice);
            }
        }
        boolean edgeAdded = openChoices.size() < choices.size();
        choices = openChoices;
        return edgeAdded;
    }

    /** Searches only the nodes that are concurrent with {@code target}; the intervals decide for all others. */
    private boolean mustPrecede(Node source, Node target) {
        searchId++;
        var stack = new ArrayDeque<>(List.of(source));
        while (!stack.isEmpty()) {
            Node node = stack.pop();
            if (node.equals(target) || node.latestNanos < target.earliestNanos) {
                return true;
            }
            for (Node successor : node.successors) {
                if (successor.lastSearchId != searchId && successor.earliestNanos <= target.earliestNanos) {
                    successor.lastSearchId = searchId;
                    stack.push(successor);
                }
            }
        }
        return false;
    }

    /** Every unsorted node has an unsorted predecessor, so following predecessors ends in a cycle. */
    private String describeCycle() {
        Node start = null;
        for (Node node : nodes) {
            if (node.unsortedPredecessorCount > 0) {
                node.successors.forEach(successor -> successor.earliestCause = node);
                start = node;
            }
        }
        var visited = new LinkedHashSet<Node>();
        while (start != null && visited.add(start)) {
            start = start.earliestCause;
        }
        return "these calls form a cycle:" + describeCauses(start);
    }

    private static String describeCauses(@Nullable Node last) {
        var path = new LinkedHashSet<Node>();
        Node node = last;
        while (node != null && path.add(node)) {
            node = node.earliestCause;
        }
        return path.reversed().stream().map(step -> "\n  -> " + step).collect(Collectors.joining());
    }
}
