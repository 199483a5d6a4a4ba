package io.snaproll.lake;

import com.google.common.collect.Maps;
import io.snaproll.common.ErrorCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of a {@link LakeState}, whose lock guards them. Only the most recently moved cursors
 * of file loads are kept: a load without one starts at its first row, which has the same result.
 */
final class Cursors {
  /** From the least to the most recently moved. */
  private final SequencedMap<String, String> positionsByName;

  Cursors(Map<String, String> positionsByName) {
    this.positionsByName = new LinkedHashMap<>(positionsByName);
  }

  @Nullable String findPosition(String name) {
    return positionsByName.get(name);
  }

  Map<String, String> findPositions(String namePrefix) {
    return new LinkedHashMap<>(
        Maps.filterKeys(positionsByName, name -> name.startsWith(namePrefix)));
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
    }
    return null;
  }

  void move(CursorUpdate update, int maxLoadCount) {
    if (positionsByName.putLast(update.name(), update.position()) == null) {
      List<String> loadNames =
          positionsByName.keySet().stream()
              .filter(name -> name.startsWith(CursorUpdate.LOAD_PREFIX))
              .toList();
      if (loadNames.size() > maxLoadCount) {
        positionsByName.remove(loadNames.getFirst());
      }
    }
  }

  Map<String, String> copyPositions() {
    return new LinkedHashMap<>(positionsByName);
  }
}
