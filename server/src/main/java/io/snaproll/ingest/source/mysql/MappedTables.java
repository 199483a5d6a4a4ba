package io.snaproll.ingest.source.mysql;

import com.google.common.base.CharMatcher;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.TableMapping;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the tables of a source by name, as the server compares names. Immutable. */
final class MappedTables {
  private record TableName(String database, String table) {}

  private final List<TableMapping> mappings;
  private final String defaultDatabase;
  private final boolean ignoresCase;
  private final Map<TableName, TableMapping> mappingsByName = new HashMap<>();

  /** {@code ignoresCase} is whether {@code lower_case_table_names} is not 0. */
  MappedTables(List<TableMapping> mappings, String defaultDatabase, boolean ignoresCase) {
    this.mappings = mappings;
    this.defaultDatabase = defaultDatabase;
    this.ignoresCase = ignoresCase;
    for (TableMapping mapping : mappings) {
      if (getDatabase(mapping).isEmpty()) {
        throw new SourceStoppedException(
            "%1$s has no database; write DATABASE.%1$s, or name one in the connection's url"
                .formatted(mapping));
      }
      TableName name = new TableName(getDatabase(mapping), getTableName(mapping));
      if (mappingsByName.put(name, mapping) != null) {
        throw new SourceStoppedException("%s is mapped twice".formatted(mapping));
      }
    }
  }

  List<TableMapping> listMappings() {
    return mappings;
  }

  String getDatabase(TableMapping mapping) {
    return foldCase(mapping.schemaName().isEmpty() ? defaultDatabase : mapping.schemaName());
  }

  String getTableName(TableMapping mapping) {
    return foldCase(mapping.tableName());
  }

  @Nullable TableMapping findTable(String database, String table) {
    return mappingsByName.get(new TableName(foldCase(database), foldCase(table)));
  }

  boolean hasOnlyAsciiNames() {
    return mappingsByName.keySet().stream()
        .allMatch(name -> CharMatcher.ascii().matchesAllOf(name.database() + name.table()));
  }

  boolean containsDatabase(String database) {
    return mappings.stream().anyMatch(mapping -> getDatabase(mapping).equals(foldCase(database)));
  }

  /** MySQL maps each character by itself, unlike {@link String#toLowerCase} with İ or a final Σ. */
  private String foldCase(String name) {
    if (!ignoresCase) {
      return name;
    }
    int[] codePoints = name.codePoints().map(Character::toLowerCase).toArray();
    return new String(codePoints, 0, codePoints.length);
  }
}
