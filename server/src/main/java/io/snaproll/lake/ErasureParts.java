package io.snaproll.lake;

import io.snaproll.common.ErrorCode;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link ErasurePart}s of a {@link LakeState}, whose lock guards them. A staged part has no
 * effect, and expires unless the start of an erasure queues it.
 */
final class ErasureParts {
  static final int MAX_PART_COUNT = 1_000;

  /** Every manifest has all parts. */
  static final int MAX_TOTAL_BYTES = 16 << 20;

  static final Duration STAGED_LIFETIME = Duration.ofMinutes(10);

  private final Map<String, ErasurePart> partsById = new LinkedHashMap<>();

  ErasureParts(List<ErasurePart> parts) {
    parts.forEach(part -> partsById.put(part.id(), part));
  }

  List<ErasurePart> listParts() {
    return List.copyOf(partsById.values());
  }

  List<ErasurePart> listQueuedParts() {
    return partsById.values().stream()
        .filter(part -> part.expiryLogTimeMillis() == Long.MAX_VALUE)
        .toList();
  }

  Outcome stagePart(ErasurePart part, long logTimeMillis) {
    long expiryMillis = logTimeMillis + STAGED_LIFETIME.toMillis();
    ErasurePart existing = partsById.get(part.id());
    long totalBytes = partsById.values().stream().mapToLong(other -> other.keys().length).sum();
    if (existing != null) {
      expiryMillis = Math.max(expiryMillis, existing.expiryLogTimeMillis());
    } else if (partsById.size() == MAX_PART_COUNT
        || totalBytes + part.keys().length > MAX_TOTAL_BYTES) {
      return new Outcome.Refused(
          ErrorCode.CONFLICT,
          ("the keys to erase exceed the limit of %,d parts or %d MiB after compression; select"
                  + " fewer rows, after the unused parts have expired in %d minutes")
              .formatted(MAX_PART_COUNT, MAX_TOTAL_BYTES >> 20, STAGED_LIFETIME.toMinutes()));
    }
    partsById.put(part.id(), part.withExpiry(expiryMillis));
    return new Outcome.Applied();
  }

  /** Queues all of {@code partIds}, or none if one is not a part of {@code tableId}. */
  Outcome queueParts(List<String> partIds, int tableId) {
    for (String id : partIds) {
      ErasurePart part = partsById.get(id);
      if (part == null || part.tableId() != tableId) {
        return new Outcome.Refused(
            ErrorCode.NOT_FOUND,
            "part_ids[%d] is not a part of this table; an unused part expires after %d minutes"
                .formatted(partIds.indexOf(id), STAGED_LIFETIME.toMinutes()));
      }
    }
    partIds.forEach(
        id -> partsById.computeIfPresent(id, (_, part) -> part.withExpiry(Long.MAX_VALUE)));
    return new Outcome.Applied();
  }

  /** Removes and returns the first queued part. */
  @Nullable ErasurePart pollQueuedPart() {
    List<ErasurePart> queued = listQueuedParts();
    return queued.isEmpty() ? null : partsById.remove(queued.getFirst().id());
  }

  void expireParts(long logTimeMillis) {
    partsById.values().removeIf(part -> part.expiryLogTimeMillis() <= logTimeMillis);
  }
}
