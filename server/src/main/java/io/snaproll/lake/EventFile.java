package io.snaproll.lake;

import org.jspecify.annotations.Nullable;

/**
 * A Parquet file of one table's events, with the CRC-32C of its bytes. It has the first {@code
 * columnCount} columns of the table; those that were added later have their missing values.
 *
 * @param decodedBytes the heap that its rows occupy; null in a concatenation of files, and in a
 *     file of release 1
 */
public record EventFile(
    int tableId,
    String key,
    long rowCount,
    long sizeBytes,
    int checksum,
    int columnCount,
    @Nullable Long decodedBytes) {
  private static final long MIN_DECODED_VALUE_BYTES = 9;
  private static final long TYPICAL_COMPRESSION_RATIO = 4;

  public EventFile(
      int tableId, String key, long rowCount, long sizeBytes, int checksum, int columnCount) {
    this(tableId, key, rowCount, sizeBytes, checksum, columnCount, null);
  }

  public long estimateDecodedBytes() {
    return decodedBytes != null
        ? decodedBytes
        : rowCount * columnCount * MIN_DECODED_VALUE_BYTES + sizeBytes * TYPICAL_COMPRESSION_RATIO;
  }
}
