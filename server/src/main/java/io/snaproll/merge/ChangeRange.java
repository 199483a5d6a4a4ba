package io.snaproll.merge;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.snaproll.change.Changes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** All chunks of one bucket from {@code start} to before {@code end}, in order. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
record ChangeRange(
    int bucketId, ChangePosition start, ChangePosition end, List<ChangeChunk> chunks) {
  long estimateSizeBytes() {
    long sizeBytes = 0;
    for (ChangeChunk chunk : chunks) {
      sizeBytes += chunk.estimateSizeBytes();
    }
    return sizeBytes;
  }

  /**
   * Returns whether a reader at {@code position} can go on with this range. Within a snapshot that
   * takes a chunk of exactly its index, because {@link LegacySegmentReader} cuts other chunks.
   */
  boolean continues(ChangePosition position) {
    return position.chunkIndex() == 0
        ? !position.isBefore(start) && position.isBefore(end)
        : chunks.stream().anyMatch(chunk -> chunk.position().equals(position));
  }

  ChangeRange retainShards(BitSet shardIds, int shardCount) {
    if (shardIds.nextClearBit(0) >= shardCount) {
      return this;
    }
    List<ChangeChunk> retained = new ArrayList<>();
    for (ChangeChunk chunk : chunks) {
      byte[] changes = Changes.retainShards(chunk.changes(), shardIds);
      retained.add(new ChangeChunk(chunk.position(), chunk.endsSnapshot(), changes));
    }
    retained.removeIf(ChangeChunk::canBeOmitted);
    return new ChangeRange(bucketId, start, end, retained);
  }
}
