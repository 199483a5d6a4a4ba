package io.snaproll.runtime;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class MonotonicClockTest {
  private long runningNanos = -123;
  private long suspendedNanos = HOURS.toNanos(5);
  private int readCount;
  private final MonotonicClock clock = new MonotonicClock(() -> runningNanos, this::readSuspension);

  @Test
  void countsASuspensionAndNeverGoesBack() {
    assertThat(clock.getMillis()).isZero();

    runningNanos += MILLISECONDS.toNanos(20);
    suspendedNanos += HOURS.toNanos(1);
    assertThat(clock.getMillis()).isEqualTo(3_600_020);

    runningNanos += MILLISECONDS.toNanos(1);
    suspendedNanos -= MILLISECONDS.toNanos(50);
    assertThat(clock.getMillis()).isEqualTo(3_600_021);
  }

  @Test
  void readsTheSuspendedTimeOnceInEachMillisecond() {
    readCount = 0;
    for (int i = 0; i < 3_000; i++, runningNanos += 1_000) {
      assertThat(clock.getMillis()).isEqualTo(i / 1_000);
    }

    assertThat(readCount).isEqualTo(3);
  }

  /** The uptime includes suspensions, and has hundredths of a second. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void suspendedAndRunningTimeAddUpToTheUptime() throws IOException {
    double startSeconds = readUptimeSeconds();
    long nanos = MonotonicClock.readSuspendedNanos() + System.nanoTime();

    assertThat(nanos / 1e9).isBetween(startSeconds - 0.01, readUptimeSeconds() + 0.01);
  }

  private static double readUptimeSeconds() throws IOException {
    return Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0]);
  }

  private long readSuspension() {
    readCount++;
    return suspendedNanos;
  }
}
