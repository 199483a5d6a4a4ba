package io.snaproll.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.lake.Lake;
import io.snaproll.schema.View;
import io.snaproll.store.ObjectStores;
import io.snaproll.tool.verify.EventSource;
import io.snaproll.tool.verify.RecomputeEngine;
import io.snaproll.tool.verify.SnapshotSql;
import io.snaproll.tool.verify.Workspace;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;

/**
 * Recomputes a lake's first view several times in one application, so that the runs after the first
 * show the rate of a long recompute. The arguments are the lake and the run count.
 */
public final class RecomputeBenchmark {
  private RecomputeBenchmark() {}

  public static void main(String[] args) throws IOException {
    Lake lake = Lake.open(ObjectStores.open(args[0]));
    SnapshotSql snapshot = SnapshotSql.load(lake, null);
    View view = snapshot.getSchema().views().getFirst();
    List<EventSource> sources = snapshot.listSources(view.tables().getFirst());
    PrintWriter log = new PrintWriter(System.out, true, UTF_8);
    try (var workspace = new Workspace(Path.of(System.getProperty("java.io.tmpdir")), 1024, log);
        var engine =
            new SparkEngine(
                new RecomputeEngine.Context(
                    lake.store(),
                    snapshot.getSchema(),
                    workspace,
                    workspace.openDatabase(),
                    log))) {
      for (int run = 0; run < Integer.parseInt(args[1]); run++) {
        long startNanos = System.nanoTime();
        RecomputeEngine.TableEvents events = engine.openTable(view.tables().getFirst(), sources);
        long eventCount = events.countEvents();
        events.evaluateView(view);
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        log.printf("run %d: %,d events in %.1f s%n", run, eventCount, seconds);
      }
    }
  }
}
