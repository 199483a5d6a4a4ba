package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Streams;
import com.google.common.io.ByteStreams;
import com.google.common.math.LongMath;
import dev.hardwood.reader.ParquetReadException;
import io.snaproll.common.RequestException;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.schema.TableDescription;
import io.snaproll.tool.load.RowReader.RowConsumer;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Names four cursors of a {@link FileLink}: one by a file's decompressed bytes and the values that
 * its directories and {@code --set} supply, one by the values of its rows, one by its inode, and
 * one by those of its first rows, which stay when it grows. The ids are a stored format. One thread
 * uses it.
 */
final class FileLinkIds {
  private static final int MAX_HEAD_ROW_COUNT = 256;

  private record Digest(String id, long sizeBytes, boolean endsLine) {}

  private interface ReadOperation {
    void readRows() throws IOException;
  }

  /** Computes the ids that consecutive ranges of a file's rows would have as files. */
  final class RangeReader implements Closeable {
    private final ChunkReader chunks;
    private final RowReader rows;
    private HashStream128 hash = createHash();
    private long hashedRowCount;
    private boolean isValid = true;

    RangeReader(SourceFile file) throws IOException {
      chunks = ChunkReader.open(file, table, options);
      rows = new RowReader(chunks);
    }

    /** Precedes the first range. Returns false for an invalid file. */
    boolean trySkipRows(long rowCount) {
      return tryRead(() -> rows.readRows(rowCount, (_, _) -> {}));
    }

    void startRange() {
      hash = createHash();
      hashedRowCount = 0;
    }

    /** Returns the head ids of the unread rows. */
    List<String> peekHeadIds() {
      List<String> ids = new ArrayList<>();
      tryRead(() -> rows.peekRows(MAX_HEAD_ROW_COUNT, createHeadCollector(ids)));
      return ids;
    }

    /** Returns the range's value id at {@code rowCount} rows; it is empty after an invalid row. */
    Optional<String> extendRange(long rowCount) {
      long addedRowCount = rowCount - hashedRowCount;
      hashedRowCount = rowCount;
      isValid =
          isValid
              && tryRead(
                  () ->
                      rows.readRows(
                          addedRowCount, (chunk, _) -> valueHasher.hashRows(chunk, hash)));
      return isValid ? Optional.of(formatId("values.", hash)) : Optional.empty();
    }

    @Override
    public void close() throws IOException {
      chunks.close();
    }
  }

  private final TableDescription table;
  private final LoadOptions options;
  private final Map<SourceFile, Digest> digestsByFile = new HashMap<>();
  private final Map<SourceFile, Optional<String>> valueIdsByFile = new HashMap<>();
  private final Map<String, SourceFile> firstFilesByValueId = new HashMap<>();
  private final Map<SourceFile, List<String>> headIdsByFile = new HashMap<>();
  private final ValueHasher valueHasher;

  FileLinkIds(TableDescription table, LoadOptions options) {
    this.table = table;
    this.options = options;
    valueHasher = new ValueHasher(table);
  }

  /** Is empty for a file that is invalid, or has changed since it was listed. */
  Optional<String> computeValueId(SourceFile file) {
    return valueIdsByFile.computeIfAbsent(file, _ -> computeValueId(file, Long.MAX_VALUE));
  }

  /**
   * Returns whether an earlier one of the command's {@code files} has the values of {@code file}.
   */
  boolean followsEqualFile(SourceFile file, List<SourceFile> files) {
    if (firstFilesByValueId.isEmpty()) {
      for (SourceFile other : files) {
        computeValueId(other).ifPresent(id -> firstFilesByValueId.putIfAbsent(id, other));
      }
    }
    return computeValueId(file).filter(id -> !file.equals(firstFilesByValueId.get(id))).isPresent();
  }

  /** Returns the id that the first {@code maxRowCount} rows would have as a file. */
  Optional<String> computeValueId(SourceFile file, long maxRowCount) {
    List<String> ids = new ArrayList<>();
    tryRead(
        () -> {
          try (RangeReader ranges = new RangeReader(file)) {
            Optional<String> id = ranges.extendRange(maxRowCount);
            if (!file.hasChanged()) {
              id.ifPresent(ids::add);
            }
          }
        });
    return ids.stream().findFirst();
  }

  /** Returns the id of the cursor that follows {@code link} in a {@link HeadHistory}. */
  static String computePredecessorId(String headId, FileLink link) {
    return formatId(
        "predecessor.", Hashing.xxh3_128().hashStream().putString(headId).putString(link.fileId()));
  }

  /** Returns the ids of the first 1, 2, 4 and so on rows, as far as the file has valid ones. */
  List<String> listHeadIds(SourceFile file) {
    return headIdsByFile.computeIfAbsent(file, this::computeHeadIds);
  }

  /** Returns the last of {@link #listHeadIds} that has at most {@code rowCount} rows. */
  Optional<String> findHeadId(SourceFile file, long rowCount) {
    return Streams.findLast(
        listHeadIds(file).stream().limit(LongMath.log2(rowCount, RoundingMode.FLOOR) + 1L));
  }

  /**
   * Returns an id that survives a rename and growth, and differs between files with equal heads.
   */
  Optional<String> findInodeId(SourceFile file) throws IOException {
    BasicFileAttributes attributes;
    try {
      attributes = Files.readAttributes(file.path(), BasicFileAttributes.class);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    // The creation time separates the files that reuse an inode.
    String inode = attributes.fileKey() + " " + attributes.creationTime();
    return findHeadId(file, 1)
        .map(
            id ->
                formatId("inode.", Hashing.xxh3_128().hashStream().putString(id).putString(inode)));
  }

  private List<String> computeHeadIds(SourceFile file) {
    List<String> ids = new ArrayList<>();
    tryRead(
        () -> {
          try (RangeReader ranges = new RangeReader(file)) {
            ids.addAll(ranges.peekHeadIds());
          }
        });
    return ids;
  }

  private RowConsumer createHeadCollector(List<String> ids) {
    HashStream128 hash = createHash();
    return (rows, firstRowIndex) -> {
      for (int start = 0; start < rows.countRows(); ) {
        long headEnd = (1L << ids.size()) - firstRowIndex;
        int end = (int) Math.min(headEnd, rows.countRows());
        valueHasher.hashRows(rows.sliceRows(start, end), hash);
        if (end == headEnd) {
          ids.add(formatId("head.", hash));
        }
        start = end;
      }
    };
  }

  private HashStream128 createHash() {
    return Hashing.xxh3_128().hashStream().putString(table.name());
  }

  /** Returns false for an invalid file, whose error the load reports in the order of the rows. */
  private static boolean tryRead(ReadOperation operation) {
    try {
      operation.readRows();
      return true;
    } catch (IOException
        | IllegalArgumentException
        | ParquetReadException
        | RequestException
        | UnsupportedOperationException _) {
      return false;
    }
  }

  private static String formatId(String kind, HashStream128 hash) {
    return CursorUpdate.FILE_ID_PREFIX + kind + HexFormat.of().formatHex(hash.get().toByteArray());
  }

  /** Returns null for an invalid file, whose error the load reports in the order of the rows. */
  @Nullable String tryComputeId(SourceFile file) {
    try {
      return computeId(file);
    } catch (IOException | IllegalArgumentException _) {
      return null;
    }
  }

  String computeId(SourceFile file) throws IOException {
    return digestFile(file).id;
  }

  /** Throws unless {@code file} still starts with the bytes from which its ids were computed. */
  void checkNotReplaced(SourceFile file) throws IOException {
    if (file.hasChanged()
        && (Files.notExists(file.path())
            || !digestFile(file).equals(digestPrefix(file, Long.MAX_VALUE)))) {
      throw new IOException(file + " was moved or replaced during the load");
    }
  }

  /** Returns the size after decompression. */
  long countContentBytes(SourceFile file) throws IOException {
    return digestFile(file).sizeBytes;
  }

  /**
   * Returns the id that the first {@code sizeBytes} would have as a file, if they end a line or,
   * without {@code endsLine}, within one.
   */
  Optional<String> computePrefixId(SourceFile file, long sizeBytes, boolean endsLine) {
    try {
      return Optional.of(digestPrefix(file, sizeBytes))
          .filter(digest -> digest.endsLine == endsLine)
          .map(Digest::id);
    } catch (IOException | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private Digest digestFile(SourceFile file) throws IOException {
    Digest digest = digestsByFile.get(file);
    if (digest == null) {
      digest = digestPrefix(file, Long.MAX_VALUE);
      digestsByFile.put(file, digest);
    }
    return digest;
  }

  private Digest digestPrefix(SourceFile file, long maxSizeBytes) throws IOException {
    HashStream128 hash = createHash();
    for (TargetColumn target : new ColumnMapping(table, options, file.directories()).getTargets()) {
      if (target.defaultText != null) {
        hash.putString(target.getField().name()).putString(target.defaultText);
      }
    }
    try (BufferedInputStream stored =
            new BufferedInputStream(ByteStreams.limit(file.openStream(), file.sizeBytes()));
        InputStream content = Compression.detectCompression(stored).openContent(stored)) {
      InputStream prefix = ByteStreams.limit(content, maxSizeBytes);
      byte[] buffer = new byte[ChunkReader.BUFFER_BYTES];
      long sizeBytes = 0;
      int lastByte = 0;
      for (int count = prefix.read(buffer); count > 0; count = prefix.read(buffer)) {
        hash.putBytes(buffer, 0, count);
        sizeBytes += count;
        // In UTF-16, a zero byte precedes or follows that of a line break.
        for (int i = Math.max(0, count - 2); i < count; i++) {
          lastByte = buffer[i] == 0 ? lastByte : Byte.toUnsignedInt(buffer[i]);
        }
      }
      int nextByte = content.read();
      return new Digest(
          formatId("link.", hash),
          sizeBytes,
          isLineEnd(lastByte) || isLineEnd(nextByte == 0 ? content.read() : nextByte));
    }
  }

  static boolean isLineEnd(int character) {
    return character < 0 || character == '\n' || character == '\r';
  }
}
