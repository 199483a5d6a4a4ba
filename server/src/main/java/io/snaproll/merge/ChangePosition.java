package io.snaproll.merge;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;

/** The point in a bucket's changes that precedes one chunk of a snapshot. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record ChangePosition(long snapshotId, int chunkIndex) {
  static ChangePosition startOf(long snapshotId) {
    return new ChangePosition(snapshotId, 0);
  }

  static ChangePosition read(ByteReader reader, long baseSnapshotId) {
    return new ChangePosition(baseSnapshotId + reader.readUnsigned(), reader.readUnsignedInt());
  }

  void write(ByteWriter writer, long baseSnapshotId) {
    writer.writeUnsigned(snapshotId - baseSnapshotId);
    writer.writeUnsigned(chunkIndex);
  }

  /** Returns the position after the chunk at this one. */
  ChangePosition advance(boolean endsSnapshot) {
    return endsSnapshot ? startOf(snapshotId + 1) : new ChangePosition(snapshotId, chunkIndex + 1);
  }

  boolean isBefore(ChangePosition other) {
    return snapshotId < other.snapshotId
        || (snapshotId == other.snapshotId && chunkIndex < other.chunkIndex);
  }
}
