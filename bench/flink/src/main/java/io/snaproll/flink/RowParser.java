package io.snaproll.flink;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LogicalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/** Reads the benchmark's events of one table, which have their columns in order. Immutable. */
final class RowParser {
  private final List<LogicalType> types;

  RowParser(RowType rowType) {
    types = rowType.getChildren();
  }

  /** Reads the rest of an object. */
  RowData parseRow(JsonParser json) throws IOException {
    GenericRowData row = new GenericRowData(RowKind.UPDATE_AFTER, types.size());
    int index = 0;
    for (String name; (name = json.nextFieldName()) != null; ) {
      JsonToken token = json.nextToken();
      if (name.equals("_deleted")) {
        row.setRowKind(RowKind.DELETE);
      } else {
        row.setField(index, token == JsonToken.VALUE_NULL ? null : parseValue(json, index));
        index++;
      }
    }
    for (; index < types.size(); index++) {
      row.setField(index, createPlaceholder(index));
    }
    return row;
  }

  private Object parseValue(JsonParser json, int index) throws IOException {
    return switch (types.get(index).getTypeRoot()) {
      case BIGINT -> json.getLongValue();
      case INTEGER -> json.getIntValue();
      case VARCHAR -> StringData.fromBytes(json.getText().getBytes());
      case DATE -> (int) LocalDate.parse(json.getText()).toEpochDay();
      case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> parseTime(json.getText());
      default -> {
        DecimalType type = (DecimalType) types.get(index);
        yield DecimalData.fromBigDecimal(
            json.getDecimalValue(), type.getPrecision(), type.getScale());
      }
    };
  }

  /** Reads a time such as 2027-01-05T10:15:00Z without the cost of a general formatter. */
  private static TimestampData parseTime(String text) {
    long day =
        LocalDate.of(
                Integer.parseInt(text, 0, 4, 10),
                Integer.parseInt(text, 5, 7, 10),
                Integer.parseInt(text, 8, 10, 10))
            .toEpochDay();
    long hours = day * 24 + Integer.parseInt(text, 11, 13, 10);
    long minutes = hours * 60 + Integer.parseInt(text, 14, 16, 10);
    return TimestampData.fromEpochMillis(
        (minutes * 60 + Integer.parseInt(text, 17, 19, 10)) * 1000);
  }

  /** A delete has only its key, but Flink serializes no NULL in a NOT NULL column. */
  private Object createPlaceholder(int index) {
    return switch (types.get(index).getTypeRoot()) {
      case BIGINT -> 0L;
      case INTEGER -> 0;
      case VARCHAR -> StringData.fromBytes(new byte[0]);
      case TIMESTAMP_WITH_LOCAL_TIME_ZONE -> TimestampData.fromEpochMillis(0);
      default -> throw new IllegalArgumentException("no placeholder of type " + types.get(index));
    };
  }
}
