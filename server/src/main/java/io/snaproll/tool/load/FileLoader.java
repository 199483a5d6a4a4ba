package io.snaproll.tool.load;

import com.google.common.net.UrlEscapers;
import io.snaproll.common.Json;
import io.snaproll.ingest.load.ConflictPolicy;
import io.snaproll.ingest.load.LoadCounts;
import io.snaproll.schema.TableDescription;
import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends every row of some files to a table, in order. It remembers nothing between runs: the node
 * writes only the rows that change the table. One thread uses it.
 */
public final class FileLoader {
  private final NodeClient client;
  private final String tablePath;
  private final ConflictPolicy policy;
  private final LongConsumer progressListener;
  private @Nullable Chunk lastCommitted;
  private LoadCounts counts = LoadCounts.ZERO;
  private long lostReplyRowCount;

  /**
   * @param progressListener gets the number of the files' bytes that are loaded
   */
  public FileLoader(
      NodeClient client, String tableName, ConflictPolicy policy, LongConsumer progressListener) {
    this.client = client;
    this.policy = policy;
    this.progressListener = progressListener;
    tablePath = "/v1/tables/" + UrlEscapers.urlPathSegmentEscaper().escape(tableName);
  }

  public void loadFiles(List<SourceFile> files, LoadOptions options)
      throws IOException, InterruptedException {
    TableDescription table = fetchTable();
    ChunkSender sender = new ChunkSender(client, tablePath, policy, this::recordCommit);
    try (ChunkSequence chunks = new ChunkSequence(table, files, options)) {
      for (Chunk chunk = readChunk(chunks, sender);
          chunk != null;
          chunk = readChunk(chunks, sender)) {
        sender.sendChunk(chunk);
      }
    }
    sender.awaitAll();
    Integer finalId = fetchTable().id();
    if (table.id() != null && finalId != null && !finalId.equals(table.id())) {
      throw new IOException(
          "table %s was dropped and created again during the load, and may lack earlier rows; load the files again"
              .formatted(table.name()));
    }
  }

  /** A node of an earlier release omits some fields. */
  private TableDescription fetchTable() throws IOException, InterruptedException {
    JsonNode reply = client.callJson("GET", tablePath, Map.of(), JsonNode.class);
    if (!reply.has("version_column") || !reply.has("columns")) {
      throw new IOException("GET %s%s is not a snaproll reply".formatted(client, tablePath));
    }
    return Json.MAPPER.treeToValue(reply, TableDescription.class);
  }

  /** Reports an error only after the earlier chunks, which may have an earlier one. */
  private static @Nullable Chunk readChunk(ChunkSequence chunks, ChunkSender sender)
      throws IOException, InterruptedException {
    try {
      return chunks.readChunk();
    } catch (IOException e) {
      sender.awaitAll();
      throw e;
    }
  }

  private void recordCommit(Chunk chunk, @Nullable LoadCounts chunkCounts) {
    if (chunkCounts == null) {
      lostReplyRowCount += chunk.rowCount();
    } else {
      counts = counts.add(chunkCounts);
    }
    if (chunk.rowCount() > 0) {
      lastCommitted = chunk;
      progressListener.accept(chunk.fileOffset());
    }
  }

  /** Says which rows are known to be loaded, and with which outcomes. */
  public String describeResult() {
    if (lastCommitted == null) {
      return "no rows were loaded";
    }
    return "loaded all rows up to %s (%d written, %d unchanged, %d kept%s)"
        .formatted(
            lastCommitted.locateLastRow(),
            counts.writtenCount(),
            counts.unchangedCount(),
            counts.keptCount(),
            lostReplyRowCount == 0 ? "" : ", " + lostReplyRowCount + " whose reply was lost");
  }
}
