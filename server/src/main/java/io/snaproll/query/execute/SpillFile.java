package io.snaproll.query.execute;

import static java.util.Objects.requireNonNull;

import io.snaproll.common.RequestException;
import io.snaproll.common.ScratchFile;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.WorkLimits;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The external merge sort of an export. Sorted runs are appended to a local file, as blocks in the
 * encoding of {@link PartialResult}, and are then merged with one block of each in memory. Rows of
 * different shards with the same key are combined. The file is unlinked once it is open, so a crash
 * leaves nothing. Several threads may append runs; then one at a time reads, and any may close it.
 */
public final class SpillFile implements RowSource, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);
  private static final int BLOCK_BYTES = 32 * 1024;
  private static final long MIN_FREE_DISK_BYTES = 256 << 20;

  private final Query query;
  private final Path directory;
  private final WorkLimits limits;
  private final Comparator<Run> runOrder;
  private final Queue<Run> runs;
  private volatile @Nullable ScratchFile file;

  /** {@code limits} must end before {@link #close} is called. */
  public SpillFile(Query query, Path directory, WorkLimits limits) {
    this.query = query;
    this.directory = directory;
    this.limits = limits;
    RowSorter sorter = new RowSorter(query.order());
    runOrder = (left, right) -> sorter.compare(left.block, left.row, right.block, right.row);
    runs = new PriorityQueue<>(runOrder);
  }

  /** Copies the rows of one partition of the query. */
  public void appendRun(OrderedRows batch) {
    var _ = appendRun(new ArrayDeque<>(List.of(batch))::poll, Long.MAX_VALUE);
  }

  /**
   * Copies batches until {@code source} ends or they have {@code minRowCount} rows, and returns
   * their row count.
   */
  public long appendRun(RowSource source, long minRowCount) {
    try {
      if (Files.getFileStore(directory).getUsableSpace() < MIN_FREE_DISK_BYTES) {
        throw new IOException("fewer than " + MIN_FREE_DISK_BYTES + " bytes are free");
      }
      Run run = new Run();
      long rowCount = 0;
      Rows block = new Rows(query, WorkLimits.NONE);
      OrderedRows batch;
      while (rowCount < minRowCount && (batch = source.readBatch()) != null) {
        limits.checkActive();
        for (int row : batch.order()) {
          if (block.sizeBytes() >= BLOCK_BYTES) {
            writeBlock(block, run);
            block = new Rows(query, WorkLimits.NONE);
          }
          block.copyRow(batch.rows(), row);
        }
        rowCount += batch.order().length;
      }
      writeBlock(block, run);
      synchronized (this) {
        if (run.tryLoadRow()) {
          runs.add(run);
        }
      }
      return rowCount;
    } catch (IOException e) {
      throw refuse(e);
    }
  }

  @Override
  public @Nullable OrderedRows readBatch() {
    Rows merged = new Rows(query, WorkLimits.NONE);
    try {
      while (!runs.isEmpty() && merged.sizeBytes() < BLOCK_BYTES) {
        mergeFirstRun(merged);
      }
    } catch (IOException e) {
      throw refuse(e);
    }
    return merged.size() == 0 ? null : OrderedRows.of(merged);
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
    }
  }

  /** Adjacent rows mostly come from one run, and then take one comparison each. */
  private void mergeFirstRun(Rows merged) throws IOException {
    Run run = runs.remove();
    int order = runs.isEmpty() ? -1 : runOrder.compare(run, runs.element());
    do {
      merged.copyRow(run.block, run.row);
      while (order == 0) {
        Run equal = runs.remove();
        merged.combineRow(
            merged.size() - 1, equal.block.sums(), equal.block.getSumIndex(equal.row++, 0));
        if (equal.tryLoadRow()) {
          runs.add(equal);
        }
        order = runs.isEmpty() ? -1 : runOrder.compare(run, runs.element());
      }
      run.row++;
      if (!run.tryLoadRow()) {
        return;
      }
      order = runs.isEmpty() ? -1 : runOrder.compare(run, runs.element());
    } while (order <= 0 && merged.sizeBytes() < BLOCK_BYTES);
    runs.add(run);
  }

  private void writeBlock(Rows block, Run run) throws IOException {
    byte[] encoded = new PartialResult(block).encode(WorkLimits.NONE);
    synchronized (this) {
      run.extents.enqueue(openFile().append(encoded, encoded.length));
      run.extents.enqueue(encoded.length);
    }
  }

  private ScratchFile openFile() throws IOException {
    if (file == null) {
      file = new ScratchFile(directory);
      try {
        limits.checkActive();
      } catch (RequestException e) {
        // The export ended before there was a file to close.
        close();
        throw e;
      }
    }
    return requireNonNull(file);
  }

  private RequestException refuse(IOException cause) {
    limits.checkActive();
    LOG.atWarn().addKeyValue("error", cause.toString()).log("Cannot sort an export on disk");
    return RequestException.unavailable(
        "the node cannot sort the export in its --data-dir; free disk space there, or narrow the"
            + " filters");
  }

  /** The position of the merge in one run. */
  private final class Run {
    /** The offset and the length of each block that is not loaded yet. */
    final LongArrayFIFOQueue extents = new LongArrayFIFOQueue();

    Rows block = new Rows(query, limits);
    int row;

    /** Returns false at the end of the run. */
    boolean tryLoadRow() throws IOException {
      if (row == block.size() && !extents.isEmpty()) {
        byte[] encoded =
            requireNonNull(file).read(extents.dequeueLong(), (int) extents.dequeueLong());
        block.releaseMemory();
        block = PartialResult.decode(query, encoded, limits).readRows(limits);
        row = 0;
      }
      return row < block.size();
    }
  }
}
