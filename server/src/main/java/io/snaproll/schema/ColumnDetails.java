package io.snaproll.schema;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table knows of a column besides its {@link Column}. Immutable.
 *
 * @param droppedName its last name, if it is dropped
 * @param isWidened whether event files may have it in a narrower type
 * @param maxLength that of a CHAR(n) or VARCHAR(n), and otherwise 0
 * @param defaultValue its value in an event that omits it
 * @param formerNames those that RENAME has replaced
 */
public record ColumnDetails(
    Origin origin,
    @Nullable String droppedName,
    boolean isWidened,
    int maxLength,
    @Nullable ColumnDefault defaultValue,
    List<String> formerNames) {
  /** No declared name starts with an underscore. */
  private static final String DROPPED_NAME_PREFIX = "_dropped_";

  /**
   * What is fixed when the column is declared, because stored data depends on it.
   *
   * @param storedName its name in every event file, which no other column of the table has had
   * @param notNullName that of its NOT NULL constraint, if it was declared with one
   * @param missingValue its value in the rows that precede it
   */
  public record Origin(
      String storedName, @Nullable String notNullName, @Nullable ColumnDefault missingValue) {
    public boolean wasNullable() {
      return notNullName == null;
    }
  }

  /** Returns the details of a column of rows that are not stored. */
  static ColumnDetails ofTransientColumn(Column column) {
    Origin origin = new Origin(column.name(), column.nullable() ? null : "", null);
    return new ColumnDetails(origin, null, false, 0, null, List.of());
  }

  static String formatDroppedName(int columnIndex) {
    return DROPPED_NAME_PREFIX + columnIndex;
  }

  static boolean isDroppedName(String name) {
    return name.startsWith(DROPPED_NAME_PREFIX);
  }

  public boolean isDropped() {
    return droppedName != null;
  }

  ColumnDetails withDefault(@Nullable ColumnDefault value) {
    return new ColumnDetails(origin, droppedName, isWidened, maxLength, value, formerNames);
  }

  ColumnDetails addFormerName(String name) {
    List<String> names = ImmutableList.<String>builder().addAll(formerNames).add(name).build();
    return new ColumnDetails(origin, droppedName, isWidened, maxLength, defaultValue, names);
  }
}
