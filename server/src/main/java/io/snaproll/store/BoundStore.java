package io.snaproll.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.runtime.ThreadPriority;
import io.snaproll.store.ObjectStore.PartSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process on the store on which it started. If a symbolic link, a mount or an endpoint is
 * pointed at a copy, operations fail as they do on an unreachable store, until it is pointed back.
 *
 * <p>Two things identify the store. Its {@linkplain ObjectStore#readFingerprint fingerprint}
 * differs in a copy that is made object by object, however current that is. A clone of the volume
 * keeps the fingerprint, but lacks the newest of the {@link Sentinels}, which this process replaces
 * every second.
 *
 * <p>After a gap in those renewals, a clone of any age may have the newest. No write of the source
 * of truth and no log entry that was read then counts until {@link RenewalGaps} has ended it.
 *
 * <p>A write, a listing, a missing object or a read of the last marker counts only if a check that
 * began after its request was routed finds both. The commit log reads the last marker after each
 * append and read, so that one check covers them. Checks overlap the requests of a commit, and add
 * no round trip to it. The write of a derived object does not wait for its check, because the
 * cluster survives the object's loss. On a throttled store all operations share one check in each
 * {@linkplain #getBatchIntervalMillis interval}, which also spaces the commits and the polls.
 * Thread-safe, except that one thread renews the sentinel.
 */
public final class BoundStore implements ObjectStore {
  /** Holds empty objects that matter only to running processes, and that last one to two days. */
  public static final String PREFIX = "processes/";

  private static final long RENEWAL_INTERVAL_MILLIS = 1_000;

  /** Less than the time by which a write outlasts a check. */
  private static final long WRITE_CHECK_DELAY_NANOS = 2_000_000;

  /** So many intervals let a background operation share the check of a live one. */
  private static final int BACKGROUND_INTERVAL_COUNT = 4;

  /** Writes of derived objects within this time share a check, for which they do not wait. */
  private static final long DERIVED_CHECK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The cost of a request, which decides how the checks are scheduled. */
  enum Latency {
    /** Checks run on the calling thread, and also before each request. */
    LOW,
    /** Checks run concurrently. A copy can receive the writes that precede the first check. */
    HIGH
  }

  /** Whether this process's store has a peer's sentinel, and whether it may itself be a clone. */
  public record Lookup(boolean found, boolean hasGap) {}

  private final ObjectStore store;
  private final String fingerprintKey;
  private final String fingerprint;
  private final Latency latency;
  private final DownloadLimiter downloadLimiter = new DownloadLimiter(System::nanoTime);
  private final SharedRequest<Boolean> sharedCheck = new SharedRequest<>(this::sendCheck);
  private final Sentinels sentinels;
  private final RenewalGaps gaps;
  private volatile Consumer<String> sentinelListener = _ -> {};

  /** A log entry that this process has written, and that no check has followed yet. */
  private final AtomicReference<Sentinels.@Nullable Append> uncheckedAppend =
      new AtomicReference<>();

  private volatile boolean lastCheckFoundCopy;
  private volatile boolean conditionalWritesInDoubt;

  /**
   * Binds to the present target of {@code store} without writing to it. The object {@code
   * fingerprintKey} must never change.
   */
  BoundStore(ObjectStore store, String fingerprintKey, Latency latency, LongSupplier clockMillis)
      throws IOException {
    this.store = store;
    this.fingerprintKey = fingerprintKey;
    this.latency = latency;
    sentinels = new Sentinels(store, clockMillis);
    gaps = new RenewalGaps(sentinels, () -> RequestThreads.awaitResult(startCheck(0)));
    fingerprint = store.readFingerprint(fingerprintKey);
  }

  /** Starts a daemon thread that renews the sentinel. */
  public void startRenewals() {
    Thread.ofPlatform().name("store-sentinel").daemon().start(this::runRenewals);
  }

  /** {@code listener} gets the key of each sentinel that this process has written and confirmed. */
  public void setSentinelListener(Consumer<String> listener) {
    sentinelListener = listener;
  }

  /**
   * Makes checks also require the sentinel {@code key} of a peer, until one has found it. It
   * reveals a clone that was taken while this process could not renew its own. Returns false if
   * {@code key} is ignored: it is outdated, or the store is a directory.
   */
  public boolean requireSentinel(String key) {
    return latency == Latency.HIGH && sentinels.recordAnnouncement(key);
  }

  public void setPeerStores(PeerStores stores) {
    gaps.setPeerStores(stores);
  }

  /** Answers a peer's challenge. Fails on a store that this process itself knows to be a copy. */
  public CompletableFuture<Lookup> findPeerSentinel(String key) {
    return RequestThreads.startRequest(
        () -> {
          boolean hadGap = sentinels.hasGap();
          boolean found =
              key.startsWith(PREFIX) && StoreKeys.isOwned(key) && store.get(key) != null;
          if (!RequestThreads.awaitResult(startCheck(0))) {
            throw createCopyException();
          }
          return new Lookup(found, hadGap || sentinels.hasGap());
        });
  }

  /** Makes every clone that exists so far distinguishable from the store. */
  void renewSentinel() throws IOException {
    awaitCheck(gaps.closeGap());
    String key = sentinels.writeNext(this);
    if (key != null) {
      sentinelListener.accept(key);
      sentinels.deleteReplaced(this);
    }
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    checkBeforeRequest();
    if (StoreKeys.isDerived(key)) {
      store.put(key, content);
      checkAfterDerivedWrite();
      return;
    }
    long gapCount = sentinels.getGapCount();
    AtomicInteger attemptCount = new AtomicInteger();
    AtomicReference<CompletableFuture<Boolean>> firstCheck = new AtomicReference<>();
    store.put(
        key,
        content,
        () -> {
          if (attemptCount.incrementAndGet() == 1) {
            firstCheck.set(startCheck(WRITE_CHECK_DELAY_NANOS));
          }
        });
    // The first check does not cover a retry or a hedge, and a check for each would multiply them.
    awaitCheck(attemptCount.get() == 1 ? Objects.requireNonNull(firstCheck.get()) : startCheck(0));
    checkContinuity(gapCount);
  }

  @Override
  public void putFile(String key, Path source) throws IOException {
    checkBeforeRequest();
    long gapCount = sentinels.getGapCount();
    store.putFile(key, source);
    checkAfterWrite(key, gapCount);
  }

  @Override
  public void putParts(String key, PartSource source) throws IOException {
    checkBeforeRequest();
    long gapCount = sentinels.getGapCount();
    store.putParts(key, source);
    checkAfterWrite(key, gapCount);
  }

  /** The result counts only after a call of {@link #findLastMarker}. */
  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    checkBeforeConditionalWrite();
    long gapCount = sentinels.getGapCount();
    Sentinels.Append append = sentinels.beginAppend(key, content);
    boolean created = store.putIfAbsent(key, content);
    checkContinuity(gapCount);
    if (created && key.startsWith(StoreKeys.ENTRY_PREFIX)) {
      uncheckedAppend.set(append);
    }
    return created;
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
    long gapCount = sentinels.getGapCount();
    List<byte[]> objects = store.getDurableSeries(keys, maxCount);
    if (!objects.isEmpty()) {
      try {
        checkContinuity(gapCount);
      } catch (RenewalGaps.UnwritableStoreException _) {
        // A read-only store stays readable. If it is a clone, it has not gained an entry either.
      }
    }
    return objects;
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
    long gapCount = sentinels.getGapCount();
    store.putMarker(key);
    checkIdentity();
    checkContinuity(gapCount);
  }

  @Override
  public String findLastMarker(String prefix) throws IOException {
    Sentinels.Append append = uncheckedAppend.getAndSet(null);
    CompletableFuture<Boolean> check = startCheck(0);
    String key = store.findLastMarker(prefix);
    awaitCheck(check);
    if (append != null) {
      sentinels.confirmAppend(append);
    }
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
  public long getBatchIntervalMillis() {
    return store.getBatchIntervalMillis();
  }

  @Override
  public String locate(String key) {
    return store.locate(key);
  }

  /** Deletes the objects that the previous call also saw. */
  void deleteOldObjects() throws IOException {
    sentinels.deleteOldObjects(this);
  }

  private void runRenewals() {
    while (true) {
      long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(RENEWAL_INTERVAL_MILLIS);
      try {
        renewSentinel();
      } catch (IOException _) {
        // The previous sentinel stays valid, and the node's own operations report the failure.
      }
      Uninterruptibles.sleepUninterruptibly(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  private void checkAfterWrite(String key, long gapCount) throws IOException {
    if (StoreKeys.isDerived(key)) {
      checkAfterDerivedWrite();
    } else {
      checkIdentity();
      checkContinuity(gapCount);
    }
  }

  private void checkAfterDerivedWrite() throws IOException {
    if (latency == Latency.HIGH) {
      long intervalNanos = TimeUnit.MILLISECONDS.toNanos(store.getBatchIntervalMillis());
      var _ =
          sharedCheck.joinNextRun(
              DERIVED_CHECK_DELAY_NANOS + BACKGROUND_INTERVAL_COUNT * intervalNanos, 0);
    } else {
      checkIdentity();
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
    if (latency == Latency.LOW || lastCheckFoundCopy || gaps.isRefusedByPeers()) {
      checkIdentity();
    }
  }

  private void checkBeforeConditionalWrite() throws IOException {
    checkBeforeRequest();
    awaitCheck(gaps.closeGap());
    if (conditionalWritesInDoubt) {
      checkConditionalWrites();
    }
  }

  private void checkIdentity() throws IOException {
    awaitCheck(startCheck(0));
  }

  /** Follows a request that began when {@code gapCount} gaps had ended. */
  private void checkContinuity(long gapCount) throws IOException {
    awaitCheck(gaps.closeGap());
    // A challenge that was already running may precede a pause, and then leaves a gap.
    awaitCheck(gaps.closeGap());
    if (sentinels.getGapCount() != gapCount) {
      // The challenge may have preceded the request, whose own check read the sentinel before it.
      checkIdentity();
    }
  }

  /** Requests that are routed within {@code delayNanos}, as a commit's files are, share it. */
  private CompletableFuture<Boolean> startCheck(long delayNanos) {
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(store.getBatchIntervalMillis());
    if (ThreadPriority.isBackgroundThread()) {
      return intervalNanos == 0
          ? sendCheck()
          : sharedCheck.joinNextRun(BACKGROUND_INTERVAL_COUNT * intervalNanos, intervalNanos);
    }
    return latency == Latency.LOW || delayNanos + intervalNanos == 0
        ? sendCheck()
        : sharedCheck.joinNextRun(delayNanos, intervalNanos);
  }

  private CompletableFuture<Boolean> sendCheck() {
    return evaluateAsync(() -> fingerprint.equals(store.readFingerprint(fingerprintKey)))
        .thenCombine(evaluateAsync(sentinels::findOwnKey), Boolean::logicalAnd)
        .thenCombine(evaluateAsync(sentinels::findAnnouncedKey), Boolean::logicalAnd)
        .thenApply(
            isSameStore -> {
              lastCheckFoundCopy = !isSameStore;
              return isSameStore;
            });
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

  private void awaitCheck(Future<Boolean> check) throws IOException {
    if (!RequestThreads.awaitResult(check) || gaps.isRefusedByPeers()) {
      throw createCopyException();
    }
  }

  private IOException createCopyException() {
    return new IOException(
        locate("")
            + " is no longer the store on which this node started; point it back, or stop all"
            + " nodes and start them on the new one");
  }
}
