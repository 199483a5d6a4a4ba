package io.snaproll.rollup;

import static io.snaproll.rollup.UndoRuns.IMAGE_OFFSET;
import static io.snaproll.rollup.UndoRuns.TIME_OFFSET;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The images that cells had before each snapshot changed them. A cell's value at snapshot S is the
 * image in its first record after S, or its current value if there is no such record.
 *
 * <p>Records after {@code baseSnapshotId} are in fixed-size chunks, in snapshot order, with the low
 * 32 bits of the snapshot id above the series index. Earlier records matter only to held snapshots,
 * so they are consolidated into segments of {@link UndoRuns}, none of which spans a held snapshot.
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

  /** A segment joins its predecessor at 1/4 of its length, so duplicates add at most a third. */
  private static final int MERGE_RATIO = 4;

  /** The run that undoes the snapshots from {@code firstSnapshotId} to {@code lastSnapshotId}. */
  record Segment(long firstSnapshotId, long lastSnapshotId, long[] run) {}

  /** The series indexes are repeated in an array of their own, which a reader scans quickly. */
  record Chunk(int[] seriesIndexes, long[] records) {}

  @FunctionalInterface
  interface RecordConsumer {
    void accept(int seriesIndex, long time, long[] records, int imageOffset);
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
      newChunks[i] = new Chunk(new int[CHUNK_RECORD_COUNT], new long[CHUNK_RECORD_COUNT * stride]);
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

  /** Passes the records of {@code series} after a snapshot, each cell's in snapshot order. */
  void scanRecords(long snapshotId, BitSet series, RecordConsumer consumer) {
    for (Segment segment : segments) {
      if (segment.firstSnapshotId > snapshotId) {
        scanRun(segment.run, series, consumer);
      }
    }
    long[] words = series.toLongArray();
    for (int index = findFirstAfter(snapshotId); index < end; ) {
      Chunk chunk = chunks[index / CHUNK_RECORD_COUNT];
      int from = index % CHUNK_RECORD_COUNT;
      int to = Math.min(CHUNK_RECORD_COUNT, from + end - index);
      for (int i = from; i < to; i++) {
        int seriesIndex = chunk.seriesIndexes[i];
        int word = seriesIndex / Long.SIZE;
        if (word < words.length && (words[word] & (1L << seriesIndex)) != 0) {
          passRecord(chunk.records, i * stride, consumer);
        }
      }
      index += to - from;
    }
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
    return sizeBytes;
  }

  private void scanRun(long[] run, BitSet series, RecordConsumer consumer) {
    int offset = 0;
    for (int seriesIndex = series.nextSetBit(0);
        seriesIndex >= 0 && offset < run.length;
        seriesIndex = series.nextSetBit(seriesIndex + 1)) {
      for (offset = UndoRuns.findSeries(run, stride, offset, seriesIndex);
          offset < run.length && UndoRuns.getSeriesIndex(run, offset) == seriesIndex;
          offset += stride) {
        passRecord(run, offset, consumer);
      }
    }
  }

  private static void passRecord(long[] records, int offset, RecordConsumer consumer) {
    int seriesIndex = UndoRuns.getSeriesIndex(records, offset);
    consumer.accept(seriesIndex, records[offset + TIME_OFFSET], records, offset + IMAGE_OFFSET);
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
