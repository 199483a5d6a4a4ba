package io.snaproll.rollup;

import static io.snaproll.rollup.UndoRuns.IMAGE_OFFSET;
import static io.snaproll.rollup.UndoRuns.TIME_OFFSET;

import io.snaproll.rollup.UndoRuns.RecordConsumer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The images that cells had before each snapshot changed them. A cell's value at snapshot S is the
 * image in its first record after S, or its current value if there is no such record.
 *
 * <p>Records after {@code baseSnapshotId} are in fixed-size chunks, in snapshot order, with the low
 * 32 bits of the snapshot id above the series index. Earlier records matter only to held snapshots,
 * so they are consolidated into segments of {@link UndoRuns}, none of which spans a held snapshot.
 *
 * <p>A <em>span</em> is a fixed number of consecutive chunks. Readers that pass over a whole span
 * cache it as a run, which later readers search; the writer does nothing for it.
 *
 * <p>An instance is immutable up to {@code end} once it is published. The writer appends beyond it
 * in the shared last chunk, which no reader of this instance accesses.
 *
 * @param segments in snapshot order
 * @param start the index of the first record, counted from the start of the first chunk
 */
record UndoLog(
    int stride, List<Segment> segments, long baseSnapshotId, Chunk[] chunks, int start, int end) {
  private static final int CHUNK_RECORD_COUNT = 128;
  private static final int SPAN_CHUNK_COUNT = 32;
  private static final int SPAN_RECORD_COUNT = SPAN_CHUNK_COUNT * CHUNK_RECORD_COUNT;

  /** A segment joins its predecessor at 1/4 of its length, so duplicates add at most a third. */
  private static final int MERGE_RATIO = 4;

  /** The run that undoes the snapshots from {@code firstSnapshotId} to {@code lastSnapshotId}. */
  record Segment(long firstSnapshotId, long lastSnapshotId, long[] run) {}

  /** Chunks are numbered consecutively; a multiple of the span's length starts a span. */
  static final class Chunk {
    private final int number;
    private final long[] records;

    /** Repeats the series index of each record, so that a reader scans them quickly. */
    private final int[] seriesIndexes = new int[CHUNK_RECORD_COUNT];

    private volatile long @Nullable [] spanRun;

    private Chunk(int number, int stride) {
      this.number = number;
      records = new long[CHUNK_RECORD_COUNT * stride];
    }
  }

  @FunctionalInterface
  interface SeriesRenumbering {
    /** Returns the new series index of a cell, or {@link Page#ABSENT}. */
    int mapSeries(int seriesIndex, long time);
  }

  static UndoLog createEmpty(int accumulatorCount, long snapshotId) {
    return new UndoLog(IMAGE_OFFSET + accumulatorCount, List.of(), snapshotId, new Chunk[0], 0, 0);
  }

  /** Returns a log with {@code recordCount} more records, for {@link #setRecord} to fill. */
  UndoLog extend(int recordCount) {
    int newEnd = Math.addExact(end, recordCount);
    int chunkCount = Math.ceilDiv(newEnd, CHUNK_RECORD_COUNT);
    Chunk[] newChunks = chunkCount > chunks.length ? Arrays.copyOf(chunks, chunkCount) : chunks;
    for (int i = chunks.length; i < chunkCount; i++) {
      newChunks[i] = new Chunk(i == 0 ? 0 : newChunks[i - 1].number + 1, stride);
    }
    return new UndoLog(stride, segments, baseSnapshotId, newChunks, start, newEnd);
  }

  void setRecord(int index, long snapshotId, int seriesIndex, long time, long[] image) {
    Chunk chunk = chunks[index / CHUNK_RECORD_COUNT];
    int offset = getOffset(index);
    chunk.seriesIndexes[index % CHUNK_RECORD_COUNT] = seriesIndex;
    chunk.records[offset] = (snapshotId << Integer.SIZE) | seriesIndex;
    chunk.records[offset + TIME_OFFSET] = time;
    System.arraycopy(image, 0, chunk.records, offset + IMAGE_OFFSET, image.length);
  }

  /**
   * Passes at least the first record after a snapshot of each selected cell, and before the cell's
   * other records.
   */
  void scanRecords(long snapshotId, UndoRuns.Selection selection, RecordConsumer consumer) {
    for (Segment segment : segments) {
      if (segment.firstSnapshotId > snapshotId) {
        UndoRuns.scanRun(segment.run, stride, selection, consumer);
      }
    }
    long[] words = selection.series().toLongArray();
    // Creating a span's run costs about as much as scanning the log, so a scan creates one.
    boolean mayCreateRun = true;
    for (int index = findFirstAfter(snapshotId); index < end; ) {
      Chunk chunk = chunks[index / CHUNK_RECORD_COUNT];
      int from = index % CHUNK_RECORD_COUNT;
      if (from == 0 && chunk.number % SPAN_CHUNK_COUNT == 0 && end - index >= SPAN_RECORD_COUNT) {
        long[] run = chunk.spanRun;
        if (run == null && mayCreateRun) {
          mayCreateRun = false;
          run = UndoRuns.createRun(copyRecords(index, index + SPAN_RECORD_COUNT), stride);
          chunk.spanRun = run;
        }
        if (run != null) {
          UndoRuns.scanRun(run, stride, selection, consumer);
          index += SPAN_RECORD_COUNT;
          continue;
        }
      }
      int to = Math.min(CHUNK_RECORD_COUNT, from + end - index);
      for (int i = from; i < to; i++) {
        int seriesIndex = chunk.seriesIndexes[i];
        int word = seriesIndex / Long.SIZE;
        if (word < words.length && (words[word] & (1L << seriesIndex)) != 0) {
          UndoRuns.passRecord(chunk.records, i * stride, consumer);
        }
      }
      index += to - from;
    }
  }

  void scanAllRecords(RecordConsumer consumer) {
    for (Segment segment : segments) {
      for (int offset = 0; offset < segment.run.length; offset += stride) {
        UndoRuns.passRecord(segment.run, offset, consumer);
      }
    }
    for (int index = start; index < end; index++) {
      UndoRuns.passRecord(chunks[index / CHUNK_RECORD_COUNT].records, getOffset(index), consumer);
    }
  }

  /**
   * Returns the series that have a record after a snapshot, or null if there are more than {@code
   * maxRecordCount} such records or some are in segments.
   */
  @Nullable BitSet findSeries(long snapshotId, int maxRecordCount) {
    int first = findFirstAfter(snapshotId);
    if (end - first > maxRecordCount
        || (!segments.isEmpty() && segments.getLast().firstSnapshotId > snapshotId)) {
      return null;
    }
    BitSet series = new BitSet();
    for (int index = first; index < end; index++) {
      series.set(chunks[index / CHUNK_RECORD_COUNT].seriesIndexes[index % CHUNK_RECORD_COUNT]);
    }
    return series;
  }

  /**
   * Returns a log that serves only the snapshots from {@code oldestSnapshotId} on and the held
   * ones, which are ascending, distinct, older than that and readable.
   */
  UndoLog release(long oldestSnapshotId, long[] heldSnapshotIds) {
    List<Segment> retained = new ArrayList<>();
    for (int i = 0; i < heldSnapshotIds.length; i++) {
      long afterId = heldSnapshotIds[i];
      long throughId = i + 1 < heldSnapshotIds.length ? heldSnapshotIds[i + 1] : oldestSnapshotId;
      List<Segment> interval = new ArrayList<>();
      for (Segment segment : segments) {
        if (segment.firstSnapshotId > afterId && segment.lastSnapshotId <= throughId) {
          pushSegment(interval, segment);
        }
      }
      long[] records = copyRecords(findFirstAfter(afterId), findFirstAfter(throughId));
      long firstId = Math.max(afterId, baseSnapshotId) + 1;
      pushSegment(interval, new Segment(firstId, throughId, UndoRuns.createRun(records, stride)));
      retained.addAll(interval);
    }
    int newStart = findFirstAfter(oldestSnapshotId);
    int droppedChunkCount = newStart / CHUNK_RECORD_COUNT;
    int droppedRecordCount = droppedChunkCount * CHUNK_RECORD_COUNT;
    return new UndoLog(
        stride,
        List.copyOf(retained),
        oldestSnapshotId,
        droppedChunkCount == 0
            ? chunks
            : Arrays.copyOfRange(chunks, droppedChunkCount, chunks.length),
        newStart - droppedRecordCount,
        end - droppedRecordCount);
  }

  /** Returns a copy with new series indexes, which must be in the order of the old ones. */
  UndoLog renumberSeries(SeriesRenumbering renumbering) {
    List<Segment> newSegments = new ArrayList<>();
    for (Segment segment : segments) {
      long[] run = renumberRecords(segment.run, renumbering);
      newSegments.add(new Segment(segment.firstSnapshotId, segment.lastSnapshotId, run));
    }
    long[] records = renumberRecords(copyRecords(start, end), renumbering);
    UndoLog result =
        new UndoLog(stride, newSegments, baseSnapshotId, new Chunk[0], 0, 0)
            .extend(records.length / stride);
    for (int offset = 0; offset < records.length; offset += stride) {
      result.setRecord(
          offset / stride,
          records[offset] >>> Integer.SIZE,
          UndoRuns.getSeriesIndex(records, offset),
          records[offset + TIME_OFFSET],
          Arrays.copyOfRange(records, offset + IMAGE_OFFSET, offset + stride));
    }
    return result;
  }

  long estimateSizeBytes() {
    long sizeBytes =
        (long) chunks.length * CHUNK_RECORD_COUNT * (stride * (long) Long.BYTES + Integer.BYTES);
    for (Segment segment : segments) {
      sizeBytes += (long) segment.run.length * Long.BYTES;
    }
    for (Chunk chunk : chunks) {
      long[] spanRun = chunk.spanRun;
      sizeBytes += spanRun == null ? 0 : (long) spanRun.length * Long.BYTES;
    }
    return sizeBytes;
  }

  private long[] renumberRecords(long[] records, SeriesRenumbering renumbering) {
    LongArrayList result = new LongArrayList();
    for (int offset = 0; offset < records.length; offset += stride) {
      int oldIndex = UndoRuns.getSeriesIndex(records, offset);
      int newIndex = renumbering.mapSeries(oldIndex, records[offset + TIME_OFFSET]);
      if (newIndex != Page.ABSENT) {
        result.add(records[offset] - oldIndex + newIndex);
        result.addElements(result.size(), records, offset + 1, stride - 1);
      }
    }
    return result.toLongArray();
  }

  private void pushSegment(List<Segment> interval, Segment segment) {
    while (!interval.isEmpty()
        && (long) segment.run.length * MERGE_RATIO >= interval.getLast().run.length) {
      Segment older = interval.removeLast();
      long[] run = UndoRuns.mergeRuns(older.run, segment.run, stride);
      segment = new Segment(older.firstSnapshotId, segment.lastSnapshotId, run);
    }
    if (segment.run.length > 0) {
      interval.add(segment);
    }
  }

  /** Returns the index of the first chunk record that belongs to a later snapshot, or the end. */
  private int findFirstAfter(long snapshotId) {
    // Most reads are at a recent snapshot, so the search gallops backward from the end.
    int high = end;
    int step = 1;
    while (high - step >= start && getSnapshotId(high - step) > snapshotId) {
      high -= step;
      step *= 2;
    }
    int low = Math.max(start, high - step + 1);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getSnapshotId(middle) > snapshotId) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private long[] copyRecords(int fromIndex, int toIndex) {
    long[] records = new long[Math.multiplyExact(toIndex - fromIndex, stride)];
    for (int index = fromIndex; index < toIndex; index++) {
      long[] source = chunks[index / CHUNK_RECORD_COUNT].records;
      System.arraycopy(source, getOffset(index), records, (index - fromIndex) * stride, stride);
    }
    return records;
  }

  private int getOffset(int recordIndex) {
    return recordIndex % CHUNK_RECORD_COUNT * stride;
  }

  private long getSnapshotId(int recordIndex) {
    long[] records = chunks[recordIndex / CHUNK_RECORD_COUNT].records;
    int lowBits = (int) (records[getOffset(recordIndex)] >>> Integer.SIZE);
    return baseSnapshotId + Integer.toUnsignedLong(lowBits - (int) baseSnapshotId);
  }
}
