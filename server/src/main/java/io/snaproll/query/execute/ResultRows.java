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
  public static final long NO_LONG = Long.MIN_VALUE;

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

  /** Returns the unscaled value of a measure, or {@link #NO_LONG}. */
  public long getUnscaledSum(int row, Measure measure) {
    int index = rows.getSumIndex(order[row], measure.accumulatorIndex());
    return isNull(row, measure) || rows.sums().getCarry(index) != 0
        ? NO_LONG
        : rows.sums().getValue(index);
  }

  public @Nullable BigDecimal getSum(int row, Measure measure) {
    long unscaled = getUnscaledSum(row, measure);
    if (unscaled != NO_LONG) {
      return BigDecimal.valueOf(unscaled, measure.type().scale());
    }
    int index = rows.getSumIndex(order[row], measure.accumulatorIndex());
    return isNull(row, measure)
        ? null
        : new BigDecimal(rows.sums().toBigInteger(index), measure.type().scale());
  }

  private boolean isNull(int row, Measure measure) {
    return measure.nonNullCountIndex() >= 0
        && rows.sums().getValue(rows.getSumIndex(order[row], measure.nonNullCountIndex())) == 0;
  }
}
