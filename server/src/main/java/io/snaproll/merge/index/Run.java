package io.snaproll.merge.index;

import static io.snaproll.merge.index.Slots.SLOT_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import io.snaproll.common.CorruptDataException;
import io.snaproll.common.Json;
import io.snaproll.merge.index.IndexCheckpoints.FileDigest;
import io.snaproll.merge.index.RunLayout.Footer;
import io.snaproll.merge.index.RunLayout.Identity;
import io.snaproll.merge.index.RunLayout.Range;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An open, immutable run file; see {@link RunLayout}. Opening takes constant time. Every slot and
 * block is checked when it is read. A partial run has a {@link RunDownload}. Thread-safe until
 * closed.
 */
final class Run implements AutoCloseable {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  static final int MAX_FOOTER_BYTES = 4096;

  /** The bytes of a block, or of its slot and the next one. */
  record Extent(int blockIndex, boolean isBlock, long fileOffset, int length) {}

  private final RunFile file;
  private final Footer footer;
  private final long seed;
  private final int blockCount;

  /** The checked copy in the {@link DirectoryCache}. This run's lock keeps it from being freed. */
  private @Nullable MemorySegment directory;

  private volatile @Nullable RunDownload download;

  private Run(RunFile file, Identity identity) throws IOException {
    this.file = file;
    footer = readFooter();
    seed = identity.computeSeed();
    blockCount = footer.blockCount();
    if (!footer.identity().equals(identity) || getDirectoryBytes() > file.sizeBytes) {
      throw new CorruptDataException(file.path + " is not a run of " + identity);
    }
  }

  /** Throws CorruptDataException unless the file is complete and has {@code identity}. */
  static Run open(Path path, Identity identity) throws IOException {
    RunFile file = new RunFile(path);
    try {
      return new Run(file, identity);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  RunFile file() {
    return file;
  }

  Footer footer() {
    return footer;
  }

  Range range() {
    return footer.identity().range();
  }

  long sizeBytes() {
    return file.sizeBytes;
  }

  long getDirectoryBytes() {
    return (blockCount + 1L) * SLOT_BYTES;
  }

  FileDigest getDigest() {
    return new FileDigest(range().formatFileName(), file.sizeBytes, footer.checksum());
  }

  /** Returns null if the file is complete. */
  @Nullable RunDownload getDownload() {
    return download;
  }

  void setDownload(@Nullable RunDownload newDownload) {
    download = newDownload;
  }

  /** Returns the download that has yet to store a range, or null if the file has it. */
  @Nullable RunDownload findDownload(long fileOffset, int length) {
    RunDownload current = download;
    return current == null || current.isLocal(fileOffset, length) ? null : current;
  }

  synchronized void setDirectory(@Nullable MemorySegment newDirectory) {
    directory = newDirectory;
  }

  /**
   * Like {@link #locate} for the first {@code count} of {@code hashes}. Lists the indexes of those
   * that this run may have in {@code candidates}, descending, and returns their number.
   */
  synchronized int locateAll(long[] hashes, int count, int[] candidates, Extent[] extents) {
    MemorySegment slots = directory;
    long bits = 0;
    for (int i = 0; i < count && slots != null; i++) {
      bits |= slots.get(JAVA_BYTE, computeSlotOffset(hashes[i]));
    }
    int candidateCount = 0;
    for (int i = count - 1; i >= 0; i--) {
      candidates[candidateCount] = i;
      candidateCount +=
          slots == null || Slots.mayContain(slots, computeSlotOffset(hashes[i]), hashes[i]) ? 1 : 0;
    }
    // A block ends where the next slot's starts.
    for (int i = 0; i < candidateCount && slots != null; i++) {
      bits |= slots.get(JAVA_BYTE, computeSlotOffset(hashes[candidates[i]]) + SLOT_BYTES);
    }
    Prefetch.consume(bits);
    for (int i = 0; i < candidateCount; i++) {
      extents[i] = requireNonNull(locateUnderLock(hashes[candidates[i]]));
    }
    return candidateCount;
  }

  /** Returns what the lookup of a key must read first, or null if this run lacks the key. */
  synchronized @Nullable Extent locate(long hash) {
    return locateUnderLock(hash);
  }

  private @Nullable Extent locateUnderLock(long hash) {
    long slotOffset = computeSlotOffset(hash);
    return directory == null
        ? new Extent(
            RunLayout.computeBlockIndex(hash, blockCount), false, slotOffset, 2 * SLOT_BYTES)
        : locateBlock(directory, slotOffset, hash);
  }

  /** Like {@link #locate}, given the key's slot and the next one at {@code position}. */
  @Nullable Extent locateBlock(MemorySegment slots, long position, long hash) {
    if (!Slots.mayContain(slots, position, hash)) {
      return null;
    }
    long start = Slots.getBlockOffset(slots, position);
    int length = Math.toIntExact(Slots.getBlockOffset(slots, position + SLOT_BYTES) - start);
    return new Extent(RunLayout.computeBlockIndex(hash, blockCount), true, start, length);
  }

  /** Reads and checks as many slots as fit a buffer; see {@link RunFile#read}. */
  MemorySegment readSlots(int firstIndex) throws CorruptDataException {
    return readSlots(firstIndex, blockCount);
  }

  /** Like {@link #readSlots(int)}, but none after {@code lastIndex}. */
  MemorySegment readSlots(int firstIndex, int lastIndex) throws CorruptDataException {
    int count = Math.min(RunFile.BUFFER_BYTES / SLOT_BYTES, lastIndex + 1 - firstIndex);
    MemorySegment slots = file.read((long) firstIndex * SLOT_BYTES, count * SLOT_BYTES);
    checkSlots(slots, firstIndex, count);
    return slots.asSlice(0, (long) count * SLOT_BYTES);
  }

  void checkSlots(MemorySegment slots, int firstIndex, int count) throws CorruptDataException {
    for (int i = 0; i < count; i++) {
      if (!Slots.isValid(
          slots, (long) i * SLOT_BYTES, RunLayout.computeSalt(seed, firstIndex + i))) {
        throw createChecksumFailure("slot", firstIndex + i);
      }
    }
  }

  /** Returns the end of the entries of a block that is not empty. */
  int checkBlock(int blockIndex, byte[] array, int offset, int length) throws CorruptDataException {
    int entriesEnd = offset + length - RunLayout.CHECKSUM_BYTES;
    if ((int) INT.get(array, entriesEnd)
        != RunLayout.computeBlockChecksum(seed, blockIndex, array, offset, entriesEnd - offset)) {
      throw createChecksumFailure("block", blockIndex);
    }
    return entriesEnd;
  }

  @Override
  public void close() {
    file.close();
  }

  private long computeSlotOffset(long hash) {
    return (long) RunLayout.computeBlockIndex(hash, blockCount) * SLOT_BYTES;
  }

  private CorruptDataException createChecksumFailure(String part, int blockIndex) {
    return new CorruptDataException(
        "%s %d of %s failed its checksum".formatted(part, blockIndex, file.path));
  }

  private Footer readFooter() throws IOException {
    int tailBytes = (int) Math.min(file.sizeBytes, MAX_FOOTER_BYTES);
    byte[] tail =
        file.read(file.sizeBytes - tailBytes, tailBytes).asSlice(0, tailBytes).toArray(JAVA_BYTE);
    int end = tail.length - Integer.BYTES;
    int length = end < 0 ? -1 : (int) INT.get(tail, end);
    if (length < 0 || length > end) {
      throw new CorruptDataException(file.path + " has no footer");
    }
    byte[] envelope = Arrays.copyOfRange(tail, end - length, end);
    return Json.decode(RunLayout.FORMAT, file.path.toString(), envelope, Footer.class);
  }
}
