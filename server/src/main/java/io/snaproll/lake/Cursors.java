package io.snaproll.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnel;
import com.google.common.hash.Funnels;
import io.snaproll.common.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of a {@link LakeState}, whose lock guards them. Only the most recently moved cursors
 * of file loads are kept. The names of the others enter a Bloom filter, so that in bounded memory
 * no load that has run is ever taken for a new one.
 */
final class Cursors {
  private static final Funnel<CharSequence> NAME_FUNNEL = Funnels.stringFunnel(UTF_8);

  /** The filter takes 1.8 MB. Beyond this count, it matches more of the names that it lacks. */
  private static final int EXPECTED_EXPIRED_COUNT = 1_000_000;

  private static final double FALSE_MATCH_RATE = 0.001;

  /**
   * Follows the name of a load that took over from the only writer behind its own start. It has
   * been the only writer since, but not since that start, which {@link LoadStatus} reports.
   */
  private static final String SUCCESSOR_SUFFIX = "+";

  /** From the least to the most recently moved. */
  private final SequencedMap<String, String> positionsByName;

  private final Map<Integer, String> onlyWriters;
  private @Nullable BloomFilter<CharSequence> expiredNames;
  private @Nullable Long upgradeTimeMillis;
  private @Nullable Long unrecordedExpiryMillis;

  Cursors(Map<String, String> positionsByName, LoadHistory history) {
    this.positionsByName = new LinkedHashMap<>(positionsByName);
    onlyWriters = new TreeMap<>(history.onlyWriters());
    upgradeTimeMillis = history.upgradeTimeMillis();
    unrecordedExpiryMillis = history.unrecordedExpiryMillis();
    byte[] filter = history.expiredNames();
    try {
      expiredNames =
          filter == null
              ? null
              : BloomFilter.readFrom(new ByteArrayInputStream(filter), NAME_FUNNEL);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  LoadStatus getLoadStatus(String name, LogRules rules) {
    String position = findPosition(name);
    return new LoadStatus(
        position,
        position == null && expiredNames != null && expiredNames.mightContain(name),
        onlyWriters.containsValue(name),
        rules.featureLevel() < LoadHistory.MIN_FEATURE_LEVEL
            ? Long.valueOf(Long.MAX_VALUE)
            : upgradeTimeMillis,
        unrecordedExpiryMillis);
  }

  @Nullable String findPosition(String name) {
    return positionsByName.get(name);
  }

  Map<String, String> findPositions(String namePrefix) {
    return new LinkedHashMap<>(
        Maps.filterKeys(positionsByName, name -> name.startsWith(namePrefix)));
  }

  /** Returns null if every cursor is at its expected position. */
  Outcome.@Nullable Refused findConflict(List<CursorUpdate> updates) {
    for (CursorUpdate update : updates) {
      String position = findPosition(update.name());
      if (!Objects.equals(position, update.expectedPosition())) {
        return new Outcome.Refused(
            ErrorCode.CONFLICT,
            "cursor %s is at position %s, not at %s"
                .formatted(update.name(), position, update.expectedPosition()));
      }
      if (update.onlyWriter() != null
          && Collections.disjoint(
              onlyWriters.values(),
              List.of(update.onlyWriter(), update.name(), update.name() + SUCCESSOR_SUFFIX))) {
        return new Outcome.Refused(ErrorCode.CONFLICT, CursorUpdate.OTHER_WRITE_DETAIL);
      }
      if (update.name().startsWith(CursorUpdate.LOAD_PREFIX)) {
        break;
      }
    }
    return null;
  }

  /** Moves the cursors of a commit that has no conflict. */
  void applyCommit(Command.CommitEvents events, LogRules rules) {
    boolean hasHistory = rules.featureLevel() >= LoadHistory.MIN_FEATURE_LEVEL;
    for (CursorUpdate update : events.cursorUpdates()) {
      if (positionsByName.putLast(update.name(), update.position()) == null) {
        List<String> loadNames = listLoadNames();
        if (hasHistory) {
          loadNames =
              loadNames.stream()
                  .filter(name -> isFileName(name) == isFileName(update.name()))
                  .toList();
        }
        // A load has two cursors, and a file seven.
        int maxCount =
            hasHistory && isFileName(update.name())
                ? rules.maxLoadCursorCount() * 7 / 2
                : rules.maxLoadCursorCount();
        if (loadNames.size() > maxCount) {
          positionsByName.remove(loadNames.getFirst());
          if (hasHistory) {
            recordExpiry(loadNames.getFirst());
          }
        }
      }
    }
    if (hasHistory) {
      events.files().forEach(file -> recordWriter(file.tableId(), events.cursorUpdates()));
    }
  }

  /** Treats an erasure like any other write to its table. */
  void removeOnlyWriter(int tableId) {
    onlyWriters.remove(tableId);
  }

  void applyRules(LogRules oldRules, LogRules newRules, long commitTimeMillis) {
    if (oldRules.featureLevel() < LoadHistory.MIN_FEATURE_LEVEL
        && newRules.featureLevel() >= LoadHistory.MIN_FEATURE_LEVEL
        && !listLoadNames().isEmpty()) {
      upgradeTimeMillis = commitTimeMillis;
      // A leader may have raised the limit since a cursor was removed.
      if (listLoadNames().size() >= LogRules.INITIAL.maxLoadCursorCount()) {
        unrecordedExpiryMillis = commitTimeMillis;
      }
    }
  }

  private List<String> listLoadNames() {
    return positionsByName.keySet().stream()
        .filter(name -> name.startsWith(CursorUpdate.LOAD_PREFIX))
        .toList();
  }

  private static boolean isFileName(String name) {
    return name.startsWith(CursorUpdate.FILE_ID_PREFIX, name.lastIndexOf('/') + 1);
  }

  private void recordExpiry(String name) {
    if (expiredNames == null) {
      expiredNames = BloomFilter.create(NAME_FUNNEL, EXPECTED_EXPIRED_COUNT, FALSE_MATCH_RATE);
    }
    expiredNames.put(name);
  }

  private void recordWriter(int tableId, List<CursorUpdate> updates) {
    CursorUpdate update = updates.isEmpty() ? null : updates.getFirst();
    if (update != null
        && update.name().startsWith(CursorUpdate.LOAD_PREFIX)
        && Strings.nullToEmpty(update.expectedPosition()).startsWith(LoadHistory.START_PREFIX)) {
      onlyWriters.put(tableId, update.name());
    } else if (update == null || !update.name().equals(onlyWriters.get(tableId))) {
      if (update != null && update.onlyWriter() != null) {
        onlyWriters.put(tableId, update.name() + SUCCESSOR_SUFFIX);
      } else {
        onlyWriters.remove(tableId);
      }
    }
  }

  LoadHistory copyHistory() {
    byte[] filter = null;
    if (expiredNames != null) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      try {
        expiredNames.writeTo(output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      filter = output.toByteArray();
    }
    return new LoadHistory(
        new TreeMap<>(onlyWriters), filter, upgradeTimeMillis, unrecordedExpiryMillis);
  }

  Map<String, String> copyPositions() {
    return new LinkedHashMap<>(positionsByName);
  }
}
