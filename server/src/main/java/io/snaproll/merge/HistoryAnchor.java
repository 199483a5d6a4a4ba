package io.snaproll.merge;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.Overlay;
import java.io.IOException;

/**
 * Ties an index to the history that it was built from. A lake that was copied, or restored from a
 * backup, keeps its id and reuses snapshot ids for other events. So each write of an index also
 * stores the id and commit time of the newest snapshot, which only that history has.
 */
final class HistoryAnchor {
  /** The key of a row never starts with a zero byte. */
  private static final KeyBatch KEY = KeyBatch.of(new byte[] {0});

  private HistoryAnchor() {}

  static void write(Snapshot latest, Overlay overlay) {
    write(latest.id(), latest.commitTimeMillis(), overlay);
  }

  static void write(long snapshotId, long commitTimeMillis, Overlay overlay) {
    ByteWriter writer = new ByteWriter();
    writer.writeUnsigned(snapshotId);
    writer.writeSigned(commitTimeMillis);
    overlay.put(KEY, 0, writer);
  }

  /** Returns whether the log behind {@code state} has the anchor of {@code index}. */
  static boolean matches(KeyIndex index, Lake lake, LakeState state) throws IOException {
    byte[] value = index.get(KEY);
    if (value == null) {
      return false;
    }
    ByteReader reader = new ByteReader(value);
    long snapshotId = reader.readUnsigned();
    long commitTimeMillis = reader.readSigned();
    return snapshotId <= state.getLatest().id()
        && SnapshotTimeline.readRecordedTime(lake, state, snapshotId) == commitTimeMillis;
  }
}
