package io.snaproll.lake;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last request to compare a source's tables with its database.
 *
 * @param requestSnapshotId the entry of the request
 * @param result null until the owner has reported it
 */
public record SourceVerification(long requestSnapshotId, @Nullable Result result) {
  /**
   * The rows of the database against those of {@code snapshotId}, which has the same position.
   *
   * @param keptRowCount rows that only the lake has, if the source keeps dropped partitions
   * @param differences some of them, with keys and column names but no other value
   * @param error why nothing was compared
   */
  public record Result(
      long snapshotId,
      long rowCount,
      long keptRowCount,
      long differenceCount,
      List<String> differences,
      @Nullable String error) {}
}
