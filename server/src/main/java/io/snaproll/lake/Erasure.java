package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.snaproll.schema.ColumnDetails;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.RowText;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The values to remove: some columns of every event of some keys.
 *
 * @param keys the text of each key's columns
 * @param maxVersion for a source's table, the last version to erase; later ones equal the database
 * @param maxSnapshotId the last snapshot whose events are erased, which the log sets to that of the
 *     request. Null for a request below feature level 5, which erases them up to {@link
 *     Erasures#cutoffSnapshotId}.
 */
public record Erasure(
    int tableId,
    List<Integer> columnIndexes,
    List<List<String>> keys,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long maxVersion,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long maxSnapshotId) {
  public static final int MAX_KEY_COUNT = 10_000;

  public Erasure(int tableId, List<Integer> columnIndexes, List<List<String>> keys) {
    this(tableId, columnIndexes, keys, null, null);
  }

  public Erasure limitVersion(long version) {
    return new Erasure(tableId, columnIndexes, keys, version, maxSnapshotId);
  }

  Erasure limitSnapshot(@Nullable Long snapshotId) {
    return new Erasure(tableId, columnIndexes, keys, maxVersion, snapshotId);
  }

  /** Returns whether the events of {@code snapshotId} are after {@link #maxSnapshotId}. */
  public boolean precedesSnapshot(long snapshotId) {
    return maxSnapshotId != null && snapshotId > maxSnapshotId;
  }

  public boolean isReadBy(View view) {
    return columnIndexes.stream().anyMatch(index -> view.readsColumn(tableId, index));
  }

  /** Returns a mask for the rows of any version of {@code table}. */
  public Mask createMask(Table table) {
    return new Mask(
        this,
        keys.stream()
            .map(key -> Mask.extractKey(RowText.parseKey(table, key), 0))
            .collect(Collectors.toSet()));
  }

  /** Applies an erasure to rows. */
  public record Mask(Erasure erasure, Set<List<Object>> keys) {
    public boolean matches(RowBatch rows, int rowIndex) {
      Long maxVersion = erasure.maxVersion;
      return matchesKey(rows, rowIndex)
          && (maxVersion == null
              || rows.getLong(rows.table().versionColumnIndex(), rowIndex) <= maxVersion);
    }

    public boolean matchesKey(RowBatch rows, int rowIndex) {
      return rows.table().id() == erasure.tableId
          && !rows.isDeleted(rowIndex)
          && keys.contains(extractKey(rows, rowIndex));
    }

    /**
     * Sets each column to a value that a replay under any earlier schema reproduces: the DEFAULT
     * with which it was added, else the empty text or zero if it was ever NOT NULL, else NULL.
     */
    public void eraseRow(RowBatch rows, int rowIndex) {
      for (int index : erasure.columnIndexes) {
        if (index >= rows.table().columns().size()) {
          continue;
        }
        ColumnDetails.Origin origin = rows.table().getDetails(index).origin();
        if (origin.missingValue() != null) {
          origin.missingValue().writeValue(rows, index, rowIndex);
        } else {
          rows.setNull(index, rowIndex);
          rows.nullArray(index)[rowIndex] = origin.wasNullable();
        }
      }
    }

    private static List<Object> extractKey(RowBatch rows, int rowIndex) {
      List<Object> key = new ArrayList<>(rows.table().keyColumnIndexes().size());
      for (int index : rows.table().keyColumnIndexes()) {
        key.add(
            rows.table().columns().get(index).type().isVarchar()
                ? new String(rows.getBytes(index, rowIndex), StandardCharsets.ISO_8859_1)
                : (Object) rows.getLong(index, rowIndex));
      }
      return key;
    }
  }
}
