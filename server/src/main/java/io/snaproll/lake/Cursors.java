package io.snaproll.lake;

import com.google.common.collect.Maps;
import io.snaproll.common.ErrorCode;
import io.snaproll.lake.migration.LoadHistory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of a {@link LakeState}, whose lock guards them. Of the cursors of loads, only the
 * most recently moved are kept.
 */
final class Cursors {
  /** From the least to the most recently moved. */
  private final SequencedMap<String, String> positionsByName;

  private LoadHistory history;

  Cursors(Map<String, String> positionsByName, LoadHistory history) {
    this.positionsByName = new LinkedHashMap<>(positionsByName);
    this.history = history;
  }

  @Nullable String findPosition(String name) {
    return positionsByName.get(name);
  }

  Map<String, String> findPositions(String namePrefix) {
    return new LinkedHashMap<>(
        Maps.filterKeys(positionsByName, name -> name.startsWith(namePrefix)));
  }

  void removePositions(String namePrefix) {
    positionsByName.keySet().removeIf(name -> name.startsWith(namePrefix));
  }

  /** Returns null if every cursor is at its expected position. */
  Outcome.@Nullable Refused findConflict(List<CursorUpdate> updates) {
    for (CursorUpdate update : updates) {
      String position = findPosition(update.name());
      if (!Objects.equals(position, update.expectedPosition())) {
        return new Outcome.Refused(
            ErrorCode.CONFLICT,
            "cursor %s is at position %s, not at %s"
                .formatted(update.name(), position, update.expectedPosition()));
      }
      if (update.onlyWriter() != null
          && !history.allowsCommit(update.name(), update.onlyWriter())) {
        return new Outcome.Refused(ErrorCode.CONFLICT, LoadHistory.OTHER_WRITE_DETAIL);
      }
      if (isLoadName(update.name())) {
        break;
      }
    }
    return null;
  }

  /** Moves the cursors of a commit that has no conflict. */
  void applyCommit(Command.CommitEvents events, LogRules rules) {
    for (CursorUpdate update : events.cursorUpdates()) {
      if (positionsByName.putLast(update.name(), update.position()) == null) {
        evictOldestLoad(update.name(), rules);
      }
    }
    if (rules.featureLevel() == LoadHistory.FEATURE_LEVEL) {
      events.files().forEach(file -> recordWriter(file.tableId(), events.cursorUpdates()));
    }
  }

  /** Treats an erasure like any other write to its table. */
  void removeOnlyWriter(int tableId) {
    history = history.recordOtherWrite(tableId);
  }

  void applyRules(LogRules oldRules, LogRules newRules) {
    if (oldRules.featureLevel() == LoadHistory.FEATURE_LEVEL
        && newRules.featureLevel() > LoadHistory.FEATURE_LEVEL) {
      positionsByName.keySet().removeIf(LoadHistory::isFileIdentity);
      history = LoadHistory.EMPTY;
    }
  }

  private void evictOldestLoad(String addedName, LogRules rules) {
    Stream<String> names = positionsByName.keySet().stream().filter(Cursors::isLoadName);
    int maxCount = rules.maxLoadCursorCount();
    if (rules.featureLevel() == LoadHistory.FEATURE_LEVEL) {
      boolean isFileCursor = LoadHistory.isFileCursor(addedName);
      names = names.filter(name -> LoadHistory.isFileCursor(name) == isFileCursor);
      maxCount = LoadHistory.computeCursorLimit(addedName, maxCount);
    }
    List<String> loadNames = names.toList();
    if (loadNames.size() > maxCount) {
      positionsByName.remove(loadNames.getFirst());
    }
  }

  private static boolean isLoadName(String name) {
    return name.startsWith(CursorUpdate.LOAD_PREFIX);
  }

  private void recordWriter(int tableId, List<CursorUpdate> updates) {
    CursorUpdate first = updates.isEmpty() ? null : updates.getFirst();
    history =
        first != null && isLoadName(first.name())
            ? history.recordLoadWrite(
                tableId, first.name(), first.expectedPosition(), first.onlyWriter() != null)
            : history.recordOtherWrite(tableId);
  }

  LoadHistory getHistory() {
    return history;
  }

  Map<String, String> copyPositions() {
    return new LinkedHashMap<>(positionsByName);
  }
}
