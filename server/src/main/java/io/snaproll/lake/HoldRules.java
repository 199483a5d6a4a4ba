package io.snaproll.lake;

import io.snaproll.access.Principal;
import io.snaproll.common.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a {@link LakeState} for pins, tags and their rebuilds. The state's lock guards it.
 */
final class HoldRules {
  final Holds pins;
  final Holds tags;
  final Rebuilds rebuilds;
  private final LakeState state;
  private final LakeConfig config;
  private final ErasureRules erasureRules;

  HoldRules(LakeState state, LakeConfig config, ErasureRules erasureRules, Manifest manifest) {
    this.state = state;
    this.config = config;
    this.erasureRules = erasureRules;
    pins = new Holds("pin", manifest.pins());
    tags = new Holds("tag", manifest.tags());
    rebuilds = new Rebuilds(manifest.rebuilds());
  }

  Outcome execute(Command.HoldChange command, LogEntry entry) {
    return switch (command) {
      case Command.CreatePin pin -> createPin(pin, entry);
      case Command.RenewPin(String pinId, long ttlMillis, Principal caller) ->
          pins.change(
              pinId,
              caller,
              pin -> putHold(pins, pinId, pin.snapshotId(), ttlMillis, pin.owner(), entry));
      case Command.DeletePin(String pinId, Principal caller) ->
          pins.change(pinId, caller, _ -> pins.delete(pinId));
      case Command.CreateTag tag -> createTag(tag, entry);
      case Command.CreatePastTag tag -> createPastTag(tag, entry);
      case Command.ReportRebuild report -> rebuilds.addReport(report);
      case Command.DeleteTag(String name) -> {
        Outcome outcome = tags.delete(name);
        rebuilds.retainTagged(tags);
        yield outcome;
      }
    };
  }

  /** From feature level 5, a repeated request neither moves its pin nor undoes a renewal. */
  private Outcome createPin(Command.CreatePin command, LogEntry entry) {
    Long snapshotId = command.snapshotId();
    long ttlMillis = command.ttlMillis();
    Hold existing = pins.findByName(command.pinId());
    if (existing != null && state.getRules().featureLevel() >= FeatureLevel.RELEASE_5) {
      snapshotId = Objects.requireNonNullElse(snapshotId, existing.snapshotId());
      ttlMillis = Math.max(ttlMillis, existing.expiryLogTimeMillis() - entry.logTimeMillis());
    }
    return putHold(pins, command.pinId(), snapshotId, ttlMillis, command.caller(), entry);
  }

  void pinBeforeExpiry(LogEntry entry) {
    for (Proposal proposal : entry.proposals()) {
      if (proposal.command() instanceof Command.PinBeforeExpiry(List<Long> ids, long ttlMillis)) {
        for (long id : ids) {
          putHold(pins, Hold.SQL_PIN_PREFIX + id, id, ttlMillis, null, entry);
        }
      }
    }
  }

  private Outcome createTag(Command.CreateTag command, LogEntry entry) {
    Hold tag = tags.findByName(command.name());
    if (tag == null) {
      return putHold(tags, command.name(), command.snapshotId(), null, null, entry);
    }
    if (Objects.equals(command.snapshotId(), tag.snapshotId())) {
      return new Outcome.Held(tag, false);
    }
    return new Outcome.Refused(
        ErrorCode.CONFLICT,
        "tag '%s' already names snapshot %d".formatted(tag.name(), tag.snapshotId()));
  }

  private Outcome createPastTag(Command.CreatePastTag command, LogEntry entry) {
    long snapshotId = command.snapshotId();
    Outcome outcome = createTag(new Command.CreateTag(command.name(), snapshotId), entry);
    if (outcome instanceof Outcome.Refused refused
        && refused.code() == ErrorCode.SNAPSHOT_EXPIRED
        && config.findLoss(snapshotId) == null) {
      if (erasureRules.getErasures().rewritesData()) {
        return erasureRules.createConflict();
      }
      long timeMillis =
          state.getCommitTimes().correctTime(snapshotId, command.recordedTimeMillis());
      outcome =
          tags.put(
              new Hold(
                  command.name(),
                  snapshotId,
                  timeMillis,
                  entry.snapshotId(),
                  Long.MAX_VALUE,
                  Long.MAX_VALUE,
                  null),
              state.getRules());
      if (outcome instanceof Outcome.Held) {
        rebuilds.startRebuild(snapshotId, config.shardCount());
      }
    }
    return outcome;
  }

  private Outcome putHold(
      Holds holds,
      String name,
      @Nullable Long requestedSnapshotId,
      @Nullable Long ttlMillis,
      @Nullable Principal owner,
      LogEntry entry) {
    long snapshotId = requestedSnapshotId == null ? state.getLatest().id() : requestedSnapshotId;
    if (snapshotId > state.getLatest().id()) {
      return state.refuseFutureSnapshot(snapshotId);
    }
    OptionalLong commitTimeMillis = state.findQueryableCommitTime(snapshotId);
    if (commitTimeMillis.isEmpty()) {
      return new Outcome.Refused(ErrorCode.SNAPSHOT_EXPIRED, state.describeExpiry(snapshotId));
    }
    Rebuild rebuild = rebuilds.findRebuild(snapshotId);
    if (rebuild != null && ttlMillis != null) {
      return new Outcome.Refused(ErrorCode.UNAVAILABLE, rebuild.describeProgress());
    }
    Hold existing = holds.findByName(name);
    return holds.put(
        new Hold(
            name,
            snapshotId,
            commitTimeMillis.getAsLong(),
            existing == null ? entry.snapshotId() : existing.createSnapshotId(),
            ttlMillis == null ? Long.MAX_VALUE : entry.logTimeMillis() + ttlMillis,
            ttlMillis == null ? Long.MAX_VALUE : entry.commitTimeMillis() + ttlMillis,
            owner),
        state.getRules());
  }
}
