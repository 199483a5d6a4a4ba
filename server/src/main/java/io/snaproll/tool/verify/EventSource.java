package io.snaproll.tool.verify;

import java.io.Serializable;
import java.util.List;

/**
 * A small file, or a segment of a packed file, and the range of {@code _commit} that counts. In a
 * packed file that is the snapshot id; small files get consecutive numbers above every snapshot id.
 * The {@code sizeBytes} bytes at {@code offset} are a complete Parquet file.
 */
public record EventSource(
    String path,
    long offset,
    long sizeBytes,
    boolean isPacked,
    long rowCount,
    int columnCount,
    long firstCommit,
    long lastCommit,
    List<Integer> rejectedRequestIndexes)
    implements Serializable {
  EventSource withPath(String newPath) {
    return new EventSource(
        newPath,
        offset,
        sizeBytes,
        isPacked,
        rowCount,
        columnCount,
        firstCommit,
        lastCommit,
        rejectedRequestIndexes);
  }
}
