package io.snaproll.acceptance.tpch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.io.Resources;
import io.snaproll.acceptance.tpch.TpchRows.Table;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import tools.jackson.databind.json.JsonMapper;

/** The live rows of the TPC-H tables, and the views over them in DuckDB. One thread uses it. */
final class TpchDatabase implements AutoCloseable {
  /** DuckDB's averages and quotients are floating point. A view rounds them to these scales. */
  private static final Map<String, Integer> QUOTIENT_SCALES =
      Map.of(
          "avg_qty",
          8,
          "avg_price",
          8,
          "avg_disc",
          8,
          "mkt_share",
          10,
          "promo_revenue",
          12,
          "avg_yearly",
          8);

  private static final MathContext DOUBLE_DIGITS = new MathContext(14);

  private final Random random;
  private final TpchRows rows;
  private final Path csvFile;
  private final Connection connection;
  private final Map<Table, Map<Integer, List<Object>>> liveRows = new EnumMap<>(Table.class);
  private long version;

  TpchDatabase(Random random, int scale, Path directory) throws SQLException, IOException {
    this.random = random;
    rows = new TpchRows(random, scale);
    csvFile = directory.resolve("table.csv");
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("autoload_known_extensions", "false");
    settings.setProperty("threads", "2");
    connection = DriverManager.getConnection("jdbc:duckdb:", settings);
    executeSql(
        readSchema()
            .replaceAll("(?s),\\s+version BIGINT.*?;", ");")
            .replace("MATERIALIZED VIEW", "VIEW"));
  }

  static String readSchema() throws IOException {
    return Resources.toString(Resources.getResource("tpch/tables.sql"), UTF_8)
        + Resources.toString(Resources.getResource("tpch/views.sql"), UTF_8);
  }

  /**
   * Changes each table, and returns the events in random order. The first call inserts most keys.
   * Each later one inserts, updates and deletes a tenth as many, and at least one row each.
   */
  List<String> drawEvents() throws SQLException, IOException {
    version++;
    List<String> events = new ArrayList<>();
    for (Table table : Table.values()) {
      Map<Integer, List<Object>> live = liveRows.computeIfAbsent(table, _ -> new HashMap<>());
      List<Integer> present = new ArrayList<>();
      List<Integer> absent = new ArrayList<>();
      for (int index = 0; index < rows.countKeys(table); index++) {
        (live.containsKey(index) ? present : absent).add(index);
      }
      Collections.shuffle(present, random);
      Collections.shuffle(absent, random);
      int changeCount = Math.ceilDiv(present.size(), 10);
      List<Integer> written = new ArrayList<>(present.subList(0, changeCount));
      written.addAll(absent.subList(0, live.isEmpty() ? absent.size() * 4 / 5 : changeCount));
      List<String> names = listColumnNames(getName(table));
      for (int index : written) {
        live.put(index, rows.drawRow(table, index));
        events.add(formatEvent(table, names, live.get(index), false));
      }
      for (int index : present.subList(changeCount, 2 * changeCount)) {
        events.add(formatEvent(table, names, live.remove(index), true));
      }
      Files.write(csvFile, live.values().stream().map(Joiner.on(',')::join).toList());
      executeSql(
          "TRUNCATE %1$s; COPY %1$s FROM '%2$s' (HEADER false)".formatted(getName(table), csvFile));
    }
    Collections.shuffle(events, random);
    return events;
  }

  List<String> listColumnNames(String relationName) throws SQLException {
    List<String> names = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("DESCRIBE " + relationName)) {
      while (result.next()) {
        names.add(result.getString(1));
      }
    }
    return names;
  }

  /** Returns the rows of a view, with the numbers of {@link #formatNumber}. */
  List<List<String>> queryRows(String viewName) throws SQLException {
    List<List<String>> result = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet cursor = statement.executeQuery("FROM " + viewName)) {
      while (cursor.next()) {
        List<String> row = new ArrayList<>();
        while (row.size() < cursor.getMetaData().getColumnCount()) {
          int column = row.size() + 1;
          row.add(
              formatValue(cursor.getMetaData().getColumnLabel(column), cursor.getObject(column)));
        }
        result.add(row);
      }
    }
    return result;
  }

  /** Drops trailing zeros, and the digits of a quotient that floating point lacks. */
  static String formatNumber(String columnName, BigDecimal number) {
    Integer scale = QUOTIENT_SCALES.get(columnName);
    return (scale == null
            ? number
            : number.setScale(scale, RoundingMode.HALF_UP).round(DOUBLE_DIGITS))
        .stripTrailingZeros()
        .toPlainString();
  }

  private static String formatValue(String columnName, Object value) {
    return value instanceof Number
        ? formatNumber(columnName, new BigDecimal(value.toString()))
        : String.valueOf(value);
  }

  private String formatEvent(Table table, List<String> names, List<Object> row, boolean isDelete) {
    Map<String, Object> fields = new LinkedHashMap<>(Map.of("_table", getName(table)));
    for (int i = 0; i < row.size(); i++) {
      fields.put(names.get(i), row.get(i));
    }
    fields.put("version", version);
    fields.put("_deleted", isDelete);
    return JsonMapper.shared().writeValueAsString(fields) + "\n";
  }

  private static String getName(Table table) {
    return Ascii.toLowerCase(table.name());
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
