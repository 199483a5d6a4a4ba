package io.snaproll.lake.iceberg;

import static java.util.Objects.requireNonNull;

import io.snaproll.lake.Hold;
import io.snaproll.lake.Lake;
import io.snaproll.lake.PublishedRows;
import io.snaproll.lake.iceberg.DayFile.Day;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.StoreKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The objects of the Iceberg table of one table's current rows. A round lists them, adds the days
 * that are missing, and publishes a version, so whatever was lost is written again. Two nodes may
 * run rounds at once: the version number is chosen first, and has one winner. One thread uses an
 * instance; its methods block on the store.
 */
public final class CurrentTable {
  private static final String PREFIX = "iceberg-current/";

  /** Each version may rewrite every day, so this bounds the copies of a table. */
  private static final long GRACE_MILLIS = Duration.ofMinutes(15).toMillis();

  /** One snapshot's days, and the view whose columns their files have. */
  public record SnapshotDays(View rows, Days days) {}

  /** A version. The last snapshot is the current one, and each tag names one of them. */
  public record Content(NavigableMap<Long, SnapshotDays> daysBySnapshotId, List<Hold> tags) {}

  private record Write(Day day, long writeId) {}

  private final Lake lake;
  private final ObjectStore store;
  private final String tableKey;
  private final LongSupplier monotonicMillis;
  private final TableVersions versions;
  private final VersionExpiry expiry = new VersionExpiry(GRACE_MILLIS);
  private final Map<DayFile, Long> unusedSinceMillis = new HashMap<>();
  private List<DayFile> files = new ArrayList<>();
  private Map<Day, List<DayFile>> completeDays = new HashMap<>();
  private int lastVersion;
  private @Nullable Content published;
  private Set<DayFile> publishedFiles = Set.of();
  private Set<String> publishedKeys = Set.of();

  public CurrentTable(Lake lake, String tableName, LongSupplier monotonicMillis) {
    this.lake = lake;
    this.monotonicMillis = monotonicMillis;
    store = lake.store();
    tableKey = formatKey(tableName);
    versions = new TableVersions(store, tableKey);
  }

  static String formatKey(String tableName) {
    return PREFIX + tableName;
  }

  /** Returns whether any version of the schema had current rows, without a request. */
  public static boolean mayExist(Lake lake) {
    return lake.catalog().getVersions().schemas().stream().anyMatch(Schema::hasCurrentRows);
  }

  /** Deletes the Iceberg tables whose names are not among {@code tableNames}. */
  public static void deleteOtherTables(ObjectStore store, Set<String> tableNames)
      throws IOException {
    for (String key : store.list(PREFIX, StoreKeys::isOwned)) {
      if (!tableNames.contains(key.substring(PREFIX.length(), key.indexOf('/', PREFIX.length())))) {
        store.delete(key);
      }
    }
  }

  /** Returns whether a file has rows that an erasure has discarded. */
  public static boolean hasDiscardedFiles(Lake lake) throws IOException {
    Set<Integer> viewIds = lake.catalog().getVersions().listDiscardedViewIds();
    return !viewIds.isEmpty()
        && listFiles(lake.store(), PREFIX).stream()
            .anyMatch(file -> viewIds.contains(file.day().viewId()));
  }

  private static List<DayFile> listFiles(ObjectStore store, String prefix) throws IOException {
    return store.list(prefix, StoreKeys::isOwned).stream()
        .map(DayFile::tryParse)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns whether the last version is the one that this instance wrote, and is whole. */
  public boolean beginRound() throws IOException {
    int version = versions.findLastVersion();
    if (version != lastVersion || !versions.listKeys(version).equals(publishedKeys)) {
      published = null;
      unusedSinceMillis.clear();
    }
    lastVersion = version;
    files = new ArrayList<>(listFiles(store, tableKey + "/data/"));
    completeDays = new HashMap<>();
    files.stream()
        .collect(Collectors.groupingBy(file -> new Write(file.day(), file.writeId())))
        .entrySet()
        .stream()
        .sorted(Comparator.comparingLong(write -> write.getKey().writeId))
        .forEach(write -> addIfComplete(write.getKey().day, write.getValue()));
    return published != null;
  }

  /** Returns null unless the store has all rows of {@code day}. */
  public @Nullable List<DayFile> findFiles(Day day) {
    return completeDays.get(day);
  }

  /** Returns null unless the last version has that snapshot, and the store has all its files. */
  public @Nullable Days findPublishedDays(long snapshotId) {
    PublishedRows rows;
    try {
      rows = CurrentTableReader.findRows(store, tableKey.substring(PREFIX.length()), snapshotId);
    } catch (IOException | RuntimeException _) {
      return null; // Iceberg reports damaged metadata with many types, and the round replaces it.
    }
    if (rows == null || rows.snapshotId() != snapshotId) {
      return null;
    }
    List<Day> days = new ArrayList<>();
    for (PublishedRows.File file : rows.files()) {
      DayFile parsed = DayFile.tryParse(file.key());
      if (parsed == null || findFiles(parsed.day()) == null) {
        return null;
      }
      days.add(parsed.day());
    }
    days.sort(Comparator.comparing(Day::epochDay, Comparator.nullsLast(Comparator.naturalOrder())));
    return Days.copyOf(days.stream().distinct().toList());
  }

  private Set<DayFile> collectFiles(Days days) {
    Set<DayFile> dayFiles = new HashSet<>();
    days.forEach(day -> dayFiles.addAll(requireNonNull(findFiles(day))));
    return dayFiles;
  }

  public DayFile putFile(Day day, long writeId, int partIndex, long rowCount, byte[] content)
      throws IOException {
    DayFile file = new DayFile(day, writeId, partIndex, rowCount, content.length);
    store.put(file.formatKey(tableKey), content);
    files.add(file);
    return file;
  }

  /** Returns whether {@code parts}, the files of one write, have all rows of {@code day}. */
  public boolean addIfComplete(Day day, List<DayFile> parts) {
    boolean isComplete = parts.stream().mapToLong(DayFile::rowCount).sum() == day.rowCount();
    if (isComplete) {
      completeDays.putIfAbsent(day, parts);
    }
    return isComplete;
  }

  /** Writes a version unless the last has {@code content}, and deletes what no reader needs. */
  public void finishRound(Content content) throws IOException {
    Set<DayFile> usedFiles = new HashSet<>();
    content.daysBySnapshotId().values().forEach(used -> usedFiles.addAll(collectFiles(used.days)));
    if (!content.equals(published) || !usedFiles.equals(publishedFiles)) {
      View rows = content.daysBySnapshotId().lastEntry().getValue().rows();
      new CurrentMetadata(lake, tableKey, rows)
          .writeVersion(versions, lastVersion + 1, content, this::collectFiles);
      lastVersion++;
      publishedKeys = versions.listKeys(lastVersion);
      published = content;
      publishedFiles = usedFiles;
    }
    long nowMillis = monotonicMillis.getAsLong();
    versions.deleteVersions(expiry.recordVersion(lastVersion, nowMillis));
    Set<DayFile> unusedFiles = new HashSet<>(files);
    unusedFiles.removeAll(usedFiles);
    unusedSinceMillis.keySet().retainAll(unusedFiles);
    Set<Integer> discardedIds = lake.catalog().getVersions().listDiscardedViewIds();
    for (DayFile file : unusedFiles) {
      if (nowMillis - unusedSinceMillis.computeIfAbsent(file, _ -> nowMillis) >= GRACE_MILLIS
          || discardedIds.contains(file.day().viewId())) {
        store.delete(file.formatKey(tableKey));
      }
    }
  }
}
