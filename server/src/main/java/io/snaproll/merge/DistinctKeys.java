package io.snaproll.merge;

import io.snaproll.schema.RowBatch;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import java.util.ArrayList;
import java.util.List;

/** The encoded keys of a batch, indexed in the order of their first rows. Immutable. */
public final class DistinctKeys {
  private final int tableId;
  private final List<byte[]> keys = new ArrayList<>();
  private final int[] keyIndexesByRow;

  public DistinctKeys(RowBatch rows) {
    tableId = rows.table().id();
    keyIndexesByRow = new int[rows.rowCount()];
    KeyEncoder encoder = new KeyEncoder(rows.table());
    @SuppressWarnings("UndefinedEquals") // The strategy compares contents.
    Object2IntMap<byte[]> indexesByKey =
        new Object2IntOpenCustomHashMap<>(rows.rowCount(), ByteArrays.HASH_STRATEGY);
    indexesByKey.defaultReturnValue(-1);
    for (int i = 0; i < rows.rowCount(); i++) {
      byte[] key = encoder.encode(rows, i).toByteArray();
      int keyIndex = indexesByKey.putIfAbsent(key, keys.size());
      if (keyIndex < 0) {
        keyIndex = keys.size();
        keys.add(key);
      }
      keyIndexesByRow[i] = keyIndex;
    }
  }

  public int getKeyIndex(int rowIndex) {
    return keyIndexesByRow[rowIndex];
  }

  int getTableId() {
    return tableId;
  }

  List<byte[]> getKeys() {
    return keys;
  }
}
