package io.snaproll.store;

import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads an object of any size in bounded memory, for its CRC-32C. */
public final class StoredChecksums {
  private static final int PART_BYTES = 4 << 20;

  private StoredChecksums() {}

  /** Returns null if {@code key} does not exist. */
  public static @Nullable Integer computeChecksum(ObjectStore store, String key)
      throws IOException {
    CRC32C checksum = new CRC32C();
    for (long offset = 0; ; offset += PART_BYTES) {
      byte[] part = store.getRange(key, offset, PART_BYTES);
      if (part == null) {
        return null;
      }
      checksum.update(part);
      if (part.length < PART_BYTES) {
        return (int) checksum.getValue();
      }
    }
  }
}
