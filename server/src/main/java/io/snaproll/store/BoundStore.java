package io.snaproll.store;

import io.snaproll.runtime.ThreadPriority;
import io.snaproll.store.ObjectStore.PartSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process on the store on which it started. If a symbolic link, a mount or an endpoint is
 * pointed at a copy, operations fail as they do on an unreachable store, until it is pointed back.
 *
 * <p>Two things identify the store. Its {@linkplain ObjectStore#readFingerprint fingerprint}
 * differs in a copy that is made object by object, however current that is. A clone of the volume
 * keeps the fingerprint, but lacks the newest sentinel: an empty object that this process replaces
 * with each {@link #renewSentinel}.
 *
 * <p>A write, a listing, a missing object or a read of the last marker counts only if a check that
 * began after its request was routed finds both. The commit log reads the last marker after each
 * append and read, so that one check covers them. Checks overlap the requests of a commit, and add
 * no round trip to it. Thread-safe, except that one thread renews the sentinel.
 */
public final class BoundStore implements ObjectStore {
  /** Holds empty objects that matter only to running processes, and that last one to two days. */
  public static final String PREFIX = "processes/";

  private static final long RENEWAL_INTERVAL_MILLIS = 1_000;

  /** Less than the time by which a write outlasts a check. */
  private static final long WRITE_CHECK_DELAY_NANOS = 2_000_000;

  /** A backup program fails on an object that it listed and cannot read, so deletions are rare. */
  static final int RENEWALS_PER_DELETION = 30;

  /** Counted in renewals, so that neither a wrong clock nor a full store ages a live sentinel. */
  private static final int RENEWALS_PER_CLEANUP = 86_400;

  /** The cost of a request, which decides how the checks are scheduled. */
  enum Latency {
    /** Checks run on the calling thread, and also before each request. */
    LOW,
    /** Checks run concurrently. A copy can receive the writes that precede the first check. */
    HIGH
  }

  private final ObjectStore store;
  private final String fingerprintKey;
  private final String fingerprint;
  private final Latency latency;
  private final DownloadLimiter downloadLimiter = new DownloadLimiter(System::nanoTime);
  private final List<String> replacedSentinelKeys = new ArrayList<>();
  private volatile @Nullable String sentinelKey;
  private volatile boolean lastCheckFoundCopy;
  private volatile boolean conditionalWritesInDoubt;
  private Set<String> keysAtLastCleanup = Set.of();
  private long renewalCount;
  private @Nullable CompletableFuture<Boolean> pendingCheck;

  /**
   * Binds to the present target of {@code store} without writing to it. The object {@code
   * fingerprintKey} must never change.
   */
  BoundStore(ObjectStore store, String fingerprintKey, Latency latency) throws IOException {
    this.store = store;
    this.fingerprintKey = fingerprintKey;
    this.latency = latency;
    fingerprint = store.readFingerprint(fingerprintKey);
  }

  /** Renews the sentinel on a daemon thread for the rest of the process's life. */
  public void startRenewals() {
    Runnable renewal =
        () -> {
          try {
            renewSentinel();
          } catch (IOException _) {
            // The previous sentinel stays valid, and the node's own operations report the failure.
          }
        };
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("store-sentinel").daemon().factory())
            .scheduleWithFixedDelay(renewal, 0, RENEWAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Makes every clone that exists so far distinguishable from the store. */
  void renewSentinel() throws IOException {
    String previousKey = sentinelKey;
    String key = PREFIX + "sentinel-" + UUID.randomUUID();
    put(key, new byte[0]);
    // A sentinel that went to a copy just before the path was pointed back would fail every check.
    if (store.get(key) == null) {
      return;
    }
    sentinelKey = key;
    if (previousKey != null) {
      replacedSentinelKeys.add(previousKey);
    }
    if (replacedSentinelKeys.size() >= RENEWALS_PER_DELETION) {
      while (!replacedSentinelKeys.isEmpty()) {
        store.delete(replacedSentinelKeys.removeLast());
      }
    }
    if (renewalCount++ % RENEWALS_PER_CLEANUP == 0) {
      deleteOldObjects();
    }
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    checkBeforeRequest();
    AtomicReference<CompletableFuture<Boolean>> lastCheck = new AtomicReference<>();
    store.put(
        key,
        content,
        () -> {
          // Hedged attempts run concurrently, and only the check that started last covers them all.
          synchronized (lastCheck) {
            lastCheck.set(startWriteCheck());
          }
        });
    awaitCheck(Objects.requireNonNull(lastCheck.get()));
  }

  @Override
  public void putFile(String key, Path source) throws IOException {
    checkBeforeRequest();
    store.putFile(key, source);
    checkIdentity();
  }

  @Override
  public void putParts(String key, PartSource source) throws IOException {
    checkBeforeRequest();
    store.putParts(key, source);
    checkIdentity();
  }

  /** The result counts only after a call of {@link #findLastMarker}. */
  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    checkBeforeConditionalWrite();
    return store.putIfAbsent(key, content);
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    checkBeforeRequest();
    return checkIfMissing(store.get(key));
  }

  @Override
  public byte @Nullable [] getRange(String key, long offset, int length) throws IOException {
    StoreRequest<Optional<byte[]>> read =
        () -> {
          checkBeforeRequest();
          return Optional.ofNullable(store.getRange(key, offset, length));
        };
    return checkIfMissing(downloadLimiter.sendRead(length, read).orElse(null));
  }

  /** Also checks an object that exists, so its presence is evidence about the store. */
  @Override
  public byte @Nullable [] getDurable(String key) throws IOException {
    byte[] content = store.getDurable(key);
    checkIdentity();
    return content;
  }

  /** The result counts only after a call of {@link #findLastMarker}. */
  @Override
  public List<byte[]> getDurableSeries(IntFunction<String> keys, int maxCount) throws IOException {
    checkBeforeRequest();
    return store.getDurableSeries(keys, maxCount);
  }

  @Override
  public boolean getFile(String key, Path target) throws IOException {
    checkBeforeRequest();
    boolean exists = store.getFile(key, target);
    if (!exists) {
      checkIdentity();
    }
    return exists;
  }

  @Override
  public List<String> list(String prefix, Predicate<String> filter) throws IOException {
    List<String> keys = store.list(prefix, filter);
    checkIdentity();
    return keys;
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    List<String> keys = store.list(prefix);
    checkIdentity();
    return keys;
  }

  @Override
  public void putMarker(String key) throws IOException {
    checkBeforeConditionalWrite();
    store.putMarker(key);
    checkIdentity();
  }

  @Override
  public String findLastMarker(String prefix) throws IOException {
    CompletableFuture<Boolean> check = startCheck();
    String key = store.findLastMarker(prefix);
    awaitCheck(check);
    return key;
  }

  /** If it fails, as on a full store, each conditional write repeats it until it has passed. */
  @Override
  public void checkConditionalWrites() throws IOException {
    conditionalWritesInDoubt = true;
    store.checkConditionalWrites();
    conditionalWritesInDoubt = false;
  }

  @Override
  public void delete(String key) throws IOException {
    checkBeforeRequest();
    store.delete(key);
  }

  @Override
  public void discardIncompleteWrites() throws IOException {
    checkBeforeRequest();
    store.discardIncompleteWrites();
  }

  @Override
  public void discardStalledPuts(Duration minAge) throws IOException {
    store.discardStalledPuts(minAge);
  }

  @Override
  public String readFingerprint(String key) throws IOException {
    return store.readFingerprint(key);
  }

  @Override
  public @Nullable Times readTimes(String key) throws IOException {
    checkBeforeRequest();
    return store.readTimes(key);
  }

  @Override
  public String locate(String key) {
    return store.locate(key);
  }

  /** Deletes the objects that the previous call also saw. */
  void deleteOldObjects() throws IOException {
    Set<String> oldKeys = keysAtLastCleanup;
    keysAtLastCleanup = Set.copyOf(list(PREFIX));
    for (String key : keysAtLastCleanup) {
      if (oldKeys.contains(key) && StoreKeys.isOwned(key)) {
        store.delete(key);
      }
    }
  }

  private byte @Nullable [] checkIfMissing(byte @Nullable [] content) throws IOException {
    if (content == null) {
      checkIdentity();
    }
    return content;
  }

  /** Keeps requests from changing the copy, which may be a backup. */
  private void checkBeforeRequest() throws IOException {
    if (latency == Latency.LOW || lastCheckFoundCopy) {
      checkIdentity();
    }
  }

  private void checkBeforeConditionalWrite() throws IOException {
    checkBeforeRequest();
    if (conditionalWritesInDoubt) {
      checkConditionalWrites();
    }
  }

  private void checkIdentity() throws IOException {
    awaitCheck(startCheck());
  }

  /**
   * The files of a commit are routed at almost the same time, and share a check that starts later.
   */
  private CompletableFuture<Boolean> startWriteCheck() {
    if (latency == Latency.LOW || ThreadPriority.isBackgroundThread()) {
      return startCheck();
    }
    synchronized (this) {
      if (pendingCheck == null) {
        pendingCheck = RequestThreads.startRequest(this::runPendingCheck);
      }
      return pendingCheck;
    }
  }

  private boolean runPendingCheck() throws IOException {
    LockSupport.parkNanos(WRITE_CHECK_DELAY_NANOS);
    synchronized (this) {
      pendingCheck = null;
    }
    return RequestThreads.awaitResult(startCheck());
  }

  private CompletableFuture<Boolean> startCheck() {
    return evaluateAsync(() -> fingerprint.equals(store.readFingerprint(fingerprintKey)))
        .thenCombine(evaluateAsync(this::hasSentinel), Boolean::logicalAnd);
  }

  private boolean hasSentinel() throws IOException {
    String key = sentinelKey;
    return key == null || store.get(key) != null || (!key.equals(sentinelKey) && hasSentinel());
  }

  private CompletableFuture<Boolean> evaluateAsync(StoreRequest<Boolean> condition) {
    if (latency == Latency.HIGH) {
      return RequestThreads.startRequest(condition);
    }
    try {
      return CompletableFuture.completedFuture(condition.send());
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void awaitCheck(CompletableFuture<Boolean> check) throws IOException {
    boolean isSameStore = RequestThreads.awaitResult(check);
    lastCheckFoundCopy = !isSameStore;
    if (!isSameStore) {
      throw new IOException(
          locate("")
              + " is no longer the store on which this node started; point it back, or stop all"
              + " nodes and start them on the new one");
    }
  }
}
