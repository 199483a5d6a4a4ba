package io.snaproll.rollup.segment;

import io.snaproll.common.CorruptDataException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file with the sum of the changes of a range of snapshots to the tables of one shard.
 * A shard at a snapshot is the sum of a chain of segments. It is read in place;
 * journal/rollup-storage.md has the layout. Thread-safe.
 */
public final class Segment {
  private final SegmentReference reference;
  private final SegmentFile file;
  private final TableDirectory tables;

  /** Stands for this segment in a cache, without keeping its mapping reachable. */
  final Object cacheKey = new Object();

  private Segment(SegmentReference reference, SegmentFile file, SegmentFooter footer) {
    this.reference = reference;
    this.file = file;
    tables = new TableDirectory(footer.tables());
  }

  /**
   * Maps the local copy at {@code path}, which may be missing, partial or corrupt, until {@code
   * arena} ends. It reads only the footer.
   */
  public static Segment open(
      SegmentReference reference, Path path, SegmentOrigin origin, Arena arena) throws IOException {
    Files.createDirectories(path.getParent());
    try (RandomAccessFile local = new RandomAccessFile(path.toFile(), "rw")) {
      if (local.length() < reference.sizeBytes()) {
        local.setLength(reference.sizeBytes());
      }
      long bodyBytes = reference.sizeBytes() - reference.footerBytes();
      byte[] bytes = new byte[reference.footerBytes()];
      local.seek(bodyBytes);
      local.readFully(bytes);
      SegmentFooter footer = tryDecodeFooter(reference, bytes);
      if (footer == null) {
        bytes = origin.readRange(bodyBytes, bytes.length);
        footer = tryDecodeFooter(reference, bytes);
        if (footer == null) {
          throw origin.discardCopy();
        }
        local.seek(bodyBytes);
        local.write(bytes);
      }
      MemorySegment memory = local.getChannel().map(MapMode.READ_ONLY, 0, bodyBytes, arena);
      return new Segment(reference, new SegmentFile(reference.key(), path, memory, origin), footer);
    }
  }

  /** Throws CorruptDataException unless the file at {@code path} is complete and intact. */
  public static void verifyFile(SegmentReference reference, Path path) throws IOException {
    SegmentOrigin noOrigin =
        new SegmentOrigin() {
          @Override
          public byte[] readRange(long offset, int length) throws IOException {
            throw discardCopy();
          }

          @Override
          public CorruptDataException discardCopy() {
            return new CorruptDataException(path + " failed a checksum");
          }
        };
    try (Arena arena = Arena.ofConfined()) {
      open(reference, path, noOrigin, arena).loadAll();
    }
  }

  /** Returns the parts of one table in {@code segments}, in their order. */
  public static List<SegmentTable> findTables(List<Segment> segments, int tableId) {
    return segments.stream()
        .map(segment -> segment.findTable(tableId))
        .filter(Objects::nonNull)
        .toList();
  }

  private @Nullable SegmentTable findTable(int tableId) {
    SegmentFooter.TableEntry entry = tables.findEntry(tableId);
    return entry == null ? null : new SegmentTable(this, file, entry);
  }

  /** Estimates the heap that the descriptions of its tables occupy. */
  public long estimateSizeBytes() {
    return tables.estimateSizeBytes();
  }

  public SegmentReference reference() {
    return reference;
  }

  /** Returns a scratch on the disk of the local copy. */
  public Scratch createScratch() {
    return new Scratch(file.getPath().getParent());
  }

  /** Makes event loops check again what is in the page cache, from which pages may be evicted. */
  public void expireResidency() {
    file.expireResidency();
  }

  /** Returns whether every line has been found intact, so that no read needs the file's path. */
  public boolean isComplete() {
    return file.isComplete();
  }

  /** Returns whether the last line is intact. A download in order ends with it. */
  public boolean hasLastLine() {
    return file.hasLastLine();
  }

  /** Divides the file into ranges of about {@code rangeBytes} that share no extent. */
  public List<ByteRange> splitContent(long rangeBytes) {
    return file.splitContent(rangeBytes);
  }

  /** Checks or fetches all of the file. */
  public void loadAll() throws IOException {
    file.loadRange(0, file.contentBytes());
  }

  private static @Nullable SegmentFooter tryDecodeFooter(SegmentReference reference, byte[] bytes) {
    try {
      SegmentFooter footer = SegmentFooter.decode(reference.key(), bytes);
      return footer.key().equals(reference.key()) ? footer : null;
    } catch (CorruptDataException e) {
      return null;
    }
  }
}
