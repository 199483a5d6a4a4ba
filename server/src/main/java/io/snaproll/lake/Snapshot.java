package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One commit. Its events are those of {@code files}, in list order and then row order.
 *
 * @param commitTimeMillis as recorded; see {@link CommitTimes}
 * @param logTimeMillis see {@link LogEntry}
 * @param totalRowCount rows in the files of this snapshot and of all earlier ones
 */
public record Snapshot(
    long id,
    long commitTimeMillis,
    long logTimeMillis,
    long totalRowCount,
    List<CommittedFile> files,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable BackfillStep backfillStep) {

  public Snapshot(
      long id,
      long commitTimeMillis,
      long logTimeMillis,
      long totalRowCount,
      List<CommittedFile> files) {
    this(id, commitTimeMillis, logTimeMillis, totalRowCount, files, null);
  }

  public int countFiles(int tableId) {
    return (int) files.stream().filter(file -> file.file().tableId() == tableId).count();
  }

  /** A file whose rows count, except those of requests that repeated an idempotency key. */
  public record CommittedFile(EventFile file, List<Integer> rejectedRequestIndexes) {}
}
