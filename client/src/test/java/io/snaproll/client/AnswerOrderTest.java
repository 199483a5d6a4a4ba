package io.snaproll.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AnswerOrderTest {
  @Test
  void waitingAnswerReturnsWhenTheRepetitionIsNewer() throws Exception {
    AnswerOrder order = new AnswerOrder();
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    order.readInOrder(() -> createAnswer(2), deadlineNanos);
    FutureTask<Answer> waitingRead =
        new FutureTask<>(() -> order.readInOrder(() -> createAnswer(3), deadlineNanos));
    AtomicInteger readCount = new AtomicInteger();

    Answer repeated =
        order.readInOrder(
            () -> {
              if (readCount.incrementAndGet() == 1) {
                return createAnswer(1);
              }
              runUntilBlocked(waitingRead);
              return createAnswer(4);
            },
            deadlineNanos);

    assertThat(waitingRead.get().snapshotId()).isEqualTo(3);
    assertThat(repeated.snapshotId()).isEqualTo(4);
  }

  private static void runUntilBlocked(Runnable task) {
    Thread thread = new Thread(task);
    thread.start();
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
  }

  private static Answer createAnswer(long snapshotId) {
    return new Answer(snapshotId, Instant.EPOCH, Duration.ZERO, List.of());
  }
}
