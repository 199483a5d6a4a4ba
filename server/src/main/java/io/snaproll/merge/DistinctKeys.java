package io.snaproll.merge;

import io.snaproll.common.ByteWriter;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.schema.RowBatch;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The encoded keys of a batch, indexed in the order of their first rows. Immutable. */
public final class DistinctKeys {
  public interface MatchConsumer {
    void accept(int rowIndex, int keyIndex);
  }

  private final int tableId;
  private final List<byte[]> keys = new ArrayList<>();
  private final long[] hashes;
  private final int[] keyIndexesByRow;

  /** A key whose hash is taken has the next number that is not. */
  private final Long2IntMap indexesByHash;

  public DistinctKeys(RowBatch rows) {
    tableId = rows.table().id();
    hashes = new long[rows.rowCount()];
    keyIndexesByRow = new int[rows.rowCount()];
    indexesByHash = new Long2IntOpenHashMap(rows.rowCount());
    indexesByHash.defaultReturnValue(-1);
    KeyEncoder encoder = new KeyEncoder(rows.table());
    for (int i = 0; i < rows.rowCount(); i++) {
      keyIndexesByRow[i] = addKey(encoder.encode(rows, i).toByteArray());
    }
  }

  private int addKey(byte[] key) {
    long hash = KeyBatch.computeHash(key, 0, key.length);
    for (long candidate = hash; ; candidate++) {
      int keyIndex = indexesByHash.putIfAbsent(candidate, keys.size());
      if (keyIndex < 0) {
        hashes[keys.size()] = hash;
        keys.add(key);
        return keys.size() - 1;
      }
      if (Arrays.equals(key, keys.get(keyIndex))) {
        return keyIndex;
      }
    }
  }

  /** Reports each row that has one of these keys, in row order. */
  public void forEachMatch(RowBatch rows, MatchConsumer consumer) {
    if (rows.table().id() != tableId) {
      return;
    }
    KeyEncoder encoder = new KeyEncoder(rows.table());
    for (int i = 0; i < rows.rowCount(); i++) {
      ByteWriter key = encoder.encode(rows, i);
      long candidate = KeyBatch.computeHash(key.array(), 0, key.size());
      for (int keyIndex = indexesByHash.get(candidate);
          keyIndex >= 0;
          keyIndex = indexesByHash.get(++candidate)) {
        if (Arrays.equals(key.toByteArray(), keys.get(keyIndex))) {
          consumer.accept(i, keyIndex);
          break;
        }
      }
    }
  }

  /** Returns false only if no key is also one of {@code other}. */
  public boolean mayOverlap(DistinctKeys other) {
    for (int i = 0; i < keys.size(); i++) {
      if (other.indexesByHash.containsKey(hashes[i])) {
        return true;
      }
    }
    return false;
  }

  long getHash(int keyIndex) {
    return hashes[keyIndex];
  }

  public int getKeyIndex(int rowIndex) {
    return keyIndexesByRow[rowIndex];
  }

  public int getTableId() {
    return tableId;
  }

  List<byte[]> getKeys() {
    return keys;
  }
}
