package io.snaproll.lake;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the pins of a role may hold. The cost of pins grows with their distinct snapshots: each
 * keeps old versions in memory while there is room, and replaced segments in the lake. Every role
 * has limits of its own, so sellers cannot keep an analyst or {@code verify} from pinning.
 */
public record PinLimits(
    AccessRole role, int maxCallerPinCount, int maxRolePinCount, int maxRoleSnapshotCount) {
  /** The proposer checks this limit, so it is not part of the {@link LogRules}. */
  public static Duration getMaxTtl(AccessRole role) {
    return switch (role) {
      case ADMIN, ANALYST -> Duration.ofDays(7);
      case SELLER -> Duration.ofHours(1);
      case WRITER, METRICS -> Duration.ZERO;
    };
  }

  /**
   * Describes the limit that a new pin beside {@code pins} would exceed, or returns null.
   *
   * @param maxFirstPinSnapshotCount replaces {@link #maxRoleSnapshotCount} for an owner without
   *     pins, so that a few principals cannot keep all others from pinning
   */
  @Nullable String findExcess(
      Principal owner, long snapshotId, Collection<Hold> pins, int maxFirstPinSnapshotCount) {
    List<Hold> rolePins =
        pins.stream()
            .filter(pin -> pin.owner() != null && pin.owner().role() == owner.role())
            .toList();
    long ownerPinCount = rolePins.stream().filter(pin -> owner.equals(pin.owner())).count();
    if (ownerPinCount >= maxCallerPinCount) {
      return "%s has its limit of %d pins; delete one".formatted(owner, maxCallerPinCount);
    }
    long otherSnapshotCount =
        rolePins.stream()
            .mapToLong(Hold::snapshotId)
            .filter(id -> id != snapshotId)
            .distinct()
            .count();
    int maxSnapshotCount = ownerPinCount == 0 ? maxFirstPinSnapshotCount : maxRoleSnapshotCount;
    if (rolePins.size() >= maxRolePinCount || otherSnapshotCount >= maxSnapshotCount) {
      return "role=%s has its limit of %d pins or %d pinned snapshots"
          .formatted(owner.role().wireName(), maxRolePinCount, maxSnapshotCount);
    }
    return null;
  }
}
