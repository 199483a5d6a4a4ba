package io.snaproll.lake;

import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.util.Collection;

/**
 * All that a state keeps of {@link #COUNT} consecutive snapshots that are retained, but packed and
 * far from the newest: a long retention has millions.
 *
 * @param differences for each snapshot, its commit time and its log time, each as the signed LEB128
 *     difference from that of the previous snapshot, or from 0
 */
public record SnapshotTimes(long firstSnapshotId, byte[] differences) {
  static final int COUNT = 256;

  static SnapshotTimes encode(long firstSnapshotId, Collection<Snapshot> snapshots) {
    ByteWriter writer = new ByteWriter();
    long commitTimeMillis = 0;
    long logTimeMillis = 0;
    for (Snapshot snapshot : snapshots) {
      writer.writeSigned(snapshot.commitTimeMillis() - commitTimeMillis);
      writer.writeSigned(snapshot.logTimeMillis() - logTimeMillis);
      commitTimeMillis = snapshot.commitTimeMillis();
      logTimeMillis = snapshot.logTimeMillis();
    }
    return new SnapshotTimes(firstSnapshotId, writer.toByteArray());
  }

  RetainedSnapshots.Times decode(long snapshotId) {
    ByteReader reader = new ByteReader(differences);
    long commitTimeMillis = 0;
    long logTimeMillis = 0;
    for (long id = firstSnapshotId; id <= snapshotId; id++) {
      commitTimeMillis += reader.readSigned();
      logTimeMillis += reader.readSigned();
    }
    return new RetainedSnapshots.Times(commitTimeMillis, logTimeMillis);
  }
}
