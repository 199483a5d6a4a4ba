package io.snaproll.merge.index;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.snaproll.common.ByteWriter;
import io.snaproll.common.Json;
import io.snaproll.merge.index.RunLayout.Footer;
import io.snaproll.merge.index.RunLayout.Identity;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Writes a run file in one pass and in constant memory. Entries arrive in index order, so the
 * filters fill one after another too. One thread owns a writer.
 */
final class RunWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Bounds the dirty data that a commit's fsync on the same disk can queue behind. */
  private static final long SYNC_INTERVAL_BYTES = 8L << 20;

  private final FileChannel channel;
  private final Identity identity;
  private final long seed;
  private final int blockCount;
  private final ByteBuffer slots = ByteBuffer.allocateDirect(BUFFER_BYTES / 16);
  private final MemorySegment slotSegment = MemorySegment.ofBuffer(slots);
  private final ByteWriter blocks = new ByteWriter(BUFFER_BYTES + BUFFER_BYTES / 8);
  private long slotsFileOffset;
  private long blocksFileOffset;
  private long syncedFileOffset;
  private int blockIndex;
  private int blockStart;
  private long entryCount;
  private long entryBytes;
  private long keyTags;
  private int checksum;
  private int erasureCount;
  private long bulkSnapshotId;
  private KeyIndex.@Nullable Rewriter rewriter;

  /** The estimates size the directory; the run may have any number of entries. */
  RunWriter(Path file, Identity identity, long estimatedCount, long estimatedBytes)
      throws IOException {
    this.identity = identity;
    seed = identity.computeSeed();
    blockCount = RunLayout.computeBlockCount(estimatedCount, estimatedBytes);
    blocksFileOffset = (blockCount + 1L) * Slots.SLOT_BYTES;
    channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, WRITE);
  }

  /** Sets the footer's count, and the rewriter of every later entry, if any. */
  void setErasure(int newErasureCount, KeyIndex.@Nullable Rewriter newRewriter) {
    erasureCount = newErasureCount;
    rewriter = newRewriter;
  }

  void setBulkSnapshotId(long snapshotId) {
    bulkSnapshotId = snapshotId;
  }

  /** Appends the current entry of {@code cursor}. */
  void append(EntryCursor cursor) throws IOException {
    long hash = cursor.hash;
    int targetIndex = RunLayout.computeBlockIndex(hash, blockCount);
    while (blockIndex < targetIndex) {
      finishBlock();
    }
    checkState(blockIndex == targetIndex, "an entry of block %s is out of order", targetIndex);
    if (rewriter == null) {
      blocks.writeRaw(cursor.array, cursor.offset, cursor.end - cursor.offset);
    } else {
      byte[] value = rewriter.rewriteValue(cursor.copyKey(), cursor.copyValue());
      if (value == null) {
        return;
      }
      blocks.writeRaw(cursor.array, cursor.offset, cursor.keyEnd - cursor.offset);
      blocks.writeBytes(value);
    }
    Slots.addKey(slotSegment, slots.position(), hash);
    entryCount++;
    keyTags |= cursor.getKeyTag();
  }

  /** Completes the file and makes its content durable. */
  void finish() throws IOException {
    while (blockIndex <= blockCount) {
      finishBlock();
    }
    byte[] footer =
        Json.encode(
            RunLayout.FORMAT,
            new Footer(
                identity,
                blockCount,
                entryCount,
                entryBytes,
                checksum,
                erasureCount,
                keyTags,
                bulkSnapshotId));
    blocks.writeRaw(footer, 0, footer.length);
    writeInt(footer.length);
    flushSlots();
    flushBlocks();
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void finishBlock() throws IOException {
    long offset = blocksFileOffset + blockStart;
    checkState(offset <= Slots.MAX_OFFSET, "%s exceeds the size limit of a run", identity);
    Slots.seal(slotSegment, slots.position(), RunLayout.computeSalt(seed, blockIndex), offset);
    slots.position(slots.position() + Slots.SLOT_BYTES);
    int length = blocks.size() - blockStart;
    if (length > 0) {
      int blockChecksum =
          RunLayout.computeBlockChecksum(seed, blockIndex, blocks.array(), blockStart, length);
      writeInt(blockChecksum);
      checksum = 31 * checksum + blockChecksum;
      entryBytes += length;
    }
    blockIndex++;
    if (!slots.hasRemaining()) {
      flushSlots();
    }
    if (blocks.size() >= BUFFER_BYTES) {
      flushBlocks();
    }
    blockStart = blocks.size();
  }

  private void writeInt(int value) {
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      blocks.writeByte(value >>> shift);
    }
  }

  private void flushSlots() throws IOException {
    slotsFileOffset = writeFully(slots.flip(), slotsFileOffset);
    slots.clear();
    slotSegment.fill((byte) 0);
  }

  private void flushBlocks() throws IOException {
    blocksFileOffset =
        writeFully(ByteBuffer.wrap(blocks.array(), 0, blocks.size()), blocksFileOffset);
    blocks.clear();
    if (blocksFileOffset - syncedFileOffset >= SYNC_INTERVAL_BYTES) {
      channel.force(false);
      syncedFileOffset = blocksFileOffset;
    }
  }

  /** Returns the offset after the written bytes. */
  private long writeFully(ByteBuffer buffer, long fileOffset) throws IOException {
    while (buffer.hasRemaining()) {
      fileOffset += channel.write(buffer, fileOffset);
    }
    return fileOffset;
  }
}
