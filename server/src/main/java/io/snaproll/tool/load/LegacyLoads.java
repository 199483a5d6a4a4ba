package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.snaproll.lake.LoadStatus;
import io.snaproll.schema.TableDescription;
import io.snaproll.schema.TableDescription.Field;
import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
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

  /**
   * With {@code hasSameRows}, the first {@code rowCount} rows of the files are committed.
   *
   * @param hasGrown whether a committed chunk is only a prefix of the present one
   */
  record Match(boolean hasSameRows, long rowCount, boolean hasGrown) {}

  record IdList(Set<String> ids) {}

  /** The position after a prefix of a chunk, and the number of the chunk's rows behind it. */
  private record Prefix(String position, int remainingRowCount) {}

  private final LoadRequest request;
  private final TableDescription table;
  private final ChunkSequence source;
  private final Set<String> legacyIds;
  private final Set<String> loadIds = new HashSet<>();
  private @Nullable Match bestMatch;

  LegacyLoads(
      LoadRequest request, TableDescription table, ChunkSequence source, Set<String> legacyIds) {
    this.request = request;
    this.table = table;
    this.source = source;
    this.legacyIds = legacyIds;
  }

  static Set<String> fetchIds(NodeClient client) throws IOException, InterruptedException {
    return client.callJson("GET", "/v1/legacy-loads", Map.of(), IdList.class).ids();
  }

  @Nullable Match findMatch(StatusSource statuses) throws IOException, InterruptedException {
    LoadOptions options = request.options();
    compareOptions(options, statuses);
    LoadOptions earlierOptions = options.deriveRelease2Options(this::isPartition);
    if (bestMatch == null && !earlierOptions.equals(options)) {
      compareOptions(earlierOptions, statuses);
      // Other options may give other values, and count blank lines as rows.
      return bestMatch == null ? null : new Match(false, -1, bestMatch.hasGrown);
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
      Chunk first = tryReadChunk(chunks);
      if (first == null) {
        return false;
      }
      String loadId = formatPosition(1, hash.copy().putByteArray(first.body()));
      String position = statuses.fetchStatus(loadId).position();
      Match match =
          position == null
              ? matchFirstRows(first, hash, statuses)
              : matchPosition(position, first, chunks, hash);
      if (match != null && (bestMatch == null || match.rowCount > bestMatch.rowCount)) {
        bestMatch = match;
      }
      return loadIds.add(loadId);
    }
  }

  /** Finds a load whose first chunk is a prefix of {@code first}. */
  private @Nullable Match matchFirstRows(Chunk first, HashStream128 hash, StatusSource statuses)
      throws IOException, InterruptedException {
    Prefix prefix = findPrefix(first, 1, hash, legacyIds);
    if (prefix == null) {
      return null;
    }
    // The new rows precede any further chunk of that load, so no row count describes it.
    boolean isWholeLoad = prefix.position.equals(statuses.fetchStatus(prefix.position).position());
    return new Match(
        isWholeLoad, isWholeLoad ? first.countRows() - prefix.remainingRowCount : -1, true);
  }

  private static Match matchPosition(
      String position, Chunk first, ChunkSequence chunks, HashStream128 hash) {
    long chunkCount = Long.parseLong(position.substring(0, position.indexOf('-')));
    Chunk last = first;
    for (long i = 1; i < chunkCount; i++) {
      hash.putByteArray(last.body());
      last = tryReadChunk(chunks);
      if (last == null) {
        return new Match(false, -1, false);
      }
    }
    Prefix prefix = findPrefix(last, chunkCount, hash, Set.of(position));
    return prefix == null
        ? new Match(false, -1, false)
        : new Match(
            true,
            chunks.getPosition().rowCount() - prefix.remainingRowCount,
            prefix.remainingRowCount > 0);
  }

  /**
   * Finds the longest prefix of whole lines that continues {@code start} to one of {@code
   * positions}.
   */
  private static @Nullable Prefix findPrefix(
      Chunk chunk, long chunkCount, HashStream128 start, Set<String> positions) {
    HashStream128 hash = start.copy();
    byte[] body = chunk.body();
    Prefix longest = null;
    int hashedBytes = 0;
    int rowCount = 0;
    for (int end = 0; end <= body.length; end++) {
      if (end == body.length
          || (rowCount > 0
              && (FileLinkIds.isLineEnd(Byte.toUnsignedInt(body[end - 1]))
                  || FileLinkIds.isLineEnd(Byte.toUnsignedInt(body[end]))))) {
        hash.putBytes(body, hashedBytes, end - hashedBytes);
        hashedBytes = end;
        // putByteArray hashes the length after the bytes.
        String position = formatPosition(chunkCount, hash.copy().putInt(end));
        if (positions.contains(position)) {
          longest = new Prefix(position, chunk.countRows() - rowCount);
        }
      }
      if (rowCount < chunk.countRows() && chunk.rowOffsets().getInt(rowCount) == end) {
        rowCount++;
      }
    }
    return longest;
  }

  private static @Nullable Chunk tryReadChunk(ChunkSequence chunks) {
    try {
      return chunks.readChunk();
    } catch (IOException _) {
      // The load itself reports an error that does not come from the earlier columns or reader.
      return null;
    }
  }

  private static String formatPosition(long chunkCount, HashStream128 hash) {
    return chunkCount + "-" + HexFormat.of().formatHex(hash.get().toByteArray());
  }
}
