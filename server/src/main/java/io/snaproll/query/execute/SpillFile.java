package io.snaproll.query.execute;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import io.snaproll.common.RequestException;
import io.snaproll.common.ScratchFile;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.WorkLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The external merge sort of an export. Sorted runs with disjoint keys are appended to a local
 * file, as length-prefixed blocks in the encoding of {@link PartialResult}, and are then merged
 * with one block of each in memory. The file is unlinked once it is open, so a crash leaves
 * nothing. One thread at a time uses it, and any may close it.
 */
public final class SpillFile implements RowSource, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);
  private static final int BLOCK_BYTES = 32 * 1024;
  private static final long MIN_FREE_DISK_BYTES = 256 << 20;

  private final Query query;
  private final Path directory;
  private final WorkLimits limits;
  private final Queue<Run> runs;
  private volatile @Nullable ScratchFile file;

  /** {@code limits} must end before {@link #close} is called. */
  public SpillFile(Query query, Path directory, WorkLimits limits) {
    this.query = query;
    this.directory = directory;
    this.limits = limits;
    runs =
        new PriorityQueue<>(
            (left, right) ->
                new RowSorter(query.order()).compare(left.block, left.row, right.block, right.row));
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
      ScratchFile target = openFile();
      if (Files.getFileStore(directory).getUsableSpace() < MIN_FREE_DISK_BYTES) {
        throw new IOException("fewer than " + MIN_FREE_DISK_BYTES + " bytes are free");
      }
      long startOffset = target.getSizeBytes();
      long rowCount = 0;
      Rows block = new Rows(query, WorkLimits.NONE);
      OrderedRows batch;
      while (rowCount < minRowCount && (batch = source.readBatch()) != null) {
        limits.checkActive();
        for (int row : batch.order()) {
          if (block.sizeBytes() >= BLOCK_BYTES) {
            writeBlock(block, target);
            block = new Rows(query, WorkLimits.NONE);
          }
          block.copyRow(batch.rows(), row);
        }
        rowCount += batch.order().length;
      }
      writeBlock(block, target);
      addIfRemaining(new Run(startOffset, target.getSizeBytes()));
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
        Run run = runs.remove();
        merged.copyRow(run.block, run.row++);
        addIfRemaining(run);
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

  private static void writeBlock(Rows block, ScratchFile target) throws IOException {
    byte[] encoded = new PartialResult(block).encode(WorkLimits.NONE);
    var _ = target.append(Ints.toByteArray(encoded.length), Integer.BYTES);
    var _ = target.append(encoded, encoded.length);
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

  private void addIfRemaining(Run run) throws IOException {
    if (run.row == run.block.size() && run.offset < run.endOffset) {
      ScratchFile source = requireNonNull(file);
      int length = Ints.fromByteArray(source.read(run.offset, Integer.BYTES));
      byte[] encoded = source.read(run.offset + Integer.BYTES, length);
      run.offset += Integer.BYTES + encoded.length;
      run.block.releaseMemory();
      run.block = PartialResult.decode(query, encoded, limits).readRows(limits);
      run.row = 0;
    }
    if (run.row < run.block.size()) {
      runs.add(run);
    }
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
    final long endOffset;
    long offset;
    Rows block = new Rows(query, limits);
    int row;

    Run(long offset, long endOffset) {
      this.offset = offset;
      this.endOffset = endOffset;
    }
  }
}
