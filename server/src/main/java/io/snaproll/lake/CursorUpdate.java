package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Moves a cursor, the position up to which a source's events are in the lake, if it is still at
 * {@code expectedPosition}. The lake does not interpret a position. The field names are part of the
 * lake format.
 *
 * @param expectedPosition null if the cursor must not exist yet. Of the load cursors of one commit,
 *     only the first is compared.
 * @param onlyWriter a condition that only entries of feature level 3 have
 */
public record CursorUpdate(
    String name,
    @Nullable String expectedPosition,
    String position,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String onlyWriter) {
  /** Begins the name of a file load's cursor, which the lake may forget. */
  public static final String LOAD_PREFIX = "load/";

  /** Begins the name of a table's cursor that each load moves at its start, and never back. */
  public static final String LOAD_FENCE_PREFIX = "load-fence/";

  /** Begins the name of a Kafka partition's cursor. */
  public static final String KAFKA_PREFIX = "kafka/";

  /** Returns the start of the names of a table's Kafka cursors. */
  public static String formatKafkaPrefix(String tableName) {
    return KAFKA_PREFIX + tableName + "/";
  }

  public CursorUpdate(String name, @Nullable String expectedPosition, String position) {
    this(name, expectedPosition, position, null);
  }
}
