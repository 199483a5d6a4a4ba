package io.snaproll.schema;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;

/** Hashes the values of a row to 64 bits. Stored data depends on the result. Immutable. */
final class RowHash {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final int[] columnIndexes;
  private final boolean[] textFlags;

  private RowHash(Table table, List<Integer> columnIndexes) {
    this.columnIndexes = columnIndexes.stream().mapToInt(Integer::intValue).toArray();
    textFlags = new boolean[table.columns().size()];
    columnIndexes.forEach(
        index -> textFlags[index] = table.columns().get(index).type().isVarchar());
  }

  /** Returns the high and the low half as signed numbers, whose sums stay small. */
  static List<Evaluator> listHalves(Table table, List<Integer> columnIndexes) {
    RowHash hash = new RowHash(table, columnIndexes);
    return List.of(
        (rows, rowIndex, result) -> result.set(hash.computeHash(rows, rowIndex) >> Integer.SIZE),
        (rows, rowIndex, result) ->
            result.set(hash.computeHash(rows, rowIndex) << Integer.SIZE >> Integer.SIZE));
  }

  private long computeHash(RowBatch rows, int rowIndex) {
    long hash = 0;
    for (int index : columnIndexes) {
      if (rows.isNull(index, rowIndex)) {
        hash = HASHER.hashLongToLong(hash);
      } else {
        long value =
            textFlags[index]
                ? HASHER.hashBytesToLong(rows.getBytes(index, rowIndex))
                : rows.getLong(index, rowIndex);
        hash = HASHER.hashLongLongToLong(hash, value);
      }
    }
    return hash;
  }
}
