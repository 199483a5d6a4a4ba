package io.snaproll.tool.load;

import dev.hardwood.reader.ParquetReadException;
import io.snaproll.schema.TableDescription;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The chunks of all files of a load, in order. One thread uses it. */
final class ChunkSequence implements Closeable {
  private final TableDescription table;
  private final List<SourceFile> files;
  private final LoadOptions options;
  private final FileChecks checks;
  private @Nullable ChunkReader reader;
  private int fileIndex;
  private long finishedFileBytes;

  ChunkSequence(TableDescription table, List<SourceFile> files, LoadOptions options) {
    this.table = table;
    this.files = files;
    this.options = options;
    checks = new FileChecks(table, files, options);
  }

  /** Returns null after the last chunk. An error names the file. */
  @Nullable Chunk readChunk() throws IOException {
    for (; fileIndex < files.size(); fileIndex++) {
      SourceFile file = files.get(fileIndex);
      Chunk chunk;
      try {
        if (reader == null) {
          checks.checkFile(file);
          reader = ChunkReader.open(file, table, options);
        }
        chunk = reader.readChunk();
      } catch (IOException
          | IllegalArgumentException
          | ParquetReadException
          | UnsupportedOperationException e) {
        throw new IOException(
            file + ": " + OptionHints.appendHint(String.valueOf(describeError(e))), e);
      }
      if (chunk != null) {
        return chunk.shiftFileOffset(finishedFileBytes);
      }
      close();
      finishedFileBytes += file.sizeBytes();
    }
    return null;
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
