package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.snaproll.lake.SourceState.AbsentRows;
import java.util.List;
import java.util.Map;

/** A change of a {@link SourceState} without rows. The names are part of the lake format. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = SourceStep.Acquire.class, name = "acquire"),
  @JsonSubTypes.Type(value = SourceStep.Release.class, name = "release"),
  @JsonSubTypes.Type(value = SourceStep.Stop.class, name = "stop"),
  @JsonSubTypes.Type(value = SourceStep.RequireCopy.class, name = "require_copy"),
  @JsonSubTypes.Type(value = SourceStep.FinishCleanup.class, name = "finish_cleanup"),
  @JsonSubTypes.Type(value = SourceStep.RecordColumns.class, name = "record_columns"),
  @JsonSubTypes.Type(value = SourceStep.ReportProgress.class, name = "report_progress"),
  @JsonSubTypes.Type(value = SourceStep.ReportVerification.class, name = "report_verification"),
  @JsonSubTypes.Type(value = SourceStep.RequestResync.class, name = "request_resync"),
  @JsonSubTypes.Type(value = SourceStep.RequestVerification.class, name = "request_verification"),
})
public sealed interface SourceStep {
  /** A step that is refused unless the source is still at {@code epoch}. */
  sealed interface Fenced extends SourceStep {
    long epoch();
  }

  /** Begins the next epoch, and the next generation if a copy is due. */
  record Acquire(long epoch, Member owner) implements Fenced {}

  /** Ends an attempt that failed, so that any node can make the next. */
  record Release(long epoch, String error) implements Fenced {}

  record Stop(long epoch, String error) implements Fenced {}

  record RequireCopy(long epoch) implements Fenced {}

  /** The database has no resource of a stopped or dropped source any more. */
  record FinishCleanup(long epoch) implements Fenced {}

  /**
   * Lists the columns that {@code ALTER TABLE} added to the lake and that the database has, so that
   * a later copy stops if one is missing. From feature level 5.
   */
  record RecordColumns(long epoch, Map<Integer, List<Integer>> indexesByTableId)
      implements Fenced {}

  record ReportProgress(long epoch, long readRowCount) implements Fenced {}

  record ReportVerification(long epoch, long requestSnapshotId, SourceVerification.Result result)
      implements Fenced {}

  record RequestResync(AbsentRows absentRows) implements SourceStep {}

  /** Replaces any earlier request, whose result could be older than this one. */
  record RequestVerification() implements SourceStep {}
}
