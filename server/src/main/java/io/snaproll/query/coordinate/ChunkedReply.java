package io.snaproll.query.coordinate;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.snaproll.cluster.Message;
import io.snaproll.query.coordinate.RemoteReads.EncodedResult;
import io.snaproll.runtime.WorkLimits;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The results of a large reply as one byte sequence, which is copied a chunk at a time. */
record ChunkedReply(List<EncodedResult> results) {
  private static final int CHUNK_BYTES = 1 << 20;

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record ResultHeader(boolean json, int rowCount, int byteCount) {}

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record ReplyChunk(long requestId, List<ResultHeader> headers, long offset, byte[] bytes)
      implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }
  }

  /** Returns a zero-filled reply, whose bytes are reserved in {@code limits}. */
  static ChunkedReply allocateResults(List<ResultHeader> headers, WorkLimits limits) {
    limits.reserve(headers.stream().mapToLong(ResultHeader::byteCount).sum());
    List<EncodedResult> results = new ArrayList<>(headers.size());
    for (ResultHeader header : headers) {
      results.add(
          new EncodedResult(header.json(), header.rowCount(), new byte[header.byteCount()]));
    }
    return new ChunkedReply(results);
  }

  long countBytes() {
    return RemoteReads.countBytes(results);
  }

  ReplyChunk readChunk(long requestId, long offset) {
    ByteBuffer target = ByteBuffer.allocate(Math.clamp(countBytes() - offset, 0, CHUNK_BYTES));
    sliceResults(offset, target.capacity()).forEach(target::put);
    List<ResultHeader> headers =
        results.stream()
            .map(
                result -> new ResultHeader(result.json(), result.rowCount(), result.bytes().length))
            .toList();
    return new ReplyChunk(requestId, headers, offset, target.array());
  }

  void writeChunk(ReplyChunk chunk) {
    int sourceOffset = 0;
    for (ByteBuffer slice : sliceResults(chunk.offset(), chunk.bytes().length)) {
      int length = slice.remaining();
      slice.put(chunk.bytes(), sourceOffset, length);
      sourceOffset += length;
    }
  }

  /** Returns each result's part, possibly empty, of the {@code length} bytes at {@code offset}. */
  private List<ByteBuffer> sliceResults(long offset, int length) {
    List<ByteBuffer> slices = new ArrayList<>(results.size());
    long relativeOffset = offset;
    for (EncodedResult result : results) {
      byte[] bytes = result.bytes();
      int start = Math.clamp(relativeOffset, 0, bytes.length);
      int end = Math.clamp(relativeOffset + length, 0, bytes.length);
      slices.add(ByteBuffer.wrap(bytes, start, end - start));
      relativeOffset -= bytes.length;
    }
    return slices;
  }
}
