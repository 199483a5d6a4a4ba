package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * All that a {@link LakeState} needs to know of a schema change, so that it reads no DDL.
 *
 * @param replacedIdsById for each created view that is a replacement, the view whose name it will
 *     take; its own id if it validates a CHECK. From feature level 4.
 */
public record ViewChanges(
    Map<Integer, String> createdNamesById,
    List<Integer> droppedIds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Integer, Integer> replacedIdsById) {

  public ViewChanges {
    replacedIdsById = Objects.requireNonNullElse(replacedIdsById, Map.of());
  }

  public ViewChanges(Map<Integer, String> createdNamesById, List<Integer> droppedIds) {
    this(createdNamesById, droppedIds, Map.of());
  }

  static ViewChanges compare(Schema base, Schema changed) {
    ViewChanges views = compare(listViewNames(base), listViewNames(changed));
    Map<Integer, Integer> replacedIdsById = new TreeMap<>();
    views.createdNamesById.forEach(
        (id, name) -> {
          if (changed.isReplacement(id)) {
            replacedIdsById.put(id, changed.findView(name).map(View::id).orElse(id));
          }
        });
    return new ViewChanges(views.createdNamesById, views.droppedIds, replacedIdsById);
  }

  static ViewChanges compare(Map<Integer, String> oldNamesById, Map<Integer, String> newNamesById) {
    MapDifference<Integer, String> difference = Maps.difference(oldNamesById, newNamesById);
    return new ViewChanges(
        new TreeMap<>(difference.entriesOnlyOnRight()),
        difference.entriesOnlyOnLeft().keySet().stream().sorted().toList());
  }

  private static Map<Integer, String> listViewNames(Schema schema) {
    return schema.views().stream().collect(Collectors.toMap(View::id, View::name));
  }
}
