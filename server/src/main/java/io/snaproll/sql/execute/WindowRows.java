package io.snaproll.sql.execute;

import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.Numbers;
import io.snaproll.sql.value.SqlType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ordered rows of a {@link Window}. Both ends of a frame only advance from row to row, so each
 * call takes linear time, whatever the size of the frames. One thread uses it.
 */
final class WindowRows {
  /** For each row, the first row of a range and the row after its last. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Ranges(int[] starts, int[] ends) {}

  final Batch sorted;
  private final Window window;
  private final Execution execution;
  private final int rowCount;
  private final Ranges partitions;
  private final int[] order;
  private final List<long[]> ranks;
  private @Nullable Ranges peers;
  private @Nullable Ranges frames;

  WindowRows(Window window, Batch rows, Execution execution) {
    this.window = window;
    this.execution = execution;
    rowCount = rows.rowCount;
    List<long[]> partitionRanks = Operator.Sort.computeRanks(window.partition(), rows, execution);
    ranks = new ArrayList<>(partitionRanks);
    ranks.addAll(Operator.Sort.computeRanks(window.order(), rows, execution));
    order = Sorter.sortRows(ranks, rowCount, execution);
    sorted = rows.select(order, execution);
    partitions = findEqualRows(partitionRanks);
  }

  Vector evaluateCall(Window.Call call) {
    return switch (call.kind()) {
      case ROW_NUMBER, RANK, DENSE_RANK -> numberRows(call.kind());
      case LAG -> shiftValues(call);
      case FIRST_VALUE, LAST_VALUE -> selectEnds(call);
      case COUNT -> Vector.ofLongs(SqlType.BIGINT, countValues(evaluateArgument(call, 0)));
      case SUM -> sumValues(call.type(), evaluateArgument(call, 0));
      case MIN, MAX -> {
        Vector values = evaluateArgument(call, 0);
        SortKey key = new SortKey(0, call.kind() == Window.Kind.MAX, false);
        yield values.select(findLowestRows(key.computeRanks(values, execution)), execution);
      }
    };
  }

  private Vector evaluateArgument(Window.Call call, int index) {
    return call.arguments().get(index).evaluate(sorted, execution);
  }

  private Ranges findEqualRows(List<long[]> keys) {
    Ranges ranges = new Ranges(execution.allocateInts(rowCount), execution.allocateInts(rowCount));
    for (int row = 1; row < rowCount; row++) {
      boolean isEqual = Sorter.compareRows(keys, order[row - 1], order[row]) == 0;
      ranges.starts[row] = isEqual ? ranges.starts[row - 1] : row;
    }
    for (int row = rowCount - 1, end = rowCount; row >= 0; row--) {
      ranges.ends[row] = end;
      end = ranges.starts[row] == row ? row : end;
    }
    return ranges;
  }

  private Ranges getPeers() {
    if (peers == null) {
      peers = findEqualRows(ranks);
    }
    return peers;
  }

  /** A frame is empty unless it starts before it ends. */
  private Ranges getFrames() {
    if (frames == null) {
      Window.Frame frame = window.frame();
      frames = new Ranges(findBounds(frame.start(), false), findBounds(frame.end(), true));
    }
    return frames;
  }

  private int[] findBounds(Window.@Nullable Bound bound, boolean isEnd) {
    return switch (bound) {
      case null -> isEnd ? partitions.ends : partitions.starts;
      case Window.CurrentRow _ when window.frame().countsRows() -> moveRows(isEnd ? 1 : 0);
      case Window.CurrentRow _ -> isEnd ? getPeers().ends : getPeers().starts;
      case Window.RowOffset(Scalar count, boolean isPreceding) -> {
        if (!(execution.evaluateConstant(count) instanceof Long offset) || offset < 0) {
          throw createOffsetError();
        }
        yield moveRows((isPreceding ? -1L : 1L) * Math.min(offset, rowCount) + (isEnd ? 1 : 0));
      }
      case Window.ValueOffset offset -> searchValues(offset, isEnd);
    };
  }

  private int[] moveRows(long offset) {
    int[] bounds = execution.allocateInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      bounds[row] = Math.clamp(row + offset, partitions.starts[row], partitions.ends[row]);
    }
    return bounds;
  }

  private int[] searchValues(Window.ValueOffset offset, boolean isEnd) {
    // The keys, and then the moved keys.
    Vector values =
        Vector.concatenate(
            List.of(
                offset.key().evaluate(sorted, execution),
                offset.movedKey().evaluate(sorted, execution)),
            execution);
    long[] keys = window.order().getFirst().computeRanks(values, execution);
    int[] bounds = execution.allocateInts(rowCount);
    for (int row = 0, bound = 0; row < rowCount; row++) {
      long moved = keys[rowCount + row];
      bound = Math.max(bound, partitions.starts[row]);
      while (bound < partitions.ends[row] && (isEnd ? keys[bound] <= moved : keys[bound] < moved)) {
        bound++;
      }
      bounds[row] = bound;
    }
    return bounds;
  }

  private Vector numberRows(Window.Kind kind) {
    long[] numbers = execution.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (row == partitions.starts[row]) {
        numbers[row] = 1;
      } else if (kind != Window.Kind.ROW_NUMBER && getPeers().starts[row] < row) {
        numbers[row] = numbers[row - 1];
      } else {
        numbers[row] =
            1 + (kind == Window.Kind.DENSE_RANK ? numbers[row - 1] : row - partitions.starts[row]);
      }
    }
    return Vector.ofLongs(SqlType.BIGINT, numbers);
  }

  private Vector shiftValues(Window.Call call) {
    long[] offsets = evaluateArgument(call, 1).longs;
    int[] rows = execution.allocateInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      long other = row - offsets[row];
      boolean isInside = other >= partitions.starts[row] && other < partitions.ends[row];
      rows[row] = offsets[row] == Vector.NULL ? -1 : isInside ? (int) other : rowCount + row;
    }
    return Vector.concatenate(
            List.of(evaluateArgument(call, 0), evaluateArgument(call, 2)), execution)
        .select(rows, execution);
  }

  private Vector selectEnds(Window.Call call) {
    Ranges ranges = getFrames();
    boolean isFirst = call.kind() == Window.Kind.FIRST_VALUE;
    int[] rows = execution.allocateInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      int start = ranges.starts[row];
      rows[row] = start >= ranges.ends[row] ? -1 : isFirst ? start : ranges.ends[row] - 1;
    }
    return evaluateArgument(call, 0).select(rows, execution);
  }

  private long[] countValues(Vector values) {
    int[] totals = execution.allocateInts(rowCount + 1);
    for (int row = 0; row < rowCount; row++) {
      totals[row + 1] = totals[row] + (values.isNull(row) ? 0 : 1);
    }
    Ranges ranges = getFrames();
    long[] counts = execution.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      counts[row] = Math.max(0, totals[ranges.ends[row]] - totals[ranges.starts[row]]);
    }
    return counts;
  }

  private Vector sumValues(SqlType type, Vector values) {
    long[] counts = countValues(values);
    long[] sums = values.isBoxed ? null : trySumLongs(values.longs, counts);
    return sums != null
        ? Vector.ofLongs(type, sums, values.scale)
        : Aggregate.convertSums(type, sumDecimals(values, counts), execution);
  }

  private long @Nullable [] trySumLongs(long[] values, long[] counts) {
    Ranges ranges = getFrames();
    long[] totals = execution.allocateLongs(rowCount + 1);
    long[] sums = execution.allocateLongs(rowCount);
    try {
      for (int row = 0; row < rowCount; row++) {
        totals[row + 1] = Math.addExact(totals[row], values[row] == Vector.NULL ? 0 : values[row]);
      }
      for (int row = 0; row < rowCount; row++) {
        sums[row] =
            counts[row] == 0
                ? Vector.NULL
                : Vector.checkNotNull(
                    Math.subtractExact(totals[ranges.ends[row]], totals[ranges.starts[row]]));
      }
    } catch (ArithmeticException _) {
      return null;
    }
    return sums;
  }

  /** A sum has the largest scale of its frame. */
  private @Nullable Object[] sumDecimals(Vector values, long[] counts) {
    execution.reserve(2L * rowCount, Execution.BOXED_BYTES);
    BigDecimal[] totals = new BigDecimal[rowCount + 1];
    long[] negatedScales = execution.allocateLongs(rowCount);
    totals[0] = BigDecimal.ZERO;
    for (int row = 0; row < rowCount; row++) {
      execution.checkActivePeriodically();
      Object value = values.getValue(row);
      BigDecimal number = value == null ? BigDecimal.ZERO : Numbers.toDecimal(value);
      totals[row + 1] = totals[row].add(number);
      negatedScales[row] = -number.scale();
    }
    Ranges ranges = getFrames();
    int[] widestRows = findLowestRows(negatedScales);
    @Nullable Object[] sums = new Object[rowCount];
    for (int row = 0; row < rowCount; row++) {
      execution.checkActivePeriodically();
      if (counts[row] > 0) {
        sums[row] =
            totals[ranges.ends[row]]
                .subtract(totals[ranges.starts[row]])
                .setScale((int) -negatedScales[widestRows[row]], RoundingMode.UNNECESSARY);
      }
    }
    return sums;
  }

  /** Returns the last row of each frame that has its lowest value, or -1 for an empty frame. */
  private int[] findLowestRows(long[] values) {
    Ranges ranges = getFrames();
    int[] rows = execution.allocateInts(rowCount);
    // From head up to tail, the rows whose values ascend and may still be the lowest.
    int[] queue = execution.allocateInts(rowCount);
    for (int row = 0, head = 0, tail = 0, next = 0; row < rowCount; row++) {
      for (; next < ranges.ends[row]; next++) {
        while (tail > head && values[queue[tail - 1]] >= values[next]) {
          tail--;
        }
        queue[tail++] = next;
      }
      while (head < tail && queue[head] < ranges.starts[row]) {
        head++;
      }
      rows[row] = head < tail ? queue[head] : -1;
    }
    return rows;
  }

  private static RuntimeException createOffsetError() {
    return SqlState.INVALID_PARAMETER_VALUE.createError("a frame's offset is NULL or negative");
  }
}
