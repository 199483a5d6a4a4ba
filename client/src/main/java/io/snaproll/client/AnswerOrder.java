package io.snaproll.client;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Makes the threads of a session return their answers in the order of their snapshots. A read that
 * a newer answer has overtaken is repeated, and newer answers wait for the repetition, so it cannot
 * be overtaken again. Thread-safe.
 */
final class AnswerOrder {
  private final Lock lock = new ReentrantLock();
  private final Condition pendingChanged = lock.newCondition();

  /** The snapshot of each waiting answer, and the oldest one that each repetition can get. */
  private final Queue<Long> pendingSnapshotIds = new PriorityQueue<>();

  private long returnedSnapshotId;

  /** {@code read} must answer at or after the snapshots of all reads that ended before it began. */
  Answer readInOrder(Supplier<Answer> read, long deadlineNanos) {
    Answer answer = read.get();
    lock.lock();
    try {
      if (answer.snapshotId() < returnedSnapshotId) {
        answer = repeatRead(read);
      }
      awaitOlderAnswers(answer.snapshotId(), deadlineNanos);
      returnedSnapshotId = answer.snapshotId();
      return answer;
    } finally {
      pendingChanged.signalAll();
      lock.unlock();
    }
  }

  private Answer repeatRead(Supplier<Answer> read) {
    long minSnapshotId = returnedSnapshotId;
    pendingSnapshotIds.add(minSnapshotId);
    lock.unlock();
    try {
      return read.get();
    } finally {
      lock.lock();
      pendingSnapshotIds.remove(minSnapshotId);
      pendingChanged.signalAll();
    }
  }

  private void awaitOlderAnswers(long snapshotId, long deadlineNanos) {
    pendingSnapshotIds.add(snapshotId);
    try {
      while (pendingSnapshotIds.element() < snapshotId) {
        if (pendingChanged.awaitNanos(deadlineNanos - System.nanoTime()) <= 0) {
          throw new SnaprollException(
              "unavailable", "an older read of this session outlasted the retry timeout", null);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SnaprollException("unavailable", "the thread was interrupted", e);
    } finally {
      pendingSnapshotIds.remove(snapshotId);
    }
  }
}
