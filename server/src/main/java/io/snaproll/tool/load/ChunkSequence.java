package io.snaproll.tool.load;

import dev.hardwood.reader.ParquetReadException;
import io.snaproll.schema.TableDescription;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The chunks of all files of a load, in order, and the position after them. One thread uses it. */
final class ChunkSequence implements Closeable {
  interface Opener {
    ChunkReader openReader(SourceFile file) throws IOException;
  }

  private record PendingChunk(Chunk chunk, int fileIndex, boolean endsFile) {}

  private final List<SourceFile> files;
  private final Opener opener;
  private final FileChecks checks;
  private final Deque<PendingChunk> pendingChunks = new ArrayDeque<>();
  private @Nullable ChunkReader reader;
  private int fileIndex;
  private long finishedFileBytes;
  private LoadPosition position = LoadPosition.createStart();
  private LoadPosition filePosition = position;
  private boolean fileComplete;
  private int positionFileIndex = -1;
  private @Nullable Chunk lastSkipped;

  ChunkSequence(TableDescription table, List<SourceFile> files, LoadOptions options) {
    this(
        files,
        file -> ChunkReader.open(file, table, options),
        new FileChecks(table, files, options));
  }

  private ChunkSequence(List<SourceFile> files, Opener opener, FileChecks checks) {
    this.files = files;
    this.opener = opener;
    this.checks = checks;
  }

  /** Returns another sequence of the same files, from their start. */
  ChunkSequence openCopy(Opener otherOpener) {
    return new ChunkSequence(files, otherOpener, checks);
  }

  ChunkSequence openCopy() {
    return openCopy(opener);
  }

  ChunkSequence openFiles(List<SourceFile> selectedFiles) {
    return new ChunkSequence(selectedFiles, opener, checks);
  }

  /** Returns true for an invalid file too, whose error the load reports when it gets there. */
  boolean mayHaveRows(SourceFile file) {
    try (ChunkSequence single = openFiles(List.of(file))) {
      return single.peekRows() != null;
    } catch (IOException _) {
      return true;
    }
  }

  /** Returns false too if an invalid row precedes the end of the {@code loaded} ones. */
  boolean startsWithRows(SourceFile file, FilePosition loaded) {
    try (ChunkSequence single = openFiles(List.of(file))) {
      single.skipRows(loaded.rowCount());
      return loaded.hasSameRows(single.position);
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns null after the last chunk. An error names the file. */
  @Nullable Chunk readChunk() throws IOException {
    if (pendingChunks.isEmpty() && !readPendingChunk()) {
      return null;
    }
    PendingChunk next = pendingChunks.remove();
    if (next.chunk.countRows() > 0) {
      if (next.fileIndex != positionFileIndex) {
        positionFileIndex = next.fileIndex;
        position = position.addFile(files.get(positionFileIndex));
        filePosition = LoadPosition.createStart();
      }
      fileComplete = next.endsFile;
      filePosition = filePosition.addRows(next.chunk);
      position = position.addRows(next.chunk);
    }
    return next.chunk;
  }

  /** Returns the next chunk that has rows, or null, and consumes nothing. */
  @Nullable Chunk peekRows() throws IOException {
    while (pendingChunks.isEmpty() || pendingChunks.getLast().chunk.countRows() == 0) {
      if (!readPendingChunk()) {
        return null;
      }
    }
    return pendingChunks.getLast().chunk;
  }

  /** Consumes rows until the position has {@code rowCount} of them, or the files end. */
  void skipRows(long rowCount) throws IOException {
    while (position.rowCount() < rowCount && peekRows() != null) {
      PendingChunk next = pendingChunks.getLast();
      pendingChunks.clear();
      int endIndex = next.chunk.countRows();
      int splitIndex = (int) Math.min(rowCount - position.rowCount(), endIndex);
      if (splitIndex < endIndex) {
        pendingChunks.add(
            new PendingChunk(next.chunk.sliceRows(0, splitIndex), next.fileIndex, false));
        next =
            new PendingChunk(
                next.chunk.sliceRows(splitIndex, endIndex), next.fileIndex, next.endsFile);
      }
      pendingChunks.add(next);
      lastSkipped = readChunk();
    }
  }

  /** After {@link #peekRows} has returned rows, consumes them and the rest of their file. */
  void skipFile() throws IOException {
    int skippedIndex = pendingChunks.getLast().fileIndex;
    for (Chunk next = peekRows();
        next != null && pendingChunks.getLast().fileIndex == skippedIndex;
        next = peekRows()) {
      skipRows(position.rowCount() + next.countRows());
    }
  }

  /** Returns true only if the last consumed row is known to end its file. */
  boolean isFileComplete() {
    return fileComplete;
  }

  @Nullable Chunk getLastSkipped() {
    return lastSkipped;
  }

  LoadPosition getPosition() {
    return position;
  }

  /** Returns the position within the file of the last consumed row, as if it were the only file. */
  LoadPosition getFilePosition() {
    return filePosition;
  }

  /** Returns the file of the last consumed row, or the first file. */
  SourceFile getFile() {
    return files.get(Math.max(0, positionFileIndex));
  }

  /** Returns the files up to that of the last consumed row. */
  List<SourceFile> listConsumedFiles() {
    return files.subList(0, positionFileIndex + 1);
  }

  /** After {@link #peekRows} has returned rows, returns their file and all later ones. */
  List<SourceFile> listPendingFiles() {
    return files.subList(pendingChunks.getLast().fileIndex, files.size());
  }

  /** After {@link #peekRows} has returned rows, returns how many precede them in their file. */
  long countConsumedFileRows() {
    return pendingChunks.getLast().fileIndex == positionFileIndex ? filePosition.rowCount() : 0;
  }

  private boolean readPendingChunk() throws IOException {
    for (; fileIndex < files.size(); fileIndex++) {
      SourceFile file = files.get(fileIndex);
      Chunk chunk;
      try {
        if (reader == null) {
          checks.checkFile(file);
          reader = opener.openReader(file);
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
        pendingChunks.add(
            new PendingChunk(
                chunk.shiftFileOffset(finishedFileBytes), fileIndex, reader.isExhausted()));
        return true;
      }
      close();
      finishedFileBytes += file.sizeBytes();
    }
    return false;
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
