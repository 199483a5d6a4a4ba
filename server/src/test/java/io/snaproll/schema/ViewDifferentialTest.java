package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.tool.verify.ViewSql;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares random views with DuckDB. Over the rows that {@link Projection#evaluate} accepts, DuckDB
 * must raise no error and give the same types, groups and sums. For a longer run, set the system
 * properties {@code differential.seed} and {@code differential.views}.
 */
class ViewDifferentialTest {
  private static final long SEED = Long.getLong("differential.seed", 1);
  private static final int VIEW_COUNT = Integer.getInteger("differential.views", 250);
  private static final int ROW_COUNT = 200;
  private static final long MIN_MICROS =
      ValueText.parse(ColumnType.TIMESTAMPTZ, "0001-01-01T00:00:00Z");
  private static final long MAX_MICROS =
      ValueText.parse(ColumnType.TIMESTAMPTZ, "9999-12-31T23:59:59.999999Z");

  private final Random random = new Random(SEED);

  /** Has the rules of every zone, so that a view can be added to it without new ones. */
  private static final Schema BASE =
      SchemaDefinition.capture(
              RandomSql.TABLE
                  + RandomSql.ZONES.stream()
                      .map(zone -> ", ts AT TIME ZONE '" + zone + "'")
                      .collect(
                          joining(
                              "",
                              "CREATE MATERIALIZED VIEW zones AS SELECT COALESCE(ts AT TIME ZONE"
                                  + " zone",
                              ") x, COUNT(*) n FROM t GROUP BY 1")))
          .compile();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void randomViewsEqualDuckDb(boolean isPortable) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("autoload_known_extensions", "false");
    settings.setProperty("threads", "1");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", settings);
        Statement duckDb = connection.createStatement()) {
      duckDb.execute(View.DUCKDB_SETTINGS_SQL);
      RowBatch rows = createRows(duckDb);
      for (String statement : isPortable ? List.<String>of() : ViewSql.listSetupStatements(BASE)) {
        duckDb.execute(statement);
      }
      RandomSql generator = new RandomSql(random, isPortable);
      long acceptedRowCount = 0;
      for (int i = 0; i < VIEW_COUNT; i++) {
        String select = generator.createSelect();
        try {
          acceptedRowCount += compareView(duckDb, select, rows);
        } catch (SchemaException e) {
          assertThat(e)
              .as("seed %d: %s", SEED, select)
              .hasMessageFindingMatch("exceeds precision|fraction digits");
        } catch (SQLException e) {
          throw new AssertionError("seed " + SEED + ": " + select, e);
        }
      }
      assertThat((double) acceptedRowCount / VIEW_COUNT / ROW_COUNT).isBetween(0.6, 0.99);
    }
  }

  /** Only new DDL is refused for PostgreSQL's floats. Stored DDL still evaluates such a view. */
  private static SchemaDefinition defineView(String select) {
    String ddl = "CREATE MATERIALIZED VIEW v AS " + select;
    try {
      return SchemaDefinition.capture(BASE, ddl);
    } catch (SchemaException e) {
      if (!String.valueOf(e.getMessage()).contains("floating-point")) {
        throw e;
      }
      return new SchemaDefinition(
          ddl, Map.of(), SchemaDefinition.RELEASE_4_DDL_VERSION, null, Map.of());
    }
  }

  /** Returns the number of rows that did not overflow. */
  private static int compareView(Statement duckDb, String select, RowBatch rows)
      throws SQLException {
    View view = defineView(select).compileChange(BASE).views().getLast();
    Contribution contribution = new Contribution(view.output());
    Map<List<String>, BigInteger[]> groups = new HashMap<>();
    List<Integer> acceptedIds = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
      try {
        if (view.output().evaluate(rows, rowIndex, contribution)) {
          addContribution(groups, view, contribution);
        }
        acceptedIds.add(rowIndex);
      } catch (ArithmeticException e) {
        assertThat(e).hasMessageContaining("overflows");
      }
    }
    duckDb.execute(
        "CREATE OR REPLACE TABLE t AS FROM all_rows WHERE list_contains(" + acceptedIds + ", id)");
    List<List<String>> actual =
        groups.entrySet().stream()
            .map(group -> formatGroup(view, group.getKey(), group.getValue()))
            .toList();
    assertThat(actual)
        .as("seed %d: %s", SEED, select)
        .containsExactlyInAnyOrderElementsOf(recompute(duckDb, view));
    return acceptedIds.size();
  }

  private static void addContribution(
      Map<List<String>, BigInteger[]> groups, View view, Contribution contribution) {
    List<String> key = new ArrayList<>();
    for (int i = 0; i < view.dimensions().size(); i++) {
      ColumnType type = view.dimensions().get(i).type();
      if (contribution.isNull(i)) {
        assertThat(view.dimensions().get(i).nullable()).isTrue();
        key.add(null);
      } else if (type.isVarchar()) {
        key.add(new String(contribution.getBytes(i), UTF_8));
      } else {
        key.add(BigDecimal.valueOf(contribution.getLong(i), type.scale()).toPlainString());
      }
    }
    BigInteger[] sums =
        Arrays.stream(contribution.accumulators())
            .mapToObj(BigInteger::valueOf)
            .toArray(BigInteger[]::new);
    BigInteger[] previous = groups.put(key, sums);
    for (int i = 0; previous != null && i < sums.length; i++) {
      sums[i] = sums[i].add(previous[i]);
    }
  }

  private static List<String> formatGroup(View view, List<String> key, BigInteger[] sums) {
    List<String> row = new ArrayList<>(key);
    for (Measure measure : view.measures()) {
      boolean isNull =
          measure.nonNullCountIndex() >= 0 && sums[measure.nonNullCountIndex()].signum() == 0;
      BigDecimal sum = new BigDecimal(sums[measure.accumulatorIndex()], measure.type().scale());
      row.add(isNull ? null : sum.toPlainString());
    }
    return row;
  }

  private static List<List<String>> recompute(Statement duckDb, View view) throws SQLException {
    StringJoiner outputs = new StringJoiner(", ");
    try (ResultSet types = duckDb.executeQuery("DESCRIBE " + ViewSql.formatSelect(view))) {
      for (Column dimension : view.dimensions()) {
        types.next();
        if (view.declaration().isPortable()) {
          assertThat(dimension.type().toString())
              .as("seed %d: type of %s in %s", SEED, dimension.name(), view.selectSql())
              .isEqualTo(types.getString(2).replace(" WITH TIME ZONE", "TZ"));
        }
        outputs.add(
            switch (dimension.type().kind()) {
              case BOOLEAN -> dimension.name() + "::INTEGER";
              case DATE -> dimension.name() + " - DATE '1970-01-01'";
              case TIMESTAMP, TIMESTAMPTZ -> "epoch_us(" + dimension.name() + ")";
              default -> dimension.name();
            });
      }
    }
    view.measures().forEach(measure -> outputs.add(measure.name()));
    List<List<String>> rows = new ArrayList<>();
    try (ResultSet result =
        duckDb.executeQuery("SELECT " + outputs + " FROM (" + ViewSql.formatSelect(view) + ")")) {
      while (result.next()) {
        List<String> row = new ArrayList<>();
        for (int i = 1; i <= view.dimensions().size() + view.measures().size(); i++) {
          row.add(
              result.getObject(i) instanceof BigDecimal decimal
                  ? decimal.toPlainString()
                  : result.getString(i));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private RowBatch createRows(Statement duckDb) throws SQLException {
    Table table = SchemaDefinition.capture(RandomSql.TABLE).compile().tables().getFirst();
    RowBatch rows = new RowBatch(table);
    StringJoiner tuples = new StringJoiner(", ");
    while (rows.rowCount() < ROW_COUNT) {
      int rowIndex = rows.addRow();
      StringJoiner tuple = new StringJoiner(", ", "(", ")");
      for (int i = 0; i < table.columns().size(); i++) {
        Column column = table.columns().get(i);
        if (column.nullable() && random.nextInt(6) == 0) {
          tuple.add("NULL");
        } else if (column.type().isVarchar()) {
          List<String> values = column.name().equals("zone") ? RandomSql.ZONES : RandomSql.STRINGS;
          String value = values.get(random.nextInt(values.size()));
          rows.setBytes(i, rowIndex, value.getBytes(UTF_8));
          tuple.add("'" + value.replace("'", "''") + "'");
        } else {
          long value = column.nullable() ? createValue(column.type()) : rowIndex;
          rows.setLong(i, rowIndex, value);
          tuple.add("'" + ValueText.format(column.type(), value) + "'");
        }
      }
      tuples.add(tuple.toString());
    }
    duckDb.execute("CREATE TABLE all_rows (" + RandomSql.COLUMNS + ")");
    duckDb.execute("INSERT INTO all_rows VALUES " + tuples);
    return rows;
  }

  private long createValue(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> random.nextInt(2);
      case DATE -> Math.floorDiv(createMicros(), TimeText.MICROS_PER_DAY);
      case TIMESTAMPTZ -> createMicros();
      default ->
          switch (random.nextInt(12)) {
            case 0 -> type.minValue() + random.nextInt(2);
            case 1 -> type.maxValue() - random.nextInt(2);
            case 2, 3, 4 -> (random.nextLong() >> random.nextInt(64)) % type.maxValue();
            default -> random.nextInt(-2, 3) * Math.powExact(10L, type.scale());
          };
    };
  }

  /** Returns a limit of the range, a random time, or a time at or near a zone transition. */
  private long createMicros() {
    long anyMicros = random.nextLong(MIN_MICROS, MAX_MICROS - 366 * TimeText.MICROS_PER_DAY);
    long second =
        random.nextBoolean()
            ? anyMicros / 1_000_000
            : random.nextLong(-3_000_000_000L, 2_000_000_000L);
    ZoneOffsetTransition transition =
        ZoneId.of(RandomSql.ZONES.get(random.nextInt(RandomSql.ZONES.size())))
            .getRules()
            .nextTransition(Instant.ofEpochSecond(second));
    if (transition == null) {
      long[] choices = {MIN_MICROS, MAX_MICROS, -1, anyMicros, anyMicros};
      return choices[random.nextInt(choices.length)];
    }
    return (transition.toEpochSecond() + 1_800L * random.nextInt(-1, 2)) * 1_000_000
        - random.nextInt(2);
  }
}
