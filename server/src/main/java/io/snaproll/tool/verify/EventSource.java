package io.snaproll.tool.verify;

import java.io.Serializable;
import java.util.List;
import java.util.Map;

/**
 * A small file, or a segment of a packed file, and the range of {@code _commit} that counts. In a
 * packed file that is the snapshot id; small files get consecutive numbers above every snapshot id.
 * The {@code sizeBytes} bytes at {@code offset} are a complete Parquet file.
 *
 * @param checksum the CRC-32C of those bytes
 * @param objectChecksum the CRC-32C of all of {@code path}
 * @param mayBeNarrow whether its table has widened a column, so that its files differ in types
 * @param missingValues by index, the String or the Long of each absent column that is not NULL
 */
public record EventSource(
    String path,
    long offset,
    long sizeBytes,
    int checksum,
    int objectChecksum,
    boolean isPacked,
    long rowCount,
    int columnCount,
    boolean mayBeNarrow,
    Map<Integer, Serializable> missingValues,
    long firstCommit,
    long lastCommit,
    List<Integer> rejectedRequestIndexes)
    implements Serializable {
  EventSource withPath(String newPath) {
    return new EventSource(
        newPath,
        offset,
        sizeBytes,
        checksum,
        objectChecksum,
        isPacked,
        rowCount,
        columnCount,
        mayBeNarrow,
        missingValues,
        firstCommit,
        lastCommit,
        rejectedRequestIndexes);
  }
}
