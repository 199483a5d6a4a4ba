package io.snaproll.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Empty objects that a process knows to be in its store, and that an older clone of the store
 * lacks: its own newest one, and the last one that a peer announced. An announcement may have been
 * delayed for any time, so it never replaces the process's own sentinel.
 *
 * <p>A writer numbers its sentinels, and deletes one only after {@link #RETAINED_COUNT} later ones.
 * So that many later ones count in place of an announced one. A clone cannot collect them, because
 * a writer repeats a number until it has confirmed it in the original. Thread-safe, except that one
 * thread writes.
 */
final class Sentinels {
  static final int RETAINED_COUNT = 5;

  /** A backup program fails on an object that it listed and cannot read, so deletions are rare. */
  static final int RENEWALS_PER_DELETION = 30;

  /** Counted in renewals, so that neither a wrong clock nor a full store ages a live sentinel. */
  private static final int RENEWALS_PER_CLEANUP = 86_400;

  /** The last group of a UUID's text holds the number. */
  private static final int NUMBER_LENGTH = 12;

  private final ObjectStore store;
  private final long writerId = UUID.randomUUID().getLeastSignificantBits();
  private final AtomicReference<@Nullable String> announcedKey = new AtomicReference<>();
  private final Deque<String> ownKeys = new ArrayDeque<>();
  private volatile @Nullable String ownKey;
  private volatile @Nullable String foundAnnouncedKey;
  private Set<String> keysAtLastCleanup = Set.of();
  private long renewalCount;

  Sentinels(ObjectStore store) {
    this.store = store;
  }

  /** Returns false if the store is a clone that is older than this process's newest sentinel. */
  boolean findOwnKey() throws IOException {
    String key = ownKey;
    return key == null || store.get(key) != null;
  }

  /**
   * Returns false if the store lacks the last announced sentinel, which must be found only once.
   */
  boolean findAnnouncedKey() throws IOException {
    String key = announcedKey.get();
    if (key == null || key.equals(foundAnnouncedKey)) {
      return true;
    }
    if (store.get(key) == null
        && store.list(BoundStore.PREFIX, other -> isSuccessor(other, key)).size()
            < RETAINED_COUNT) {
      return false;
    }
    foundAnnouncedKey = key;
    return true;
  }

  /** Returns false for a key that is known not to be newer than the last announced one. */
  boolean recordAnnouncement(String key) {
    String previous = announcedKey.getAndUpdate(current -> isNewer(key, current) ? key : current);
    return isNewer(key, previous);
  }

  /**
   * Writes the next sentinel, and returns its key, or null if it is not in the store.
   *
   * @param checkedStore fails a write that may have reached a copy
   */
  @Nullable String writeNext(ObjectStore checkedStore) throws IOException {
    String key = BoundStore.PREFIX + "sentinel-" + new UUID(writerId, renewalCount);
    checkedStore.put(key, new byte[0]);
    // A sentinel that went to a copy just before the path was pointed back would fail every check.
    if (store.get(key) == null) {
      return null;
    }
    renewalCount++;
    ownKey = key;
    ownKeys.add(key);
    return key;
  }

  /** Follows each successful {@link #writeNext}. */
  void deleteReplaced(ObjectStore checkedStore) throws IOException {
    if (ownKeys.size() >= RETAINED_COUNT + RENEWALS_PER_DELETION) {
      while (ownKeys.size() > RETAINED_COUNT) {
        store.delete(ownKeys.remove());
      }
    }
    if (renewalCount % RENEWALS_PER_CLEANUP == 1) {
      deleteOldObjects(checkedStore);
    }
  }

  /** Deletes the objects that the previous call also saw. */
  void deleteOldObjects(ObjectStore checkedStore) throws IOException {
    Set<String> oldKeys = keysAtLastCleanup;
    keysAtLastCleanup = Set.copyOf(checkedStore.list(BoundStore.PREFIX));
    for (String key : keysAtLastCleanup) {
      if (oldKeys.contains(key) && StoreKeys.isOwned(key)) {
        store.delete(key);
      }
    }
  }

  private static boolean isNewer(String key, @Nullable String current) {
    return !key.equals(current) && (current == null || !isSuccessor(current, key));
  }

  private static boolean isSuccessor(String candidate, String key) {
    return candidate.regionMatches(0, key, 0, key.length() - NUMBER_LENGTH)
        && candidate.compareTo(key) > 0;
  }
}
