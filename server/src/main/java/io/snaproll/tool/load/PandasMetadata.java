package io.snaproll.tool.load;

import io.snaproll.common.Json;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;

/** What pandas stores in a Parquet footer instead of in the columns. Immutable. */
final class PandasMetadata {
  /** A named index of evenly spaced integers, which has no column in the file. */
  record RangeIndex(String name, long start, long stop, long step) {
    /** Each file of a partitioned frame has the range of the whole frame. */
    void checkRowCount(long rowCount) {
      if (rowCount > 0 && rowCount != Math.ceilDiv(stop - start, step)) {
        throw new IllegalArgumentException(
            "the range of pandas' index %s does not match the file's %d rows; save it after reset_index()"
                .formatted(ValueText.quote(name), rowCount));
      }
    }

    String formatValue(long rowIndex) {
      return Long.toString(start + step * rowIndex);
    }
  }

  private final JsonNode root;

  PandasMetadata(Map<String, String> footer) {
    // Python writes NaN for such an attribute of the frame.
    root =
        Json.MAPPER
            .reader()
            .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .readTree(footer.getOrDefault("pandas", "{}"));
  }

  List<RangeIndex> listRangeIndexes() {
    List<RangeIndex> indexes = new ArrayList<>();
    for (JsonNode index : root.path("index_columns")) {
      if (index.path("kind").asString("").equals("range") && index.path("name").isString()) {
        indexes.add(
            new RangeIndex(
                index.path("name").asString(),
                index.path("start").asLong(),
                index.path("stop").asLong(),
                index.path("step").asLong()));
      }
    }
    return indexes;
  }

  /** Returns whether the column has timestamps with a zone, which are stored in UTC. */
  boolean isZoned(String name) {
    return root.path("columns")
        .valueStream()
        .filter(column -> column.path("field_name").asString("").equals(name))
        .anyMatch(column -> column.path("pandas_type").asString("").equals("datetimetz"));
  }

  /** Throws IllegalArgumentException if the column holds the ordinals of periods. */
  void checkNotPeriod(String name) {
    for (JsonNode column : root.path("columns")) {
      String type = column.path("numpy_type").asString("");
      if (column.path("field_name").asString("").equals(name) && type.startsWith("period[")) {
        throw new IllegalArgumentException(
            "column %s holds the ordinals of pandas' %s; save it as strings or timestamps"
                .formatted(ValueText.quote(name), type));
      }
    }
  }
}
