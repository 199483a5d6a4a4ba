package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The log's record of one source. Immutable; the field names are part of the lake format.
 *
 * @param mappedColumnIndexes see {@link SourceStep.RecordColumns}
 */
public record SourceState(
    SourceTables tables,
    Phase phase,
    Claim claim,
    Progress progress,
    Health health,
    @Nullable SourceVerification verification,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, List<Integer>> mappedColumnIndexes) {

  public SourceState {
    mappedColumnIndexes = Objects.requireNonNullElse(mappedColumnIndexes, Map.of());
  }

  /** What the owner of the source has to do. */
  public enum Phase {
    COPYING,
    STREAMING,
    /** Stopped, but the database may still retain its log for the source. */
    STOPPING,
    STOPPED,
    /** Dropped from the schema, but the database may still have resources of the source. */
    DROPPING
  }

  /** What a copy does with the keys that the database lacks. */
  public enum AbsentRows {
    /** Deletes them, unless they may be those of a partition that the source keeps. */
    DEFAULT,
    DELETE,
    KEEP
  }

  /**
   * Who may work on the source.
   *
   * @param epoch grows whenever the owner or its task changes, which fences all earlier steps
   * @param generation the epoch of the last copy
   * @param absentRows for the copy that is due
   */
  public record Claim(long epoch, @Nullable Member owner, long generation, AbsentRows absentRows) {
    Claim revoke() {
      return new Claim(epoch + 1, null, generation, absentRows);
    }
  }

  /**
   * What the lake has of the database.
   *
   * @param commitCount of the commits that set {@code position}, so it identifies the position
   * @param version the highest version of a row that the source wrote
   * @param position null until the first copy is complete
   * @param pendingChanges the changes after {@code position} of which the lake has a part
   * @param snapshotId the last commit of the source
   * @param copySnapshotId the end of the last copy
   */
  public record Progress(
      long commitCount,
      long version,
      @Nullable String position,
      SourceCommit.@Nullable ChangeDigest pendingChanges,
      long snapshotId,
      long copySnapshotId) {}

  /**
   * What operators see.
   *
   * @param error why the source stopped, or why its last attempt failed
   * @param lagMillis the lag at {@code lagLogTimeMillis}
   * @param readRowCount the progress of a copy, a verification or a large transaction
   * @param updateLogTimeMillis the last step of the owner
   */
  public record Health(
      @Nullable String error,
      long lagMillis,
      long lagLogTimeMillis,
      long retainedLogBytes,
      long readRowCount,
      long updateLogTimeMillis) {
    Health update(@Nullable String newError, long newReadRowCount, long logTimeMillis) {
      return new Health(
          newError, lagMillis, lagLogTimeMillis, retainedLogBytes, newReadRowCount, logTimeMillis);
    }
  }

  static SourceState create(SourceTables tables, long logTimeMillis) {
    return new SourceState(
        tables,
        Phase.COPYING,
        new Claim(0, null, 0, AbsentRows.DEFAULT),
        new Progress(0, 0, null, null, 0, 0),
        new Health(null, 0, logTimeMillis, 0, 0, logTimeMillis),
        null,
        Map.of());
  }

  public String sourceId() {
    return tables.sourceId();
  }

  public boolean hasStopped() {
    return phase == Phase.STOPPING || phase == Phase.STOPPED;
  }

  /** Revokes the claim too. Only a streaming source keeps a verification that has no result. */
  SourceState changePhase(Phase newPhase) {
    boolean keepsVerification =
        newPhase == Phase.STREAMING || (verification != null && verification.result() != null);
    return new SourceState(
        tables,
        newPhase,
        claim.revoke(),
        progress,
        health,
        keepsVerification ? verification : null,
        mappedColumnIndexes);
  }

  SourceState withTables(SourceTables newTables) {
    return new SourceState(
        newTables, phase, claim, progress, health, verification, mappedColumnIndexes);
  }

  SourceState withClaim(Claim newClaim) {
    return new SourceState(
        tables, phase, newClaim, progress, health, verification, mappedColumnIndexes);
  }

  SourceState withHealth(Health newHealth) {
    return new SourceState(
        tables, phase, claim, progress, newHealth, verification, mappedColumnIndexes);
  }

  SourceState withVerification(SourceVerification newVerification) {
    return new SourceState(
        tables, phase, claim, progress, health, newVerification, mappedColumnIndexes);
  }

  SourceState withMappedColumns(Map<Integer, List<Integer>> newIndexes) {
    return new SourceState(tables, phase, claim, progress, health, verification, newIndexes);
  }
}
