package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.schema.Column;
import io.snaproll.schema.Table;
import java.util.Set;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import tools.jackson.databind.JsonNode;

/**
 * Stops a partition at a value that has two meanings, depending on a setting of the connector that
 * the record does not show. A skip accepts that kind of value from then on.
 */
final class DoubtfulValues {
  private static final Set<String> BINLOG_CONNECTORS = Set.of("mysql", "mariadb");

  /** The example connectors set it, because a snapshot's records do not show that setting. */
  private static final String REPLACE_NULL_HEADER = "replace.null.with.default";

  private DoubtfulValues() {}

  static void checkRow(Table table, Message message, Headers headers, DebeziumState state) {
    Set<String> acceptedKinds = state.acceptedValues;
    Header header = headers.lastHeader(REPLACE_NULL_HEADER);
    boolean hasExampleHeader =
        header != null
            && header.value() != null
            && new String(header.value(), UTF_8).equals("false");
    JsonNode source = message.payload().path("source");
    // In a change, source.snapshot is itself a NULL with the default "false".
    boolean keepsNulls = hasExampleHeader || source.path("snapshot").isNull();
    boolean isBinlog = BINLOG_CONNECTORS.contains(source.path("connector").stringValue(""));
    for (int columnIndex : table.listVisibleColumnIndexes()) {
      Column column = table.columns().get(columnIndex);
      String name = column.name();
      JsonNode value = message.payload().path("after").path(name);
      JsonNode field = message.getField(name);
      boolean isAdded = columnIndex >= table.initialColumnCount();
      if (value.isMissingNode()) {
        // The event parser refuses an absent NOT NULL column, and older records lack an added one.
        boolean hasDefault = table.getDetails(columnIndex).defaultValue() != null;
        if ((column.nullable() || hasDefault)
            && (!isAdded || state.seenColumnIndexes.contains(columnIndex))) {
          stopUnlessAccepted(
              acceptedKinds,
              "absent/" + name,
              "column "
                  + name
                  + " is absent from the record, so its value is unknown; it is generated, dropped"
                  + " or excluded at the source. A skip stores "
                  + (hasDefault ? "its DEFAULT" : "NULL")
                  + " while it is absent");
        }
        continue;
      }
      if (isAdded) {
        state.seenColumnIndexes.add(columnIndex);
      }
      if (value.isNull()) {
        continue;
      }
      if (!keepsNulls && mayBeReplacedNull(column, value, message)) {
        stopUnlessAccepted(
            acceptedKinds,
            "defaults",
            "column "
                + name
                + " may have its default, which the converter may have written in place of NULL;"
                + " set value.converter.replace.null.with.default=false. A skip accepts such values"
                + " from now on");
      }
      // The example connectors have always had bigint.unsigned.handling.mode=precise.
      if (isBinlog
          && !hasExampleHeader
          && column.type().isNumeric()
          && DebeziumValues.mayBeWrapped(value, field)
          && DebeziumValues.getSourceType(field).isEmpty()) {
        stopUnlessAccepted(
            acceptedKinds,
            "negative/" + name,
            "column "
                + name
                + " is negative, as a BIGINT UNSIGNED from 2^63 is without"
                + " bigint.unsigned.handling.mode=precise; column.propagate.source.type=.* shows"
                + " the type. A skip stores such values of this column from now on");
      }
      if (isBinlog
          && column.type().isTemporal()
          && !DebeziumRows.isOptional(field)
          && DebeziumRows.isZero(value)) {
        stopUnlessAccepted(
            acceptedKinds,
            "epoch/" + name,
            "column "
                + name
                + " is 1970-01-01, which the connector also sends for a zero date. A skip stores"
                + " such values of this column from now on");
      }
    }
  }

  /**
   * Without a schema, any value of a nullable column may be its default. Only Debezium's own source
   * block, which has a version, shows by its field snapshot that the converter replaces NULL.
   */
  private static boolean mayBeReplacedNull(Column column, JsonNode value, Message message) {
    if (message.fields().isEmpty()) {
      JsonNode source = message.payload().path("source");
      return column.nullable()
          && source.has("version")
          && source.path("snapshot").stringValue("").equals("false");
    }
    JsonNode field = message.getField(column.name());
    return DebeziumRows.isOptional(field) && value.equals(field.path("default"));
  }

  private static void stopUnlessAccepted(Set<String> acceptedKinds, String kind, String reason) {
    if (!acceptedKinds.contains(kind)) {
      throw new PartitionStoppedException(
          reason, accepted -> accepted.getDebezium().acceptedValues.add(kind));
    }
  }
}
