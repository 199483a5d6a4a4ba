package io.snaproll.merge;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Table;

/**
 * The state of a key without its values, which is enough to compare two rows of that key.
 *
 * @param digest of the values outside the key; 0 for a delete. NULLs do not enter it, so a row
 *     keeps its digest when a column is added; nor do dropped columns.
 */
public record RowVersion(long version, boolean deleted, long digest) {
  /** Returns whether this event wins over an {@code earlier} one of the same key. */
  public boolean replaces(RowVersion earlier) {
    return version == earlier.version ? !earlier.deleted : version > earlier.version;
  }

  public static RowVersion of(RowBatch rows, int rowIndex) {
    Table table = rows.table();
    long version = rows.getLong(table.versionColumnIndex(), rowIndex);
    if (rows.isDeleted(rowIndex)) {
      return new RowVersion(version, true, 0);
    }
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    for (int i = 0; i < table.columns().size(); i++) {
      if (!rows.isNull(i, rowIndex)
          && !table.keyColumnIndexes().contains(i)
          && !table.isColumnDropped(i)) {
        hash.putInt(i);
        if (table.columns().get(i).type().isVarchar()) {
          byte[] text = rows.getBytes(i, rowIndex);
          hash.putInt(text.length).putBytes(text);
        } else {
          hash.putLong(rows.getLong(i, rowIndex));
        }
      }
    }
    return new RowVersion(version, false, hash.getAsLong());
  }
}
