package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Maps;
import io.snaproll.lake.CursorUpdate;
import io.snaproll.schema.TableDescription;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One {@code load} command. The ids that it computes name cursors, so they are a stored format.
 *
 * @param paths as the command names them
 * @param files those of {@code paths}
 */
public record LoadRequest(
    String table, List<Path> paths, List<SourceFile> files, LoadOptions options, Mode mode) {
  static final String COMMAND_ID_PREFIX = "command.";

  /** What happens to rows that an earlier run may have loaded. */
  public enum Mode {
    /** A rerun skips them and a new load sends them; a command that may be either is refused. */
    DETECT,
    RESUME,
    RELOAD
  }

  ChunkSequence openChunks(TableDescription description) {
    return new ChunkSequence(description, files, options);
  }

  /** Returns the id of the cursor that has the {@link LoadPosition} of this command. */
  String computeCommandId() {
    HashStream128 hash = Hashing.xxh3_128().hashStream().putString(table).putInt(paths.size());
    paths.forEach(path -> hash.putString(path.toAbsolutePath().normalize().toString()));
    options.listSettings().forEach(hash::putString);
    return COMMAND_ID_PREFIX + HexFormat.of().formatHex(hash.get().toByteArray());
  }

  /**
   * Returns the id of the cursor that has the {@link FilePosition} of {@code file} as it is now.
   */
  String computeFileId(SourceFile file) {
    return computeFileId(file, file.sizeBytes(), file.modifiedMillis(), _ -> true);
  }

  private String computeFileId(
      SourceFile file, long sizeBytes, long modifiedMillis, Predicate<String> includesConstant) {
    HashStream128 hash = Hashing.xxh3_128().hashStream().putString(table);
    hash.putString(file.formatAbsoluteName()).putLong(sizeBytes).putLong(modifiedMillis);
    // Another constant makes other rows, whereas other options may only be needed for later files.
    new TreeMap<>(Maps.filterKeys(options.columns().constants(), includesConstant::test))
        .forEach((name, text) -> hash.putString(name).putString(text));
    return CursorUpdate.FILE_ID_PREFIX + HexFormat.of().formatHex(hash.get().toByteArray());
  }

  /** Returns the id of the cursor that has the {@link PathLink} of the path of {@code file}. */
  String computePathId(SourceFile file) {
    return computeFileId(file, -1, 0, _ -> true);
  }

  /**
   * Returns the id of the cursor that has the last loaded {@link #computePathId} among those whose
   * constants give the same keys and versions, so that their rows replace each other.
   */
  String computeConstantsId(SourceFile file, TableDescription description) {
    return computeFileId(
        file,
        -2,
        0,
        name ->
            description
                .findColumn(name)
                .filter(
                    field -> field.primaryKey() || field.name().equals(description.versionColumn()))
                .isPresent());
  }

  /**
   * Returns the id of the cursor that has another command's {@link FilePosition} in the path of
   * {@code file}, which this command has accepted with {@code --resume}.
   */
  String computeAcceptedPositionId(SourceFile file) {
    HashStream128 hash =
        Hashing.xxh3_128()
            .hashStream()
            .putString(computeCommandId())
            .putString(computePathId(file));
    return CursorUpdate.FILE_ID_PREFIX + HexFormat.of().formatHex(hash.get().toByteArray());
  }

  /** Returns the id of the cursor that names the last command that began with these rows. */
  String computeContentId(Chunk firstRows) {
    HashStream128 hash = Hashing.xxh3_128().hashStream().putString(table);
    hash.putLongs(firstRows.rowHashes().toLongArray());
    return "content." + HexFormat.of().formatHex(hash.get().toByteArray());
  }

  /** Returns the position of that cursor for this command: its id and its first file. */
  String formatContentPosition() {
    return computeCommandId() + formatFirstFileSuffix();
  }

  String formatFirstFileSuffix() {
    String name = files.getFirst().formatAbsoluteName();
    return "-" + LoadPosition.formatNumber(Hashing.xxh3_64().hashCharsToLong(name));
  }
}
