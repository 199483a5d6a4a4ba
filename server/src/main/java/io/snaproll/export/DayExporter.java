package io.snaproll.export;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.DimensionValue;
import io.snaproll.export.RowReader.TableState;
import io.snaproll.export.RowReader.TimeRange;
import io.snaproll.lake.datafile.RowFileWriter;
import io.snaproll.lake.iceberg.CurrentTable;
import io.snaproll.lake.iceberg.DayFile;
import io.snaproll.lake.iceberg.DayFile.Day;
import io.snaproll.query.execute.ResultRows;
import io.snaproll.schema.ColumnType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes the days of one snapshot that an Iceberg table lacks. Each read visits every shard value,
 * so consecutive small days share one, and a large day takes several. One thread uses it.
 */
final class DayExporter {
  /** An export of more rows of a typical width is read in several partitions. */
  private static final long READ_ROW_COUNT = 250_000;

  private static final long MAX_BUFFERED_BYTES = 48 << 20;

  /** For the writers themselves: the rows of a read arrive in any order of its days. */
  private static final long MAX_WRITER_BYTES = 16 << 20;

  /** Keeps the snapshot readable. It is called before each read. */
  interface SnapshotLease {
    void renew() throws IOException;
  }

  private final RowReader reader;
  private final CurrentTable table;
  private final TableState state;
  private final long writeId;
  private final SnapshotLease lease;
  private final int timeIndex;

  /** The units of the time column in a day. */
  private final long dayLength;

  private final Map<@Nullable Integer, OpenDay> openDays = new HashMap<>();
  private long bufferedBytes;

  DayExporter(
      RowReader reader, CurrentTable table, TableState state, long writeId, SnapshotLease lease) {
    this.reader = reader;
    this.table = table;
    this.state = state;
    this.writeId = writeId;
    this.lease = lease;
    timeIndex = requireNonNull(state.rows().findRowKey()).timeIndex();
    boolean isDate = state.rows().dimensions().get(timeIndex).type().equals(ColumnType.DATE);
    dayLength = isDate ? 1 : TimeUnit.DAYS.toMicros(1);
  }

  void writeMissingDays() throws IOException {
    List<Day> group = new ArrayList<>();
    long rowCount = 0;
    long maxDayCount = MAX_WRITER_BYTES / RowFileWriter.estimateFixedBytes(state.rows());
    for (Day day : state.days()) {
      boolean isMissing = table.findFiles(day) == null;
      if (!isMissing
          || day.epochDay() == null
          || group.size() >= maxDayCount
          || rowCount + day.rowCount() > READ_ROW_COUNT) {
        writeDays(group, rowCount);
        group.clear();
        rowCount = 0;
      }
      if (isMissing) {
        group.add(day);
        rowCount += day.rowCount();
      }
    }
    writeDays(group, rowCount);
  }

  private void writeDays(List<Day> days, long rowCount) throws IOException {
    if (days.isEmpty()) {
      return;
    }
    days.forEach(day -> openDays.put(day.epochDay(), new OpenDay(day)));
    Integer firstDay = days.getFirst().epochDay();
    if (firstDay == null) {
      writeRange(null);
    } else {
      long end = (requireNonNull(days.getLast().epochDay()) + 1L) * dayLength;
      long first = firstDay * dayLength;
      long length = Math.ceilDiv(end - first, Math.ceilDiv(rowCount, READ_ROW_COUNT));
      for (; first < end; first += length) {
        writeRange(new TimeRange(first, Math.min(first + length, end) - 1));
      }
    }
    for (OpenDay open : openDays.values()) {
      if (!table.addIfComplete(open.day, open.files)) {
        throw new IOException(
            "the rows of %s at snapshot=%d do not have the count of %s; run verify"
                .formatted(state.rows(), state.snapshotId(), open.day));
      }
    }
    openDays.clear();
  }

  private void writeRange(@Nullable TimeRange range) throws IOException {
    lease.renew();
    reader.readRows(state, range, this::appendRow);
    finishFiles();
  }

  private void appendRow(ResultRows rows, int row) throws IOException {
    DimensionValue time = rows.getDimension(row, timeIndex);
    Integer epochDay = time.isNull() ? null : (int) Math.floorDiv(time.number(), dayLength);
    OpenDay open = openDays.get(epochDay);
    if (open == null) {
      throw new IOException(
          "%s has a row of day %s at snapshot=%d, which its digests lack; run verify"
              .formatted(state.rows(), epochDay, state.snapshotId()));
    }
    RowFileWriter writer = open.getWriter();
    bufferedBytes -= writer.estimateHeapBytes();
    writer.appendRow(dimension -> rows.getDimension(row, dimension));
    bufferedBytes += writer.estimateHeapBytes();
    if (bufferedBytes > MAX_BUFFERED_BYTES) {
      finishFiles();
    }
  }

  private void finishFiles() throws IOException {
    for (OpenDay open : openDays.values()) {
      open.finishFile();
    }
    bufferedBytes = 0;
  }

  private final class OpenDay {
    final Day day;
    final List<DayFile> files = new ArrayList<>();
    private @Nullable RowFileWriter writer;

    OpenDay(Day day) {
      this.day = day;
    }

    RowFileWriter getWriter() {
      if (writer == null) {
        writer = new RowFileWriter(state.rows());
      }
      return writer;
    }

    void finishFile() throws IOException {
      if (writer != null) {
        files.add(
            table.putFile(day, writeId, files.size(), writer.countRows(), writer.finishFile()));
        writer = null;
      }
    }
  }
}
