package wold.tools.backup;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;
import wold.tools.cluster.CommandException;

/** Reads the items of one data file, in batches that fit in a transaction. */
final class DataFileReader implements AutoCloseable {
    static final int MAX_BATCH_ITEMS = 100;

    private static final int MAX_BATCH_CHARS = 256 << 10;

    /** The limit of a request's body. */
    private static final int MAX_ITEM_CHARS = 16 << 20;

    private final Path path;
    private final JsonParser parser;

    DataFileReader(Path path) throws IOException {
        this.path = path;
        parser = JsonMapper.shared().createParser(new GZIPInputStream(Files.newInputStream(path), 16 << 10));
    }

    /** Returns the JSON objects of the next items, or none at the end of the file. */
    List<String> readBatch() {
        List<String> items = new ArrayList<>();
        try {
            for (int charCount = 0;
                    items.size() < MAX_BATCH_ITEMS && charCount < MAX_BATCH_CHARS && parser.nextToken() != null; ) {
                requireFormat(parser.isExpectedStartObjectToken()
                        && "Item".equals(parser.nextName())
                        && parser.nextToken() == JsonToken.START_OBJECT);
                items.add(copyObject());
                charCount += items.getLast().length();
                requireFormat(parser.nextToken() == JsonToken.END_OBJECT);
            }
        } catch (JacksonException exception) {
            throw createError(exception.getOriginalMessage());
        }
        return items;
    }

    private String copyObject() {
        var text = new StringWriter();
        try (JsonGenerator generator = JsonMapper.shared().createGenerator(text)) {
            generator.copyCurrentEvent(parser);
            while (!generator.streamWriteContext().inRoot()) {
                parser.nextToken();
                generator.copyCurrentEvent(parser);
                if (text.getBuffer().length() > MAX_ITEM_CHARS) {
                    throw createError("the item has over " + MAX_ITEM_CHARS + " characters");
                }
            }
        }
        return text.toString();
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
