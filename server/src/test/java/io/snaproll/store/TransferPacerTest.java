package io.snaproll.store;

import static io.snaproll.cluster.LocalCluster.waitUntil;
import static io.snaproll.store.TransferPacer.MIN_WINDOW_BYTES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.store.TransferPacer.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TransferPacerTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final LiveLatency latency = new LiveLatency(nowNanos::get);
  private final TransferPacer pacer = new TransferPacer(nowNanos::get, latency);
  private final List<Transfer> transfers = new ArrayList<>();

  /** A request of 8 MiB that has started or is waiting when its constructor returns. */
  private final class Transfer {
    private final CompletableFuture<Boolean> response = new CompletableFuture<>();
    private final FutureTask<Boolean> task;
    volatile boolean started;

    Transfer(Kind kind) throws Exception {
      StoreRequest<Boolean> request =
          () -> {
            started = true;
            return response.join();
          };
      task = new FutureTask<>(() -> pacer.sendRequest(kind, S3Transfers.PART_BYTES, request));
      transfers.add(this);
      Thread thread = Thread.ofPlatform().daemon().start(task);
      waitUntil(
          () -> started || thread.getState() == Thread.State.TIMED_WAITING, Duration.ofMinutes(1));
    }

    void finishRequest() throws Exception {
      response.complete(true);
      task.get();
    }
  }

  @AfterEach
  void finishTransfers() {
    transfers.forEach(transfer -> transfer.response.complete(true));
  }

  @Test
  void restoreWithoutLiveTrafficIsNotLimited() throws Exception {
    for (int i = 0; i < 32; i++) {
      assertThat(new Transfer(Kind.DOWNLOAD).started).isTrue();
    }
  }

  @Test
  void fullWindowDelaysOnlyRequestsOfTheSameKind() throws Exception {
    recordLiveReads(20);
    Transfer first = new Transfer(Kind.DOWNLOAD);
    Transfer second = new Transfer(Kind.DOWNLOAD);

    assertThat(second.started).isFalse();
    assertThat(new Transfer(Kind.SMALL_READ).started).isTrue();
    assertThat(new Transfer(Kind.UPLOAD).started).isTrue();
    first.finishRequest();
    second.finishRequest();
  }

  @Test
  void hungRequestDoesNotBlockTheOthers() throws Exception {
    recordLiveReads(20);
    assertThat(new Transfer(Kind.DOWNLOAD).started).isTrue();
    for (int i = 0; i < 10; i++) {
      recordLiveReads(20);
    }

    assertThat(new Transfer(Kind.DOWNLOAD).started).isTrue();
    assertThat(new Transfer(Kind.DOWNLOAD).started).isFalse();
  }

  @Test
  void windowFollowsTheDelayThatItCauses() throws Exception {
    recordLiveReads(20);
    Transfer running = new Transfer(Kind.DOWNLOAD);
    for (int i = 0; i < 3; i++) {
      Transfer waiting = new Transfer(Kind.DOWNLOAD);
      recordLiveReads(30);
      running.finishRequest();
      running = waiting;
      waitUntil(() -> waiting.started, Duration.ofMinutes(1));
    }
    assertThat(pacer.getWindowBytes()).isEqualTo(7 << 20);

    for (int i = 0; i < 2; i++) {
      Transfer waiting = new Transfer(Kind.DOWNLOAD);
      recordLiveReads(100);
      running.finishRequest();
      running = waiting;
      waitUntil(() -> waiting.started, Duration.ofMinutes(1));
    }
    assertThat(pacer.getWindowBytes()).isEqualTo(MIN_WINDOW_BYTES);

    // A delay that remains at the smallest window has another cause, and becomes the baseline.
    Transfer last = new Transfer(Kind.DOWNLOAD);
    recordLiveReads(100);
    running.finishRequest();
    last.finishRequest();
    assertThat(pacer.getWindowBytes()).isGreaterThan(MIN_WINDOW_BYTES);
  }

  @Test
  void quietNodeYieldsWhenItsPollsAreDelayed() throws Exception {
    recordPolls(20, 40);
    Transfer running = new Transfer(Kind.DOWNLOAD);
    recordPolls(3, 120);
    assertThat(latency.getDelayedFraction()).isZero();
    recordPolls(2, 600);

    running.finishRequest();

    assertThat(pacer.getWindowBytes()).isEqualTo(MIN_WINDOW_BYTES);
  }

  @Test
  void windowGrowsByAQuarterAtMostBetweenTwoLiveReads() throws Exception {
    recordPolls(20, 40);
    Transfer running = new Transfer(Kind.DOWNLOAD);
    for (int i = 0; i < 3; i++) {
      Transfer waiting = new Transfer(Kind.DOWNLOAD);
      running.finishRequest();
      running = waiting;
      waitUntil(() -> waiting.started, Duration.ofMinutes(1));
    }

    assertThat(pacer.getWindowBytes()).isEqualTo(5 << 20);
  }

  private void recordPolls(int count, long durationMillis) {
    for (int i = 0; i < count; i++) {
      nowNanos.addAndGet(MILLISECONDS.toNanos(250));
      latency.recordStart();
      latency.recordDuration(MILLISECONDS.toNanos(durationMillis), !pacer.canYield());
    }
  }

  /** Takes 100 ms. */
  private void recordLiveReads(long durationMillis) {
    for (int i = 0; i < 100; i++) {
      nowNanos.addAndGet(MILLISECONDS.toNanos(1));
      latency.recordStart();
      latency.recordDuration(MILLISECONDS.toNanos(durationMillis), !pacer.canYield());
    }
  }
}
