package io.snaproll.lake;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the pins of a role may hold. The cost of pins grows with their distinct snapshots: each
 * keeps old versions in memory until it has a checkpoint of every shard in the lake. Every role has
 * limits of its own, so sellers cannot keep an analyst or {@code verify} from pinning. The counts
 * decide outcomes in the log, so they are part of the lake format.
 */
public record PinLimits(int maxCallerPinCount, int maxRoleSnapshotCount, Duration maxTtl) {
  private static final int MAX_ROLE_PIN_COUNT = 3_000;

  public static PinLimits of(AccessRole role) {
    return switch (role) {
      case ADMIN -> new PinLimits(1_000, 1_000, Duration.ofDays(7));
      case ANALYST -> new PinLimits(32, 128, Duration.ofDays(7));
      case SELLER -> new PinLimits(4, 64, Duration.ofHours(1));
      case WRITER -> new PinLimits(0, 0, Duration.ZERO);
    };
  }

  /** Describes the limit that a new pin beside {@code pins} would exceed, or returns null. */
  static @Nullable String findExcess(Principal owner, long snapshotId, Collection<Hold> pins) {
    PinLimits limits = of(owner.role());
    List<Hold> rolePins =
        pins.stream()
            .filter(pin -> pin.owner() != null && pin.owner().role() == owner.role())
            .toList();
    if (rolePins.stream().filter(pin -> owner.equals(pin.owner())).count()
        >= limits.maxCallerPinCount) {
      return "%s has its limit of %d pins; delete one".formatted(owner, limits.maxCallerPinCount);
    }
    long otherSnapshotCount =
        rolePins.stream()
            .mapToLong(Hold::snapshotId)
            .filter(id -> id != snapshotId)
            .distinct()
            .count();
    if (rolePins.size() >= MAX_ROLE_PIN_COUNT
        || otherSnapshotCount >= limits.maxRoleSnapshotCount) {
      return "role=%s has its limit of %d pins or %d pinned snapshots"
          .formatted(owner.role().wireName(), MAX_ROLE_PIN_COUNT, limits.maxRoleSnapshotCount);
    }
    return null;
  }
}
