package io.snaproll.acceptance.join;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.ISO_LOCAL_DATE_TIME;

import com.google.common.base.CharMatcher;
import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** Gives the rows of the HTTP API and of JDBC one text, in ascending order. */
final class RowTexts {
  private static final Pattern INSTANT = Pattern.compile("\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z");
  private static final int MAX_TEXT_LENGTH = 100;

  private RowTexts() {}

  static List<String> formatRows(JsonNode rows) {
    return rows.valueStream()
        .map(row -> row.valueStream().map(RowTexts::formatValue).toList().toString().intern())
        .sorted()
        .toList();
  }

  static List<String> formatRows(ResultSet result) throws SQLException {
    List<String> typeNames = new ArrayList<>();
    while (typeNames.size() < result.getMetaData().getColumnCount()) {
      typeNames.add(result.getMetaData().getColumnTypeName(typeNames.size() + 1));
    }
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      List<String> values = new ArrayList<>();
      for (String typeName : typeNames) {
        values.add(formatValue(result, values.size() + 1, typeName));
      }
      rows.add(values.toString());
    }
    rows.sort(null);
    return rows;
  }

  private static String formatValue(JsonNode value) {
    if (value.isNumber()) {
      return formatNumber(value.decimalValue());
    }
    if (!value.isString()) {
      return value.toString();
    }
    String text = value.asString();
    return formatText(INSTANT.matcher(text).matches() ? Instant.parse(text).toString() : text);
  }

  private static String formatValue(ResultSet result, int column, String typeName)
      throws SQLException {
    String text = result.getString(column);
    if (text == null) {
      return "null";
    }
    return switch (typeName) {
      case "bool" -> Boolean.toString(result.getBoolean(column));
      case "int2", "int4", "int8", "numeric" -> formatNumber(new BigDecimal(text));
      case "timestamptz" ->
          formatText(result.getObject(column, OffsetDateTime.class).toInstant().toString());
      case "timestamp" ->
          formatText(result.getObject(column, LocalDateTime.class).format(ISO_LOCAL_DATE_TIME));
      case "bpchar" -> formatText(CharMatcher.is(' ').trimTrailingFrom(text));
      default -> formatText(text);
    };
  }

  private static String formatNumber(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }

  private static String formatText(String text) {
    return text.length() > MAX_TEXT_LENGTH
        ? "sha256:" + Hashing.sha256().hashString(text, UTF_8)
        : "'" + text + "'";
  }
}
