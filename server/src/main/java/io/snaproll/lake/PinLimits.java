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
      case WRITER -> Duration.ZERO;
    };
  }

  /** Describes the limit that a new pin beside {@code pins} would exceed, or returns null. */
  @Nullable String findExcess(Principal owner, long snapshotId, Collection<Hold> pins) {
    List<Hold> rolePins =
        pins.stream()
            .filter(pin -> pin.owner() != null && pin.owner().role() == owner.role())
            .toList();
    if (rolePins.stream().filter(pin -> owner.equals(pin.owner())).count() >= maxCallerPinCount) {
      return "%s has its limit of %d pins; delete one".formatted(owner, maxCallerPinCount);
    }
    long otherSnapshotCount =
        rolePins.stream()
            .mapToLong(Hold::snapshotId)
            .filter(id -> id != snapshotId)
            .distinct()
            .count();
    if (rolePins.size() >= maxRolePinCount || otherSnapshotCount >= maxRoleSnapshotCount) {
      return "role=%s has its limit of %d pins or %d pinned snapshots"
          .formatted(owner.role().wireName(), maxRolePinCount, maxRoleSnapshotCount);
    }
    return null;
  }
}
