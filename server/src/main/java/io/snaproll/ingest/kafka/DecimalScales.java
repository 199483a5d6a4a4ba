package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.snaproll.ingest.kafka.ConnectJsonReader.Message;
import io.snaproll.schema.Table;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * The most fraction digits that a partition's values have had in each column. A later change whose
 * type has fewer follows an ALTER TABLE that has rounded the stored values, for which Debezium
 * sends no record. The consumer's thread owns it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class DecimalScales {
  private static final Pattern SECOND_FRACTION = Pattern.compile("\\.(\\d{0,8}[1-9])");

  /** {@code timeMillis} is the source's time of the record that set {@code digitCount}. */
  private record Scale(int digitCount, String sourceTable, long timeMillis) {
    static final Scale ZERO = new Scale(0, "", 0);

    static Scale create(int digitCount, Message message) {
      JsonNode source = message.payload().path("source");
      long timeMillis = source.path("ts_ms").longValue(0);
      // A MySQL snapshot's source time includes the offset of the server's time zone.
      if (source.has("file") && message.payload().path("op").stringValue("").equals("r")) {
        timeMillis = message.payload().path("ts_ms").longValue(timeMillis);
      }
      return new Scale(digitCount, source.path("table").asString(""), timeMillis);
    }
  }

  private Map<String, Scale> scalesByField = new TreeMap<>();

  /** {@code row} has the encodings of an event, not Debezium's. */
  void recordRow(Table table, JsonNode row, Message message) {
    for (Map.Entry<String, JsonNode> entry : row.properties()) {
      int digitCount = countFractionDigits(table, entry.getKey(), entry.getValue());
      if (digitCount <= 0) {
        continue;
      }
      Scale previous = scalesByField.getOrDefault(entry.getKey(), Scale.ZERO);
      Scale scale = Scale.create(digitCount, message);
      // A replay may have values from before an accepted ALTER TABLE.
      if (scale.digitCount > previous.digitCount && scale.timeMillis >= previous.timeMillis) {
        scalesByField.put(entry.getKey(), scale);
      }
    }
  }

  private static int countFractionDigits(Table table, String name, JsonNode value) {
    int columnIndex = table.findColumnIndex(name);
    if (columnIndex < 0) {
      return 0;
    }
    if (table.columns().get(columnIndex).type().isTemporal()) {
      Matcher fraction = SECOND_FRACTION.matcher(value.stringValue(""));
      return fraction.find() ? fraction.group(1).length() : 0;
    }
    return value.isBigDecimal() ? value.decimalValue().stripTrailingZeros().scale() : 0;
  }

  /** Checks a new change, which may precede a snapshot whose rows have a wider type. */
  void checkTypes(Message message) {
    scalesByField.forEach(
        (name, previous) -> {
          Scale scale = Scale.create(DebeziumValues.readMaxScale(message.getField(name)), message);
          if (scale.digitCount < previous.digitCount
              && scale.timeMillis >= previous.timeMillis
              && scale.sourceTable.equals(previous.sourceTable)) {
            throw new PartitionStoppedException(
                ("column %s now has scale %d at the source, and an earlier value had %d fraction"
                        + " digits, so ALTER TABLE may have rounded values without a record. A skip"
                        + " continues; take a snapshot afterwards")
                    .formatted(name, scale.digitCount, previous.digitCount),
                accepted -> accepted.decimalScales.scalesByField.put(name, scale));
          }
        });
  }
}
