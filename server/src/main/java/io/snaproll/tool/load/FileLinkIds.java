package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.io.ByteStreams;
import dev.hardwood.reader.ParquetReadException;
import io.snaproll.common.RequestException;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.schema.TableDescription;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Names two cursors of a {@link FileLink}: one by a file's bytes and the values that its
 * directories and {@code --set} supply, and one by the values of its rows. The ids are a stored
 * format. One thread uses it.
 */
final class FileLinkIds {
  private final TableDescription table;
  private final LoadOptions options;
  private final Map<SourceFile, String> idsByFile = new HashMap<>();
  private final Map<SourceFile, Optional<String>> valueIdsByFile = new HashMap<>();
  private final Map<String, SourceFile> firstFilesByValueId = new HashMap<>();
  private final ValueHasher valueHasher;

  FileLinkIds(TableDescription table, LoadOptions options) {
    this.table = table;
    this.options = options;
    valueHasher = new ValueHasher(table);
  }

  /** Is empty for a file that is invalid, or has changed since it was listed. */
  Optional<String> computeValueId(SourceFile file) {
    return valueIdsByFile.computeIfAbsent(file, this::hashValues);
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

  private Optional<String> hashValues(SourceFile file) {
    HashStream128 hash = Hashing.xxh3_128().hashStream().putString(table.name());
    try (ChunkReader reader = ChunkReader.open(file, table, options)) {
      for (Chunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
        valueHasher.hashRows(chunk, hash);
      }
      return file.hasChanged()
          ? Optional.empty()
          : Optional.of(
              CursorUpdate.FILE_ID_PREFIX
                  + "values."
                  + HexFormat.of().formatHex(hash.get().toByteArray()));
    } catch (IOException
        | IllegalArgumentException
        | ParquetReadException
        | RequestException
        | UnsupportedOperationException _) {
      return Optional.empty();
    }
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
    String id = idsByFile.get(file);
    if (id == null) {
      id = CursorUpdate.FILE_ID_PREFIX + "link." + hashFile(file);
      idsByFile.put(file, id);
    }
    return id;
  }

  private String hashFile(SourceFile file) throws IOException {
    HashStream128 hash = Hashing.xxh3_128().hashStream().putString(table.name());
    for (TargetColumn target : new ColumnMapping(table, options, file.directories()).getTargets()) {
      if (target.defaultText != null) {
        hash.putString(target.getField().name()).putString(target.defaultText);
      }
    }
    try (InputStream input = ByteStreams.limit(file.openStream(), file.sizeBytes())) {
      byte[] buffer = new byte[ChunkReader.BUFFER_BYTES];
      for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
        hash.putBytes(buffer, 0, count);
      }
    }
    return HexFormat.of().formatHex(hash.get().toByteArray());
  }
}
