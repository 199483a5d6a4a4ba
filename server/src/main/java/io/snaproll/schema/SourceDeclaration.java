package io.snaproll.schema;

import java.util.List;

/**
 * A {@code CREATE SOURCE} statement.
 *
 * @param schemaVersion the version that created the source, which tells it from a dropped one
 */
public record SourceDeclaration(
    String name,
    int schemaVersion,
    Database database,
    String connectionName,
    List<MappedTable> tables,
    DroppedPartitionPolicy droppedPartitionPolicy) {

  /** The kinds of database that have a connector. */
  public enum Database {
    POSTGRES,
    MYSQL
  }

  /** {@code schemaName} is empty if the statement has none. */
  public record MappedTable(String schemaName, String tableName, int tableId) {}

  /** Returns the name of the source in the log, which is never reused. */
  public String formatId() {
    return name + "@" + schemaVersion;
  }

  public List<Integer> listTableIds() {
    return tables.stream().map(MappedTable::tableId).toList();
  }
}
