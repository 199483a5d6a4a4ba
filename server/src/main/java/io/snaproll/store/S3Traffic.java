package io.snaproll.store;

import io.snaproll.runtime.ThreadPriority;
import io.snaproll.store.TransferPacer.Kind;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Gives live requests precedence over those of {@linkplain ThreadPriority#isBackgroundThread
 * background threads}. Each class has its own connection pool, so a transfer never makes a live
 * request connect. A slow live request is hedged, and background reads and large uploads are paced.
 * Small writes are not paced, because the merge waits for its change log. Thread-safe.
 */
final class S3Traffic {
  private static final long MAX_SMALL_BYTES = 1 << 20;

  /** A read that can be repeated. It returns null if its object does not exist. */
  interface Read<T> {
    /** {@code onResponse} takes the length of the body before that is read. */
    @Nullable T send(LongConsumer onResponse) throws IOException;
  }

  private final S3Client liveClient;
  private final Supplier<S3Client> backgroundClient;
  private final S3Attempts attempts = new S3Attempts();
  private final LiveLatency latency = new LiveLatency(System::nanoTime);
  private final TransferPacer pacer = new TransferPacer(System::nanoTime, latency);
  private final HedgedRequests liveReads = new HedgedRequests(latency, pacer);
  private final HedgedRequests liveWrites =
      new HedgedRequests(new LiveLatency(System::nanoTime), pacer);

  S3Traffic(S3Client liveClient, Supplier<S3Client> backgroundClient) {
    this.liveClient = liveClient;
    this.backgroundClient = backgroundClient;
  }

  S3Attempts getAttempts() {
    return attempts;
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
                sizeBytes < MAX_SMALL_BYTES ? Kind.SMALL_READ : Kind.DOWNLOAD,
                sizeBytes,
                () -> Optional.ofNullable(read.send(_ -> {})))
            : sendHedgedRead(read);
    return result.orElse(null);
  }

  /** Sends a write that is harmless when it is repeated after this call has returned. */
  boolean sendRepeatableWrite(long sizeBytes, StoreRequest<Boolean> write) throws IOException {
    return ThreadPriority.isBackgroundThread()
        ? write.send()
        : liveWrites.sendRequest(write, () -> sizeBytes > MAX_SMALL_BYTES);
  }

  private <T> Optional<T> sendHedgedRead(Read<T> read) throws IOException {
    AtomicBoolean isLarge = new AtomicBoolean();
    return liveReads.sendRequest(
        () -> Optional.ofNullable(read.send(length -> isLarge.set(length > MAX_SMALL_BYTES))),
        isLarge::get);
  }
}
