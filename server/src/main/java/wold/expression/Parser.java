package wold.expression;

import static java.nio.charset.StandardCharsets.UTF_8;
import static wold.expression.ExpressionCompiler.MAX_EXPRESSION_BYTES;
import static wold.expression.Opcode.ADD;
import static wold.expression.Opcode.AND;
import static wold.expression.Opcode.ATTRIBUTE_EXISTS;
import static wold.expression.Opcode.ATTRIBUTE_NOT_EXISTS;
import static wold.expression.Opcode.BETWEEN;
import static wold.expression.Opcode.IN;
import static wold.expression.Opcode.NOT;
import static wold.expression.Opcode.OR;
import static wold.expression.Opcode.SIZE;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.expression.SyntaxNode.Call;
import wold.expression.SyntaxNode.Path;
import wold.item.Items;
import wold.item.Value;

/**
 * A recursive-descent parser for one expression. Every recursive step counts an operator or a parenthesis before it
 * descends, so the limit on operators also bounds the stack, here and in the interpreter.
 */
final class Parser {
    private static final int MAX_OPERATORS = 300;
    private static final BigInteger MAX_LIST_INDEX = BigInteger.valueOf(4_294_967_294L);
    private static final Set<Opcode> COMPARATORS = EnumSet.range(Opcode.EQUAL, Opcode.GREATER_OR_EQUAL);
    private static final Set<Opcode> ARITHMETIC_OPERATORS = EnumSet.of(Opcode.PLUS, Opcode.MINUS);
    private static final Set<Opcode> UPDATE_CLAUSES = EnumSet.range(Opcode.SET, Opcode.DELETE);
    private static final Set<Opcode> UPDATE_FUNCTIONS = EnumSet.of(Opcode.IF_NOT_EXISTS, Opcode.LIST_APPEND);
    private static final Set<Opcode> CONDITION_FUNCTIONS = EnumSet.of(
            SIZE, ATTRIBUTE_EXISTS, ATTRIBUTE_NOT_EXISTS, Opcode.ATTRIBUTE_TYPE, Opcode.BEGINS_WITH, Opcode.CONTAINS);
    private static final Set<Opcode> KEYWORDS = EnumSet.of(AND, OR, NOT, BETWEEN, IN, Opcode.SET, ADD, Opcode.DELETE);

    private final ExpressionKind kind;
    private final Dialect dialect;
    private final Lexer lexer;
    private final Placeholders placeholders;
    private final CallValidator validator;
    private final List<Path> paths = new ArrayList<>();
    private int operatorCount;
    private int parenthesisDepth;

    /** The token indexes of the parentheses that closed last. */
    private int lastOpenIndex = -1;

    private int lastCloseIndex = -1;

    Parser(ExpressionKind kind, String text, Placeholders placeholders, Dialect dialect) {
        int byteCount = text.length() > MAX_EXPRESSION_BYTES ? text.length() : text.getBytes(UTF_8).length;
        if (byteCount > MAX_EXPRESSION_BYTES && dialect != Dialect.TRANSLATED) {
            throw kind.createError("Expression size has exceeded the maximum allowed size;");
        }
        this.dialect = dialect;
        this.kind = kind;
        this.lexer = new Lexer(kind, text);
        this.placeholders = placeholders;
        this.validator = new CallValidator(kind, placeholders, dialect);
    }

    /** Returns every path parsed so far. */
    List<Path> getPaths() {
        return paths;
    }

    Call parseCondition() {
        Call condition = requireCondition(parseDisjunction());
        lexer.expectEnd();
        return condition;
    }

    PathTree parseProjection() {
        PathTree tree = new PathTree();
        do {
            tree.addPath(kind, parsePath(), null);
        } while (lexer.acceptToken(","));
        lexer.expectEnd();
        return tree;
    }

    PathTree parseUpdate() {
        PathTree tree = new PathTree();
        Set<Opcode> seenClauses = EnumSet.noneOf(Opcode.class);
        int nameBytes = 0;
        List<Integer> valueIndexes = new ArrayList<>();
        while (!lexer.isAtEnd()) {
            Opcode clause = findOpcode(UPDATE_CLAUSES);
            if (clause == null) {
                throw lexer.createSyntaxError();
            }
            if (!seenClauses.add(clause)) {
                throw kind.createError("The \"" + clause + "\" section can only be used once in an update expression;");
            }
            lexer.advanceToken();
            do {
                Path path = parsePath();
                Call action = validator.createCall(clause, parseActionArguments(clause));
                tree.addPath(kind, path, action);
                if (clause == Opcode.SET || clause == ADD) {
                    nameBytes += path.sumNameBytes();
                    action.listValueIndexes().forEach(valueIndexes::add);
                }
            } while (lexer.acceptToken(","));
        }
        if (dialect != Dialect.LENIENT) {
            placeholders.addCheck(new ValueCheck.UpdateSize(nameBytes, List.copyOf(valueIndexes)));
        }
        return tree;
    }

    private List<SyntaxNode> parseActionArguments(Opcode clause) {
        if (clause == Opcode.SET) {
            lexer.expectToken("=");
            return List.of(parseSum());
        }
        return clause == Opcode.REMOVE ? List.of() : List.of(parseConstant());
    }

    private SyntaxNode parseSum() {
        SyntaxNode left = parsePrimary();
        Opcode operator = findOpcode(ARITHMETIC_OPERATORS);
        return operator != null && acceptOperator(operator)
                ? validator.createCall(operator, List.of(left, parsePrimary()))
                : left;
    }

    private SyntaxNode parseDisjunction() {
        SyntaxNode left = parseConjunction();
        while (acceptOperator(OR)) {
            left = new Call(OR, List.of(requireCondition(left), requireCondition(parseConjunction())));
        }
        return left;
    }

    private SyntaxNode parseConjunction() {
        SyntaxNode left = parseNegation();
        while (acceptOperator(AND)) {
            left = new Call(AND, List.of(requireCondition(left), requireCondition(parseNegation())));
        }
        return left;
    }

    private SyntaxNode parseNegation() {
        return acceptOperator(NOT) ? new Call(NOT, List.of(requireCondition(parseNegation()))) : parseComparison();
    }

    private SyntaxNode parseComparison() {
        SyntaxNode left = parsePrimary();
        Opcode comparator = findOpcode(COMPARATORS);
        if (comparator != null && acceptOperator(comparator)) {
            return validator.createCall(comparator, List.of(left, parsePrimary()));
        }
        if (acceptOperator(BETWEEN)) {
            SyntaxNode lower = parsePrimary();
            lexer.expectToken("AND");
            return validator.createCall(BETWEEN, List.of(left, lower, parsePrimary()));
        }
        if (acceptOperator(IN)) {
            List<SyntaxNode> operands = parseArguments();
            operands.addFirst(left);
            return validator.createCall(IN, operands);
        }
        return left;
    }

    private SyntaxNode parsePrimary() {
        if (lexer.getToken().equals("(")) {
            return parseParenthesized();
        }
        if (lexer.isAtPlaceholder(':')) {
            return parseConstant();
        }
        return lexer.isAtFunctionName() ? parseFunction() : parsePath();
    }

    private SyntaxNode parseParenthesized() {
        if (++parenthesisDepth > MAX_OPERATORS) {
            throw kind.createError("The expression has too many nested parentheses; limit: " + MAX_OPERATORS);
        }
        int openIndex = lexer.getTokenIndex();
        lexer.advanceToken();
        SyntaxNode inner = kind == ExpressionKind.UPDATE ? parseSum() : parseDisjunction();
        int closeIndex = lexer.getTokenIndex();
        lexer.expectToken(")");
        if (lastOpenIndex == openIndex + 1 && lastCloseIndex == closeIndex - 1) {
            throw kind.createError("The expression has redundant parentheses;");
        }
        lastOpenIndex = openIndex;
        lastCloseIndex = closeIndex;
        parenthesisDepth--;
        return inner;
    }

    private SyntaxNode parseFunction() {
        boolean isUpdate = kind == ExpressionKind.UPDATE;
        String name = lexer.getToken();
        Opcode function = findOpcode(isUpdate ? UPDATE_FUNCTIONS : CONDITION_FUNCTIONS);
        if (function == null && findOpcode(isUpdate ? CONDITION_FUNCTIONS : UPDATE_FUNCTIONS) != null) {
            throw kind.createError("The function is not allowed in " + (isUpdate ? "an update" : "a condition")
                    + " expression; function: " + name);
        }
        if (function == null || !function.getSymbol().equals(name) || !acceptOperator(function)) {
            throw kind.createError("Invalid function name; function: " + name);
        }
        List<SyntaxNode> arguments = parseArguments();
        boolean isUnary = function == SIZE || function == ATTRIBUTE_EXISTS || function == ATTRIBUTE_NOT_EXISTS;
        if (arguments.size() != (isUnary ? 1 : 2)) {
            throw kind.createError("Incorrect number of operands for operator or function; operator or function: "
                    + name + ", number of operands: " + arguments.size());
        }
        return validator.createCall(function, arguments);
    }

    private List<SyntaxNode> parseArguments() {
        List<SyntaxNode> arguments = new ArrayList<>();
        lexer.expectToken("(");
        do {
            arguments.add(parsePrimary());
        } while (lexer.acceptToken(","));
        lexer.expectToken(")");
        return arguments;
    }

    private SyntaxNode parseConstant() {
        if (!lexer.isAtPlaceholder(':')) {
            throw lexer.createSyntaxError();
        }
        return new SyntaxNode.Constant(placeholders.resolveValueIndex(kind, lexer.advanceToken()));
    }

    private Path parsePath() {
        List<SyntaxNode.Step> steps = new ArrayList<>();
        do {
            steps.add(new SyntaxNode.Member(parseName()));
            while (lexer.acceptToken("[")) {
                steps.add(new SyntaxNode.Element(parseListIndex()));
                lexer.expectToken("]");
            }
        } while (lexer.acceptToken("."));
        if (steps.size() > Items.MAX_NESTING_LEVELS) {
            throw kind.createError("The document path has too many nesting levels; nesting levels: " + steps.size());
        }
        Path path = new Path(List.copyOf(steps));
        paths.add(path);
        return path;
    }

    private Value parseName() {
        if (lexer.isAtPlaceholder('#')) {
            return placeholders.resolveName(kind, lexer.advanceToken());
        }
        if (!lexer.isAtWord() || findOpcode(KEYWORDS) != null) {
            throw lexer.createSyntaxError();
        }
        String word = lexer.advanceToken();
        if (ReservedWords.isReserved(word) && !(dialect == Dialect.LENIENT && word.equalsIgnoreCase("VOID"))) {
            throw kind.createError("Attribute name is a reserved keyword; reserved keyword: " + word);
        }
        return Value.ofString(word);
    }

    private long parseListIndex() {
        if (lexer.isAtEnd() || !lexer.getToken().chars().allMatch(digit -> digit >= '0' && digit <= '9')) {
            throw lexer.createSyntaxError();
        }
        String digits = lexer.advanceToken();
        var index = new BigInteger(digits);
        if (index.compareTo(MAX_LIST_INDEX) > 0) {
            throw kind.createError("List index is not within the allowable range; index: [" + digits + "]");
        }
        return index.longValue();
    }

    private Call requireCondition(SyntaxNode node) {
        if (!(node instanceof Call call)) {
            throw lexer.createSyntaxError();
        }
        if (!call.opcode().isCondition()) {
            throw kind.createError(CallValidator.formatMisuse(call));
        }
        return call;
    }

    private @Nullable Opcode findOpcode(Set<Opcode> candidates) {
        for (Opcode candidate : candidates) {
            if (lexer.getToken().equalsIgnoreCase(candidate.getSymbol())) {
                return candidate;
            }
        }
        return null;
    }

    private boolean acceptOperator(Opcode operator) {
        boolean accepted = lexer.acceptToken(operator.getSymbol());
        if (accepted && ++operatorCount > MAX_OPERATORS && dialect != Dialect.TRANSLATED) {
            throw kind.createError("The expression contains too many operators; operator count: " + operatorCount);
        }
        return accepted;
    }
}
