package io.snaproll.lake.datafile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** A lake with every column type, and random rows for it. */
public final class EventFixtures {
  public static final long CREATE_TIME_MILLIS = 1_000;
  private static final String DDL =
      """
      CREATE TABLE samples (
        id VARCHAR NOT NULL PRIMARY KEY, version BIGINT NOT NULL, flag BOOLEAN, tiny SMALLINT,
        medium INTEGER NOT NULL, large BIGINT, price DECIMAL(4,2), total DECIMAL(18,3), due DATE,
        moment TIMESTAMPTZ, note VARCHAR
      ) WITH (version_column = 'version');
      CREATE TABLE counters (
        id INTEGER NOT NULL, flag BOOLEAN NOT NULL, version TIMESTAMPTZ NOT NULL, amount BIGINT,
        PRIMARY KEY (id, flag)
      ) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW totals WITH (shard_column = 'id') AS
      SELECT id, COUNT(*) AS row_count FROM counters GROUP BY 1;
      """;
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final long MIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long MAX_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
  private static final List<String> TEXTS = List.of("", "EUR", "\0'\"", "é日本😀".repeat(9));

  private EventFixtures() {}

  /** Creates a lake with 2 shards of 2 replicas. */
  public static Lake createLake(ObjectStore store, long snapshotRetentionMillis)
      throws IOException {
    return createLake(store, snapshotRetentionMillis, 0);
  }

  public static Lake createLake(ObjectStore store, long snapshotRetentionMillis, long graceMillis)
      throws IOException {
    SchemaDefinition schema = SchemaDefinition.capture(DDL);
    return Lake.create(
        store,
        new LakeConfig(
            "test",
            CREATE_TIME_MILLIS,
            schema,
            2,
            2,
            2,
            snapshotRetentionMillis,
            graceMillis,
            "UTC",
            0));
  }

  /** Returns rows with deletes and extreme values, whose optional values are NULL at random. */
  public static RowBatch createRows(Table table, int rowCount, double nullFraction, Random random) {
    RowBatch batch = new RowBatch(table);
    for (int i = 0; i < rowCount; i++) {
      int rowIndex = batch.addRow();
      batch.setDeleted(rowIndex, random.nextDouble() < nullFraction / 2);
      for (int columnIndex = 0; columnIndex < table.columns().size(); columnIndex++) {
        ColumnType type = table.columns().get(columnIndex).type();
        if (!FileLayout.isRequired(table, columnIndex)
            && (batch.isDeleted(rowIndex) || random.nextDouble() < nullFraction)) {
          continue;
        }
        if (type.isVarchar()) {
          String text =
              columnIndex == 0 ? "k" + random.nextInt() : TEXTS.get(random.nextInt(TEXTS.size()));
          batch.setBytes(columnIndex, rowIndex, text.getBytes(UTF_8));
        } else {
          batch.setLong(columnIndex, rowIndex, createNumber(type, random));
        }
      }
    }
    return batch;
  }

  /** Returns one line for each row, ordered by table and then by event order. */
  public static List<String> formatRows(List<RowBatch> batches) {
    List<String> lines = new ArrayList<>();
    for (RowBatch batch :
        batches.stream().sorted(Comparator.comparingInt(rows -> rows.table().id())).toList()) {
      for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
        lines.add(formatRow(batch, rowIndex));
      }
    }
    return lines;
  }

  static String formatRow(RowBatch batch, int rowIndex) {
    StringBuilder line = new StringBuilder();
    for (int i = 0; i < batch.table().columns().size(); i++) {
      line.append(batch.isNull(i, rowIndex) ? "null:" : "");
      if (batch.table().columns().get(i).type().isVarchar()) {
        line.append(new String(batch.getBytes(i, rowIndex), UTF_8));
      } else {
        line.append(batch.getLong(i, rowIndex));
      }
      line.append('|');
    }
    return line.append(batch.isDeleted(rowIndex)).toString();
  }

  private static long createNumber(ColumnType type, Random random) {
    long decimalMax = Math.powExact(10L, type.precision()) - 1;
    return switch (type.kind()) {
      case BOOLEAN -> random.nextInt(2);
      case SMALLINT -> pickNumber(Short.MIN_VALUE, Short.MAX_VALUE, random);
      case INTEGER -> pickNumber(Integer.MIN_VALUE, Integer.MAX_VALUE, random);
      case DECIMAL -> pickNumber(-decimalMax, decimalMax, random);
      case DATE -> pickNumber(MIN_DAY, MAX_DAY, random);
      case TIMESTAMPTZ ->
          pickNumber(MIN_DAY * MICROS_PER_DAY, (MAX_DAY + 1) * MICROS_PER_DAY - 1, random);
      default -> pickNumber(Long.MIN_VALUE, Long.MAX_VALUE, random);
    };
  }

  private static long pickNumber(long min, long max, Random random) {
    return switch (random.nextInt(4)) {
      case 0 -> min;
      case 1 -> max;
      case 2 -> 0;
      default -> random.nextLong(min, max);
    };
  }
}
