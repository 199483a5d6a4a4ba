package io.snaproll.flink;

import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.source.DataStreamScanProvider;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.connector.source.ScanTableSource;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.util.Collector;

/** A table of upserts and deletes, which one task takes from a queue that the gateway fills. */
record QueueSource(String tableName, RowType rowType)
    implements ScanTableSource, DataStreamScanProvider, Serializable {
  /** The tables that some view reads. The tasks run in this process, so they share it. */
  static final Map<String, Input> INPUTS_BY_TABLE = new ConcurrentHashMap<>();

  /** An idle task must return to its mailbox for timers and checkpoints. */
  private static final long POLL_TIMEOUT_MILLIS = 10;

  /** The task counts {@code completion} down when it has emitted the rows. */
  record Batch(List<RowData> rows, CountDownLatch completion) {}

  record Input(RowParser parser, BlockingQueue<Batch> batches) {}

  @Override
  public DataStream<RowData> produceDataStream(
      ProviderContext context, StreamExecutionEnvironment environment) {
    Input input = new Input(new RowParser(rowType), new LinkedBlockingQueue<>());
    if (INPUTS_BY_TABLE.putIfAbsent(tableName, input) != null) {
      throw new IllegalStateException("the plan scans table " + tableName + " twice");
    }
    return environment
        .fromSequence(0, Long.MAX_VALUE - 1)
        .setParallelism(1)
        .flatMap(this::emitBatch, InternalTypeInfo.of(rowType))
        .setParallelism(1);
  }

  private void emitBatch(Long pollNumber, Collector<RowData> output) throws InterruptedException {
    Batch batch =
        INPUTS_BY_TABLE.get(tableName).batches().poll(POLL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    if (batch != null) {
      batch.rows().forEach(output::collect);
      batch.completion().countDown();
    }
  }

  @Override
  public ChangelogMode getChangelogMode() {
    return ChangelogMode.upsert();
  }

  @Override
  public ScanRuntimeProvider getScanRuntimeProvider(ScanContext context) {
    return this;
  }

  @Override
  public boolean isBounded() {
    return false;
  }

  @Override
  public DynamicTableSource copy() {
    return this;
  }

  @Override
  public String asSummaryString() {
    return tableName;
  }
}
