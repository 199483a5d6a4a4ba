package io.snaproll.lake;

import io.snaproll.common.Json;
import io.snaproll.common.StoredFormat;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.StoreKeys;
import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a store may become a lake or a backup. Cleanup takes every object with one of the
 * {@link StoreKeys} for its own, so a store starts without any. A copy first writes a claim, by
 * which a later run tells its unfinished work from the objects of another lake.
 */
public final class Location {
  private static final String CLAIM_KEY = "claim";
  private static final StoredFormat CLAIM_FORMAT = new StoredFormat("claim", 1);

  /** {@code source} describes what is copied, and differs for every other history. */
  private record Claim(String command, String source) {}

  private Location() {}

  /** Accepts foreign files only where a lake has none. */
  static void checkUnused(ObjectStore store) throws IOException {
    Claim claim = readClaim(store);
    if (claim != null) {
      throw createConflict(store, claim);
    }
    for (String name : StoreKeys.ROOT_NAMES) {
      checkNoObject(store, name, "a lake needs " + name + " for itself");
    }
  }

  /**
   * Reserves {@code store} for restores of {@code backup} alone. The holder of a claim may still
   * run, and the checkpoints of a later backup would put lost events into an earlier one's lake.
   */
  public static void claimForRestore(ObjectStore store, Backup backup) throws IOException {
    if (readClaim(store) == null) {
      checkUnused(store);
    }
    Snapshot last = backup.manifest().snapshots().getLast();
    String source =
        "lake_id %s at snapshot %d of %s"
            .formatted(
                backup.config().lakeId(), last.id(), Instant.ofEpochMilli(last.commitTimeMillis()));
    writeClaim(store, new Claim("restore", source));
  }

  /** The caller has checked that a backup in {@code store} is of the lake {@code sourceLakeId}. */
  public static void claimForBackup(ObjectStore store, String sourceLakeId, boolean hasBackup)
      throws IOException {
    if (!hasBackup && readClaim(store) == null) {
      checkNoObject(store, "", "--to must be empty or an earlier backup of this lake");
    }
    writeClaim(store, new Claim("backup", "lake_id " + sourceLakeId));
  }

  static void deleteClaim(ObjectStore store) throws IOException {
    store.delete(CLAIM_KEY);
  }

  private static void writeClaim(ObjectStore store, Claim claim) throws IOException {
    for (String name : StoreKeys.ROOT_NAMES) {
      // Through a link, cleanup would reach the objects of another lake or backup.
      String key = store.findKey(name, other -> StoreKeys.isOwnedPrefix(other + "/"));
      if (key != null) {
        throw new IOException(
            "%s is a link or a file, where %s needs a directory"
                .formatted(store.locate(key), claim.command));
      }
    }
    if (!store.putIfAbsent(CLAIM_KEY, Json.encode(CLAIM_FORMAT, claim))) {
      Claim stored = readClaim(store);
      if (stored == null) {
        throw new IOException(store.locate("") + " already holds a lake");
      }
      if (!stored.equals(claim)) {
        throw createConflict(store, stored);
      }
    }
  }

  private static @Nullable Claim readClaim(ObjectStore store) throws IOException {
    byte[] object = store.get(CLAIM_KEY);
    return object == null
        ? null
        : Json.decode(CLAIM_FORMAT, store.locate(CLAIM_KEY), object, Claim.class);
  }

  private static IOException createConflict(ObjectStore store, Claim claim) {
    return new IOException(
        "%s holds an unfinished %s of %s; finish it, or use an empty location"
            .formatted(store.locate(""), claim.command, claim.source));
  }

  private static void checkNoObject(ObjectStore store, String name, String rule)
      throws IOException {
    String key = store.findKey(name, Location::isContent);
    if (key != null) {
      throw new IOException("%s exists, but %s".formatted(store.locate(key), rule));
    }
  }

  /** An S3 console stores a directory as an object, and a failed command leaves temporary files. */
  private static boolean isContent(String key) {
    return !key.isEmpty()
        && !key.endsWith("/")
        && !(key.startsWith("tmp/") && StoreKeys.isOwned(key));
  }
}
