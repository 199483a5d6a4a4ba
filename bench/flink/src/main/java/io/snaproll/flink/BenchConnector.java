package io.snaproll.flink;

import java.nio.file.Path;
import java.util.Set;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.types.logical.RowType;

/** Makes each table a {@link QueueSource}, and each view's result a {@link ChangeFileSink}. */
record BenchConnector(Path directory, int parallelism)
    implements DynamicTableSourceFactory, DynamicTableSinkFactory {
  static final String NAME = "bench";

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    return new QueueSource(context.getObjectIdentifier().getObjectName(), getRowType(context));
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    String filePrefix = directory.resolve(context.getObjectIdentifier().getObjectName()) + "-";
    for (int index = 0; index < parallelism; index++) {
      ChangeFileSink.WATERMARKS_BY_FILE.put(filePrefix + index, Long.MIN_VALUE);
    }
    return new ChangeFileSink(filePrefix, getRowType(context));
  }

  private static RowType getRowType(Context context) {
    return (RowType) context.getPhysicalRowDataType().getLogicalType();
  }

  @Override
  public String factoryIdentifier() {
    return NAME;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of();
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of();
  }
}
