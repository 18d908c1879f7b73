package wold.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.item.TableDefinition;

/**
 * The tables that release 0.1.0 created. Its ledger entries digest encoded keys, so recognizing a resend needs a table's id
 * and schema even after its deletion.
 *
 * @param idLimit the tables have the ids below it
 */
public record InheritedTables(int idLimit, List<TableDefinition> deleted) {
    static final InheritedTables NONE = new InheritedTables(0, List.of());

    public @Nullable TableDefinition findDeleted(String name) {
        return deleted.stream()
                .filter(table -> table.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    InheritedTables withDeleted(@Nullable TableDefinition table) {
        return table == null || table.id() >= idLimit
                ? this
                : new InheritedTables(
                        idLimit,
                        Stream.concat(deleted.stream(), Stream.of(table)).toList());
    }
}
