package io.snaproll.lake;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The snapshots that must be queryable: {@code oldestSnapshotId} onward, and every held one. */
public record Retention(long oldestSnapshotId, List<Hold> pins, List<Hold> tags) {
  /** Returns the distinct pinned or tagged snapshot ids in ascending order. */
  public long[] listHeldSnapshotIds() {
    return Stream.concat(pins.stream(), tags.stream())
        .mapToLong(Hold::snapshotId)
        .distinct()
        .sorted()
        .toArray();
  }

  /** Returns the schema versions of these snapshots in ascending order. */
  public List<Integer> listSchemaVersions(SchemaHistory history) {
    return IntStream.concat(
            Arrays.stream(listHeldSnapshotIds()).mapToInt(history::findVersion),
            IntStream.rangeClosed(history.findVersion(oldestSnapshotId), history.changes().size()))
        .distinct()
        .sorted()
        .boxed()
        .toList();
  }
}
