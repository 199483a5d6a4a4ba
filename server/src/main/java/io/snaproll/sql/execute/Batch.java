package io.snaproll.sql.execute;

import com.google.common.collect.Lists;
import io.snaproll.sql.error.SqlState;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rows as columns, each of which is computed when it is first read. So a filter, a sort or a join
 * moves only the columns that are used later. One thread uses it, until it is {@link #materialize
 * materialized}.
 */
public final class Batch {
  private static final int MAX_ROW_COUNT = 1 << 28;

  static final Batch ONE_ROW = of(1, List.of());

  final int rowCount;
  private final @Nullable Vector[] columns;
  private final IntFunction<Vector> source;

  Batch(int rowCount, int columnCount, IntFunction<Vector> source) {
    this.rowCount = rowCount;
    this.source = source;
    columns = new Vector[columnCount];
  }

  public static Batch of(int rowCount, List<Vector> columns) {
    Batch batch = new Batch(rowCount, columns.size(), columns::get);
    columns.toArray(batch.columns);
    return batch;
  }

  /** Returns the rows of all {@code parts}, of which there is at least one, in order. */
  public static Batch concatenate(List<Batch> parts, Execution execution) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    return new Batch(
        checkRowCount(parts.stream().mapToLong(part -> part.rowCount).sum()),
        parts.getFirst().columns.length,
        column ->
            Vector.concatenate(
                List.copyOf(Lists.transform(parts, part -> part.getColumn(column))), execution));
  }

  static int checkRowCount(long rowCount) {
    if (rowCount > MAX_ROW_COUNT) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "only the engine takes more than " + MAX_ROW_COUNT + " rows");
    }
    return (int) rowCount;
  }

  public int rowCount() {
    return rowCount;
  }

  /** Returns these rows without a reference to what they were computed from. Is immutable. */
  public Batch materialize() {
    Vector[] vectors = new Vector[columns.length];
    for (int column = 0; column < vectors.length; column++) {
      vectors[column] = getColumn(column);
    }
    return of(rowCount, List.of(vectors));
  }

  /** Returns the heap that the columns take, counting a value that repeats its predecessor once. */
  @SuppressWarnings("ReferenceEquality")
  public long estimateSizeBytes() {
    long sizeBytes = 0;
    for (int column = 0; column < columns.length; column++) {
      Vector vector = getColumn(column);
      sizeBytes += (long) vector.size() * Long.BYTES;
      for (int row = 0; row < vector.objects.length; row++) {
        if (row == 0 || vector.objects[row] != vector.objects[row - 1]) {
          sizeBytes += ScalarCall.estimateSizeBytes(vector.objects[row]);
        }
      }
    }
    return sizeBytes;
  }

  int columnCount() {
    return columns.length;
  }

  Vector getColumn(int column) {
    Vector vector = columns[column];
    if (vector == null) {
      vector = source.apply(column);
      columns[column] = vector;
    }
    return vector;
  }

  /** Returns {@code rows}, with a row of NULLs for a negative index. */
  Batch select(int[] rows, Execution execution) {
    return new Batch(
        rows.length, columns.length, column -> getColumn(column).select(rows, execution));
  }

  Batch selectRange(int startRow, int endRow, Execution execution) {
    if (endRow - startRow == rowCount) {
      return this;
    }
    int[] rows = execution.allocateInts(endRow - startRow);
    for (int i = 0; i < rows.length; i++) {
      rows[i] = startRow + i;
    }
    return select(rows, execution);
  }

  /** Returns these columns, and then those of {@code other}, which has as many rows. */
  Batch appendColumns(Batch other) {
    return new Batch(
        rowCount,
        columns.length + other.columns.length,
        column ->
            column < columns.length ? getColumn(column) : other.getColumn(column - columns.length));
  }
}
