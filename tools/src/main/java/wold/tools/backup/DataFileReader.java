package wold.tools.backup;

import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;
import wold.tools.cluster.CommandException;
import wold.tools.location.Location;

/** Reads the items of one data file, in batches that fit in a transaction. */
final class DataFileReader implements AutoCloseable {
    /** The last action of a transaction is the batch's marker. */
    static final int MAX_BATCH_ITEMS = 99;

    /** The limit of a request's body. */
    static final int MAX_ITEM_BYTES = 16 << 20;

    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MAX_PLAIN_NUMBER_CHARS = 20;

    /** A number as the server prints it, without an exponent. */
    private static final Pattern PLAIN_NUMBER = Pattern.compile("-?[0-9]{1,200}(\\.[0-9]{1,200})?");

    /** {@code items} are JSON objects, which have {@code byteCount} bytes in UTF-8. */
    record Batch(long firstItemIndex, List<String> items, int byteCount) {}

    private final Location path;
    private final JsonParser parser;
    private long itemCount;

    /** {@code input} has the JSON of {@code path}, and is closed with this reader. */
    DataFileReader(Location path, InputStream input) {
        this.path = path;
        // Unlike a charset, a decoder reports malformed input.
        parser = JsonFiles.ITEM_MAPPER.createParser(new InputStreamReader(input, StandardCharsets.UTF_8.newDecoder()));
    }

    /** Returns the next items, or none at the end of the file. Every run must split a file into the same batches. */
    Batch readBatch() {
        List<String> items = new ArrayList<>();
        int byteCount = 0;
        try {
            while (items.size() < MAX_BATCH_ITEMS && byteCount < MAX_BATCH_BYTES && parser.nextToken() != null) {
                requireFormat(parser.isExpectedStartObjectToken()
                        && "Item".equals(parser.nextName())
                        && parser.nextToken() == JsonToken.START_OBJECT);
                ByteArrayOutputStream item = copyObject();
                items.add(item.toString(StandardCharsets.UTF_8));
                byteCount += item.size();
                requireFormat(parser.nextToken() == JsonToken.END_OBJECT);
            }
        } catch (JacksonException exception) {
            throw createError(exception.getOriginalMessage());
        }
        var batch = new Batch(itemCount, items, byteCount);
        itemCount += items.size();
        return batch;
    }

    private ByteArrayOutputStream copyObject() {
        var output = new ByteArrayOutputStream();
        try (JsonGenerator generator = JsonFiles.ITEM_MAPPER.createGenerator(output)) {
            generator.copyCurrentEvent(parser);
            while (!generator.streamWriteContext().inRoot()) {
                if (parser.nextToken() == JsonToken.VALUE_STRING && isLongNumber()) {
                    // With all their zeros, the numbers of a valid item can exceed the limit of a request.
                    generator.writeString(new BigDecimal(parser.getString())
                            .stripTrailingZeros()
                            .toString());
                } else {
                    generator.copyCurrentEvent(parser);
                }
                if (output.size() > MAX_ITEM_BYTES) {
                    throw createError("the item has over " + MAX_ITEM_BYTES + " bytes");
                }
            }
        }
        return output;
    }

    private boolean isLongNumber() {
        TokenStreamContext context = parser.streamReadContext();
        return (context.inArray() ? "NS".equals(context.getParent().currentName()) : "N".equals(context.currentName()))
                && parser.getStringLength() > MAX_PLAIN_NUMBER_CHARS
                && PLAIN_NUMBER.matcher(parser.getString()).matches();
    }

    private void requireFormat(boolean isValid) {
        if (!isValid) {
            throw createError("expected an object whose only member is the object \"Item\"");
        }
    }

    private CommandException createError(String problem) {
        return new CommandException(
                "%s, line %d: %s".formatted(path, parser.currentLocation().getLineNr(), problem));
    }

    @Override
    public void close() {
        parser.close();
    }
}
