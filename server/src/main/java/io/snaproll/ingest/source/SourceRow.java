package io.snaproll.ingest.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.TextType;
import io.snaproll.schema.ValueText;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * A reusable row in the types of the lake's table, and the only conversion of a database's values.
 * A value that would change, by rounding or otherwise, throws {@link SourceStoppedException}.
 * Constraints are checked later, on the rows that a commit contains. One thread owns a row.
 *
 * <p>Indexes are those of the lake's columns; see {@link TableMapping#mapColumns}. A VARCHAR column
 * takes only {@link #setText}, {@link #setInteger} and {@link #setDecimal}.
 */
public final class SourceRow {
  private static final long MIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long END_DAY = LocalDate.of(10_000, 1, 1).toEpochDay();
  private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
  private static final int DATE_LENGTH = "2027-01-05".length();

  private final TableMapping mapping;
  private final RowBatch values;
  private final ColumnType[] types;
  private final boolean[] omitted;
  private char[] characters = new char[ValueText.MAX_LENGTH];

  /** Creates a row that is all NULL. */
  public SourceRow(TableMapping mapping) {
    this.mapping = mapping;
    values = new RowBatch(mapping.table(), 1);
    values.addRow();
    types = mapping.table().columns().stream().map(c -> c.type()).toArray(ColumnType[]::new);
    omitted = new boolean[types.length];
  }

  public TableMapping getMapping() {
    return mapping;
  }

  /** Returns the values as row 0 of a batch, in which an omitted one is NULL. */
  public RowBatch getValues() {
    return values;
  }

  public boolean isOmitted(int columnIndex) {
    return omitted[columnIndex];
  }

  /** Makes the row all NULL. It is needed only if the next row does not set the same columns. */
  public void clear() {
    values.clear();
    values.addRow();
    Arrays.fill(omitted, false);
  }

  public void setNull(int columnIndex) {
    values.setNull(columnIndex, 0);
    omitted[columnIndex] = false;
  }

  /** Marks a value that the log does not contain. */
  public void setOmitted(int columnIndex) {
    values.setNull(columnIndex, 0);
    omitted[columnIndex] = true;
  }

  /** Sets a number, or a BOOLEAN from 0 or 1. */
  public void setInteger(int columnIndex, long value) {
    ColumnType type = types[columnIndex];
    if (type.isInteger() && type.canHold(value)) {
      setLong(columnIndex, value);
    } else {
      setText(columnIndex, Long.toString(value));
    }
  }

  public void setDecimal(int columnIndex, BigDecimal value) {
    setText(columnIndex, value.toPlainString());
  }

  public void setDate(int columnIndex, long epochDay) {
    if (types[columnIndex].kind() != ColumnType.Kind.DATE
        || epochDay < MIN_DAY
        || epochDay >= END_DAY) {
      throw createError(columnIndex, "day " + epochDay, "expected a DATE from year 1 to 9999");
    }
    setLong(columnIndex, epochDay);
  }

  public void setTimestamp(int columnIndex, long epochMicros) {
    if (types[columnIndex].kind() != ColumnType.Kind.TIMESTAMPTZ
        || epochMicros < MIN_DAY * MICROS_PER_DAY
        || epochMicros >= END_DAY * MICROS_PER_DAY) {
      throw createError(
          columnIndex, epochMicros + " microseconds", "expected a TIMESTAMPTZ from year 1 to 9999");
    }
    setLong(columnIndex, epochMicros);
  }

  public void setText(int columnIndex, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    setText(columnIndex, bytes, 0, bytes.length);
  }

  /**
   * Sets a value of any type from UTF-8 text: a number, {@code t}, {@code f}, 1 or 0, an ISO date,
   * or an ISO timestamp, which is in UTC unless it has an offset. The bytes are copied.
   */
  public void setText(int columnIndex, byte[] text, int offset, int length) {
    try {
      if (types[columnIndex].isVarchar()) {
        setVarchar(columnIndex, Arrays.copyOfRange(text, offset, offset + length));
      } else {
        setLong(columnIndex, parseValue(types[columnIndex], text, offset, length));
      }
    } catch (IllegalArgumentException e) {
      throw createError(
          columnIndex,
          ValueText.quote(new String(text, offset, length, UTF_8)),
          String.valueOf(e.getMessage()));
    }
  }

  private void setVarchar(int columnIndex, byte[] text) {
    if (!Utf8.isWellFormed(text)) {
      throw new IllegalArgumentException("expected UTF-8");
    }
    values.setBytes(
        columnIndex, 0, mapping.table().isPadded(columnIndex) ? TextType.trimPadding(text) : text);
    omitted[columnIndex] = false;
  }

  private long parseValue(ColumnType type, byte[] text, int offset, int length) {
    if (type.kind() == ColumnType.Kind.BOOLEAN && length == 1) {
      return switch (text[offset]) {
        case 't', '1' -> 1;
        case 'f', '0' -> 0;
        default -> throw new IllegalArgumentException("expected 0 or 1");
      };
    }
    if (characters.length < length) {
      characters = new char[length];
    }
    boolean hasOffset = false;
    for (int i = 0; i < length; i++) {
      char character = (char) (text[offset + i] & 0xFF);
      characters[i] = character;
      hasOffset |= i >= DATE_LENGTH && (character == '+' || character == '-');
    }
    boolean isLocal = type.kind() == ColumnType.Kind.TIMESTAMPTZ && !hasOffset;
    return ValueText.parse(isLocal ? ColumnType.TIMESTAMP : type, characters, 0, length);
  }

  private void setLong(int columnIndex, long value) {
    values.setLong(columnIndex, 0, value);
    omitted[columnIndex] = false;
  }

  private SourceStoppedException createError(int columnIndex, String value, String reason) {
    return new SourceStoppedException(
        "%s has %s=%s, which the %s of table %s cannot hold: %s; correct the row in the database"
            .formatted(
                mapping,
                mapping.table().columns().get(columnIndex).name(),
                value,
                types[columnIndex],
                mapping.table(),
                reason));
  }
}
