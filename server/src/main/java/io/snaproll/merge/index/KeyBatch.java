package io.snaproll.merge.index;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.common.ByteWriter;
import java.util.Arrays;

/**
 * Encoded keys in one array, with their XXH3 hashes, which are part of the lake format. One thread
 * fills a batch; after safe publication any number may read it.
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

  public int size() {
    return size;
  }

  public long estimateSizeBytes() {
    return bytes.array().length + (long) hashes.length * (Long.BYTES + Integer.BYTES);
  }

  long getHash(int index) {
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
    return Arrays.equals(
        bytes.array(),
        offsets[index],
        offsets[index + 1],
        entry.array,
        entry.keyOffset,
        entry.keyEnd);
  }
}
