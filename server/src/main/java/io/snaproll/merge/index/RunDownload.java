package io.snaproll.merge.index;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.snaproll.common.CorruptDataException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/**
 * The progress of a partial run: a sparse file with the directory, the footer and the first blocks.
 * The lake has the others. Blocks are checked and synced before the file's name counts them, so a
 * crash loses at most one step. Any thread may read while one downloads.
 */
final class RunDownload {
  private final Run run;
  private final StoredRun source;
  private final Path directory;
  private volatile RunName name;
  private volatile long localEndOffset;

  RunDownload(Run run, StoredRun source, Path directory, RunName name) throws IOException {
    this.run = run;
    this.source = source;
    this.directory = directory;
    this.name = name;
    if (name.localBlockCount() >= run.footer().blockCount()) {
      throw new CorruptDataException(name.format() + " counts more blocks than a partial run has");
    }
    localEndOffset = Slots.getBlockOffset(run.readSlots(name.localBlockCount()), 0);
  }

  Path getPath() {
    return directory.resolve(name.format());
  }

  long getMissingBytes() {
    return run.sizeBytes() - localEndOffset;
  }

  boolean isLocal(long fileOffset, int length) {
    return fileOffset + length <= localEndOffset;
  }

  Future<byte[]> startRead(long fileOffset, int length) {
    return source.startRead(fileOffset, length);
  }

  /** Downloads the next blocks, and returns whether the file is complete. */
  boolean downloadNextBlocks(BooleanSupplier isCancelled) throws IOException {
    int blockCount = run.footer().blockCount();
    int endIndex = name.localBlockCount();
    long endOffset = localEndOffset;
    long minEndOffset = endOffset + source.settings().stepBytes();
    while (endIndex < blockCount && endOffset < minEndOffset) {
      MemorySegment slots = run.readSlots(endIndex);
      for (long position = Slots.SLOT_BYTES;
          position < slots.byteSize() && endOffset < minEndOffset;
          position += Slots.SLOT_BYTES, endIndex++) {
        endOffset = Slots.getBlockOffset(slots, position);
      }
    }
    try {
      source.copyRange(localEndOffset, endOffset, getPath(), isCancelled);

    } catch (CorruptDataException e) {
      throw discardRun(e);
    } catch (NoSuchFileException e) {
      throw new LostRunException(e.getFile() + " was deleted during its download");
    }
    try {
      RunScan.verifyLocalBlocks(run, name.localBlockCount(), endIndex, isCancelled);
    } catch (CorruptDataException e) {
      // These blocks are still read from the lake, so this discards the object if the damage is
      // there.
      new RunScan(run, isCancelled).verifyBlocks(name.localBlockCount(), endIndex);
      throw e;
    }
    renameFile(
        endIndex == blockCount
            ? RunName.ofCompleteRun(run.range())
            : new RunName(run.range(), name.objectKey(), endIndex));
    localEndOffset = endOffset;
    return endIndex == blockCount;
  }

  /**
   * Handles bytes of the lake that are missing or damaged. It deletes the object, so that no
   * restore or checkpoint uses it again, and the file, unless that is complete by now.
   */
  LostRunException discardRun(CorruptDataException cause) throws IOException {
    source.store().delete(source.key());
    synchronized (this) {
      if (name.objectKey() != null) {
        Files.deleteIfExists(getPath());
      }
    }
    return new LostRunException("cannot use " + source.key() + ": " + cause.getMessage());
  }

  private synchronized void renameFile(RunName newName) throws IOException {
    Files.move(getPath(), directory.resolve(newName.format()), ATOMIC_MOVE);
    name = newName;
  }
}
