package io.snaproll.cluster;

import io.snaproll.common.TimeZones;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitTimes;
import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.SnapshotTimeline;
import io.snaproll.lake.SourceGap;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tags the last snapshot before each midnight with the date of the day that ended. The commands go
 * into the first entry after midnight, so the tagged snapshot cannot have expired.
 *
 * <p>A gap in the commit times may turn out to be a wrong clock, so it never displaces a tag, and
 * all its tags count as one later. A correction renames the tags that were premature.
 *
 * <p>A tag that falls between the parts of a source's copy or transaction gets a <em>companion</em>
 * at the snapshot that completes them, which is deleted with it.
 */
final class DailyTags {
  private static final String PREFIX = Hold.DAILY_TAG_PREFIX;

  /** A past day keeps a tag that was this early, since its last snapshot may have expired. */
  private static final long MAX_ERROR_MILLIS = 60_000;

  private final Lake lake;
  private final ZoneId zone;
  private final int retainedCount;

  DailyTags(Lake lake) {
    this.lake = lake;
    zone = ZoneId.of(lake.config().dailyTagZone());
    retainedCount = lake.config().dailyTagCount();
  }

  /** Returns whether a day to tag has ended between {@code latest} and {@code entry}. */
  boolean isDue(Snapshot latest, LogEntry entry) {
    return retainedCount > 0
        && canCloseDay(latest.id())
        && toDate(latest.commitTimeMillis()).isBefore(toDate(entry.commitTimeMillis()));
  }

  /** Returns the commands for the next entry of {@code state}. A correction blocks on the store. */
  List<Command> listCommands(LakeState state, LogEntry entry) throws IOException {
    List<Command> commands = new ArrayList<>(listDailyCommands(state, entry));
    List<SourceGap> gaps = state.getSources().gaps();
    long latestId = state.getLatest().id();
    if (!commands.isEmpty() || gaps.stream().anyMatch(gap -> gap.endSnapshotId() == latestId)) {
      for (Hold tag : listDailyTags(state)) {
        boolean isDeleted = commands.contains(new Command.DeleteTag(tag.name()));
        commands.addAll(listCompanionCommands(gaps, tag, isDeleted, latestId));
      }
    }
    return commands;
  }

  /** A companion is created in the first entry after its snapshot, which cannot have expired. */
  private static List<Command> listCompanionCommands(
      List<SourceGap> gaps, Hold tag, boolean isDeleted, long latestId) {
    return gaps.stream()
        .filter(gap -> gap.endsWithStateBefore(tag.snapshotId()))
        .filter(gap -> isDeleted || gap.endSnapshotId() == latestId)
        .map(gap -> gap.formatCompanionName(tag.name()))
        .distinct()
        .<Command>map(
            name -> isDeleted ? new Command.DeleteTag(name) : new Command.CreateTag(name, latestId))
        .toList();
  }

  private List<Command> listDailyCommands(LakeState state, LogEntry entry) throws IOException {
    Snapshot latest = state.getLatest();
    if (retainedCount > 0 && CommitTimes.isCorrection(latest, entry)) {
      CommitTimes corrected = state.getCommitTimes().addEntry(latest, entry);
      List<Command> commands = withdrawPrematureTags(state, entry, corrected);
      tagPreviousDay(state, entry, corrected).ifPresent(commands::add);
      return commands;
    }
    return isDue(latest, entry) ? tagEndedDays(state, entry) : List.of();
  }

  private List<Command> tagEndedDays(LakeState state, LogEntry entry) {
    Snapshot latest = state.getLatest();
    LocalDate firstDate = toDate(latest.commitTimeMillis());
    LocalDate today = toDate(entry.commitTimeMillis());
    List<Command> commands = new ArrayList<>();
    commands.add(new Command.CreateTag(PREFIX + firstDate, latest.id()));
    today
        .minusDays(retainedCount)
        .datesUntil(today)
        .filter(firstDate::isBefore)
        .forEach(date -> commands.add(new Command.CreateTag(PREFIX + date, latest.id())));

    int maxSnapshotCount = CommitTimes.hasGap(latest, entry) ? retainedCount : retainedCount - 1;
    Set<Long> snapshotIds = new HashSet<>();
    for (Hold tag : listDailyTags(state).reversed()) {
      if (hasDayEnded(tag, latest.commitTimeMillis())) {
        snapshotIds.add(tag.snapshotId());
      }
      if (snapshotIds.size() > maxSnapshotCount) {
        commands.add(new Command.DeleteTag(tag.name()));
      }
    }
    return commands;
  }

  private List<Command> withdrawPrematureTags(
      LakeState state, LogEntry entry, CommitTimes corrected) throws IOException {
    List<Hold> tags = new ArrayList<>(listDailyTags(state));
    tags.sort(Comparator.comparingLong(Hold::createSnapshotId));
    Map<Long, Command> replacementsBySnapshotId = new TreeMap<>();
    List<Command> commands = new ArrayList<>();
    for (Hold tag : tags.reversed()) {
      long entryId = tag.createSnapshotId();
      long recordedMillis = SnapshotTimeline.readRecordedTime(lake, state, entryId);
      long oldMillis = state.getCommitTimes().correctTime(entryId, recordedMillis);
      long newMillis = corrected.correctTime(entryId, recordedMillis);
      if (newMillis == oldMillis) {
        break;
      }
      boolean isAutomatic =
          !hasDayEnded(tag, tag.commitTimeMillis()) && hasDayEnded(tag, oldMillis);
      boolean isOnTime =
          oldMillis - newMillis <= MAX_ERROR_MILLIS
              ? hasDayEnded(tag, entry.commitTimeMillis())
              : hasDayEnded(tag, newMillis) && !corrected.isUpperBound(entryId, recordedMillis);
      if (isAutomatic && !isOnTime) {
        String name = tag.name().replace(PREFIX, "withdrawn-") + "-" + tag.snapshotId();
        replacementsBySnapshotId.put(
            tag.snapshotId(), new Command.CreateTag(name, tag.snapshotId()));
        commands.add(new Command.DeleteTag(tag.name()));
      }
    }
    commands.addAll(0, replacementsBySnapshotId.values());
    return commands;
  }

  /** Tags the snapshot before a midnight that passed while the log was ahead, if it is retained. */
  private Optional<Command> tagPreviousDay(LakeState state, LogEntry entry, CommitTimes corrected) {
    LocalDate today = toDate(entry.commitTimeMillis());
    for (long id = entry.snapshotId() - 1; canCloseDay(id); id--) {
      Snapshot snapshot = state.findSnapshot(id);
      if (snapshot == null || corrected.isUpperBound(id, snapshot.commitTimeMillis())) {
        break;
      }
      if (toDate(corrected.correctTime(id, snapshot.commitTimeMillis())).isBefore(today)) {
        return Optional.of(new Command.CreateTag(PREFIX + today.minusDays(1), id));
      }
    }
    return Optional.empty();
  }

  /** The days that ended between a backup and its restore had other figures than the backup. */
  private boolean canCloseDay(long snapshotId) {
    return snapshotId > 0 && lake.config().findRestorationAt(snapshotId) == null;
  }

  private static List<Hold> listDailyTags(LakeState state) {
    return state.getRetention().tags().stream().filter(Hold::hasDailyName).toList();
  }

  /** Compares names, because a caller can create a tag whose name has no valid date. */
  private boolean hasDayEnded(Hold tag, long timeMillis) {
    return tag.name().compareTo(PREFIX + toDate(timeMillis)) < 0;
  }

  private LocalDate toDate(long timeMillis) {
    Instant time = Instant.ofEpochMilli(timeMillis);
    return LocalDate.ofInstant(time, TimeZones.getRules(zone).getOffset(time));
  }
}
