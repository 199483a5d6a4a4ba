package io.snaproll.tool.load;

import com.google.common.net.UrlEscapers;
import io.snaproll.schema.TableDescription;
import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads files into a table, in order. The first chunk identifies the load, and the lake has its
 * position. A rerun continues there if the rows before it are unchanged, and otherwise sends all
 * rows again; either way the table ends as after one uninterrupted run. One thread uses it.
 */
public final class FileLoader {
  private final NodeClient client;
  private final String table;
  private final List<SourceFile> files;
  private final LoadOptions options;
  private final LongConsumer progressListener;
  private @Nullable Chunk lastSkipped;
  private @Nullable Chunk lastCommitted;

  /**
   * @param progressListener gets the number of the files' bytes that are loaded
   */
  public FileLoader(
      NodeClient client,
      String table,
      List<SourceFile> files,
      LoadOptions options,
      LongConsumer progressListener) {
    this.client = client;
    this.table = table;
    this.files = files;
    this.options = options;
    this.progressListener = progressListener;
  }

  /** With {@code resume}, skips the rows that an earlier run has loaded. */
  public void load(boolean resume) throws IOException, InterruptedException {
    String tablePath = "/v1/tables/" + UrlEscapers.urlPathSegmentEscaper().escape(table);
    TableDescription description =
        client.callJson("GET", tablePath, Map.of(), TableDescription.class);
    try (ChunkSequence chunks = new ChunkSequence(description, files, options)) {
      Chunk chunk = chunks.readChunk();
      if (chunk == null) {
        return;
      }
      ChunkSender sender =
          new ChunkSender(client, tablePath + "/events", chunks.getPosition(), this::recordCommit);
      String earlierPosition = sender.getSentPosition();
      if (resume && earlierPosition != null) {
        lastSkipped = chunks.skipTo(chunk, earlierPosition);
        if (lastSkipped == null) {
          load(false);
          return;
        }
        progressListener.accept(lastSkipped.fileOffset());
        chunk = chunks.readChunk();
      } else if (earlierPosition != null) {
        // Otherwise the chunk that follows the earlier position could commit first.
        sender.send(Chunk.EMPTY, ChunkSequence.createStartPosition());
        sender.awaitAll();
      }
      while (chunk != null) {
        sender.send(chunk, chunks.getPosition());
        try {
          chunk = chunks.readChunk();
        } catch (IOException e) {
          sender.awaitAll();
          throw e;
        }
      }
      sender.awaitAll();
    }
  }

  private void recordCommit(Chunk chunk) {
    if (chunk.body().length > 0) {
      lastCommitted = chunk;
      progressListener.accept(chunk.fileOffset());
    }
  }

  /** Says which rows are known to be in the lake. */
  public String describeResult() {
    if (lastCommitted == null) {
      return lastSkipped == null
          ? "no rows were loaded"
          : "an earlier run has loaded all rows up to " + lastSkipped.locateLastRow();
    }
    return "loaded all rows up to "
        + lastCommitted.locateLastRow()
        + (lastSkipped == null
            ? ""
            : " (an earlier run, up to " + lastSkipped.locateLastRow() + ")");
  }
}
