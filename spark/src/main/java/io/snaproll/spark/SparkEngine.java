package io.snaproll.spark;

import com.google.common.base.Throwables;
import io.snaproll.schema.Relation;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import io.snaproll.spark.RelationTranslator.RowReader;
import io.snaproll.tool.cli.Main;
import io.snaproll.tool.verify.EventSource;
import io.snaproll.tool.verify.RecomputeEngine;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.apache.spark.SparkConf;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;

/**
 * The recompute of {@code verify} as a Spark application. It writes only shuffle files, which Spark
 * deletes, and files in the driver's workspace. The driver's main thread uses it.
 */
public final class SparkEngine implements RecomputeEngine {
  /** An executor needs about 60 bytes of heap for each event of each running task. */
  private static final String TASK_EVENT_COUNT_KEY = "spark.snaproll.maxTaskEventCount";

  private static final int DEFAULT_TASK_EVENT_COUNT = 8_000_000;
  private static final int MAX_TASK_EVENT_COUNT = 250_000_000;

  private final Context context;
  private final int maxTaskEventCount;
  private final SparkSession session;
  private final JavaSparkContext spark;
  private final Broadcast<Map<String, ZonePeriods>> zones;
  private final ProgressLog progressLog;
  private final Map<Integer, RowReader> retainedRowsByTableId = new HashMap<>();

  SparkEngine(Context context) throws IOException {
    this.context = context;
    SparkConf configuration =
        new SparkConf()
            .setIfMissing("spark.log.level", "WARN")
            // The optimizer reorders arithmetic. An intermediate value may then wrap around, which
            // leaves a result that fits 64 bits unchanged.
            .set("spark.sql.ansi.enabled", "false");
    maxTaskEventCount = configuration.getInt(TASK_EVENT_COUNT_KEY, DEFAULT_TASK_EVENT_COUNT);
    if (maxTaskEventCount < 1 || maxTaskEventCount > MAX_TASK_EVENT_COUNT) {
      throw new IllegalArgumentException(
          "%s=%d must be from 1 to %d"
              .formatted(TASK_EVENT_COUNT_KEY, maxTaskEventCount, MAX_TASK_EVENT_COUNT));
    }
    session = callSpark(() -> SparkSession.builder().config(configuration).getOrCreate());
    spark = JavaSparkContext.fromSparkContext(session.sparkContext());
    zones = spark.broadcast(ZonePeriods.copyZones(context.schema()));
    progressLog = new ProgressLog(spark.statusTracker(), context.log());
  }

  public static void main(String[] args) {
    System.exit(Main.runVerify("spark-submit snaproll-spark.jar", SparkEngine::new, args));
  }

  @Override
  public TableEvents openTable(Table table, List<EventSource> sources) {
    var scan = new TableScan(spark, context.store().locate(""), sources, maxTaskEventCount);
    JavaRDD<long[]> superseded = SupersededEvents.findPositions(spark, table, scan);
    RowReader rows = (_, columnIndexes) -> scan.readLiveRows(superseded, columnIndexes);
    return new TableEvents() {
      @Override
      public long countEvents() throws IOException {
        spark.setCallSite(table + ": counting events");
        return callSpark(scan::countEvents);
      }

      @Override
      public boolean evaluateView(View view) throws IOException {
        importGroups(view, view.relation(), rows);
        return false;
      }

      @Override
      public void retainRows() {
        retainedRowsByTableId.put(table.id(), rows);
      }
    };
  }

  @Override
  public void evaluateRelation(View view, Relation relation) throws IOException {
    importGroups(
        view,
        relation,
        (table, columnIndexes) ->
            Objects.requireNonNull(retainedRowsByTableId.get(table.id()))
                .readLiveRows(table, columnIndexes));
  }

  private void importGroups(View view, Relation relation, RowReader rows) throws IOException {
    spark.setCallSite(view + ": summing rows");
    var groups = new RelationTranslator(session, rows, zones).translateRelation(relation);
    callSpark(
        () -> {
          new GroupImport(context, view).importGroups(groups);
          return true;
        });
  }

  /** Scala throws the checked SparkException without declaring it. */
  private static <T> T callSpark(Callable<T> action) throws IOException {
    try {
      return action.call();
    } catch (IOException | RuntimeException e) {
      throw e;
    } catch (Exception e) {
      String cause = Throwables.getRootCause(e).toString().lines().findFirst().orElseThrow();
      throw new IOException("Spark: " + cause, e);
    }
  }

  @Override
  public void close() {
    progressLog.close();
    session.stop();
  }
}
