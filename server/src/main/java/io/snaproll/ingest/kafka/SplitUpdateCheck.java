package io.snaproll.ingest.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides that a topic lacks the create of a {@linkplain SplitUpdates split update}. The create may
 * be in any partition, so each cursor must first reach an end offset that was fetched after the
 * update was passed. The consumer's thread owns it.
 */
final class SplitUpdateCheck {
  private final Supplier<Map<String, KafkaPosition>> positionsByCursorName;
  private final BooleanSupplier compacted;
  private Set<Long> updateIds = Set.of();
  private @Nullable Map<String, Long> endOffsets;

  /** {@code positionsByCursorName} returns the committed cursors of the topic. */
  SplitUpdateCheck(
      Supplier<Map<String, KafkaPosition>> positionsByCursorName, BooleanSupplier compacted) {
    this.positionsByCursorName = positionsByCursorName;
    this.compacted = compacted;
  }

  /** Is called periodically. The end offsets wait for one period, for records in flight. */
  void updateLostCreates(SplitUpdates updates, Supplier<Map<String, Long>> endOffsetsByCursorName) {
    Map<String, Long> offsets = new HashMap<>();
    List<SplitUpdates> partitions = new ArrayList<>(List.of(updates));
    positionsByCursorName
        .get()
        .forEach(
            (name, position) -> {
              offsets.put(name, position.offset);
              if (position.debezium != null) {
                partitions.add(position.debezium.splitUpdates);
              }
            });
    Set<Long> previousIds = updateIds;
    updateIds = updates.findPassedUpdates(partitions, compacted);
    if (updateIds.isEmpty() || !previousIds.containsAll(updateIds)) {
      endOffsets = null;
      return;
    }
    if (endOffsets == null) {
      endOffsets = endOffsetsByCursorName.get();
    }
    if (endOffsets.entrySet().stream()
        .allMatch(end -> offsets.getOrDefault(end.getKey(), 0L) >= end.getValue())) {
      updateIds.forEach(updates::recordLostCreate);
    }
  }
}
