package io.snaproll.merge.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.common.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * Encoded keys, none of them empty, in one array, with their XXH3 hashes, which are part of the
 * lake format. One thread fills a batch; after safe publication any number may read it.
 */
public final class KeyBatch {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private final ByteWriter bytes;
  private int[] offsets;
  private long[] hashes;
  private int size;

  public KeyBatch(int expectedKeyCount, int expectedKeyBytes) {
    bytes = new ByteWriter(expectedKeyCount * expectedKeyBytes);
    offsets = new int[expectedKeyCount + 1];
    hashes = new long[expectedKeyCount];
  }

  /** Returns a batch of one key. */
  public static KeyBatch of(byte[] key) {
    KeyBatch batch = new KeyBatch(1, key.length);
    batch.add(key, key.length, computeHash(key, 0, key.length));
    return batch;
  }

  public static KeyBatch concatenate(List<KeyBatch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    int keyCount = 0;
    int byteCount = 0;
    for (KeyBatch batch : batches) {
      keyCount += batch.size;
      byteCount += batch.bytes.size();
    }
    KeyBatch result = new KeyBatch(keyCount, Math.ceilDiv(byteCount, Math.max(keyCount, 1)));
    for (KeyBatch batch : batches) {
      System.arraycopy(batch.hashes, 0, result.hashes, result.size, batch.size);
      for (int i = 1; i <= batch.size; i++) {
        result.offsets[++result.size] = result.bytes.size() + batch.offsets[i];
      }
      result.bytes.writeRaw(batch.bytes.array(), 0, batch.bytes.size());
    }
    return result;
  }

  public static long computeHash(byte[] array, int offset, int length) {
    return HASHER.hashBytesToLong(array, offset, length);
  }

  /** Appends the first {@code length} bytes of {@code array}, whose hash is {@code hash}. */
  public void add(byte[] array, int length, long hash) {
    if (size == hashes.length) {
      hashes = Arrays.copyOf(hashes, 2 * size + 1);
      offsets = Arrays.copyOf(offsets, hashes.length + 1);
    }
    bytes.writeRaw(array, 0, length);
    hashes[size++] = hash;
    offsets[size] = bytes.size();
  }

  /** Only for a batch that no other thread has seen. */
  public void clear() {
    bytes.clear();
    size = 0;
  }

  public int size() {
    return size;
  }

  public long estimateSizeBytes() {
    return bytes.array().length + (long) hashes.length * (Long.BYTES + Integer.BYTES);
  }

  public long getHash(int index) {
    return hashes[index];
  }

  /** Appends a key's length and bytes to {@code target}. */
  void writeKey(int index, ByteWriter target) {
    int length = offsets[index + 1] - offsets[index];
    target.writeUnsigned(length);
    target.writeRaw(bytes.array(), offsets[index], length);
  }

  /** Returns whether a key equals that of {@code entry}. */
  boolean matches(int index, EntryView entry) {
    // The last bytes of two keys mostly differ, and their comparison needs no call.
    return bytes.array()[offsets[index + 1] - 1] == entry.array[entry.keyEnd - 1]
        && Arrays.equals(
            bytes.array(),
            offsets[index],
            offsets[index + 1],
            entry.array,
            entry.keyOffset,
            entry.keyEnd);
  }
}
