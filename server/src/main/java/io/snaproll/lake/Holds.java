package io.snaproll.lake;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import io.snaproll.common.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The pins, or the tags, of a {@link LakeState}, whose lock guards them. */
final class Holds {
  private final String kind;
  private final Map<String, Hold> holdsByName = new TreeMap<>();

  Holds(String kind, List<Hold> holds) {
    this.kind = kind;
    holds.forEach(hold -> holdsByName.put(hold.name(), hold));
  }

  List<Hold> list() {
    return List.copyOf(holdsByName.values());
  }

  @Nullable Hold findByName(String name) {
    return holdsByName.get(name);
  }

  @Nullable Hold findBySnapshot(long snapshotId) {
    for (Hold hold : holdsByName.values()) {
      if (hold.snapshotId() == snapshotId) {
        return hold;
      }
    }
    return null;
  }

  Outcome put(Hold hold, LogRules rules) {
    if (!holdsByName.containsKey(hold.name())) {
      if (holdsByName.size() >= getMaxCount(hold.name(), rules)) {
        return new Outcome.Refused(
            ErrorCode.OVERLOADED,
            "the lake has its limit of " + rules.maxHoldCount() + " " + kind + "s");
      }
      String excess =
          hold.owner() == null
              ? null
              : rules.findPinExcess(hold.owner(), hold.snapshotId(), holdsByName.values());
      if (excess != null) {
        return new Outcome.Refused(ErrorCode.OVERLOADED, excess);
      }
    }
    return new Outcome.Held(hold, holdsByName.put(hold.name(), hold) == null);
  }

  /** The leader's tags have a reserve, so that a day gets its tag however many others exist. */
  private static int getMaxCount(String name, LogRules rules) {
    boolean isAutomatic = name.startsWith(Hold.DAILY_TAG_PREFIX) || name.startsWith("withdrawn-");
    return isAutomatic && rules.featureLevel() >= 3
        ? 2 * rules.maxHoldCount()
        : rules.maxHoldCount();
  }

  /** Applies {@code action} to a hold if {@code caller} is its owner or an admin. */
  Outcome change(String name, Principal caller, Function<Hold, Outcome> action) {
    Hold hold = holdsByName.get(name);
    if (hold == null) {
      return refuseMissing(name);
    }
    if (caller.role() != AccessRole.ADMIN && !caller.equals(hold.owner())) {
      return new Outcome.Refused(
          ErrorCode.FORBIDDEN, kind + " '" + name + "' belongs to another caller");
    }
    return action.apply(hold);
  }

  Outcome delete(String name) {
    return holdsByName.remove(name) == null ? refuseMissing(name) : new Outcome.Applied();
  }

  private Outcome refuseMissing(String name) {
    return new Outcome.Refused(ErrorCode.NOT_FOUND, kind + " '" + name + "' does not exist");
  }

  /** Applies the correction that {@code entry} makes. */
  void correctTimes(CommitTimes correction, LogEntry entry) {
    holdsByName.replaceAll(
        (name, hold) ->
            new Hold(
                name,
                hold.snapshotId(),
                correction.correctTime(hold.snapshotId(), hold.commitTimeMillis()),
                hold.createSnapshotId(),
                hold.expiryLogTimeMillis(),
                hold.expiryLogTimeMillis() == Long.MAX_VALUE
                    ? Long.MAX_VALUE
                    : entry.commitTimeMillis() + hold.expiryLogTimeMillis() - entry.logTimeMillis(),
                hold.owner()));
  }

  void expire(long logTimeMillis) {
    holdsByName.values().removeIf(hold -> hold.expiryLogTimeMillis() <= logTimeMillis);
  }
}
