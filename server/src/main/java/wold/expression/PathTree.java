package wold.expression;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wold.expression.SyntaxNode.Call;
import wold.expression.SyntaxNode.Path;
import wold.item.ItemWriter;
import wold.item.ValidationException;
import wold.item.Value;
import wold.item.ValueType;

/**
 * The paths of a projection, or the targets of an update, as a trie in the order of the encoding. One pass over an item
 * therefore serves all of them. It takes about 100 times the bytes of its expression, so no request or cache retains it.
 */
final class PathTree {
    private final NavigableMap<Value, PathTree> members = new TreeMap<>(Value::comparePayload);
    private final NavigableMap<Long, PathTree> elements = new TreeMap<>();

    /** The first path through this node. */
    private @Nullable Path firstPath;

    private boolean leaf;
    private @Nullable Call action;

    /** Reads the instructions of an update. The result has no actions. */
    static PathTree readTargets(ProgramReader reader) {
        var tree = new PathTree();
        Opcode opcode = reader.readOpcode();
        if (opcode == Opcode.UPDATE_MEMBERS || opcode == Opcode.UPDATE_ELEMENTS) {
            for (int remaining = reader.readInteger(); remaining > 0; remaining--) {
                if (opcode == Opcode.UPDATE_MEMBERS) {
                    tree.members.put(reader.readName(), readTargets(reader));
                } else {
                    tree.elements.put(reader.readIndex(), readTargets(reader));
                }
            }
            return tree;
        }
        if (opcode != Opcode.REMOVE) {
            reader.skipOperand();
        }
        tree.leaf = true;
        return tree;
    }

    NavigableMap<Value, PathTree> getMembers() {
        return members;
    }

    NavigableMap<Long, PathTree> getElements() {
        return elements;
    }

    boolean isLeaf() {
        return leaf;
    }

    /** Returns the action of a leaf of an update. */
    @Nullable
    Call getAction() {
        return action;
    }

    void addPath(ExpressionKind kind, Path path, @Nullable Call pathAction) {
        PathTree node = this;
        for (SyntaxNode.Step step : path.steps()) {
            if (node.firstPath == null) {
                node.firstPath = path;
            } else if (node.leaf) {
                throw createError(kind, "overlap", node.firstPath, path);
            } else if ((step instanceof SyntaxNode.Member) != node.elements.isEmpty()) {
                throw createError(kind, "conflict", node.firstPath, path);
            }
            node = switch (step) {
                case SyntaxNode.Member(Value name) -> node.members.computeIfAbsent(name, _ -> new PathTree());
                case SyntaxNode.Element(long index) -> node.elements.computeIfAbsent(index, _ -> new PathTree());
            };
        }
        if (node.firstPath != null) {
            throw createError(kind, "overlap", node.firstPath, path);
        }
        node.firstPath = path;
        node.leaf = true;
        node.action = pathAction;
    }

    /** Discards the paths whose action is REMOVE. */
    void discardRemovals() {
        for (Collection<PathTree> children : List.of(members.values(), elements.values())) {
            children.removeIf(child -> child.action != null && child.action.opcode() == Opcode.REMOVE);
            children.forEach(PathTree::discardRemovals);
        }
    }

    /** Returns the parts of {@code item} at these paths. */
    byte[] projectItem(byte[] item) {
        ItemWriter writer = new ItemWriter(Math.min(item.length, 1024));
        writeChildren(Value.wrap(item), writer.beginContainer(ValueType.M));
        return writer.endSortedContainer().toByteArray();
    }

    private void writeChildren(Value container, ItemWriter writer) {
        Value child = container.getFirstChild();
        for (Map.Entry<Value, PathTree> member : members.entrySet()) {
            while (child != null && child.comparePayload(member.getKey()) < 0) {
                child = container.getNextChild(child.getMemberValue());
            }
            if (child != null && child.equals(member.getKey())) {
                member.getValue().writeEntry(child, child.getMemberValue(), writer);
            }
        }
        int childIndex = 0;
        for (Map.Entry<Long, PathTree> element : elements.entrySet()) {
            for (; child != null && childIndex < element.getKey(); childIndex++) {
                child = container.getNextChild(child);
            }
            if (child != null) {
                element.getValue().writeEntry(null, child, writer);
            }
        }
    }

    /** Writes nothing if no path below this node exists in {@code value}. */
    private void writeEntry(@Nullable Value name, Value value, ItemWriter writer) {
        if (!leaf && value.getType() != (members.isEmpty() ? ValueType.L : ValueType.M)) {
            return;
        }
        int entryOffset = writer.getLength();
        if (name != null) {
            writer.writeValue(name);
        }
        if (leaf) {
            writer.writeValue(value);
        } else {
            writeChildren(value, writer.beginContainer(value.getType()));
            writer.endOrDiscardContainer(entryOffset);
        }
    }

    private static ValidationException createError(ExpressionKind kind, String relation, Path first, Path second) {
        return kind.createError("Two document paths " + relation + " with each other; must remove or rewrite one of "
                + "these paths; path one: " + first.formatSteps() + ", path two: " + second.formatSteps());
    }
}
