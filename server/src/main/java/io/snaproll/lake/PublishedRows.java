package io.snaproll.lake;

import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One snapshot of the Iceberg table of a table's current rows. */
public record PublishedRows(long snapshotId, List<File> files) {
  /** {@code epochDay} is the file's partition. */
  public record File(String key, @Nullable Integer epochDay) {}

  /** Reads Iceberg's metadata. */
  public interface Finder {
    /** Returns the preferred snapshot, or else the current one, or null if there is no table. */
    @Nullable PublishedRows findRows(ObjectStore store, String tableName, long preferredSnapshotId)
        throws IOException;
  }
}
