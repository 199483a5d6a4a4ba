package io.snaproll.flink;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.SinkV2Provider;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;

/**
 * Appends a view's changes to a file for each task, which costs Flink less than keeping the view. A
 * line is {@code +} for an upsert or {@code -} for a delete, and then the values, each after a
 * comma; a date is a number of days. The changes of one group all reach the same task.
 */
record ChangeFileSink(String filePrefix, RowType rowType)
    implements DynamicTableSink, Sink<RowData> {
  /**
   * The sources end each mini-batch with a watermark of the wall clock, at which every operator
   * emits what it has buffered. So a file has the effects of all rows before its watermark.
   */
  static final Map<String, Long> WATERMARKS_BY_FILE = new ConcurrentHashMap<>();

  static long findLowestWatermark() {
    return Collections.min(WATERMARKS_BY_FILE.values());
  }

  @Override
  public SinkWriter<RowData> createWriter(WriterInitContext context) throws IOException {
    String file = filePrefix + context.getTaskInfo().getIndexOfThisSubtask();
    RowData.FieldGetter[] getters = new RowData.FieldGetter[rowType.getFieldCount()];
    for (int index = 0; index < getters.length; index++) {
      getters[index] = RowData.createFieldGetter(rowType.getTypeAt(index).copy(true), index);
    }
    return new ChangeWriter(file, getters, Files.newBufferedWriter(Path.of(file)));
  }

  private record ChangeWriter(String file, RowData.FieldGetter[] getters, Writer output)
      implements SinkWriter<RowData> {
    @Override
    public void write(RowData row, SinkWriter.Context context) throws IOException {
      StringBuilder line = new StringBuilder(64);
      line.append(row.getRowKind() == RowKind.DELETE ? '-' : '+');
      for (RowData.FieldGetter getter : getters) {
        Object value = getter.getFieldOrNull(row);
        line.append(',').append(value == null ? "" : value);
      }
      output.append(line.append('\n'));
    }

    @Override
    public void writeWatermark(Watermark watermark) throws IOException {
      output.flush();
      WATERMARKS_BY_FILE.put(file, watermark.getTimestamp());
    }

    @Override
    public void flush(boolean isEndOfInput) {}

    @Override
    public void close() throws IOException {
      output.close();
    }
  }

  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
    return ChangelogMode.upsert(false);
  }

  @Override
  public SinkRuntimeProvider getSinkRuntimeProvider(DynamicTableSink.Context context) {
    return SinkV2Provider.of(this);
  }

  @Override
  public DynamicTableSink copy() {
    return this;
  }

  @Override
  public String asSummaryString() {
    return filePrefix;
  }
}
