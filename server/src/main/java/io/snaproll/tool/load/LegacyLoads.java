package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.lake.LoadStatus;
import io.snaproll.schema.TableDescription;
import io.snaproll.schema.TableDescription.Field;
import java.io.IOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cursor that release 1 or 2 left for a command. Its position is the number of committed
 * chunks and a hash of their bodies, and its id is the position after the first chunk. A mapped
 * body of release 2 has every column that the table had then. One thread uses it.
 */
final class LegacyLoads {
  interface StatusSource {
    LoadStatus fetchStatus(String loadId) throws IOException, InterruptedException;
  }

  /** With {@code hasSameRows}, the first {@code rowCount} rows of the files are committed. */
  record Match(boolean hasSameRows, long rowCount) {}

  private final LoadRequest request;
  private final TableDescription table;
  private final ChunkSequence source;
  private final Set<String> loadIds = new HashSet<>();
  private @Nullable Match bestMatch;

  LegacyLoads(LoadRequest request, TableDescription table, ChunkSequence source) {
    this.request = request;
    this.table = table;
    this.source = source;
  }

  @Nullable Match findMatch(StatusSource statuses) throws IOException, InterruptedException {
    LoadOptions options = request.options();
    compareOptions(options, statuses);
    LoadOptions earlierOptions = options.deriveRelease2Options(this::isPartition);
    if (bestMatch == null && !earlierOptions.equals(options)) {
      compareOptions(earlierOptions, statuses);
      // Other options may give other values, and count blank lines as rows.
      return bestMatch == null ? null : new Match(false, -1);
    }
    return bestMatch;
  }

  private boolean isPartition(String name) {
    return request.files().stream()
        .flatMap(file -> file.directories().stream())
        .filter(directory -> directory.contains("="))
        .map(directory -> directory.substring(0, directory.indexOf('=')))
        .anyMatch(
            encoded ->
                encoded.equalsIgnoreCase(name)
                    || PartitionValues.decodeName(encoded).equalsIgnoreCase(name));
  }

  private void compareOptions(LoadOptions options, StatusSource statuses)
      throws IOException, InterruptedException {
    loadIds.clear();
    List<Field> columns = table.columns();
    // An added column is nullable, and follows all others.
    for (int count = columns.size(); count > 0; count--) {
      TableDescription earlier =
          new TableDescription(table.name(), columns.subList(0, count), table.versionColumn());
      if (!compareChunks(file -> ChunkReader.open(file, earlier, options), statuses)
          || !columns.get(count - 1).nullable()) {
        break;
      }
    }
    if (options.columns().equals(LoadOptions.Columns.UNCHANGED)) {
      compareChunks(file -> Release1ParquetReader.openReader(file, table, options), statuses);
    }
  }

  /** Returns false if {@code opener} cannot read the files, or gives a first chunk seen before. */
  private boolean compareChunks(ChunkSequence.Opener opener, StatusSource statuses)
      throws IOException, InterruptedException {
    HashStream128 hash = Hashing.xxh3_128().hashStream().putString(table.name());
    try (ChunkSequence chunks = source.openCopy(opener)) {
      if (!tryHashChunk(chunks, hash)) {
        return false;
      }
      boolean isNewId = loadIds.add(formatPosition(1, hash));
      String position = statuses.fetchStatus(formatPosition(1, hash)).position();
      if (position != null) {
        long loadedChunkCount = Long.parseLong(position.substring(0, position.indexOf('-')));
        long chunkCount = 1;
        while (chunkCount < loadedChunkCount && tryHashChunk(chunks, hash)) {
          chunkCount++;
        }
        boolean hasSameRows = position.equals(formatPosition(chunkCount, hash));
        long rowCount = hasSameRows ? chunks.getPosition().rowCount() : -1;
        if (bestMatch == null || rowCount > bestMatch.rowCount) {
          bestMatch = new Match(hasSameRows, rowCount);
        }
      }
      return isNewId;
    }
  }

  private static boolean tryHashChunk(ChunkSequence chunks, HashStream128 hash) {
    Chunk chunk;
    try {
      chunk = chunks.readChunk();
    } catch (IOException _) {
      // The load itself reports an error that does not come from the earlier columns or reader.
      return false;
    }
    if (chunk != null) {
      hash.putByteArray(chunk.body());
    }
    return chunk != null;
  }

  private static String formatPosition(long chunkCount, HashStream128 hash) {
    return chunkCount + "-" + HexFormat.of().formatHex(hash.get().toByteArray());
  }
}
