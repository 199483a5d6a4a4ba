package io.snaproll.merge;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.snaproll.change.Changes;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All chunks of one bucket from {@code start} to before {@code end}, in order. */
record ChangeRange(
    int bucketId, ChangePosition start, ChangePosition end, List<ChangeChunk> chunks) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ChangeRange decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    return readChunks(
        reader.readUnsignedInt(),
        ChangePosition.read(reader, 0),
        ChangePosition.read(reader, 0),
        reader);
  }

  /** Reads what {@link #writeChunks} wrote, up to the end of {@code reader}. */
  static ChangeRange readChunks(
      int bucketId, ChangePosition start, ChangePosition end, ByteReader reader) {
    List<ChangeChunk> chunks = new ArrayList<>();
    while (reader.hasRemaining()) {
      ChangePosition position = ChangePosition.read(reader, start.snapshotId());
      chunks.add(new ChangeChunk(position, reader.readByte() != 0, reader.readBytes()));
    }
    return new ChangeRange(bucketId, start, end, chunks);
  }

  /** One byte string costs a message less than the mapping of five records. */
  @JsonValue
  byte[] encode() {
    ByteWriter writer = new ByteWriter(Math.toIntExact(estimateSizeBytes()));
    writer.writeUnsigned(bucketId);
    start.write(writer, 0);
    end.write(writer, 0);
    writeChunks(writer);
    return writer.toByteArray();
  }

  void writeChunks(ByteWriter writer) {
    for (ChangeChunk chunk : chunks) {
      chunk.position().write(writer, start.snapshotId());
      writer.writeByte(chunk.endsSnapshot() ? 1 : 0);
      writer.writeBytes(chunk.changes());
    }
  }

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

  /** Returns the part before {@code limit}, which is after {@code start}. */
  ChangeRange truncateAt(ChangePosition limit) {
    return limit.isBefore(end)
        ? new ChangeRange(
            bucketId,
            start,
            limit,
            chunks.stream().filter(chunk -> chunk.position().isBefore(limit)).toList())
        : this;
  }

  /** Returns the part of the snapshots after {@code snapshotId}, or null if there is none. */
  @Nullable ChangeRange selectAfter(long snapshotId) {
    if (start.snapshotId() > snapshotId) {
      return this;
    }
    if (end.snapshotId() <= snapshotId || end.equals(ChangePosition.startOf(snapshotId + 1))) {
      return null;
    }
    return new ChangeRange(
        bucketId,
        ChangePosition.startOf(snapshotId + 1),
        end,
        chunks.stream().filter(chunk -> chunk.position().snapshotId() > snapshotId).toList());
  }

  boolean hasRowChanges(int shardCount) {
    return chunks.stream().anyMatch(chunk -> Changes.hasRowChanges(chunk.changes(), shardCount));
  }

  ChangeRange retainShards(BitSet shardIds, int shardCount) {
    if (shardIds.nextClearBit(0) >= shardCount && !hasRowChanges(shardCount)) {
      return this;
    }
    List<ChangeChunk> retained = new ArrayList<>();
    for (ChangeChunk chunk : chunks) {
      byte[] changes = Changes.retainShards(chunk.changes(), shardIds, shardCount);
      retained.add(new ChangeChunk(chunk.position(), chunk.endsSnapshot(), changes));
    }
    retained.removeIf(ChangeChunk::canBeOmitted);
    return new ChangeRange(bucketId, start, end, retained);
  }
}
