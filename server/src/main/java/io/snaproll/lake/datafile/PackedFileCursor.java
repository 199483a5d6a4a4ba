package io.snaproll.lake.datafile;

import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.Statistics;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.PackIndex.Slice;
import io.snaproll.runtime.Interrupts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a slice of a packed file by snapshot. It keeps the compressed slice and one decoded row
 * group, so ascending snapshot ids decode each row group once. Not thread-safe.
 */
final class PackedFileCursor {
  private final EventFile file;
  private final EventFileReader reader;
  private final List<RowGroup> rowGroups;
  private EventFileReader.@Nullable Rows decoded;
  private int decodedRowGroupIndex;
  private long decodedBytes;

  /** Blocks on the store. See {@link FileContent#fetch} for {@code maxBufferedBytes}. */
  PackedFileCursor(Lake lake, Slice slice, long maxBufferedBytes) throws IOException {
    file = slice.file();
    reader =
        new EventFileReader(lake, file, FileContent.fetch(lake.store(), slice, maxBufferedBytes));
    rowGroups = reader.getRowGroups();
  }

  /** Passes on the snapshot's rows, in a batch for each row group. */
  void read(long snapshotId, EventReader.BatchConsumer consumer) throws IOException {
    for (int groupIndex = 0; groupIndex < rowGroups.size(); groupIndex++) {
      if (mayContain(rowGroups.get(groupIndex), snapshotId)) {
        EventFileReader.Rows rows = decodeRowGroup(groupIndex);
        int start = findLowerBound(rows.origins(), snapshotId);
        consumer.accept(
            rows.batch().copyRows(start, findLowerBound(rows.origins(), snapshotId + 1)));
      }
    }
  }

  /** Drops the decoded row group if it exceeds {@code maxBytes}, and returns the bytes kept. */
  long limitDecodedBytes(long maxBytes) {
    if (decodedBytes > maxBytes) {
      decoded = null;
      decodedBytes = 0;
    }
    return decodedBytes;
  }

  /** Returns the digest of the rows that {@link #read} finds, decoding one row group at a time. */
  long computeDigest(int columnCount) throws IOException {
    RowDigest digest = new RowDigest();
    for (int groupIndex = 0; groupIndex < rowGroups.size(); groupIndex++) {
      Interrupts.checkNotInterrupted();
      RowGroup rowGroup = rowGroups.get(groupIndex);
      EventFileReader.Rows rows = decodeRowGroup(groupIndex);
      long[] snapshotIds = rows.origins();
      if (mayContain(rowGroup, snapshotIds[0])
          && mayContain(rowGroup, snapshotIds[snapshotIds.length - 1])) {
        digest.addRows(rows.batch().omitMissingValues(columnCount), i -> snapshotIds[i]);
      }
    }
    return digest.getValue();
  }

  private EventFileReader.Rows decodeRowGroup(int groupIndex) throws IOException {
    if (decoded == null || decodedRowGroupIndex != groupIndex) {
      decoded = null;
      decoded = reader.decode(List.of(rowGroups.get(groupIndex)));
      decodedRowGroupIndex = groupIndex;
      decodedBytes = decoded.batch().estimateSizeBytes();
    }
    return decoded;
  }

  private boolean mayContain(RowGroup rowGroup, long snapshotId) {
    Statistics statistics =
        rowGroup.columns().get(FileLayout.getOriginColumnIndex(file)).metaData().statistics();
    return decodeLong(statistics.minValue()) <= snapshotId
        && snapshotId <= decodeLong(statistics.maxValue());
  }

  private static long decodeLong(byte[] value) {
    return ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN).getLong();
  }

  /** Returns the number of elements of {@code sorted} that are below {@code value}. */
  static int findLowerBound(long[] sorted, long value) {
    int low = 0;
    int high = sorted.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sorted[middle] < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
