package io.snaproll.ingest.source;

import io.snaproll.lake.Command;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.SourceCommit;
import io.snaproll.lake.datafile.EventReader.BatchConsumer;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What sources need of a node. Thread-safe. A refusal is a {@code RequestException}, which a method
 * throws or its future fails with.
 */
public interface SourceLake {
  Member getSelf();

  /** Returns whether this node should own sources now. */
  boolean canOwnSources();

  boolean isLive(Member member);

  LakeState getState();

  SchemaCatalog.Versions getSchemas();

  /** Returns the time that an entry would get now. */
  long getLogTimeMillis();

  CompletableFuture<Outcome> propose(Command command);

  /** Commits validated rows, and returns their snapshot's id. */
  CompletableFuture<Long> commitRows(List<RowBatch> batches, SourceCommit commit);

  /** Returns the text of each column of a key's current row, or no text without a row. */
  CompletableFuture<List<@Nullable String>> lookUpRow(RowBatch key, long minSnapshotId);

  /** Reads all events of the tables up to {@code snapshotId}, each table's in event order. */
  void scanTables(List<Integer> tableIds, long snapshotId, BatchConsumer consumer)
      throws IOException;
}
