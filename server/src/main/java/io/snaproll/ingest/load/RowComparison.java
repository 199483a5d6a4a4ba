package io.snaproll.ingest.load;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.merge.DistinctKeys;
import io.snaproll.merge.RowVersion;
import io.snaproll.schema.RowBatch;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a chunk that change the table. Each row is compared with the state that the earlier
 * ones leave, so the result does not depend on how a file is divided into chunks.
 */
record RowComparison(RowBatch writtenRows, LoadCounts counts) {
  private enum Result {
    WRITE,
    DROP,
    CONFLICT
  }

  /**
   * @param storedVersions by key index
   * @throws RequestException UNPROCESSABLE for a conflict under {@link ConflictPolicy#FAIL}
   */
  static RowComparison compareRows(
      LoadChunk chunk, DistinctKeys keys, @Nullable RowVersion[] storedVersions) {
    RowBatch rows = chunk.rows();
    int[] writtenRowsByKey = new int[storedVersions.length];
    Arrays.fill(writtenRowsByKey, -1);
    BitSet writtenIndexes = new BitSet(rows.rowCount());
    int keptCount = 0;
    for (int i = 0; i < rows.rowCount(); i++) {
      int keyIndex = keys.getKeyIndex(i);
      int earlierIndex = writtenRowsByKey[keyIndex];
      RowVersion current =
          earlierIndex < 0 ? storedVersions[keyIndex] : RowVersion.of(rows, earlierIndex);
      Result result = current == null ? Result.WRITE : compare(RowVersion.of(rows, i), current);
      if (result == Result.CONFLICT && chunk.policy() == ConflictPolicy.FAIL) {
        throw new RequestException(
            ErrorCode.UNPROCESSABLE,
            "line %d: %s has this key and version with other values"
                .formatted(
                    chunk.lineNumbers().getLong(i),
                    earlierIndex < 0 ? "table " + rows.table() : "an earlier row"));
      }
      if (result == Result.CONFLICT && chunk.policy() == ConflictPolicy.KEEP) {
        keptCount++;
      } else if (result != Result.DROP) {
        writtenIndexes.set(i);
        writtenRowsByKey[keyIndex] = i;
      }
    }
    int writtenCount = writtenIndexes.cardinality();
    return new RowComparison(
        selectRows(rows, writtenIndexes),
        new LoadCounts(writtenCount, rows.rowCount() - writtenCount - keptCount, keptCount));
  }

  private static Result compare(RowVersion row, RowVersion current) {
    if (!row.replaces(current) || row.equals(current)) {
      return Result.DROP;
    }
    return row.version() > current.version() || row.deleted() ? Result.WRITE : Result.CONFLICT;
  }

  private static RowBatch selectRows(RowBatch rows, BitSet rowIndexes) {
    if (rowIndexes.cardinality() == rows.rowCount()) {
      return rows;
    }
    RowBatch selected = new RowBatch(rows.table(), rowIndexes.cardinality());
    rowIndexes.stream().forEach(rowIndex -> selected.appendRow(rows, rowIndex));
    return selected;
  }
}
