package io.snaproll.rollup.replica;

import io.snaproll.common.CorruptDataException;
import io.snaproll.rollup.segment.SegmentOrigin;
import io.snaproll.store.ObjectStore;
import java.io.IOException;

/** A segment in the lake. If it is missing or corrupt, the checkpoints that need it are deleted. */
record LakeSegment(ObjectStore store, ShardCheckpoints checkpoints, int shardId, String key)
    implements SegmentOrigin {
  @Override
  public byte[] readRange(long offset, int length) throws IOException {
    byte[] bytes = store.getRange(key, offset, length);
    if (bytes == null || bytes.length < length) {
      throw discardCopy();
    }
    return bytes;
  }

  @Override
  public CorruptDataException discardCopy() throws IOException {
    CorruptDataException cause = new CorruptDataException(key + " is missing or corrupt");
    store.delete(key);
    checkpoints.deleteWithSegment(shardId, key, cause);
    return cause;
  }
}
