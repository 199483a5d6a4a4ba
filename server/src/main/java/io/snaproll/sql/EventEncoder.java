package io.snaproll.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.change.DimensionValue;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.EncodedValue;
import io.snaproll.sql.value.Floats;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import io.snaproll.sql.value.Values;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Writes the rows of one statement as the JSON lines of an event request, so that they pass the
 * same parser and checks as those of HTTP. It reads text as PostgreSQL does, but never rounds: the
 * parser refuses a number that its column cannot hold. One thread uses it.
 */
public final class EventEncoder {
  /** The output doubles, and is copied at the end. */
  private static final int BYTES_PER_OUTPUT_BYTE = 3;

  private static final Pattern EXPONENT = Pattern.compile("[\\d.][eE][+-]?\\d");

  private final EventTarget target;
  private final SessionZone zone;
  private final WorkLimits limits;
  private final StringBuilder line = new StringBuilder();
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private int rowCount;

  EventEncoder(EventTarget target, SessionZone zone, WorkLimits limits) {
    this.target = target;
    this.zone = zone;
    this.limits = limits;
  }

  public int getColumnCount() {
    return target.columns().size();
  }

  public String getColumnName(int column) {
    return target.columns().get(column).name();
  }

  public SqlType getType(int column) {
    return target.getType(column);
  }

  /** Returns the number of complete rows. */
  public int getRowCount() {
    return rowCount;
  }

  /** Sets a column of the current row from text of no type. */
  public void addText(int column, @Nullable String text) {
    addValue(column, SqlType.TEXT, text == null ? null : Values.ofText(text));
  }

  /** Sets a column of the current row. A String is PostgreSQL's text of a {@code type}. */
  public void addValue(int column, SqlType type, @Nullable Object value) {
    line.append(",\"").append(getColumnName(column)).append("\":");
    try {
      appendValue(getType(column), type, value);
    } catch (SqlException e) {
      throw e.state()
          .createError(
              "row %d: column %s: %s".formatted(rowCount + 1, getColumnName(column), e.detail()));
    }
  }

  public void endRow() {
    byte[] bytes = ("{\"_table\":\"" + target.table().name() + '"' + line + "}\n").getBytes(UTF_8);
    line.setLength(0);
    limits.checkActivePeriodically();
    limits.reserve((long) BYTES_PER_OUTPUT_BYTE * bytes.length);
    output.writeBytes(bytes);
    PendingWrites.checkRowCount(++rowCount);
  }

  void addRows(List<ResultColumn> columns, RowSet rows) {
    for (int row = 0; row < rows.rowCount(); row++) {
      for (int column = 0; column < columns.size(); column++) {
        ResultColumn source = columns.get(column);
        Object value = rows.getValue(row, column);
        if (source.field().typeOid() == ParameterType.CHAR.oid() && value instanceof String text) {
          value = Values.trimPadding(Values.ofText(text));
        }
        addValue(column, source.type(), value);
      }
      endRow();
    }
  }

  PendingWrites.Events finishEvents() {
    return new PendingWrites.Events(target.table(), output.toByteArray(), rowCount);
  }

  private void appendValue(SqlType columnType, SqlType type, @Nullable Object value) {
    switch (value) {
      case null -> line.append("null");
      case String text
          when type == SqlType.ENCODED || type == SqlType.DOUBLE || type == SqlType.INTERVAL ->
          appendValue(columnType, SqlType.TEXT, Values.ofText(text));
      case String text -> appendValue(columnType, type, Values.parse(type, text, zone));
      case Long key when type == SqlType.DOUBLE ->
          appendValue(columnType, type, Floats.format(key));
      case EncodedValue _ ->
          throw SqlState.INVALID_PARAMETER_VALUE.createError(
              "the value is outside the range of type " + type);
      case Object _ when columnType == SqlType.TEXT ->
          appendString(Values.format(type, value, zone));
      case DimensionValue text -> {
        String spelling = new String(text.text(), UTF_8);
        // The shortest text of a large float has other digits than its value.
        if (columnType.isInteger() && EXPONENT.matcher(spelling).find()) {
          throw SqlState.INVALID_TEXT_REPRESENTATION.createError(
              "%s has an exponent, and may not be exact; cast it to %s"
                  .formatted(ValueText.quote(spelling), columnType));
        }
        SqlType widest =
            columnType.isInteger()
                ? SqlType.NUMERIC
                : columnType == SqlType.DATE ? SqlType.TIMESTAMP : columnType;
        appendValue(columnType, widest, Values.parse(widest, spelling, zone));
      }
      case Object _ when !type.isComparableWith(columnType) ->
          throw SqlState.DATATYPE_MISMATCH.createError(
              "expected a value of type %s, not %s".formatted(columnType, type));
      case Long time when type.isTemporal() -> appendTime(columnType, type, time);
      default -> line.append(Values.format(type, value));
    }
  }

  private void appendTime(SqlType columnType, SqlType type, long time) {
    long converted = Times.convert(time, type, columnType, zone);
    if (columnType == SqlType.DATE && Times.convert(converted, columnType, type, zone) != time) {
      throw SqlState.INVALID_DATETIME_FORMAT.createError(
          "a date cannot hold the time of day of " + Values.format(type, time, zone));
    }
    appendString(ValueText.format(columnType.toColumnType(), converted));
  }

  private void appendString(String text) {
    JsonStringEncoder.getInstance().quoteAsString(text, line.append('"'));
    line.append('"');
  }
}
