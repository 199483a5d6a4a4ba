package io.snaproll.lake;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link FeatureLevel} of a lake, and the limits that decide the outcomes of proposals. A state
 * takes them from the log, where each leader records those of its release, so a node never decides
 * by a limit that only it has. The field names are part of the lake format.
 *
 * @param maxSchemaChangeCount every manifest holds all changes
 * @param maxIdempotencyKeyCount see {@link IdempotencyKeys} for the memory of a key
 * @param idempotencyKeyLifetimeMillis a minute more than documented, for a retry that is slow
 * @param maxHoldCount of the pins, and of the tags
 * @param pinLimits a role that is not listed has no pins
 */
public record LogRules(
    int featureLevel,
    int maxSchemaChangeCount,
    int maxIdempotencyKeyCount,
    long idempotencyKeyLifetimeMillis,
    int maxLoadCursorCount,
    int maxHoldCount,
    List<PinLimits> pinLimits) {

  /** In effect until the log sets others. These are release 1's, and must never change. */
  static final LogRules INITIAL =
      new LogRules(
          1,
          1_000,
          4_000_000,
          MINUTES.toMillis(16),
          1_000,
          10_000,
          List.of(
              new PinLimits(AccessRole.ADMIN, 1_000, 3_000, 1_000),
              new PinLimits(AccessRole.ANALYST, 32, 3_000, 128),
              new PinLimits(AccessRole.SELLER, 4, 3_000, 64)));

  private static final int MAX_LOAD_CURSOR_COUNT = 10_000;

  /**
   * What this release records when it leads, except that it keeps the lake's level. A limit can
   * change without a new feature level.
   */
  public static final LogRules CURRENT =
      new LogRules(
          FeatureLevelRange.SUPPORTED.max(),
          INITIAL.maxSchemaChangeCount,
          INITIAL.maxIdempotencyKeyCount,
          INITIAL.idempotencyKeyLifetimeMillis,
          MAX_LOAD_CURSOR_COUNT,
          INITIAL.maxHoldCount,
          INITIAL.pinLimits);

  public LogRules withFeatureLevel(int newFeatureLevel) {
    return new LogRules(
        newFeatureLevel,
        maxSchemaChangeCount,
        maxIdempotencyKeyCount,
        idempotencyKeyLifetimeMillis,
        maxLoadCursorCount,
        maxHoldCount,
        pinLimits);
  }

  /** From feature level 3, a principal's first pin has the admins' limit of snapshots. */
  @Nullable String findPinExcess(Principal owner, long snapshotId, Collection<Hold> pins) {
    AccessRole firstPinRole = featureLevel >= 3 ? AccessRole.ADMIN : owner.role();
    return getPinLimits(owner.role())
        .findExcess(owner, snapshotId, pins, getPinLimits(firstPinRole).maxRoleSnapshotCount());
  }

  public PinLimits getPinLimits(AccessRole role) {
    return pinLimits.stream()
        .filter(limits -> limits.role() == role)
        .findFirst()
        .orElse(new PinLimits(role, 0, 0, 0));
  }
}
