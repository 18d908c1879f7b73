package wold.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlParseError;
import org.tomlj.TomlParseResult;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;
import wold.node.StartupException;

/** Typed access to one TOML table. Every error names the file, the line if there is one, and the cause. */
final class ConfigTable {
    private final Path file;
    private final TomlTable table;
    private final @Nullable TomlPosition position;

    private ConfigTable(Path file, TomlTable table, @Nullable TomlPosition position, List<String> knownKeys) {
        this.file = file;
        this.table = table;
        this.position = position;
        for (String key : table.keySet()) {
            if (!knownKeys.contains(key)) {
                throw createError(key, "is not a known key; expected one of " + String.join(", ", knownKeys));
            }
        }
    }

    static ConfigTable readFile(Path file, List<String> knownKeys) {
        String text = readText(file);
        TomlParseResult result = Toml.parse(text);
        if (result.hasErrors()) {
            TomlParseError error = result.errors().getFirst();
            int line = error.position().line();
            // The parser's message quotes the input.
            boolean holdsSecret = text.lines().skip(line - 1L).limit(1).anyMatch(each -> each.contains("secret"));
            throw new StartupException(
                    file + ":" + line + ": " + (holdsSecret ? "expected key = \"value\"" : error.getMessage()));
        }
        return new ConfigTable(file, result, null, knownKeys);
    }

    static String readText(Path file) {
        try {
            return Files.readString(file).replaceFirst("^\uFEFF", "");
        } catch (IOException exception) {
            throw new StartupException(file + ": cannot read the file as UTF-8 text: " + exception, exception);
        }
    }

    boolean hasKey(String key) {
        return table.contains(key);
    }

    String getString(String key) {
        String value = getValue(key, String.class, "a string in quotes");
        if (value.isBlank()) {
            throw createError(key, "is empty");
        }
        return value;
    }

    /** Converts a string with a function that throws {@link IllegalArgumentException} for a wrong one. */
    <T> T parseString(String key, Function<String, T> parser) {
        String text = getString(key);
        try {
            return parser.apply(text);
        } catch (IllegalArgumentException exception) {
            throw createError(key, "is invalid: " + exception.getMessage());
        }
    }

    /** A relative path starts at the directory of the file. */
    Path getPath(String key) {
        return parseString(
                key, text -> file.toAbsolutePath().resolveSibling(text).normalize());
    }

    int getInt(String key, int min, int max) {
        long value = getValue(key, Long.class, "an integer without quotes");
        if (value < min || value > max) {
            throw createError(key, "is " + value + ", expected " + min + " to " + max);
        }
        return (int) value;
    }

    int getInt(String key, int min, int max, int defaultValue) {
        return hasKey(key) ? getInt(key, min, max) : defaultValue;
    }

    boolean getBoolean(String key) {
        return hasKey(key) && getValue(key, Boolean.class, "true or false");
    }

    @Nullable
    ConfigTable findTable(String key, List<String> knownKeys) {
        return hasKey(key)
                ? new ConfigTable(
                        file, getValue(key, TomlTable.class, "a table"), table.inputPositionOf(key), knownKeys)
                : null;
    }

    List<ConfigTable> getTables(String key, List<String> knownKeys) {
        List<ConfigTable> tables = new ArrayList<>();
        if (hasKey(key)) {
            TomlArray array = getValue(key, TomlArray.class, "an array of tables");
            for (int i = 0; i < array.size(); i++) {
                if (!array.isTable(i)) {
                    throw createError(key, "must be an array of tables");
                }
                tables.add(new ConfigTable(file, array.getTable(i), array.inputPositionOf(i), knownKeys));
            }
        }
        return tables;
    }

    /** Runs a constructor, and reports its {@link IllegalArgumentException} at this table. */
    <T> T runConstructor(Supplier<T> constructor) {
        try {
            return constructor.get();
        } catch (IllegalArgumentException exception) {
            throw new StartupException(formatLocation(position) + exception.getMessage(), exception);
        }
    }

    StartupException createError(String key, String problem) {
        TomlPosition keyPosition = table.inputPositionOf(List.of(key));
        return new StartupException(formatLocation(keyPosition == null ? position : keyPosition) + key + " " + problem);
    }

    private String formatLocation(@Nullable TomlPosition location) {
        return file + (location == null ? "" : ":" + location.line()) + ": ";
    }

    private <T> T getValue(String key, Class<T> type, String description) {
        Object value = table.get(key);
        if (value == null) {
            throw createError(key, "is missing");
        }
        if (!type.isInstance(value)) {
            throw createError(key, "must be " + description);
        }
        return type.cast(value);
    }
}
