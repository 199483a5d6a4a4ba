package io.snaproll.ingest.kafka;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The rows that may be newer or older than those in the lake, the last one of each key. Compaction
 * keeps each key's last record, and a replay runs to its end. So at the partition's end, a row
 * whose replay has ended and whose key has no later record is its key's current state, and is
 * written. The consumer's thread owns it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class DeferredRows {
  private static final int ENTRY_OVERHEAD_CHARS = 128;

  enum Kind {
    /** A new change, whose key a snapshot may have at a later state. */
    NEW,
    /** An update of a row that a tombstone has deleted, so its replay will repeat that delete. */
    BEFORE_TOMBSTONE,
    /** New, unless the next records show otherwise. */
    PROBABLY_NEW,
    /** A repeat of a change that may be unread. */
    REPEATED,
    /** Almost certainly in the lake already. */
    PROBABLY_APPLIED,
    /** In the lake, and kept only so that a replay of its key is deferred. */
    WRITTEN;

    boolean isApplied() {
      return this == PROBABLY_APPLIED || this == WRITTEN;
    }
  }

  /**
   * A partition's share of the sizes that a node's cursors may have together.
   *
   * @param targetSizeChars above it, rows that have a version are written before the partition's
   *     end
   * @param maxReadSizeChars above it, so are rows without a position; a snapshot has any number
   */
  record Limits(int targetSizeChars, int maxReadSizeChars, int maxSizeChars) {
    static Limits computeShare(int shareCount) {
      int readSizeChars = Math.min(256 << 10, (512 << 10) / shareCount);
      return new Limits(
          Math.min(16 << 10, readSizeChars),
          readSizeChars,
          Math.min(256 << 10, (4 << 20) / shareCount));
    }
  }

  /**
   * The versions around a row's position; 0 if unknown.
   *
   * @param before loses to the later changes of the row's key
   * @param after wins over the earlier ones
   */
  record Bounds(long before, long after) {
    static final Bounds UNKNOWN = new Bounds(0, 0);
  }

  /**
   * @param awaitedKeyHash the key with which the row's replay must end, until it has appeared
   * @param version reserved when the replay ended
   */
  private record Entry(
      SourceRow row,
      Kind kind,
      Bounds bounds,
      @Nullable Long awaitedKeyHash,
      @Nullable Long version) {
    int computeSize() {
      return ENTRY_OVERHEAD_CHARS + row.prefix().length();
    }

    /** A second, higher version would undo an operator's correction of the row. */
    void writeRow(long rowVersion, ObjLongConsumer<SourceRow> output) {
      if (kind != Kind.WRITTEN) {
        output.accept(row, rowVersion);
      }
    }

    /** Returns the lowest version that is known to win over the earlier changes of the key. */
    long selectVersion(VersionSequence versions, long laterVersion) {
      return versions.isOrdered(bounds.after) ? Math.min(bounds.after, laterVersion) : laterVersion;
    }
  }

  /** From the oldest to the newest, so those with a version come first. */
  @SuppressWarnings("NonApiType")
  private LinkedHashMap<String, Entry> entries = new LinkedHashMap<>();

  private int sizeChars;

  /** The keys of the entries that have had no create since a tombstone, and no gap to hide one. */
  private Set<String> absentKeys = new TreeSet<>();

  /** Has no effect unless {@code row} is a delete, which must have been added last. */
  void recordTombstone(SourceRow row) {
    if (row.deleted()) {
      absentKeys.add(row.key());
    }
  }

  void recordGap() {
    absentKeys.clear();
  }

  boolean isAbsent(SourceRow row) {
    return absentKeys.contains(row.key());
  }

  boolean hasRows() {
    return !entries.isEmpty();
  }

  List<SourceRow> listRows() {
    return entries.values().stream()
        .filter(entry -> entry.kind != Kind.WRITTEN)
        .map(Entry::row)
        .toList();
  }

  void addRow(SourceRow row, Kind kind, Bounds bounds, @Nullable Long awaitedKeyHash) {
    Entry previous = entries.get(row.key());
    // A repeat of a row that still waits is not in the lake either.
    boolean waits = kind == Kind.PROBABLY_APPLIED && previous != null && !previous.kind.isApplied();
    boolean absent = kind == Kind.BEFORE_TOMBSTONE || (kind == Kind.WRITTEN && isAbsent(row));
    removeKey(row);
    if (absent) {
      absentKeys.add(row.key());
    }
    Entry entry = new Entry(row, waits ? Kind.REPEATED : kind, bounds, awaitedKeyHash, null);
    entries.put(row.key(), entry);
    sizeChars += entry.computeSize();
  }

  /** Returns whether a row has changed. */
  boolean replaceUpserts(UnaryOperator<SourceRow> replacement) {
    List<SourceRow> previousRows = listRows();
    entries.replaceAll(
        (_, entry) ->
            entry.kind == Kind.WRITTEN || entry.row.deleted()
                ? entry
                : new Entry(
                    replacement.apply(entry.row),
                    entry.kind,
                    entry.bounds,
                    entry.awaitedKeyHash,
                    entry.version));
    sizeChars = entries.values().stream().mapToInt(Entry::computeSize).sum();
    return !listRows().equals(previousRows);
  }

  boolean hasRowsWithoutVersion() {
    return hasRows() && requireNonNull(entries.lastEntry()).getValue().version == null;
  }

  boolean hasNewChange(SourceRow row) {
    Entry entry = entries.get(row.key());
    return entry != null && (entry.kind == Kind.NEW || entry.kind == Kind.BEFORE_TOMBSTONE);
  }

  /** Returns whether a row with the key of {@code row} was deferred. */
  boolean removeKey(SourceRow row) {
    Entry entry = entries.isEmpty() ? null : entries.remove(row.key());
    absentKeys.remove(row.key());
    sizeChars -= entry == null ? 0 : entry.computeSize();
    return entry != null;
  }

  /** Records a record of the key that is not before the latest change. */
  void recordKey(long keyHash) {
    endWait(keyHash, _ -> true);
  }

  /** Records an earlier record of the key, which still follows the replays that have ended. */
  void recordRepeatedKey(long keyHash) {
    endWait(keyHash, entry -> entry.version != null);
  }

  private void endWait(long keyHash, Predicate<Entry> selected) {
    entries.replaceAll(
        (_, entry) ->
            Objects.equals(entry.awaitedKeyHash, keyHash) && selected.test(entry)
                ? new Entry(entry.row, entry.kind, entry.bounds, null, entry.version)
                : entry);
  }

  /** Records a new change of another run, so that the replay now has to end with its key. */
  void awaitKey(long keyHash) {
    entries.replaceAll(
        (_, entry) ->
            entry.awaitedKeyHash == null || entry.version != null
                ? entry
                : new Entry(entry.row, entry.kind, entry.bounds, keyHash, null));
  }

  /** Writes the repeats that await the key by their positions, since they were no whole replay. */
  void abandonReplay(long keyHash, ObjLongConsumer<SourceRow> output) {
    writeRows(
        entry -> Objects.equals(entry.awaitedKeyHash, keyHash),
        entry -> entry.bounds.before,
        output);
  }

  /** Records that the changes have passed every row. */
  void reserveVersion(LongSupplier versionSupplier) {
    if (hasRowsWithoutVersion()) {
      long version = versionSupplier.getAsLong();
      entries.replaceAll(
          (_, entry) ->
              entry.version == null
                  ? new Entry(entry.row, entry.kind, entry.bounds, entry.awaitedKeyHash, version)
                  : entry);
    }
  }

  /** Writes the rows of the selected kinds and keeps them, so that a replay can correct them. */
  void writeProvisionally(
      Predicate<Kind> kinds, VersionSequence versions, ObjLongConsumer<SourceRow> output) {
    for (Entry entry : List.copyOf(entries.values())) {
      if (kinds.test(entry.kind) && entry.awaitedKeyHash == null) {
        long version = versions.assignHighestVersion(entry.row.deleted());
        output.accept(entry.row, entry.selectVersion(versions, version));
        versions.recordUnordered(version);
        markWritten(entry);
      }
    }
  }

  /** Keeps only the keys of the selected rows, so that a replay of them is still deferred. */
  void discardRows(BiPredicate<Kind, SourceRow> selected) {
    for (Entry entry : List.copyOf(entries.values())) {
      if (selected.test(entry.kind, entry.row)) {
        markWritten(entry);
      }
    }
  }

  private void markWritten(Entry entry) {
    addRow(
        new SourceRow(entry.row.key(), entry.row.deleted(), ""), Kind.WRITTEN, entry.bounds, null);
  }

  void recordPartitionEnd(VersionSequence versions, ObjLongConsumer<SourceRow> output) {
    writeRows(
        entry -> entry.version != null,
        entry ->
            entry.awaitedKeyHash == null
                ? entry.selectVersion(versions, requireNonNull(entry.version))
                : entry.bounds.before,
        output);
  }

  /**
   * Writes the oldest rows while there are too many, and returns false if one has no version.
   *
   * @param replayVersion wins over the changes that the replay has passed, and loses to the rest; 0
   *     if there is none
   * @param forced whether a row without a version wins over all rows so far
   * @param appliedOutput takes the rows that a finished replay has repeated, instead of {@code
   *     output}
   */
  boolean limitSize(
      int targetSizeChars,
      int maxSizeChars,
      VersionSequence versions,
      long replayVersion,
      boolean forced,
      ObjLongConsumer<SourceRow> appliedOutput,
      ObjLongConsumer<SourceRow> output) {
    while (sizeChars > targetSizeChars) {
      Entry oldest = entries.values().iterator().next();
      if (oldest.version != null) {
        boolean applied = oldest.kind == Kind.PROBABLY_APPLIED && oldest.awaitedKeyHash == null;
        writeEarly(oldest, versions, oldest.version, applied ? appliedOutput : output);
      } else if (replayVersion > oldest.bounds.before && versions.isOrdered(replayVersion)) {
        writeEarly(oldest, versions, replayVersion, output);
      } else if (sizeChars <= maxSizeChars) {
        break;
      } else if (!oldest.kind.isApplied()) {
        if (!forced) {
          return false;
        }
        writeEarly(oldest, versions, versions.assignHighestVersion(oldest.row.deleted()), output);
      }
      removeKey(oldest.row);
    }
    return true;
  }

  /** A second replay must be able to correct the row. */
  private static void writeEarly(
      Entry entry, VersionSequence versions, long laterVersion, ObjLongConsumer<SourceRow> output) {
    long version = entry.selectVersion(versions, laterVersion);
    versions.recordEarlyWrite(version);
    entry.writeRow(version, output);
  }

  private void writeRows(
      Predicate<Entry> selected, ToLongFunction<Entry> version, ObjLongConsumer<SourceRow> output) {
    for (Entry entry : entries.values().stream().filter(selected).toList()) {
      entry.writeRow(version.applyAsLong(entry), output);
      removeKey(entry.row);
    }
  }
}
