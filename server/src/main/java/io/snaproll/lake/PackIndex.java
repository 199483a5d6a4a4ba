package io.snaproll.lake;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.Json;
import io.snaproll.common.StoredFormat;
import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The part of a {@link Pack} that stays out of the state. A pack above {@link Pack#MAX_FILE_LEVEL}
 * has {@code children}, and any other has {@code segments}; both are in snapshot order. The static
 * methods block on the store, and fail if an index is missing.
 */
public record PackIndex(List<Pack> children, List<Segment> segments) {
  public static final StoredFormat FORMAT = new StoredFormat("pack-index", 1);

  /**
   * The content of one pack of level 0, which merges copy unchanged.
   *
   * @param commitIntervals for each snapshot but the first, the milliseconds since the previous
   *     commit as recorded, modulo 2^64, as LEB128
   * @param slices at most one for each table
   * @param backfillSteps those of its snapshots; absent below feature level 4
   */
  public record Segment(
      long firstSnapshotId,
      long lastSnapshotId,
      long firstCommitTimeMillis,
      byte[] commitIntervals,
      List<Slice> slices,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<BackfillStep> backfillSteps)
      implements SnapshotRange {
    public Segment {
      backfillSteps = Objects.requireNonNullElse(backfillSteps, List.of());
    }

    public Segment withSlices(List<Slice> newSlices) {
      return new Segment(
          firstSnapshotId,
          lastSnapshotId,
          firstCommitTimeMillis,
          commitIntervals,
          newSlices,
          backfillSteps);
    }
  }

  /** A complete Parquet file that starts at {@code offset} in the object {@code file.key()}. */
  public record Slice(long offset, EventFile file) {}

  /** Also reads the index back, because a pack's events cannot be found without it. */
  public void write(ObjectStore store, String key) throws IOException {
    byte[] object = Json.encode(FORMAT, this);
    store.put(key, object);
    if (!Arrays.equals(object, Json.encode(FORMAT, read(store, key)))) {
      throw new CorruptDataException(store.locate(key) + " differs from what was written");
    }
  }

  public static PackIndex read(ObjectStore store, Pack pack) throws IOException {
    return read(store, pack.indexKey());
  }

  private static PackIndex read(ObjectStore store, String key) throws IOException {
    byte[] object = store.get(key);
    if (object == null) {
      throw new IOException(store.locate(key) + " does not exist");
    }
    return Json.decode(FORMAT, key, object, PackIndex.class);
  }

  /**
   * Returns {@code packs} and their descendants, each parent before its children, without those
   * that start after {@code maxSnapshotId}.
   */
  public static List<Pack> listRecursively(ObjectStore store, List<Pack> packs, long maxSnapshotId)
      throws IOException {
    List<Pack> all = new ArrayList<>();
    for (Pack pack : packs) {
      if (pack.firstSnapshotId() > maxSnapshotId) {
        break;
      }
      all.add(pack);
      if (pack.level() > Pack.MAX_FILE_LEVEL) {
        all.addAll(listRecursively(store, read(store, pack).children(), maxSnapshotId));
      }
    }
    return all;
  }

  /**
   * Returns the last segment of {@code pack} that {@code hasStarted} accepts. The predicate must
   * accept the pack, and depend only on the start of a range.
   */
  public static Segment findLastSegment(
      ObjectStore store, Pack pack, Predicate<SnapshotRange> hasStarted) throws IOException {
    PackIndex index = read(store, pack);
    return pack.level() > Pack.MAX_FILE_LEVEL
        ? findLastSegment(store, findLast(index.children, hasStarted), hasStarted)
        : findLast(index.segments, hasStarted);
  }

  private static <T> T findLast(List<T> ranges, Predicate<? super T> predicate) {
    return ranges.reversed().stream().filter(predicate).findFirst().orElseThrow();
  }
}
