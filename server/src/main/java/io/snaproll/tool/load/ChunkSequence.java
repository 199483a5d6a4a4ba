package io.snaproll.tool.load;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.hardwood.reader.ParquetReadException;
import io.snaproll.schema.TableDescription;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of all files of a load, in order. The position after a chunk is the number of chunks
 * and a hash of all of them, so equal positions mean equal rows. One thread uses it.
 */
final class ChunkSequence implements Closeable {
  private final TableDescription table;
  private final List<SourceFile> files;
  private final LoadOptions options;
  private final HashStream128 hash = Hashing.xxh3_128().hashStream();
  private @Nullable ChunkReader reader;
  private int fileIndex;
  private long finishedFileBytes;
  private long chunkCount;

  ChunkSequence(TableDescription table, List<SourceFile> files, LoadOptions options) {
    this.files = files;
    this.options = options;
    this.table = table;
    hash.putString(table.name());
  }

  /** Returns null after the last chunk. An error names the file. */
  @Nullable Chunk readChunk() throws IOException {
    for (; fileIndex < files.size(); fileIndex++) {
      SourceFile file = files.get(fileIndex);
      Chunk chunk;
      try {
        if (reader == null) {
          Compression.verifyChecksums(file);
          reader = ChunkReader.open(file, table, options);
        }
        chunk = reader.readChunk();
      } catch (IOException
          | IllegalArgumentException
          | ParquetReadException
          | UnsupportedOperationException e) {
        throw new IOException(
            file + ": " + Remedies.appendRemedy(String.valueOf(describeError(e))), e);
      }
      if (chunk != null) {
        chunkCount++;
        hash.putByteArray(chunk.body());
        return new Chunk(
            chunk.body(),
            chunk.contentType(),
            chunk.locator(),
            chunk.lastLineNumber(),
            finishedFileBytes + chunk.fileOffset());
      }
      close();
      finishedFileBytes += file.sizeBytes();
    }
    return null;
  }

  String getPosition() {
    return chunkCount + "-" + HexFormat.of().formatHex(hash.get().toByteArray());
  }

  /** Returns a position before the first chunk, which no earlier run has used. */
  static String createStartPosition() {
    return "0-" + UUID.randomUUID();
  }

  /** Reads up to {@code position} and returns the last chunk, or null if the rows are others. */
  @Nullable Chunk skipTo(Chunk current, String position) throws IOException {
    long skippedCount = Long.parseLong(position.substring(0, position.indexOf('-')));
    Chunk chunk = current;
    while (chunk != null && chunkCount < skippedCount) {
      chunk = readChunk();
    }
    return position.equals(getPosition()) ? chunk : null;
  }

  private static @Nullable String describeError(Exception failure) {
    return switch (failure) {
      case CharacterCodingException _ -> "the file is not valid UTF-16";
      case EOFException _ -> "the compressed data is truncated";
      default -> failure.getMessage();
    };
  }

  @Override
  public void close() throws IOException {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
