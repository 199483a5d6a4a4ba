package io.snaproll.merge;

import com.github.luben.zstd.ZstdInputStream;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.StoredFormat;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads a segment of change log format 1, which has each snapshot's changes in one array of any
 * size, as a stream of bounded chunks. These are not the chunks that a merge cuts, so all but a
 * snapshot's first have indexes that no merge reaches, and no other source continues them. One
 * thread at a time uses it.
 */
final class LegacySegmentReader {
  private static final StoredFormat FORMAT = new StoredFormat("change-log", 1);
  private static final int CHUNK_BYTES = 256 << 10;
  private static final long RANGE_BYTES = 1L << 20;
  private static final int SECOND_CHUNK_INDEX = 1 << 30;

  /** The garbage collector frees the native memory of one that is abandoned within a snapshot. */
  private final InputStream input;

  private final long firstSnapshotId;
  private final ChangePosition end;
  private ChangePosition position;
  private long remainingSnapshotBytes;

  /**
   * Reads from {@code start}, which begins a snapshot or a legacy chunk, to the segment's {@code
   * end}.
   */
  LegacySegmentReader(
      String key, byte[] object, byte[] identity, ChangePosition start, ChangePosition end)
      throws IOException {
    position = ChangePosition.startOf(start.snapshotId());
    this.end = end;
    firstSnapshotId = Long.parseLong(key.substring(key.lastIndexOf('-') + 1));
    input =
        new BufferedInputStream(
            new ZstdInputStream(new ByteArrayInputStream(FORMAT.unwrap(key, object))));
    if (readUnsigned() != identity.length
        || !Arrays.equals(input.readNBytes(identity.length), identity)) {
      input.close();
      throw new CorruptDataException(key + " was written for another key or lake");
    }
    // A relay may have sent the earlier chunks before it failed.
    if (isLegacyPosition(start) && moveToNextSnapshot()) {
      while (position.isBefore(start)) {
        var _ = readChunk();
      }
    }
  }

  static boolean isLegacyPosition(ChangePosition position) {
    return position.chunkIndex() >= SECOND_CHUNK_INDEX;
  }

  ChangePosition getPosition() {
    return position;
  }

  /** Reads the next chunks. Unless the range ends within a snapshot, it is the last. */
  ChangeRange readRange(int bucketId) throws IOException {
    ChangePosition start = position;
    List<ChangeChunk> chunks = new ArrayList<>();
    for (long bytes = 0;
        bytes < RANGE_BYTES && (remainingSnapshotBytes > 0 || moveToNextSnapshot()); ) {
      chunks.add(readChunk());
      bytes += chunks.getLast().estimateSizeBytes();
    }
    if (remainingSnapshotBytes == 0) {
      input.close();
    }
    return new ChangeRange(bucketId, start, position, chunks);
  }

  private boolean moveToNextSnapshot() throws IOException {
    for (long offset; (offset = readUnsigned()) >= 0; ) {
      long length = readUnsigned();
      if (firstSnapshotId + offset >= position.snapshotId()) {
        position = ChangePosition.startOf(firstSnapshotId + offset);
        remainingSnapshotBytes = length;
        return true;
      }
      input.skipNBytes(length);
    }
    position = end;
    return false;
  }

  private ChangeChunk readChunk() throws IOException {
    ByteWriter records = new ByteWriter((int) Math.min(remainingSnapshotBytes, CHUNK_BYTES));
    while (records.size() < Math.min(remainingSnapshotBytes, CHUNK_BYTES)) {
      records.writeBytes(input.readNBytes(Math.toIntExact(readUnsigned())));
    }
    remainingSnapshotBytes -= records.size();
    ChangeChunk chunk =
        new ChangeChunk(position, remainingSnapshotBytes == 0, records.toByteArray());
    position =
        position.chunkIndex() == 0 && !chunk.endsSnapshot()
            ? new ChangePosition(position.snapshotId(), SECOND_CHUNK_INDEX)
            : position.advance(chunk.endsSnapshot());
    return chunk;
  }

  /** Reads an LEB128 integer, or returns -1 at the end of the segment. */
  private long readUnsigned() throws IOException {
    int next = input.read();
    return next < 0x80 ? next : (next & 0x7F) | readUnsigned() << 7;
  }
}
