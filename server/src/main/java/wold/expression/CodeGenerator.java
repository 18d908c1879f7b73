package wold.expression;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import wold.codec.ByteWriter;
import wold.expression.SyntaxNode.Call;
import wold.item.Value;

/** Turns syntax trees into {@link Opcode} instructions, and collects each attribute name once. */
final class CodeGenerator {
    private final ByteWriter code = new ByteWriter(64);
    private final Map<Value, Integer> indexByName = new LinkedHashMap<>();

    void writeNode(SyntaxNode node) {
        switch (node) {
            case SyntaxNode.Constant(int valueIndex) ->
                writeOpcode(Opcode.CONSTANT).writeVarint(valueIndex);
            case SyntaxNode.Path(List<SyntaxNode.Step> steps) -> {
                writeOpcode(Opcode.PATH).writeVarint(steps.size());
                for (SyntaxNode.Step step : steps) {
                    code.writeVarint(
                            switch (step) {
                                case SyntaxNode.Member(Value name) -> 2L * getNameIndex(name);
                                case SyntaxNode.Element(long index) -> 2 * index + 1;
                            });
                }
            }
            case Call(Opcode opcode, List<SyntaxNode> arguments) -> {
                writeOpcode(opcode);
                if (opcode == Opcode.IN) {
                    code.writeVarint(arguments.size());
                }
                arguments.forEach(this::writeNode);
            }
        }
    }

    /** A path without an action, as in a projection, is written as a removal. */
    void writeUpdate(PathTree tree) {
        Call action = tree.getAction();
        if (action != null) {
            writeNode(action);
        } else if (tree.isLeaf()) {
            writeOpcode(Opcode.REMOVE);
        } else if (tree.getElements().isEmpty()) {
            writeOpcode(Opcode.UPDATE_MEMBERS).writeVarint(tree.getMembers().size());
            tree.getMembers().forEach((name, child) -> writeChild(getNameIndex(name), child));
        } else {
            writeOpcode(Opcode.UPDATE_ELEMENTS).writeVarint(tree.getElements().size());
            tree.getElements().forEach(this::writeChild);
        }
    }

    /** Returns the part of a program between its flags and its values. */
    byte[] createPreamble(int valueCount) {
        ByteWriter preamble = new ByteWriter(64).writeVarint(indexByName.size()).writeVarint(valueCount);
        for (Value name : indexByName.keySet()) {
            preamble.writeRaw(name.getArray(), name.getOffset(), name.getEncodedLength());
        }
        return preamble.toByteArray();
    }

    byte[] getCode() {
        return code.toByteArray();
    }

    private void writeChild(long index, PathTree child) {
        code.writeVarint(index);
        writeUpdate(child);
    }

    private ByteWriter writeOpcode(Opcode opcode) {
        return code.writeByte(opcode.ordinal());
    }

    private int getNameIndex(Value name) {
        int nextIndex = indexByName.size();
        return indexByName.computeIfAbsent(name, _ -> nextIndex);
    }
}
