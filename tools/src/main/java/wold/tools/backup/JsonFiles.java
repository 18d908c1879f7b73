package wold.tools.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;
import wold.tools.cluster.CommandException;

/** Reads and durably writes the manifests of a backup. */
final class JsonFiles {
    static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .build();

    private JsonFiles() {}

    static <T> T readValue(Path file, Class<T> type) {
        List<T> values = readLines(file, type);
        if (values.size() != 1) {
            throw new CommandException("cannot read " + file + ": expected one JSON object, got " + values.size());
        }
        return values.getFirst();
    }

    static <T> List<T> readLines(Path file, Class<T> type) {
        try (var values = MAPPER.readerFor(type).<T>readValues(Files.readAllBytes(file))) {
            return values.readAll().stream().filter(Objects::nonNull).toList();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read " + file, exception);
        } catch (JacksonException exception) {
            throw new CommandException("cannot read " + file + ": " + exception.getOriginalMessage(), exception);
        }
    }

    static byte[] encodeLines(List<?> values) {
        return values.stream()
                .map(value -> MAPPER.writeValueAsString(value) + "\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8);
    }

    /** Replaces {@code file} atomically, and syncs it and its directory. */
    static void writeFile(Path file, byte[] content) {
        try {
            Path temporaryFile = file.resolveSibling("." + UUID.randomUUID() + ".tmp");
            Files.write(temporaryFile, content, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + file, exception);
        }
        syncDirectory(file.resolveSibling("."));
    }

    static void syncDirectory(Path directory) {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot sync " + directory, exception);
        }
    }
}
