package io.snaproll.sql.execute;

import com.google.common.math.LongMath;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.SqlType;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column. Text and intervals are <em>boxed</em>, and so are NUMERICs unless all
 * have one scale and fit a long. Any other value is a long, with {@link #NULL} for NULL. Immutable
 * once it is created.
 */
public final class Vector {
  public static final long NULL = Long.MIN_VALUE;

  private static final long[] NO_LONGS = {};
  private static final @Nullable Object[] NO_OBJECTS = {};
  private static final int MAX_LONG_DIGIT_COUNT = 18;

  /** Stands for a column that nothing reads, of any number of rows. */
  public static final Vector UNREAD = ofLongs(SqlType.UNKNOWN, NO_LONGS, 0);

  final SqlType type;
  final long[] longs;
  final @Nullable Object[] objects;
  final int scale;
  final boolean isBoxed;

  private Vector(
      SqlType type, long[] longs, @Nullable Object[] objects, int scale, boolean isBoxed) {
    this.type = type;
    this.longs = longs;
    this.objects = objects;
    this.scale = scale;
    this.isBoxed = isBoxed;
  }

  public static Vector ofLongs(SqlType type, long[] longs, int scale) {
    return new Vector(type, longs, NO_OBJECTS, scale, false);
  }

  static Vector ofLongs(SqlType type, long[] longs) {
    return ofLongs(type, longs, 0);
  }

  /** Takes values in the form of {@link SqlType}, and unboxes them if it can. */
  public static Vector ofValues(SqlType type, @Nullable Object[] values, Execution execution) {
    int scale = type == SqlType.NUMERIC ? findCommonScale(values) : 0;
    if (type == SqlType.TEXT || type == SqlType.INTERVAL || scale < 0) {
      return new Vector(type, NO_LONGS, values, 0, true);
    }
    long[] longs = execution.allocateLongs(values.length);
    for (int row = 0; row < longs.length; row++) {
      longs[row] = unbox(values[row]);
    }
    return ofLongs(type, longs, scale);
  }

  /** Returns the rows of all {@code parts}, which have one type, in order. */
  static Vector concatenate(List<Vector> parts, Execution execution) {
    Vector first = parts.getFirst();
    if (parts.size() == 1 || first.equals(UNREAD)) {
      return first;
    }
    long size = 0;
    int scale = -1;
    boolean isBoxed = false;
    for (Vector part : parts) {
      size += part.size();
      if (!part.isBoxed && part.scale != scale && part.hasValue()) {
        isBoxed |= scale >= 0;
        scale = part.scale;
      }
      isBoxed |= part.isBoxed;
    }
    int rowCount = Batch.checkRowCount(size);
    Vector result =
        isBoxed
            ? new Vector(first.type, NO_LONGS, execution.allocateObjects(rowCount), 0, true)
            : ofLongs(first.type, execution.allocateLongs(rowCount), Math.max(0, scale));
    int offset = 0;
    for (Vector part : parts) {
      if (isBoxed) {
        System.arraycopy(part.box(execution), 0, result.objects, offset, part.size());
      } else {
        System.arraycopy(part.longs, 0, result.longs, offset, part.size());
      }
      offset += part.size();
    }
    return result;
  }

  private static long unbox(@Nullable Object value) {
    return switch (value) {
      case null -> NULL;
      case Boolean flag -> flag ? 1 : 0;
      case BigDecimal number -> number.movePointRight(number.scale()).longValue();
      default -> checkNotNull((Long) value);
    };
  }

  /** The lowest BIGINT is left to the engine. */
  public static long checkNotNull(long value) {
    if (value == NULL) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError("only the engine holds " + value);
    }
    return value;
  }

  int size() {
    return isBoxed ? objects.length : longs.length;
  }

  boolean isNull(int row) {
    return isBoxed ? objects[row] == null : longs[row] == NULL;
  }

  /** Returns a value in the form of {@link SqlType}. */
  @Nullable Object getValue(int row) {
    if (isBoxed) {
      return objects[row];
    }
    long value = longs[row];
    if (value == NULL) {
      return null;
    }
    return switch (type) {
      case BOOLEAN -> value != 0;
      case NUMERIC -> BigDecimal.valueOf(value, scale);
      default -> value;
    };
  }

  private @Nullable Object[] box(Execution execution) {
    if (isBoxed) {
      return objects;
    }
    execution.reserve(longs.length, Execution.BOXED_BYTES);
    @Nullable Object[] values = new Object[longs.length];
    Arrays.setAll(values, this::getValue);
    return values;
  }

  /** Returns the values of {@code rows}, and NULL for a negative index. */
  Vector select(int[] rows, Execution execution) {
    if (equals(UNREAD)) {
      return this;
    }
    if (isBoxed) {
      @Nullable Object[] values = execution.allocateObjects(rows.length);
      for (int i = 0; i < rows.length; i++) {
        values[i] = rows[i] < 0 ? null : objects[rows[i]];
      }
      return new Vector(type, NO_LONGS, values, 0, true);
    }
    long[] values = execution.allocateLongs(rows.length);
    for (int i = 0; i < rows.length; i++) {
      values[i] = rows[i] < 0 ? NULL : longs[rows[i]];
    }
    return ofLongs(type, values, scale);
  }

  /** Returns {@code rowCount} copies of the first value. */
  Vector repeatFirst(int rowCount, Execution execution) {
    if (rowCount == size() && rowCount == 1) {
      return this;
    }
    if (isBoxed) {
      @Nullable Object[] values = execution.allocateObjects(rowCount);
      Arrays.fill(values, objects[0]);
      return new Vector(type, NO_LONGS, values, 0, true);
    }
    long[] values = execution.allocateLongs(rowCount);
    Arrays.fill(values, longs[0]);
    return ofLongs(type, values, scale);
  }

  /** Returns the longs at a scale that is not smaller, or null if they are boxed or do not fit. */
  long @Nullable [] tryRescale(int otherScale, Execution execution) {
    if (isBoxed || otherScale - scale > MAX_LONG_DIGIT_COUNT) {
      return null;
    }
    if (otherScale == scale) {
      return longs;
    }
    long factor = LongMath.pow(10, otherScale - scale);
    long bound = Long.MAX_VALUE / factor;
    long[] values = execution.allocateLongs(longs.length);
    for (int row = 0; row < values.length; row++) {
      long value = longs[row];
      if (value != NULL && Math.abs(value) > bound) {
        return null;
      }
      values[row] = value == NULL ? NULL : value * factor;
    }
    return values;
  }

  private boolean hasValue() {
    for (long value : longs) {
      if (value != NULL) {
        return true;
      }
    }
    return false;
  }

  /** Returns -1 if the numbers must stay boxed. */
  private static int findCommonScale(@Nullable Object[] values) {
    int scale = -1;
    for (Object value : values) {
      if (value instanceof BigDecimal number) {
        if ((scale >= 0 && number.scale() != scale) || number.precision() > MAX_LONG_DIGIT_COUNT) {
          return -1;
        }
        scale = number.scale();
      }
    }
    return Math.max(0, scale);
  }
}
