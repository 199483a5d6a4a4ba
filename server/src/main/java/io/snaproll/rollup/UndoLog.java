package io.snaproll.rollup;

import static io.snaproll.rollup.UndoRuns.IMAGE_OFFSET;
import static io.snaproll.rollup.UndoRuns.TIME_OFFSET;

import io.snaproll.rollup.UndoRuns.RecordConsumer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The images that cells had before each snapshot changed them. A cell's value at snapshot S is the
 * image in its first record after S, or its current value if there is no such record.
 *
 * <p>Records after {@code baseSnapshotId} are in fixed-size chunks, in snapshot order, with the low
 * 32 bits of the snapshot id above the series index. The records after the first held snapshot are
 * also consolidated into {@link UndoSegments}, which alone keep those up to {@code baseSnapshotId}.
 *
 * <p>A <em>span</em> is a fixed number of consecutive chunks. Readers that pass over a whole span
 * cache it as a run, which later readers search; the writer does nothing for it.
 *
 * <p>An instance is immutable up to {@code end} once it is published. The writer appends beyond it
 * in the shared last chunk and array of chunks, where no reader of this instance looks.
 *
 * @param chunks may have unused elements at the end
 * @param start the index of the first record, counted from the start of the first chunk
 */
record UndoLog(
    int stride, UndoSegments segments, long baseSnapshotId, Chunk[] chunks, int start, int end) {
  private static final int CHUNK_RECORD_COUNT = 128;
  private static final int SPAN_CHUNK_COUNT = 32;
  private static final int SPAN_RECORD_COUNT = SPAN_CHUNK_COUNT * CHUNK_RECORD_COUNT;

  private static final int SPARE_CHUNK_COUNT = 16;

  /** Chunks are numbered consecutively; a multiple of the span's length starts a span. */
  static final class Chunk {
    private final int number;
    private final long[] records;

    /** Repeats the series index of each record, so that a reader scans them quickly. */
    private final int[] seriesIndexes;

    private volatile long @Nullable [] spanRun;

    private Chunk(int number, int stride, int capacity) {
      this.number = number;
      records = new long[capacity * stride];
      seriesIndexes = new int[capacity];
    }

    private Chunk copyWithCapacity(int stride, int capacity) {
      Chunk copy = new Chunk(number, stride, capacity);
      System.arraycopy(records, 0, copy.records, 0, records.length);
      System.arraycopy(seriesIndexes, 0, copy.seriesIndexes, 0, seriesIndexes.length);
      return copy;
    }
  }

  @FunctionalInterface
  interface SeriesRenumbering {
    /** Returns the new series index of a cell, or {@link Page#ABSENT}. */
    int mapSeries(int seriesIndex, long time);
  }

  static UndoLog createEmpty(int accumulatorCount, long snapshotId) {
    return new UndoLog(
        IMAGE_OFFSET + accumulatorCount, UndoSegments.NONE, snapshotId, new Chunk[0], 0, 0);
  }

  /** Returns whether the log has every image that a reader of a snapshot needs. */
  boolean canUndoTo(long snapshotId) {
    return snapshotId >= baseSnapshotId
        || Arrays.binarySearch(segments.heldSnapshotIds(), snapshotId) >= 0;
  }

  /** Returns a log with {@code recordCount} more records, for {@link #setRecord} to fill. */
  UndoLog extend(int recordCount) {
    int newEnd = Math.addExact(end, recordCount);
    int chunkCount = Math.ceilDiv(newEnd, CHUNK_RECORD_COUNT);
    Chunk[] newChunks =
        chunkCount > chunks.length ? Arrays.copyOf(chunks, chunkCount + SPARE_CHUNK_COUNT) : chunks;
    // A sole chunk grows on demand, because one commit may add a record to thousands of logs.
    int capacity = (int) Math.min(CHUNK_RECORD_COUNT, 2L * newEnd);
    if (countChunks() == 1
        && chunks[0].seriesIndexes.length < Math.min(CHUNK_RECORD_COUNT, newEnd)) {
      newChunks = newChunks.clone();
      newChunks[0] = chunks[0].copyWithCapacity(stride, capacity);
    }
    for (int i = countChunks(); i < chunkCount; i++) {
      newChunks[i] = new Chunk(i == 0 ? 0 : newChunks[i - 1].number + 1, stride, capacity);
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

  void copyImage(int index, long[] image) {
    System.arraycopy(
        chunks[index / CHUNK_RECORD_COUNT].records,
        getOffset(index) + IMAGE_OFFSET,
        image,
        0,
        image.length);
  }

  int getSeriesIndex(int index) {
    return chunks[index / CHUNK_RECORD_COUNT].seriesIndexes[index % CHUNK_RECORD_COUNT];
  }

  long getTime(int index) {
    return chunks[index / CHUNK_RECORD_COUNT].records[getOffset(index) + TIME_OFFSET];
  }

  /** Returns the size of the records that a reader of {@code snapshotId} may need. */
  long countBytesAfter(long snapshotId) {
    return (long) (end - findFirstAfter(snapshotId)) * stride * Long.BYTES
        + (segments.hasRecordsAfter(snapshotId) ? segments.estimateSizeBytes() : 0);
  }

  /** Loads the objects that {@link #setRecord} needs for the next record. */
  long prefetchEnd() {
    Chunk chunk = end == 0 ? null : chunks[(end - 1) / CHUNK_RECORD_COUNT];
    return chunk == null ? 0 : chunk.records.length | chunk.seriesIndexes.length;
  }

  /**
   * Passes at least the first record after a snapshot of each selected cell, and before the cell's
   * other records.
   */
  void scanRecords(long snapshotId, UndoRuns.Selection selection, RecordConsumer consumer) {
    long scannedId = segments.scanRecords(snapshotId, stride, selection, consumer);
    long[] words = selection.series().toLongArray();
    // Creating a span's run costs about as much as scanning the log, so a scan creates one.
    boolean mayCreateRun = true;
    for (int index = findFirstAfter(scannedId); index < end; ) {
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
    segments.scanAllRecords(stride, consumer);
    for (int index = start; index < end; index++) {
      UndoRuns.passRecord(chunks[index / CHUNK_RECORD_COUNT].records, getOffset(index), consumer);
    }
  }

  /**
   * Returns the series that have a record after a snapshot, or null if there are more than {@code
   * maxRecordCount} such records or some may be in segments alone.
   */
  @Nullable BitSet findSeries(long snapshotId, int maxRecordCount) {
    int first = findFirstAfter(snapshotId);
    if (end - first > maxRecordCount
        || (snapshotId < baseSnapshotId && segments.hasRecordsAfter(snapshotId))) {
      return null;
    }
    BitSet series = new BitSet();
    for (int index = first; index < end; index++) {
      series.set(getSeriesIndex(index));
    }
    return series;
  }

  /**
   * Returns a log that serves only the snapshots from {@code oldestSnapshotId} on and those of the
   * held ones, which are ascending and distinct, that this log serves.
   */
  UndoLog release(long oldestSnapshotId, long[] heldSnapshotIds) {
    long[] servedIds = Arrays.stream(heldSnapshotIds).filter(this::canUndoTo).toArray();
    UndoSegments retained = consolidateRecords(oldestSnapshotId, servedIds);
    int newStart = findFirstAfterOld(oldestSnapshotId);
    int droppedChunkCount = newStart / CHUNK_RECORD_COUNT;
    int droppedRecordCount = droppedChunkCount * CHUNK_RECORD_COUNT;
    return new UndoLog(
        stride,
        retained,
        oldestSnapshotId,
        droppedChunkCount == 0
            ? chunks
            : Arrays.copyOfRange(chunks, droppedChunkCount, chunks.length),
        newStart - droppedRecordCount,
        end - droppedRecordCount);
  }

  /** Returns a copy with new series indexes, which must be in the order of the old ones. */
  UndoLog renumberSeries(SeriesRenumbering renumbering) {
    UndoSegments newSegments = segments.mapRuns(run -> renumberRecords(run, renumbering));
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
    long capacity =
        countChunks() == 1
            ? chunks[0].seriesIndexes.length
            : (long) countChunks() * CHUNK_RECORD_COUNT;
    long sizeBytes =
        capacity * (stride * (long) Long.BYTES + Integer.BYTES) + segments.estimateSizeBytes();
    int firstSpanStart = end == 0 ? 0 : Math.floorMod(-chunks[0].number, SPAN_CHUNK_COUNT);
    for (int i = firstSpanStart; i < countChunks(); i += SPAN_CHUNK_COUNT) {
      long[] spanRun = chunks[i].spanRun;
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

  private int countChunks() {
    return Math.ceilDiv(end, CHUNK_RECORD_COUNT);
  }

  /**
   * Consolidates the records that leave the chunks, and one or two spans of later ones if there are
   * so many. A short-lived pin thus costs nothing, and a pin of an old snapshot no long pause.
   */
  private UndoSegments consolidateRecords(long oldestSnapshotId, long[] heldSnapshotIds) {
    if (heldSnapshotIds.length == 0) {
      return UndoSegments.NONE;
    }
    UndoSegments valid = segments.truncateFor(heldSnapshotIds);
    long throughId = Math.max(oldestSnapshotId, valid.lastSnapshotId());
    int first = findFirstAfter(throughId);
    if (end - first >= SPAN_RECORD_COUNT) {
      throughId = getSnapshotId(Math.min(end, first + 2 * SPAN_RECORD_COUNT) - 1);
    }
    return valid.extend(
        throughId,
        stride,
        (afterId, lastId) -> copyRecords(findFirstAfter(afterId), findFirstAfter(lastId)));
  }

  /** Returns the index of the first chunk record that belongs to a later snapshot, or the end. */
  int findFirstAfter(long snapshotId) {
    // Most reads are at a recent snapshot, so the search gallops backward from the end.
    int high = end;
    int step = 1;
    while (high - step >= start && getSnapshotId(high - step) > snapshotId) {
      high -= step;
      step *= 2;
    }
    return searchFirstAfter(snapshotId, Math.max(start, high - step + 1), high);
  }

  /** Like {@link #findFirstAfter}, for a snapshot that is probably near the start. */
  private int findFirstAfterOld(long snapshotId) {
    int low = start;
    long step = 1;
    while (low + step <= end && getSnapshotId((int) (low + step - 1)) <= snapshotId) {
      low += (int) step;
      step *= 4;
    }
    return searchFirstAfter(snapshotId, low, (int) Math.min(end, low + step - 1));
  }

  private int searchFirstAfter(long snapshotId, int low, int high) {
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

  long getSnapshotId(int recordIndex) {
    long[] records = chunks[recordIndex / CHUNK_RECORD_COUNT].records;
    int lowBits = (int) (records[getOffset(recordIndex)] >>> Integer.SIZE);
    return baseSnapshotId + Integer.toUnsignedLong(lowBits - (int) baseSnapshotId);
  }
}
