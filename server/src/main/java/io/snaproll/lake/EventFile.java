package io.snaproll.lake;

/**
 * A Parquet file of one table's events, with the CRC-32C of its bytes. It has the first {@code
 * columnCount} columns of the table; those that were added later are NULL.
 */
public record EventFile(
    int tableId, String key, long rowCount, long sizeBytes, int checksum, int columnCount) {}
