package io.snaproll.node.process;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.util.Native;
import com.google.common.base.Throwables;
import io.snaproll.common.Json;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Manifest;
import io.snaproll.schema.SchemaDefinition;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/**
 * Initializes unrelated libraries on spare processors, ahead of the main thread, which would load
 * them one after the other.
 */
final class Preloader {
  private static final String SAMPLE_DDL =
      """
      CREATE TABLE t (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL)
      WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v WITH (shard_column = 'id') AS
      SELECT id, SUM(version) AS total FROM t WHERE id > 0 GROUP BY 1;
      """;

  private Preloader() {}

  /** Discards the results: the main thread meets and reports any failure. */
  static void loadLibraries() {
    var _ = startTask(() -> SchemaDefinition.capture(SAMPLE_DDL));
    var _ =
        startTask(
            () ->
                Stream.of(LakeConfig.class, Manifest.class, LogEntry.class)
                    .map(Json.MAPPER::readerFor)
                    .toList());
  }

  /** zstd-jni would extract its library at its first use, where a failure stops the node. */
  static void loadCompressionLibrary() throws IOException {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new IOException(
          "cannot load zstd through java.io.tmpdir=%s, which needs 2 MiB of executable space: %s"
              .formatted(System.getProperty("java.io.tmpdir"), e.getMessage()),
          e);
    }
  }

  static <T> Future<T> startTask(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.ofPlatform().name("preload").daemon().start(task);
    return task;
  }

  /** Throws what the task threw. */
  static <T> T awaitResult(Future<T> task) throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(e);
    }
  }
}
