package io.snaproll.merge.index;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.channels.FileChannel.MapMode.READ_ONLY;

import io.snaproll.common.CorruptDataException;
import io.snaproll.common.Json;
import io.snaproll.merge.index.IndexCheckpoints.FileDigest;
import io.snaproll.merge.index.RunLayout.Footer;
import io.snaproll.merge.index.RunLayout.Identity;
import io.snaproll.merge.index.RunLayout.Range;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An open, immutable run file; see {@link RunLayout}. The directory is mapped and blocks are read
 * on demand, so the page cache is the only cache and opening takes constant time. Every slot and
 * block is checked at each use. One thread at a time looks up keys; any number may run cursors.
 */
final class Run implements AutoCloseable {
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final int MAX_FOOTER_BYTES = 4096;
  private static final int SCAN_BUFFER_BYTES = 64 << 10;

  private final Path file;
  private final FileChannel channel;
  private final long sizeBytes;
  private final Footer footer;
  private final long seed;
  private final int blockCount;
  private final Arena arena;
  private final MemorySegment directory;
  private final Cursor lookupCursor = new Cursor(0);

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with the run.
  private Run(Path file, FileChannel channel, Identity identity) throws IOException {
    this.file = file;
    this.channel = channel;
    sizeBytes = channel.size();
    footer = readFooter();
    seed = identity.computeSeed();
    blockCount = footer.blockCount();
    long directoryBytes = (blockCount + 1L) * RunLayout.SLOT_BYTES;
    if (!footer.identity().equals(identity) || directoryBytes > sizeBytes) {
      throw new CorruptDataException(file + " is not a run of " + identity);
    }
    arena = Arena.ofShared();
    directory = channel.map(READ_ONLY, 0, directoryBytes, arena);
  }

  /** Throws CorruptDataException unless the file is complete and has {@code identity}. */
  static Run open(Path file, Identity identity) throws IOException {
    FileChannel channel = FileChannel.open(file);
    try {
      return new Run(file, channel, identity);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  Path file() {
    return file;
  }

  Footer footer() {
    return footer;
  }

  Range range() {
    return footer.identity().range();
  }

  long sizeBytes() {
    return sizeBytes;
  }

  FileDigest getDigest() {
    return new FileDigest(range().formatFileName(), sizeBytes, footer.checksum());
  }

  /** Like {@link KeyIndex#getAll}. */
  void getAll(KeyBatch keys, int firstKeyIndex, byte[] @Nullable [] values) throws IOException {
    long bits = 0;
    for (int i = 0; i < values.length; i++) {
      int blockIndex = RunLayout.computeBlockIndex(keys.getHash(firstKeyIndex + i), blockCount);
      bits |= directory.get(WORD, (long) blockIndex * RunLayout.SLOT_BYTES);
    }
    Prefetch.consume(bits);
    for (int i = 0; i < values.length; i++) {
      if (values[i] == null && mayContain(keys.getHash(firstKeyIndex + i))) {
        values[i] = lookupCursor.find(keys, firstKeyIndex + i);
      }
    }
  }

  EntryCursor openCursor() {
    return new Cursor(SCAN_BUFFER_BYTES);
  }

  /** Checks every slot and block. */
  void verify() throws IOException {
    Cursor cursor = new Cursor(SCAN_BUFFER_BYTES);
    for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
      cursor.loadBlock(blockIndex);
    }
  }

  @Override
  public void close() throws IOException {
    arena.close();
    channel.close();
  }

  private boolean mayContain(long hash) throws CorruptDataException {
    int blockIndex = RunLayout.computeBlockIndex(hash, blockCount);
    long position = (long) blockIndex * RunLayout.SLOT_BYTES;
    long word0 = directory.get(WORD, position);
    long word1 = directory.get(WORD, position + Long.BYTES);
    long word2 = directory.get(WORD, position + 2 * Long.BYTES);
    checkSlot(blockIndex, word0, word1, word2, directory.get(WORD, position + 3 * Long.BYTES));
    long missingBits =
        (RunLayout.computeFilterBits(hash, 0) & ~word0)
            | (RunLayout.computeFilterBits(hash, 1) & ~word1)
            | (RunLayout.computeFilterBits(hash, 2) & ~word2);
    return missingBits == 0;
  }

  private long readBlockOffset(int blockIndex) throws CorruptDataException {
    long position = (long) blockIndex * RunLayout.SLOT_BYTES;
    return checkSlot(
        blockIndex,
        directory.get(WORD, position),
        directory.get(WORD, position + Long.BYTES),
        directory.get(WORD, position + 2 * Long.BYTES),
        directory.get(WORD, position + 3 * Long.BYTES));
  }

  /** Returns the block's offset. */
  private long checkSlot(int blockIndex, long word0, long word1, long word2, long lastWord)
      throws CorruptDataException {
    long offset = lastWord & RunLayout.MAX_OFFSET;
    if (lastWord != RunLayout.sealSlot(seed, blockIndex, word0, word1, word2, offset)) {
      throw createChecksumFailure("slot", blockIndex);
    }
    return offset;
  }

  private CorruptDataException createChecksumFailure(String part, int blockIndex) {
    return new CorruptDataException(
        "%s %d of %s failed its checksum".formatted(part, blockIndex, file));
  }

  private Footer readFooter() throws IOException {
    byte[] tail = new byte[(int) Math.min(sizeBytes, MAX_FOOTER_BYTES)];
    readFully(sizeBytes - tail.length, tail, tail.length);
    int end = tail.length - Integer.BYTES;
    int length = end < 0 ? -1 : (int) INT.get(tail, end);
    if (length < 0 || length > end) {
      throw new CorruptDataException(file + " has no footer");
    }
    byte[] envelope = Arrays.copyOfRange(tail, end - length, end);
    return Json.decode(RunLayout.FORMAT, file.toString(), envelope, Footer.class);
  }

  /** A failed read counts as damage, unless the node is stopping. */
  private void readFully(long fileOffset, byte[] array, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(array, 0, length);
    try {
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, fileOffset + buffer.position()) < 0) {
          throw new EOFException("the file is truncated");
        }
      }
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      throw new CorruptDataException("cannot read %s at %d: %s".formatted(file, fileOffset, e), e);
    }
  }

  private final class Cursor extends EntryCursor {
    private final int readAheadBytes;
    private byte[] buffer = {};
    private long bufferFileOffset;
    private int bufferedBytes;
    private int nextBlockIndex;
    private int entriesEnd;

    Cursor(int readAheadBytes) {
      this.readAheadBytes = readAheadBytes;
    }

    @Override
    boolean advance() throws IOException {
      while (end == entriesEnd) {
        if (nextBlockIndex == blockCount) {
          return false;
        }
        loadBlock(nextBlockIndex++);
      }
      moveAndHash(buffer, end);
      return true;
    }

    byte @Nullable [] find(KeyBatch keys, int keyIndex) throws IOException {
      loadBlock(RunLayout.computeBlockIndex(keys.getHash(keyIndex), blockCount));
      while (end < entriesEnd) {
        moveTo(buffer, end);
        if (keys.matches(keyIndex, this)) {
          return copyValue();
        }
      }
      return null;
    }

    /** Leaves the block's entries in the buffer, from {@link #end} to {@link #entriesEnd}. */
    void loadBlock(int blockIndex) throws IOException {
      long fileOffset = readBlockOffset(blockIndex);
      int length = Math.toIntExact(readBlockOffset(blockIndex + 1) - fileOffset);
      if (length == 0) {
        end = entriesEnd;
        return;
      }
      if (fileOffset < bufferFileOffset || fileOffset + length > bufferFileOffset + bufferedBytes) {
        fillBuffer(fileOffset, length);
      }
      end = (int) (fileOffset - bufferFileOffset);
      entriesEnd = end + length - RunLayout.CHECKSUM_BYTES;
      if ((int) INT.get(buffer, entriesEnd)
          != RunLayout.computeBlockChecksum(seed, blockIndex, buffer, end, entriesEnd - end)) {
        throw createChecksumFailure("block", blockIndex);
      }
    }

    private void fillBuffer(long fileOffset, int minLength) throws IOException {
      int length = Math.max(minLength, (int) Math.min(readAheadBytes, sizeBytes - fileOffset));
      if (buffer.length < length || buffer.length > length + SCAN_BUFFER_BYTES) {
        buffer = new byte[length];
      }
      bufferedBytes = 0;
      readFully(fileOffset, buffer, length);
      bufferFileOffset = fileOffset;
      bufferedBytes = length;
    }
  }
}
