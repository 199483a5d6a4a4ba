package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.util.Collection;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Detects a repeated initial snapshot that has sent no read to a partition, from the cursors of the
 * connector's other partitions. The source then has none of that partition's earlier rows, and no
 * run sends their deletes. The consumer's thread owns it. The field names are part of the lake
 * format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class InitialSnapshots {
  /** Identifies what sent a record; {@code version} is that of its source position. */
  record Origin(String connectorName, String sourceTable, String runId, long version) {
    static Origin create(String runId, JsonNode source, SourcePosition position) {
      return new Origin(
          source.path("name").asString(""),
          DebeziumDecoder.formatSourceTable(source),
          runId,
          position.computeVersion());
    }

    /** Run ids alone depend on the workers' clocks, and positions go back in a replay. */
    boolean precedes(Origin other) {
      return connectorName.equals(other.connectorName)
          && runId.compareTo(other.runId) < 0
          && version < other.version;
    }
  }

  /**
   * @param repeated whether the partition also has records of an earlier run
   * @param finished whether the partition has the snapshot's last read, or a change of its run
   */
  record Snapshot(Origin origin, boolean repeated, boolean finished) {}

  private String newestRunId = "";

  /** Of the first record since the last new snapshot or skip. */
  private @Nullable Origin firstOrigin;

  private @Nullable Snapshot lastSnapshot;

  /** The run whose snapshot has sent no read, until an operator has accepted that. */
  private @Nullable String missedRunId;

  static Set<Snapshot> collectSnapshots(Collection<String> cursorPositions) {
    return cursorPositions.stream()
        .flatMap(position -> Stream.ofNullable(KafkaPosition.decode(position).debezium))
        .flatMap(state -> Stream.ofNullable(state.initialSnapshots.lastSnapshot))
        .collect(Collectors.toSet());
  }

  void recordEnvelope(String runId, JsonNode source, SourcePosition position, boolean isRead) {
    int runOrder = runId.compareTo(newestRunId);
    if (runId.isEmpty() || (runOrder != 0 && !ConnectorRuns.isTimeOrdered(runId))) {
      return;
    }
    if (runOrder > 0 && isRead && !DebeziumDecoder.continuesStream(source, position)) {
      firstOrigin = Origin.create(runId, source, position);
      lastSnapshot = new Snapshot(firstOrigin, !newestRunId.isEmpty(), false);
    } else if (runOrder >= 0 && firstOrigin == null) {
      firstOrigin = Origin.create(runId, source, position);
    }
    if (runOrder > 0) {
      newestRunId = runId;
    }
    if (lastSnapshot != null) {
      int snapshotOrder = runId.compareTo(lastSnapshot.origin.runId);
      boolean followsAllReads = !isRead || source.path("snapshot").stringValue("").equals("last");
      lastSnapshot =
          new Snapshot(
              lastSnapshot.origin,
              lastSnapshot.repeated || snapshotOrder < 0,
              lastSnapshot.finished || (snapshotOrder == 0 && followsAllReads));
    }
  }

  /**
   * Records a snapshot without a read here, at which {@link #checkMissedSnapshot} then stops.
   *
   * @param snapshots returns the last snapshot of each committed cursor
   * @param isAtEnd fetches whether every record of the partition was read
   */
  void updateMissedSnapshot(Supplier<Set<Snapshot>> snapshots, BooleanSupplier isAtEnd) {
    Origin first = firstOrigin;
    if (first == null || missedRunId != null) {
      return;
    }
    for (Snapshot other : snapshots.get()) {
      // A snapshot of new tables alone may be of a second connector with the same topic.prefix.
      if (first.precedes(other.origin)
          && (other.repeated
              || first.sourceTable.equals(other.origin.sourceTable)
              || beginsUnfinishedSnapshot(first, snapshots.get()))
          && (newestRunId.compareTo(other.origin.runId) >= 0
              || (isFinished(other.origin.runId, snapshots.get()) && isAtEnd.getAsBoolean()))) {
        missedRunId = other.origin.runId;
        return;
      }
    }
  }

  private boolean beginsUnfinishedSnapshot(Origin origin, Set<Snapshot> snapshots) {
    return lastSnapshot != null
        && lastSnapshot.origin.equals(origin)
        && !lastSnapshot.finished
        && !isFinished(origin.runId, snapshots);
  }

  private static boolean isFinished(String runId, Set<Snapshot> snapshots) {
    return snapshots.stream()
        .anyMatch(snapshot -> snapshot.finished && snapshot.origin.runId.equals(runId));
  }

  void checkMissedSnapshot() {
    if (missedRunId != null) {
      throw new PartitionStoppedException(
          ("connector run %s took a new snapshot that has no row for this partition, so the source"
                  + " may have deleted the partition's earlier rows while the connector was not"
                  + " streaming. A skip continues; delete such rows afterwards")
              .formatted(missedRunId),
          accepted -> {
            accepted.initialSnapshots.missedRunId = null;
            accepted.initialSnapshots.firstOrigin = null;
          });
    }
  }
}
