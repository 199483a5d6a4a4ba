package io.snaproll.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Empty objects that a process knows to be in its store, and that an older clone of the store
 * lacks: its own newest one, and the last one that a peer announced. An announcement may have been
 * delayed for any time, so it never replaces the process's own sentinel.
 *
 * <p>A clone that was taken during a <i>gap</i> in the renewals has the own sentinel, whatever its
 * age. A gap therefore ends only with a <i>challenge</i>: a sentinel whose random name no clone can
 * have, and that the peers have looked for. The daily cleanup deletes it.
 *
 * <p>A log entry that the process has appended after its own sentinel is read instead of it. A
 * clone that has its content has the sentinel too, and one that lacks it has lost a commit.
 *
 * <p>A writer numbers its other sentinels, and deletes one only after {@link #RETAINED_COUNT} later
 * ones. So that many later ones count in place of an announced one. A clone cannot collect them,
 * because a writer repeats a number until it has confirmed it in the original. Thread-safe, except
 * that one thread renews.
 */
final class Sentinels {
  static final int RETAINED_COUNT = 5;

  /** An own sentinel that is older is a gap. So this is also the age of a clone that can pass. */
  static final long MAX_AGE_MILLIS = 4_000;

  /**
   * A challenge and the next renewal take about seven requests. So on a slow store a sentinel lasts
   * for this many, up to {@link #MAX_SLOW_AGE_MILLIS}; otherwise each challenge would end in a gap.
   */
  private static final int MAX_AGE_REQUEST_COUNT = 10;

  static final long MAX_SLOW_AGE_MILLIS = 20_000;

  /** A backup program fails on an object that it listed and cannot read, so deletions are rare. */
  static final int RENEWALS_PER_DELETION = 30;

  /** Counted in renewals, so that neither a wrong clock nor a full store ages a live sentinel. */
  private static final int RENEWALS_PER_CLEANUP = 86_400;

  private static final String KEY_PREFIX = BoundStore.PREFIX + "sentinel-";

  /** The last group of a UUID's text holds the number. */
  private static final int NUMBER_LENGTH = 12;

  /**
   * @param millis precedes the write of {@code key}
   * @param requestMillis the shorter of that write and its read-back, which one pause cannot extend
   * @param gapCount counts the ended gaps
   */
  record Own(@Nullable String key, long millis, long requestMillis, long gapCount) {
    long getMaxAgeMillis() {
      return Math.clamp(MAX_AGE_REQUEST_COUNT * requestMillis, MAX_AGE_MILLIS, MAX_SLOW_AGE_MILLIS);
    }

    Own limitRequestMillis(long maxMillis) {
      return new Own(key, millis, Math.min(requestMillis, maxMillis), gapCount);
    }
  }

  /** A log entry whose write began after that of {@code sentinelKey} was confirmed. */
  record Append(String key, ByteBuffer content, @Nullable String sentinelKey) {}

  private final ObjectStore store;
  private final LongSupplier clockMillis;
  private final AtomicReference<Own> own;
  private final AtomicLong nextNumber = new AtomicLong();
  private final long writerId = UUID.randomUUID().getLeastSignificantBits();
  private final AtomicReference<@Nullable String> announcedKey = new AtomicReference<>();
  private final Deque<String> ownKeys = new ArrayDeque<>();
  private volatile @Nullable String foundAnnouncedKey;
  private volatile @Nullable Append confirmedAppend;
  private volatile @Nullable String lastDeletedKey;
  private Set<String> keysAtLastCleanup = Set.of();
  private long renewalCount;

  /** {@code clockMillis} is a wall clock, which also counts a suspension of the machine. */
  Sentinels(ObjectStore store, LongSupplier clockMillis) {
    this.store = store;
    this.clockMillis = clockMillis;
    own = new AtomicReference<>(new Own(null, 0, 0, 0));
  }

  boolean hasGap() {
    Own current = Objects.requireNonNull(own.get());
    return current.key() != null
        && Math.abs(clockMillis.getAsLong() - current.millis()) > current.getMaxAgeMillis();
  }

  long getGapCount() {
    return Objects.requireNonNull(own.get()).gapCount();
  }

  /** Writes a challenge, which counts only after {@link #adoptChallenge}. */
  Own writeChallenge() throws IOException {
    // A clone may have the number that was unconfirmed when the gap began.
    nextNumber.incrementAndGet();
    String key = KEY_PREFIX + UUID.randomUUID();
    return write(store, key, getGapCount() + 1);
  }

  /** Returns null if the store lacks the sentinel that was {@code written}. */
  @Nullable Own readBack(Own written) throws IOException {
    long startMillis = clockMillis.getAsLong();
    if (store.get(Objects.requireNonNull(written.key())) == null) {
      return null;
    }
    long requestMillis = Math.min(written.requestMillis(), clockMillis.getAsLong() - startMillis);
    return new Own(written.key(), written.millis(), requestMillis, written.gapCount());
  }

  void adoptChallenge(Own challenge) {
    own.set(challenge);
  }

  /** The wait for the peers must not count as the next gap. */
  void adoptUnansweredChallenge(Own challenge) {
    own.set(
        new Own(
            challenge.key(),
            clockMillis.getAsLong(),
            challenge.requestMillis(),
            challenge.gapCount()));
  }

  /** Call it before the write of the log entry {@code key}. */
  Append beginAppend(String key, byte[] content) {
    return new Append(key, ByteBuffer.wrap(content), Objects.requireNonNull(own.get()).key());
  }

  /** Call it once a check has followed the successful write. */
  synchronized void confirmAppend(Append append) {
    Append previous = confirmedAppend;
    if (previous == null || previous.key().compareTo(append.key()) < 0) {
      confirmedAppend = append;
    }
  }

  /**
   * Returns false if the store is a clone that is older than this process's newest sentinel, or
   * than its last append after that.
   */
  boolean findOwnKey() throws IOException {
    String key = Objects.requireNonNull(own.get()).key();
    Append append = confirmedAppend;
    if (key != null && append != null && key.equals(append.sentinelKey())) {
      // Another node may have appended an entry with this id to a clone.
      byte[] content = store.get(append.key());
      if (content != null && append.content().equals(ByteBuffer.wrap(content))) {
        return true;
      }
      if (!StoreKeys.isExpiredEntry(
          append.key(), store.findLastMarker(StoreKeys.BOUNDARY_PREFIX))) {
        return false;
      }
    }
    return key == null || store.get(key) != null || (hasDeleted(key) && findOwnKey());
  }

  /** A check that is delayed for several renewals may read a sentinel that has been replaced. */
  private boolean hasDeleted(String key) {
    String deleted = lastDeletedKey;
    return deleted != null && (deleted.equals(key) || isSuccessor(deleted, key));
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
    String key = KEY_PREFIX + new UUID(writerId, nextNumber.get());
    Own written = write(checkedStore, key, getGapCount());
    long readStartMillis = clockMillis.getAsLong();
    Own confirmed = readBack(written);
    // A sentinel that went to a copy just before the path was pointed back would fail every check.
    if (confirmed == null) {
      return null;
    }
    // This write includes a check, so it takes several requests. A longer read may include a pause.
    Own next =
        clockMillis.getAsLong() - readStartMillis > written.requestMillis()
            ? confirmed.limitRequestMillis(Objects.requireNonNull(own.get()).requestMillis())
            : confirmed;
    renewalCount++;
    nextNumber.incrementAndGet();
    own.updateAndGet(current -> current.gapCount() == next.gapCount() ? next : current);
    ownKeys.add(key);
    return key;
  }

  /** Follows each successful {@link #writeNext}. */
  void deleteReplaced(ObjectStore checkedStore) throws IOException {
    if (ownKeys.size() >= RETAINED_COUNT + RENEWALS_PER_DELETION) {
      while (ownKeys.size() > RETAINED_COUNT) {
        String key = ownKeys.remove();
        lastDeletedKey = key;
        store.delete(key);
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

  private Own write(ObjectStore target, String key, long gapCount) throws IOException {
    long startMillis = clockMillis.getAsLong();
    target.put(key, new byte[0]);
    return new Own(key, startMillis, clockMillis.getAsLong() - startMillis, gapCount);
  }

  private static boolean isNewer(String key, @Nullable String current) {
    return !key.equals(current) && (current == null || !isSuccessor(current, key));
  }

  private static boolean isSuccessor(String candidate, String key) {
    return candidate.regionMatches(0, key, 0, key.length() - NUMBER_LENGTH)
        && candidate.compareTo(key) > 0;
  }
}
