package wold.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static wold.expression.ExpressionCompiler.MAX_SUBSTITUTION_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.item.ItemWriter;
import wold.item.Items;
import wold.item.ScalarList;
import wold.item.ValidationException;
import wold.item.Value;
import wold.item.ValueType;

/**
 * A cursor over one request body at a time, which encodes attribute values as it meets them. Malformed JSON and
 * members of the wrong JSON type throw {@link MalformedJsonException}; invalid values throw {@link ValidationException}.
 * An enum or integer that violates its constraint reads as a valid substitute, and {@link #requireValidMembers} throws.
 */
public final class JsonReader {
    public static final String SUBSTITUTIONS_TOO_LARGE =
            "The names and values of the expressions have exceeded the maximum allowed size of "
                    + MAX_SUBSTITUTION_BYTES + " bytes";

    private static final SizeLimit ITEM_LIMIT = new SizeLimit(Items.MAX_ITEM_BYTES, Items.ITEM_TOO_LARGE);
    private static final SizeLimit SUBSTITUTION_LIMIT = new SizeLimit(MAX_SUBSTITUTION_BYTES, SUBSTITUTIONS_TOO_LARGE);
    private static final String STRING_TOO_LARGE =
            "A string has exceeded the maximum allowed size of " + MAX_SUBSTITUTION_BYTES + " bytes";

    /** So many distinct elements exceed every size limit. It bounds the memory for sorting them. */
    private static final int MAX_SET_ELEMENTS = MAX_SUBSTITUTION_BYTES / 2;

    private static final byte[] NULL = "null".getBytes(ISO_8859_1);
    private static final byte[] TRUE = "true".getBytes(ISO_8859_1);
    private static final byte[] FALSE = "false".getBytes(ISO_8859_1);
    private static final byte[] NO_INPUT = {};

    private final JsonScanner scanner = new JsonScanner();

    /** Its nesting limit also bounds this class's recursion. */
    private final ItemWriter writer = new ItemWriter();

    private final Violations violations = new Violations();
    private final JsonPattern.@Nullable Recorder recorder;
    private String memberName = "";

    /** Whether the next byte opens the object or array that the caller is about to iterate. */
    private boolean atContainerStart;

    /** The limit of the value that {@link #writer} receives. */
    private SizeLimit sizeLimit = ITEM_LIMIT;

    /** Parsing stops once a value certainly exceeds {@code maxBytes}. The compiler checks its exact size. */
    private record SizeLimit(int maxBytes, String errorMessage) {}

    public JsonReader() {
        recorder = null;
    }

    JsonReader(byte[] text, JsonPattern.Recorder recorder) {
        this.recorder = recorder;
        scanner.reset(text, text.length);
    }

    /** Starts a body, which must be a JSON object. The caller then reads its members. */
    public void open(byte[] body, int length) {
        scanner.reset(body, length);
        memberName = "the request body";
        beginObject();
    }

    /** Checks that nothing follows the body's object, and that no member violates a constraint. */
    public void requireEnd() {
        if (scanner.peek() != JsonScanner.END_OF_INPUT) {
            throw scanner.createError("unexpected content after the request's object");
        }
        requireValidMembers();
    }

    public boolean hasViolations() {
        return !violations.isEmpty();
    }

    /** Throws one error for all the members so far that violate a constraint. */
    public void requireValidMembers() {
        if (hasViolations()) {
            throw takeViolations();
        }
    }

    /** Returns the error of {@link #requireValidMembers}, which then no longer throws it. */
    public ValidationException takeViolations() {
        return takeViolations(List.of());
    }

    /** {@code memberOrder} has the names of members as messages spell them. Other members come first, in the order of the body. */
    public ValidationException takeViolations(List<String> memberOrder) {
        return violations.takeError(scanner.getInput(), memberOrder);
    }

    /** Records that {@code value}, which starts at {@code offset}, violates "Member must {@code constraint}". If it is null, the message omits it. */
    public void addViolation(int offset, @Nullable String value, String constraint) {
        addViolation(offset, null, value, Violations.MEMBER_PREFIX + constraint);
    }

    /** Like the other overload, with a whole clause. If {@code path} is null, it is that of {@code offset}. */
    public void addViolation(int offset, @Nullable String path, @Nullable String value, String clause) {
        if (!violations.addViolation(offset, path, value, clause)) {
            throw takeViolations();
        }
    }

    /** For a member of the nested object at {@code objectOffset}. */
    public void addMissingMember(int objectOffset, String memberName) {
        if (!violations.addMissingMember(objectOffset, memberName)) {
            throw takeViolations();
        }
    }

    public void addMissingMember(String path) {
        addViolation(getPosition(), path, null, Violations.MEMBER_PREFIX + "not be null");
    }

    /** Returns as much of the text from {@code offset} to the position as a message can quote. */
    public String quoteText(int offset) {
        return new String(
                scanner.getInput(), offset, Math.min(getPosition() - offset, 4 * Violations.MAX_QUOTED_CHARS), UTF_8);
    }

    /** Moves past the value that starts at {@code offset}, without validating it. Returns the depth of its objects and arrays. */
    public int skipValue(int offset) {
        scanner.setPosition(offset);
        atContainerStart = false;
        return scanner.skipValue();
    }

    public void discardViolations() {
        violations.clearViolations();
    }

    /** Lets go of the body. */
    public void close() {
        scanner.reset(NO_INPUT, 0);
        writer.reset();
        violations.clearViolations();
    }

    /** Leaves the whole body to another parser. */
    public void skipBody() {
        scanner.skipToEnd();
    }

    /** Checks that the current value is an object, whose members {@link #nextMember} then returns. */
    public void beginObject() {
        beginContainer('{', "an object");
    }

    /** Moves to the value of the next member that is not null and returns its name, or null after the last one. */
    public @Nullable String nextMember() {
        while (nextEntry('{', '}')) {
            String decodedName = scanString(STRING_TOO_LARGE);
            skipColon();
            if (!scanner.accept(NULL)) {
                memberName = decodedName == null ? scanner.lookUpSymbol() : decodedName;
                return memberName;
            }
            // Decoding is slow, and no size limit bounds null members. A count would miss those in patterns.
            if (decodedName != null) {
                throw new ValidationException(
                        "The name of a member that is null must be ASCII without escape sequences");
            }
        }
        return null;
    }

    public void beginArray() {
        beginContainer('[', "an array");
    }

    /** Moves to the next element, or returns false after the last one. */
    public boolean nextElement() {
        return nextEntry('[', ']');
    }

    public String readString() {
        String text = scanString(STRING_TOO_LARGE);
        return text == null ? scanner.createString() : text;
    }

    /** Reads a string that later requests are likely to repeat, such as a table name or an expression. */
    public String readSymbol() {
        String text = scanString(STRING_TOO_LARGE);
        return text == null ? scanner.lookUpSymbol() : text;
    }

    /** Returns the one of {@code allowedValues} that the current string names. */
    public <E extends Enum<E>> E readEnum(E[] allowedValues) {
        int offset = findNextToken();
        String text = readSymbol();
        for (E value : allowedValues) {
            if (value.name().equals(text)) {
                return value;
            }
        }
        addViolation(
                offset,
                text,
                "satisfy enum value set: "
                        + Arrays.stream(allowedValues).map(Enum::name).toList());
        return allowedValues[0];
    }

    public boolean readBoolean() {
        if (scanner.accept(TRUE)) {
            return true;
        }
        if (scanner.accept(FALSE)) {
            return false;
        }
        throw createTypeError("true or false");
    }

    public int readInt(int minimum, int maximum) {
        return readInt(minimum, maximum, true);
    }

    public int readInt(int minimum, int maximum, boolean quotesValue) {
        int offset = findNextToken();
        long value = scanner.readInteger();
        if (value < minimum || value > maximum) {
            addViolation(
                    offset,
                    quotesValue ? Long.toString(value) : null,
                    "have value " + Violations.formatBound(value, minimum, maximum));
        }
        return Math.clamp(value, minimum, maximum);
    }

    public double readEpochSeconds() {
        if (scanner.peek() == '"') {
            throw new MalformedJsonException("STRING_VALUE cannot be converted to Date");
        }
        return scanner.readDouble();
    }

    /** Reads one attribute value, with the nesting limit of a top-level attribute. */
    public Value readAttributeValue() {
        resetWriter(SUBSTITUTION_LIMIT).beginContainer(ValueType.L);
        copyAttributeValue();
        Value list = Value.wrap(writer.endContainer().toByteArray());
        return Value.wrap(list.getArray(), list.getPayloadOffset());
    }

    /** Reads an object of attribute values, such as an item, as an encoded map. */
    public byte[] readAttributes() {
        return readMap(ITEM_LIMIT);
    }

    /** Like {@link #readAttributes}, with the size limit of ExpressionAttributeValues. */
    public byte[] readSubstitutions() {
        return readMap(SUBSTITUTION_LIMIT);
    }

    private ItemWriter resetWriter(SizeLimit newLimit) {
        sizeLimit = newLimit;
        return writer.reset();
    }

    private void checkSize(int setElementCount) {
        if (writer.getLength() > sizeLimit.maxBytes() * Items.MAX_SIZE_RATIO || setElementCount > MAX_SET_ELEMENTS) {
            throw new ValidationException(sizeLimit.errorMessage());
        }
    }

    private byte[] readMap(SizeLimit limit) {
        resetWriter(limit);
        copyMap();
        return writer.toByteArray();
    }

    /** Reads an object of strings as an encoded map. */
    public byte[] readStringMap() {
        beginObject();
        resetWriter(SUBSTITUTION_LIMIT).beginContainer(ValueType.M);
        while (copyNextName()) {
            copyString(writer);
        }
        return writer.endContainer().toByteArray();
    }

    /** Skips white space and returns the offset of the next token. */
    public int findNextToken() {
        scanner.peek();
        return scanner.getPosition();
    }

    public int getPosition() {
        return scanner.getPosition();
    }

    /** Returns to the start of a value after {@link #matchPattern}. */
    public void setPosition(int position) {
        scanner.setPosition(position);
    }

    public int hashNextBytes(int count) {
        return scanner.hashNextBytes(count);
    }

    /** Returns a recorder for the value that starts at {@code start} and has just been read. */
    public JsonPattern.Recorder createRecorder(int start) {
        return new JsonPattern.Recorder(Arrays.copyOfRange(scanner.getInput(), start, scanner.getPosition()));
    }

    /** Reads the current value into {@code variables} if it matches and they have at most {@code maxBytes}. Otherwise the position is somewhere within it. */
    public boolean matchPattern(JsonPattern pattern, ScalarList variables, int maxBytes) {
        variables.clear();
        int literalStart = 0;
        for (int index = 0; index < pattern.variableOffsets.length; index++) {
            if (!scanner.acceptExactly(pattern.literals, literalStart, pattern.variableOffsets[index])) {
                return false;
            }
            literalStart = pattern.variableOffsets[index];
            copyScalar(pattern.variableTypes[index], variables.beginValue());
            if (variables.getEncodedLength() > maxBytes) {
                variables.clear();
                return false;
            }
        }
        return scanner.acceptExactly(pattern.literals, literalStart, pattern.literals.length);
    }

    /** Returns the error for the current member. A request is never executed without a part of it. */
    public ValidationException createUnsupportedError() {
        return new ValidationException("The parameter " + memberName + " is not supported here");
    }

    private void beginContainer(char opener, String description) {
        if (scanner.peek() != opener) {
            throw createTypeError(description);
        }
        atContainerStart = true;
    }

    private boolean nextEntry(char opener, char closer) {
        if (atContainerStart) {
            atContainerStart = false;
            return scanner.accept(opener) && !scanner.accept(closer);
        }
        if (scanner.accept(',')) {
            return true;
        }
        if (scanner.accept(closer)) {
            return false;
        }
        throw scanner.createError("expected ',' or '" + closer + "'");
    }

    private void skipColon() {
        if (!scanner.accept(':')) {
            throw scanner.createError("expected ':'");
        }
    }

    private @Nullable String scanString() {
        return scanString(sizeLimit.errorMessage());
    }

    private @Nullable String scanString(String sizeErrorMessage) {
        if (!scanner.accept('"')) {
            throw createTypeError("a string");
        }
        return scanner.scanString(sizeErrorMessage);
    }

    private boolean copyNextName() {
        checkSize(0);
        if (!nextEntry('{', '}')) {
            return false;
        }
        String name = scanString();
        if (name == null) {
            writer.writeAsciiName(scanner.getInput(), scanner.getStringOffset(), scanner.getStringLength());
        } else {
            writer.writeName(name);
        }
        skipColon();
        return true;
    }

    private void copyMap() {
        beginObject();
        writer.beginContainer(ValueType.M);
        while (copyNextName()) {
            copyAttributeValue();
        }
        writer.endContainer();
    }

    private void copyAttributeValue() {
        beginObject();
        String tag = nextMember();
        if (tag == null) {
            throw new ValidationException(
                    "Supplied AttributeValue is empty, must contain exactly one of the supported datatypes");
        }
        switch (tag) {
            case "S" -> copyVariable(ValueType.S);
            case "N" -> copyVariable(ValueType.N);
            case "B" -> copyVariable(ValueType.B);
            case "BOOL" -> writer.writeBoolean(readBoolean());
            case "NULL" -> copyNull();
            case "SS" -> copyArray(ValueType.SS, () -> copyString(writer));
            case "NS" -> copyArray(ValueType.NS, () -> copyNumber(writer));
            case "BS" -> copyArray(ValueType.BS, () -> copyBinary(writer));
            case "L" -> copyArray(ValueType.L, this::copyAttributeValue);
            case "M" -> copyMap();
            default -> throw new ValidationException("Supplied AttributeValue has the unknown datatype " + tag);
        }
        if (nextMember() != null) {
            throw new ValidationException(
                    "Supplied AttributeValue has more than one datatypes set, must contain exactly one of the supported datatypes");
        }
    }

    private void copyVariable(ValueType type) {
        if (recorder == null) {
            copyScalar(type, writer);
        } else {
            int start = findNextToken();
            scanString();
            recorder.addVariable(type, start, scanner.getPosition(), writer);
        }
    }

    private void copyScalar(ValueType type, ItemWriter target) {
        if (type == ValueType.S) {
            copyString(target);
        } else if (type == ValueType.N) {
            copyNumber(target);
        } else {
            copyBinary(target);
        }
    }

    private void copyString(ItemWriter target) {
        String text = scanString();
        if (text == null) {
            target.writeAsciiString(scanner.getInput(), scanner.getStringOffset(), scanner.getStringLength());
        } else {
            target.writeString(text);
        }
    }

    private void copyNumber(ItemWriter target) {
        String text = scanString();
        if (text == null) {
            target.writeNumber(scanner.getInput(), scanner.getStringOffset(), scanner.getStringLength());
        } else {
            target.writeNumber(text);
        }
    }

    private void copyBinary(ItemWriter target) {
        String text = scanString();
        ByteBuffer encoded = text == null
                ? ByteBuffer.wrap(scanner.getInput(), scanner.getStringOffset(), scanner.getStringLength())
                : ISO_8859_1.encode(text);
        if (encoded.remaining() % 4 != 0) {
            throw createTypeError("Base64 with padding");
        }
        ByteBuffer decoded;
        try {
            decoded = Base64.getDecoder().decode(encoded);
        } catch (IllegalArgumentException e) {
            throw createTypeError("Base64");
        }
        target.writeBinary(decoded.array(), decoded.arrayOffset(), decoded.remaining());
    }

    private void copyNull() {
        if (!readBoolean()) {
            throw ValidationException.createForParameter("Null attribute value types must have the value of true");
        }
        writer.writeNull();
    }

    private void copyArray(ValueType type, Runnable elementCopier) {
        beginArray();
        writer.beginContainer(type);
        for (int count = 1; nextElement(); count++) {
            elementCopier.run();
            checkSize(type.isSet() ? count : 0);
        }
        writer.endContainer();
    }

    private MalformedJsonException createTypeError(String expected) {
        return scanner.createError("expected " + expected + " in or after " + memberName);
    }
}
