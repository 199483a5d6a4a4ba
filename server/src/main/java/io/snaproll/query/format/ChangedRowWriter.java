package io.snaproll.query.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.snaproll.change.DimensionValue;
import io.snaproll.query.execute.OrderedRows;
import io.snaproll.query.execute.ResultRows;
import io.snaproll.query.execute.Rows;
import io.snaproll.query.plan.Query;
import io.snaproll.query.plan.ResultColumn;
import io.snaproll.query.plan.RowOrder;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.Measure;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the difference of two exports of one query, which are both ordered by their dimensions, by
 * merging them. It compares the values that an answer shows, not the accumulators behind them.
 * Equal rows pair off one by one, so a view with duplicates gives a row for each added or removed
 * copy. One thread at a time uses it.
 */
public final class ChangedRowWriter {
  private static final int CHUNK_BYTE_COUNT = 56 * 1024;

  /** Ends a chunk that has few differences, so that other streams get the thread. */
  private static final int MAX_CHUNK_COMPARISON_COUNT = 100_000;

  private static final Comparator<@Nullable BigDecimal> DECIMAL_ORDER =
      Comparator.nullsLast(Comparator.naturalOrder());
  private static final byte[] DELETED_COLUMN = "_deleted".getBytes(UTF_8);
  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  /** The current row of one export. */
  private static final class Cursor {
    private final Supplier<@Nullable ResultRows> batches;
    private @Nullable ResultRows batch;
    private boolean hasEnded;
    int row;

    Cursor(QueryResult result) {
      batches = result.openBatches();
    }

    /** Returns the batch of the current row, or null at the end. */
    @Nullable ResultRows findBatch() {
      while (!hasEnded && (batch == null || row == batch.rowCount())) {
        batch = batches.get();
        hasEnded = batch == null;
        row = 0;
      }
      return batch;
    }
  }

  private final List<ResultColumn> dimensions;

  /** The dimensions in the order of the rows, which for a table is not that of its columns. */
  private final List<ResultColumn> sortColumns;

  private final Measure[] measures;
  private final boolean isJson;
  private final RowFormatter formatter;
  private final Cursor oldRows;
  private final Cursor newRows;
  private boolean hasWrittenRow;

  /**
   * @param jsonPrefix the JSON that precedes {@code columns}, or null for CSV
   */
  public ChangedRowWriter(
      Query query, @Nullable String jsonPrefix, QueryResult oldResult, QueryResult newResult) {
    dimensions = query.shape().groupBy();
    sortColumns = Arrays.stream(query.order().keys()).map(RowOrder.Key::column).toList();
    measures = query.shape().layout().measures();
    isJson = jsonPrefix != null;
    oldRows = new Cursor(oldResult);
    newRows = new Cursor(newResult);
    formatter =
        isJson
            ? new JsonWriter()
            : new CsvWriter(query, OrderedRows.of(new Rows(query, WorkLimits.NONE)), null);
    formatter.reset();
    appendJson(jsonPrefix + "\"columns\":[");
    for (ResultColumn column : query.shape().layout().columns()) {
      formatter.appendText(column.nameBytes());
      formatter.appendByte(',');
    }
    formatter.appendText(DELETED_COLUMN);
    formatter.appendByte(isJson ? ']' : '\n');
    appendJson(",\"rows\":[");
  }

  /** Writes some whole rows, and returns whether another chunk follows. */
  public boolean writeChunk(ByteBuf target) {
    boolean hasMore = true;
    for (int i = 0;
        hasMore
            && i < MAX_CHUNK_COMPARISON_COUNT
            && formatter.bufferedByteCount() < CHUNK_BYTE_COUNT;
        i++) {
      hasMore = mergeNextRows();
    }
    if (!hasMore) {
      appendJson("]}");
    }
    formatter.flush(target);
    return hasMore;
  }

  private boolean mergeNextRows() {
    ResultRows oldBatch = oldRows.findBatch();
    ResultRows newBatch = newRows.findBatch();
    int order = oldBatch == null || newBatch == null ? 0 : compareDimensions(oldBatch, newBatch);
    if (oldBatch != null && (newBatch == null || order < 0)) {
      appendRow(oldBatch, oldRows.row++, true);
    } else if (newBatch == null) {
      return false;
    } else if (oldBatch == null || order > 0) {
      appendRow(newBatch, newRows.row++, false);
    } else {
      if (!hasEqualMeasures(oldBatch, newBatch)) {
        appendRow(newBatch, newRows.row, false);
      }
      oldRows.row++;
      newRows.row++;
    }
    return true;
  }

  private int compareDimensions(ResultRows oldBatch, ResultRows newBatch) {
    for (ResultColumn dimension : sortColumns) {
      int order =
          oldBatch
              .getDimension(oldRows.row, dimension.index())
              .compareTo(newBatch.getDimension(newRows.row, dimension.index()));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  private boolean hasEqualMeasures(ResultRows oldBatch, ResultRows newBatch) {
    for (Measure measure : measures) {
      long oldValue = oldBatch.getUnscaledValue(oldRows.row, measure);
      long newValue = newBatch.getUnscaledValue(newRows.row, measure);
      boolean isEqual = oldValue == newValue;
      if (oldValue == ResultRows.NO_LONG || newValue == ResultRows.NO_LONG) {
        BigDecimal oldDecimal = oldBatch.getDecimal(oldRows.row, measure);
        BigDecimal newDecimal = newBatch.getDecimal(newRows.row, measure);
        isEqual = Objects.compare(oldDecimal, newDecimal, DECIMAL_ORDER) == 0;
      }
      if (!isEqual) {
        return false;
      }
    }
    return true;
  }

  private void appendRow(ResultRows batch, int row, boolean isDeleted) {
    appendJson(hasWrittenRow ? ",[" : "[");
    hasWrittenRow = true;
    for (ResultColumn dimension : dimensions) {
      formatter.appendCell(dimension.type(), batch.getDimension(row, dimension.index()));
    }
    for (Measure measure : measures) {
      long value = isDeleted ? ResultRows.NO_LONG : batch.getUnscaledValue(row, measure);
      BigDecimal decimal =
          isDeleted || value != ResultRows.NO_LONG ? null : batch.getDecimal(row, measure);
      if (decimal != null) {
        formatter.appendBytes(decimal.toPlainString().getBytes(UTF_8));
        formatter.appendByte(',');
      } else {
        formatter.appendCell(
            measure.type(),
            value == ResultRows.NO_LONG ? DimensionValue.NULL : DimensionValue.ofNumber(value));
      }
    }
    formatter.appendBytes(isDeleted ? TRUE : FALSE);
    formatter.appendByte(isJson ? ']' : '\n');
  }

  private void appendJson(String text) {
    if (isJson) {
      formatter.appendBytes(text.getBytes(UTF_8));
    }
  }
}
