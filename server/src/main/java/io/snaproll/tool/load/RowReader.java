package io.snaproll.tool.load;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads ranges of a file's rows, whatever the boundaries of its chunks. One thread uses it. */
final class RowReader {
  interface RowConsumer {
    /** {@code firstRowIndex} is relative to the start of the range. */
    void acceptRows(Chunk rows, long firstRowIndex) throws IOException;
  }

  private final ChunkReader reader;
  private final List<Chunk> bufferedChunks = new ArrayList<>();

  RowReader(ChunkReader reader) {
    this.reader = reader;
  }

  /** Consumes {@code maxRowCount} rows, or fewer at the end of the file. */
  void readRows(long maxRowCount, RowConsumer consumer) throws IOException {
    for (long rowCount = 0; rowCount < maxRowCount; ) {
      Chunk chunk = bufferedChunks.isEmpty() ? reader.readChunk() : bufferedChunks.removeFirst();
      if (chunk == null) {
        return;
      }
      if (chunk.countRows() > maxRowCount - rowCount) {
        int splitIndex = (int) (maxRowCount - rowCount);
        bufferedChunks.addFirst(chunk.sliceRows(splitIndex, chunk.countRows()));
        chunk = chunk.sliceRows(0, splitIndex);
      }
      consumer.acceptRows(chunk, rowCount);
      rowCount += chunk.countRows();
    }
  }

  /** Is like {@link #readRows}, but consumes nothing. */
  void peekRows(int maxRowCount, RowConsumer consumer) throws IOException {
    List<Chunk> peekedChunks = new ArrayList<>();
    try {
      readRows(
          maxRowCount,
          (rows, firstRowIndex) -> {
            peekedChunks.add(rows);
            consumer.acceptRows(rows, firstRowIndex);
          });
    } finally {
      bufferedChunks.addAll(0, peekedChunks);
    }
  }
}
