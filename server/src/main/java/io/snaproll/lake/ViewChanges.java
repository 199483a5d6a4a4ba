package io.snaproll.lake;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All that a {@link LakeState} needs to know of a schema change, so that it reads no DDL. */
public record ViewChanges(Map<Integer, String> createdNamesById, List<Integer> droppedIds) {
  static ViewChanges compare(Map<Integer, String> oldNamesById, Map<Integer, String> newNamesById) {
    MapDifference<Integer, String> difference = Maps.difference(oldNamesById, newNamesById);
    return new ViewChanges(
        new TreeMap<>(difference.entriesOnlyOnRight()),
        difference.entriesOnlyOnLeft().keySet().stream().sorted().toList());
  }
}
