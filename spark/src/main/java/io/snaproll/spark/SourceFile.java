package io.snaproll.spark;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.snaproll.store.ConcurrentRequests;
import io.snaproll.store.ObjectStore;
import io.snaproll.tool.verify.EventSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.io.DelegatingSeekableInputStream;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.SeekableInputStream;

/**
 * The Parquet file of one source, of which only the footer and the requested column chunks are
 * downloaded. It uses the lake's own store, so Spark needs no S3 connector. One thread at a time
 * uses it.
 */
final class SourceFile implements InputFile {
  /** Covers a typical footer, and a typical small file whole. */
  private static final int TAIL_BYTES = 128 << 10;

  private static final int TRAILER_BYTES = 8;

  /** A shorter gap between chunks costs less than another request. */
  private static final int MAX_GAP_BYTES = 32 << 10;

  private static final int MAX_CONCURRENT_REQUEST_COUNT = 8;

  private final ObjectStore store;
  private final EventSource source;
  private final byte[] content;
  private final RangeSet<Long> downloadedRanges = TreeRangeSet.create();

  SourceFile(ObjectStore store, EventSource source) throws IOException {
    this.store = store;
    this.source = source;
    content = new byte[Math.toIntExact(source.sizeBytes())];
    downloadTail(TAIL_BYTES);
    ByteBuffer buffer = ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
    downloadTail(
        TRAILER_BYTES + Integer.toUnsignedLong(buffer.getInt(content.length - TRAILER_BYTES)));
  }

  void downloadChunks(List<ColumnChunkMetaData> chunks) throws IOException {
    RangeSet<Long> padded = TreeRangeSet.create();
    for (ColumnChunkMetaData chunk : chunks) {
      long start = chunk.getStartingPos();
      padded.add(Range.closedOpen(start, start + chunk.getTotalSize() + MAX_GAP_BYTES));
    }
    downloadRanges(
        padded.asRanges().stream()
            .map(r -> Range.closedOpen(r.lowerEndpoint(), r.upperEndpoint() - MAX_GAP_BYTES))
            .toList());
  }

  private void downloadTail(long sizeBytes) throws IOException {
    downloadRanges(List.of(Range.closedOpen(Math.max(0, getLength() - sizeBytes), getLength())));
  }

  private void downloadRanges(List<Range<Long>> ranges) throws IOException {
    RangeSet<Long> missing = TreeRangeSet.create(ranges);
    missing.removeAll(downloadedRanges);
    try (var requests = new ConcurrentRequests<Boolean>(MAX_CONCURRENT_REQUEST_COUNT)) {
      for (Range<Long> range : missing.asRanges()) {
        int start = Math.toIntExact(range.lowerEndpoint());
        int length = Math.toIntExact(range.upperEndpoint() - start);
        requests.submit(
            () -> {
              byte[] bytes = store.getRange(source.path(), source.offset() + start, length);
              if (bytes == null || bytes.length != length) {
                throw new IOException(this + (bytes == null ? " does not exist" : " is truncated"));
              }
              System.arraycopy(bytes, 0, content, start, length);
              return true;
            });
      }
      requests.awaitResults();
    }
    downloadedRanges.addAll(missing);
  }

  @Override
  public long getLength() {
    return content.length;
  }

  @Override
  public SeekableInputStream newStream() {
    ByteArrayInputStream input = new ByteArrayInputStream(content);
    return new DelegatingSeekableInputStream(input) {
      @Override
      public long getPos() {
        return getLength() - input.available();
      }

      @Override
      public void seek(long position) throws IOException {
        input.reset();
        input.skipNBytes(position);
      }
    };
  }

  @Override
  public String toString() {
    return store.locate(source.path());
  }
}
