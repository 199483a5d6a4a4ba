package io.snaproll.query.execute;

import static io.snaproll.change.Changes.NULL_TIME;

import io.snaproll.change.DimensionValue;
import io.snaproll.query.plan.Query;
import io.snaproll.schema.Measure;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Reads the values of a result by the index of a row in its order. Immutable. */
public final class ResultRows {
  /** Stands for a value that is NULL, text, this number itself or beyond 64 bits. */
  public static final long NO_LONG = Sums.NO_LONG;

  private final Rows rows;
  private final int[] order;
  private final int[] keyPositions;

  public ResultRows(Query query, Rows rows, int[] order) {
    this.rows = rows;
    this.order = order;
    keyPositions = query.shape().keyPositions();
  }

  public int rowCount() {
    return order.length;
  }

  /** Returns the value of a dimension that is in {@code group_by}. */
  public DimensionValue getDimension(int row, int dimensionIndex) {
    int keyPosition = keyPositions[dimensionIndex];
    if (keyPosition >= 0) {
      return rows.getKeyValue(rows.getKeyIndex(order[row]), keyPosition);
    }
    long time = rows.getTime(order[row]);
    return time == NULL_TIME ? DimensionValue.NULL : DimensionValue.ofNumber(time);
  }

  /** Returns the time dimension, which is in {@code group_by}, or {@link #NO_LONG}. */
  public long getTime(int row) {
    long time = rows.getTime(order[row]);
    return time == NULL_TIME ? NO_LONG : time;
  }

  /** Returns the unscaled value of one of the result's measures, or {@link #NO_LONG}. */
  public long getUnscaledValue(int row, Measure measure) {
    int firstIndex = rows.getSumIndex(order[row], 0);
    return rows.sums().isNull(measure, firstIndex)
        ? NO_LONG
        : rows.sums().computeLong(measure, firstIndex);
  }

  /** Returns the value of one of the result's measures; a time is a number, as in its type. */
  public @Nullable BigDecimal getDecimal(int row, Measure measure) {
    long unscaled = getUnscaledValue(row, measure);
    if (unscaled != NO_LONG) {
      return BigDecimal.valueOf(unscaled, measure.type().scale());
    }
    int firstIndex = rows.getSumIndex(order[row], 0);
    return rows.sums().isNull(measure, firstIndex)
        ? null
        : rows.sums().computeDecimal(measure, firstIndex);
  }
}
