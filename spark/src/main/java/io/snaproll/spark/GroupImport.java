package io.snaproll.spark;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.apache.spark.sql.functions.coalesce;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.concat_ws;
import static org.apache.spark.sql.functions.hex;
import static org.apache.spark.sql.functions.lit;
import static org.apache.spark.sql.types.DataTypes.StringType;

import io.snaproll.schema.ColumnType;
import io.snaproll.schema.View;
import io.snaproll.tool.verify.RecomputeEngine.Context;
import io.snaproll.tool.verify.Sql;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.types.StructField;

/**
 * Copies the result of a {@link RelationTranslator} to the table {@code _groups} of the driver's
 * DuckDB, through a local CSV file with text in hexadecimal. The driver's heap holds a few
 * partitions at a time, and nothing is written to shared storage. The driver's main thread uses it.
 */
final class GroupImport {
  private static final int COLLECTED_PARTITION_COUNT = 32;
  private static final int MAX_LINE_BYTES = 8 << 20;
  private static final String NULL_TEXT = "N";

  private final Context context;
  private final StringJoiner fields = new StringJoiner(", ");
  private final StringJoiner outputs = new StringJoiner(", ");

  GroupImport(Context context, View view) {
    this.context = context;
    for (var dimension : view.dimensions()) {
      addColumn(dimension.name(), dimension.type(), dimension.type().toString());
    }
    for (var measure : view.measures()) {
      ColumnType type = measure.type();
      addColumn(measure.name(), type, Sql.formatWideType(type));
    }
  }

  private void addColumn(String name, ColumnType type, String sqlType) {
    String field = Sql.quoteName(name);
    String value =
        switch (type.kind()) {
          case VARCHAR -> "decode(unhex(%s))".formatted(field);
          case DECIMAL ->
              "CAST(%s AS DECIMAL(38,0)) * %s"
                  .formatted(field, BigDecimal.valueOf(1, type.scale()).toPlainString());
          case DATE -> "DATE '1970-01-01' + CAST(%s AS INTEGER)".formatted(field);
          case TIMESTAMP, TIMESTAMPTZ -> "make_timestamp(CAST(%s AS BIGINT))".formatted(field);
          case BOOLEAN, SMALLINT, INTEGER, BIGINT -> field;
        };
    fields.add(Sql.quoteText(name) + ": 'VARCHAR'");
    outputs.add("CAST(%s AS %s) AS %s".formatted(value, sqlType, field));
  }

  void importGroups(Dataset<Row> groups) throws IOException {
    Path file = context.workspace().getDirectory().resolve("groups.csv");
    downloadGroups(groups, file);
    context
        .database()
        .execute(
            """
            CREATE OR REPLACE TABLE _groups AS SELECT %s FROM read_csv(%s, columns = {%s},
              header = false, auto_detect = false, nullstr = '%s', hive_partitioning = false,
              max_line_size = %d, buffer_size = %5$d)
            """
                .formatted(
                    outputs, Sql.quotePath(file.toString()), fields, NULL_TEXT, MAX_LINE_BYTES));
    Files.delete(file);
  }

  private static void downloadGroups(Dataset<Row> groups, Path file) throws IOException {
    Column[] texts =
        Arrays.stream(groups.schema().fields())
            .map(GroupImport::formatField)
            .toArray(Column[]::new);
    JavaRDD<byte[]> parts =
        groups
            .select(concat_ws(",", texts))
            .as(Encoders.STRING())
            .javaRDD()
            .mapPartitions(GroupImport::joinLines);
    try (OutputStream output = Files.newOutputStream(file)) {
      for (int start = 0; start < parts.getNumPartitions(); start += COLLECTED_PARTITION_COUNT) {
        int end = Math.min(start + COLLECTED_PARTITION_COUNT, parts.getNumPartitions());
        for (List<byte[]> part : parts.collectPartitions(IntStream.range(start, end).toArray())) {
          output.write(part.getFirst());
        }
      }
    }
  }

  private static Column formatField(StructField field) {
    Column value = col(field.name());
    return coalesce(
        field.dataType().equals(StringType) ? hex(value) : value.cast(StringType), lit(NULL_TEXT));
  }

  private static Iterator<byte[]> joinLines(Iterator<String> lines) {
    StringBuilder text = new StringBuilder();
    lines.forEachRemaining(line -> text.append(line).append('\n'));
    return List.of(text.toString().getBytes(US_ASCII)).iterator();
  }
}
