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
import java.io.BufferedInputStream;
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

  private interface RowConsumer {
    void acceptRows(Chunk rows, long firstRowIndex) throws IOException;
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
    HashStream128 hash = Hashing.xxh3_128().hashStream().putString(table.name());
    return readRows(file, maxRowCount, (rows, _) -> valueHasher.hashRows(rows, hash))
        ? Optional.of(formatId("values.", hash))
        : Optional.empty();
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
    HashStream128 hash = Hashing.xxh3_128().hashStream().putString(table.name());
    readRows(
        file,
        MAX_HEAD_ROW_COUNT,
        (rows, firstRowIndex) -> {
          for (int start = 0; start < rows.countRows(); ) {
            long headEnd = (1L << ids.size()) - firstRowIndex;
            int end = (int) Math.min(headEnd, rows.countRows());
            valueHasher.hashRows(rows.sliceRows(start, end), hash);
            if (end == headEnd) {
              ids.add(formatId("head.", hash));
            }
            start = end;
          }
        });
    return ids;
  }

  /** Returns false for a file that is invalid, or has changed since it was listed. */
  private boolean readRows(SourceFile file, long maxRowCount, RowConsumer consumer) {
    long rowCount = 0;
    try (ChunkReader reader = ChunkReader.open(file, table, options)) {
      for (Chunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
        if (chunk.countRows() >= maxRowCount - rowCount) {
          consumer.acceptRows(chunk.sliceRows(0, (int) (maxRowCount - rowCount)), rowCount);
          break;
        }
        consumer.acceptRows(chunk, rowCount);
        rowCount += chunk.countRows();
      }
      return !file.hasChanged();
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

  /** Returns the id that the first {@code sizeBytes} would have as a file, if they end a line. */
  Optional<String> computePrefixId(SourceFile file, long sizeBytes) {
    try {
      return Optional.of(digestPrefix(file, sizeBytes)).filter(Digest::endsLine).map(Digest::id);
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
    HashStream128 hash = Hashing.xxh3_128().hashStream().putString(table.name());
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
