package wold.tools.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.json.JsonMapper;
import wold.tools.cluster.CommandException;
import wold.tools.location.Location;

/** Reads and encodes the manifests of a backup. */
public final class JsonFiles {
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .build();

    /** For items, whose attribute names are data: they can have any length, and must not fill a symbol table. */
    public static final JsonMapper ITEM_MAPPER = new JsonMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNameLength(DataFileReader.MAX_ITEM_BYTES)
                    .maxStringLength(DataFileReader.MAX_ITEM_BYTES)
                    .build())
            .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
            .build());

    private JsonFiles() {}

    public static <T> T readValue(Location file, Class<T> type) {
        return parseValue(file, readBytes(file), type);
    }

    public static byte[] readBytes(Location file) {
        try (InputStream input = file.openInput()) {
            return input.readAllBytes();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + file, exception);
        }
    }

    /** {@code content} is that of {@code file}. */
    public static <T> T parseValue(Location file, byte[] content, Class<T> type) {
        List<T> values = parseLines(file, content, type);
        if (values.size() != 1) {
            throw new CommandException("cannot read " + file + ": expected one JSON object, got " + values.size());
        }
        return values.getFirst();
    }

    static <T> List<T> parseLines(Location file, byte[] content, Class<T> type) {
        try (var values = MAPPER.readerFor(type).<T>readValues(content)) {
            return values.readAll().stream().filter(Objects::nonNull).toList();
        } catch (InvalidNullException exception) {
            throw new CommandException(
                    "cannot read %s: the required member \"%s\" is missing or null; add it"
                            .formatted(file, exception.getPropertyName()),
                    exception);
        } catch (JacksonException exception) {
            throw new CommandException("cannot read " + file + ": " + exception.getOriginalMessage(), exception);
        }
    }

    public static byte[] encodeLines(List<?> values) {
        return values.stream()
                .map(value -> MAPPER.writeValueAsString(value) + "\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8);
    }
}
