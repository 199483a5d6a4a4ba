package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.snaproll.ingest.kafka.ChangeOrder.Change;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The last change that each recent connector run has sent to a partition. Debezium splits an update
 * of the record key into a delete and a create with one source offset, so if a run ends between
 * them, its successor may send neither. The consumer's thread owns it. The field names are part of
 * the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class SplitUpdates {
  private static final int MAX_RUN_COUNT = 8;

  /** {@code updateId} is 0 unless the change is a delete whose create may be unsent. */
  private record LastChange(
      String runId, SourcePosition position, long connectorTimeMicros, long updateId) {
    boolean follows(LastChange other) {
      SourcePosition earlier = other.position;
      // Positions do not order the changes of a compressed MySQL transaction.
      if (runId.equals(other.runId) && connectorTimeMicros > other.connectorTimeMicros) {
        return true;
      }
      if (position.sharesTransaction(earlier)) {
        if (position.offset() != earlier.offset()) {
          return position.offset() > earlier.offset();
        }
        // Another run has passed a delete only with a later row, not with a create of its index.
        return runId.equals(other.runId)
            ? connectorTimeMicros == other.connectorTimeMicros && position.step() > earlier.step()
            : position.step() > earlier.step() + 1;
      }
      // Another run may read another server's log.
      return (runId.equals(other.runId) || position.timeMicros() == earlier.timeMicros())
          ? position.computeVersion() > earlier.computeVersion()
          : position.timeMicros() > earlier.timeMicros();
    }
  }

  /** From the least to the most recently active run. */
  private List<LastChange> lastChanges = new ArrayList<>();

  /** The highest connector time of the changes that were evicted from that list. */
  private long evictedTimeMicros;

  /** The connector time of the first change after the last gap; Long.MAX_VALUE until then. */
  private long gapTimeMicros;

  /** Of an update whose create the topic lacks, until an operator has accepted that. */
  private @Nullable SourcePosition lostPosition;

  void recordGap() {
    gapTimeMicros = Long.MAX_VALUE;
  }

  /** With {@code beginsUpdate}, the change is the delete of a split update. */
  void recordChange(
      Change change, long connectorTimeMicros, boolean beginsUpdate, BooleanSupplier mayBeNew) {
    long updateId = change.fingerprint() + change.position().timeMicros();
    boolean incomplete =
        beginsUpdate && (mayBeNew.getAsBoolean() || !listDeletes(updateId).isEmpty());
    LastChange previous = findLastChange(change.runId());
    if (previous != null) {
      lastChanges.remove(previous);
      if (previous.updateId != 0 && previous.updateId != updateId) {
        removeUpdate(previous.updateId);
      }
    }
    lastChanges.add(
        new LastChange(
            change.runId(), change.position(), connectorTimeMicros, incomplete ? updateId : 0));
    if (lastChanges.size() > MAX_RUN_COUNT) {
      evictedTimeMicros =
          Math.max(evictedTimeMicros, lastChanges.removeFirst().connectorTimeMicros);
    }
    if (gapTimeMicros == Long.MAX_VALUE) {
      gapTimeMicros = connectorTimeMicros;
    }
  }

  boolean hasIncompleteUpdates() {
    return lastChanges.stream().anyMatch(change -> change.updateId != 0);
  }

  /**
   * Forgets the updates whose create was sent, and returns the ids of the others that another run
   * has passed. Their create is lost unless one of {@code partitions}, which include this one,
   * lags.
   */
  Set<Long> findPassedUpdates(List<SplitUpdates> partitions, BooleanSupplier compacted) {
    List<LastChange> changes =
        partitions.stream().flatMap(partition -> partition.lastChanges.stream()).toList();
    Set<Long> updateIds = new HashSet<>();
    for (LastChange delete : List.copyOf(lastChanges)) {
      if (delete.updateId == 0) {
        continue;
      }
      List<LastChange> later = changes.stream().filter(change -> change.follows(delete)).toList();
      if (later.stream().anyMatch(change -> change.runId.equals(delete.runId))
          || partitions.stream().anyMatch(other -> other.mayLackChangeAfter(delete, compacted))) {
        removeUpdate(delete.updateId);
      } else if (later.stream().anyMatch(change -> !isReplaying(change.runId, delete))) {
        updateIds.add(delete.updateId);
      }
    }
    updateIds.removeIf(updateId -> listDeletes(updateId).isEmpty());
    return updateIds;
  }

  private boolean mayLackChangeAfter(LastChange delete, BooleanSupplier compacted) {
    return evictedTimeMicros >= delete.connectorTimeMicros
        || (gapTimeMicros >= delete.connectorTimeMicros && compacted.getAsBoolean());
  }

  /** Returns whether the run has started before {@code delete}, and so will repeat it. */
  private boolean isReplaying(String runId, LastChange delete) {
    LastChange last = findLastChange(runId);
    return last != null && !last.follows(delete);
  }

  void recordLostCreate(long updateId) {
    lostPosition = listDeletes(updateId).getFirst().position;
    removeUpdate(updateId);
  }

  void checkLostCreate() {
    if (lostPosition != null) {
      throw new PartitionStoppedException(
          ("the connector was restarted between the delete and the create of the key update at %s,"
                  + " and did not send the create, so the row is missing. A skip continues; take a"
                  + " snapshot afterwards")
              .formatted(lostPosition),
          accepted -> accepted.splitUpdates.lostPosition = null);
    }
  }

  private @Nullable LastChange findLastChange(String runId) {
    return lastChanges.stream().filter(change -> change.runId.equals(runId)).findAny().orElse(null);
  }

  private List<LastChange> listDeletes(long updateId) {
    return lastChanges.stream().filter(change -> change.updateId == updateId).toList();
  }

  private void removeUpdate(long updateId) {
    lastChanges.replaceAll(
        change ->
            change.updateId == updateId
                ? new LastChange(change.runId, change.position, change.connectorTimeMicros, 0)
                : change);
  }
}
