package io.snaproll.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.snaproll.runtime.ThreadPriority;
import io.snaproll.store.TransferPacer.Kind;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Gives live requests precedence over those of {@linkplain ThreadPriority#isBackgroundThread
 * background threads}. Each class has its own connection pool, so a transfer never makes a live
 * request connect. A slow live read is hedged, and background reads and large uploads are paced.
 * Small writes are not paced, because the merge waits for its change log. Thread-safe.
 */
final class S3Traffic {
  private static final long MAX_SMALL_READ_BYTES = 1 << 20;
  private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(500);
  private static final int HEDGE_DELAY_FACTOR = 4;

  /** A slow store gets at most one extra request for this many reads. */
  static final int READS_PER_HEDGE = 20;

  private static final int MAX_HEDGE_CREDIT = 20 * READS_PER_HEDGE;

  /** A read that can be repeated. It returns null if its object does not exist. */
  interface Read<T> {
    /** {@code onResponse} takes the length of the body before that is read. */
    @Nullable T send(LongConsumer onResponse) throws IOException;
  }

  private final S3Client liveClient;
  private final Supplier<S3Client> backgroundClient;
  private final LiveLatency latency = new LiveLatency(System::nanoTime);
  private final TransferPacer pacer = new TransferPacer(System::nanoTime, latency);
  private final AtomicInteger hedgeCredit = new AtomicInteger();

  S3Traffic(S3Client liveClient, Supplier<S3Client> backgroundClient) {
    this.liveClient = liveClient;
    this.backgroundClient = backgroundClient;
  }

  S3Client getClient() {
    return ThreadPriority.isBackgroundThread() ? backgroundClient.get() : liveClient;
  }

  /** Returns the bytes that the calling thread's transfers may have in flight. */
  long getWindowBytes() {
    return ThreadPriority.isBackgroundThread() ? pacer.getWindowBytes() : Long.MAX_VALUE;
  }

  <T extends @Nullable Object> T sendTransfer(Kind kind, long sizeBytes, StoreRequest<T> request)
      throws IOException {
    return ThreadPriority.isBackgroundThread()
        ? pacer.sendRequest(kind, sizeBytes, request)
        : request.send();
  }

  /** {@code sizeBytes} may be an estimate. */
  <T> @Nullable T sendRead(long sizeBytes, Read<T> read) throws IOException {
    Optional<T> result =
        ThreadPriority.isBackgroundThread()
            ? pacer.sendRequest(
                sizeBytes < MAX_SMALL_READ_BYTES ? Kind.SMALL_READ : Kind.DOWNLOAD,
                sizeBytes,
                () -> Optional.ofNullable(read.send(_ -> {})))
            : sendHedgedRead(read);
    return result.orElse(null);
  }

  /** The first attempt to end decides, since a failed one has used up its retries. */
  private <T> Optional<T> sendHedgedRead(Read<T> read) throws IOException {
    hedgeCredit.updateAndGet(credit -> Math.min(MAX_HEDGE_CREDIT, credit + 1));
    AtomicBoolean isLarge = new AtomicBoolean();
    StoreRequest<Optional<T>> attempt =
        () -> Optional.ofNullable(read.send(length -> isLarge.set(length > MAX_SMALL_READ_BYTES)));
    latency.recordStart();
    long startNanos = System.nanoTime();
    CompletableFuture<Optional<T>> result = RequestThreads.startRequest(attempt);
    if (!awaitHedgeDelay(result) && !isLarge.get() && tryTakeHedgeCredit()) {
      result = result.applyToEither(RequestThreads.startRequest(attempt), value -> value);
    }
    Optional<T> value = RequestThreads.awaitResult(result);
    if (!isLarge.get()) {
      latency.recordDuration(System.nanoTime() - startNanos, !pacer.canYield());
    }
    return value;
  }

  /** Returns whether {@code result} completed within the delay. */
  private boolean awaitHedgeDelay(CompletableFuture<?> result) throws IOException {
    CountDownLatch completed = new CountDownLatch(1);
    var _ = result.whenComplete((_, _) -> completed.countDown());
    try {
      return completed.await(
          Math.clamp(HEDGE_DELAY_FACTOR * latency.getBaselineNanos(), MIN_HEDGE_DELAY_NANOS, MAX_HEDGE_DELAY_NANOS),
          NANOSECONDS);
    } catch (InterruptedException e) {
      throw RequestThreads.restoreInterrupt();
    }
  }

  private boolean tryTakeHedgeCredit() {
    return hedgeCredit.getAndUpdate(
            credit -> credit >= READS_PER_HEDGE ? credit - READS_PER_HEDGE : credit)
        >= READS_PER_HEDGE;
  }
}
