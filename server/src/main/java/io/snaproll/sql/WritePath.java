package io.snaproll.sql;

import io.snaproll.access.Caller;
import io.snaproll.schema.RowBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The node's ways to a commit, which SQL shares with the HTTP API. Thread-safe. */
public interface WritePath {
  /** The version of the schema that a change has created. */
  record SchemaChange(int version, List<String> warnings) {}

  /** Commits {@code batches} atomically, and returns the id of their snapshot. */
  CompletableFuture<Long> commitEvents(Caller caller, List<RowBatch> batches);

  /** Applies {@code ddl} to the newest schema, as one change. */
  CompletableFuture<SchemaChange> changeSchema(Caller caller, String ddl);
}
