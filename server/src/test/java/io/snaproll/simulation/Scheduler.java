package io.snaproll.simulation;

import com.google.errorprone.annotations.FormatMethod;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * The event queue, the true clock and the only source of randomness of one simulation. One thread
 * runs every event, in the order of time and then of submission, so a seed fixes the whole run.
 */
final class Scheduler {
  static final long MILLISECOND = 1_000;
  static final long SECOND = 1_000_000;

  /** Far above any regular run, so reaching it means that tasks resubmit each other in a loop. */
  private static final long MAX_EVENT_COUNT = 20_000_000;

  private record Event(long timeMicros, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMicros != other.timeMicros
          ? Long.compare(timeMicros, other.timeMicros)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<Coverage, Long> coverageCounts = new EnumMap<>(Coverage.class);
  final MechanismOverlaps overlaps = new MechanismOverlaps(this::getNowMicros);
  private final SplittableRandom random;
  private final boolean printsTrace;
  private long nowMicros;
  private long eventCount;
  private long traceHash;
  private AssertionError violation;

  Scheduler(long seed, boolean printsTrace) {
    random = new SplittableRandom(seed);
    this.printsTrace = printsTrace;
  }

  long getNowMicros() {
    return nowMicros;
  }

  void schedule(long delayMicros, Runnable action) {
    events.add(new Event(nowMicros + delayMicros, eventCount++, action));
  }

  /** Runs events until {@code condition} holds; returns false after {@code timeoutMicros}. */
  boolean runUntil(BooleanSupplier condition, long timeoutMicros) {
    long deadlineMicros = nowMicros + timeoutMicros;
    while (violation == null && !condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().timeMicros() > deadlineMicros) {
        nowMicros = deadlineMicros;
        return false;
      }
      Event event = events.remove();
      nowMicros = event.timeMicros();
      addToTraceHash(nowMicros ^ (event.sequence() << 32));
      event.action().run();
      if (eventCount > MAX_EVENT_COUNT) {
        fail("the run exceeded " + MAX_EVENT_COUNT + " events", null);
      }
    }
    if (violation != null) {
      throw violation;
    }
    return true;
  }

  void runFor(long durationMicros) {
    runUntil(() -> false, durationMicros);
  }

  /** Ends the run after the current event. It does not throw: a future could swallow that. */
  void fail(String message, Throwable cause) {
    if (violation == null) {
      violation = new AssertionError("at %.6f s: %s".formatted(nowMicros / 1e6, message), cause);
    }
  }

  @FormatMethod
  void check(boolean condition, String format, Object... arguments) {
    if (!condition) {
      fail(format.formatted(arguments), null);
    }
  }

  SplittableRandom random() {
    return random;
  }

  boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Draws from a log-uniform distribution, in which each order of magnitude is equally likely. */
  long drawDuration(long minMicros, long maxMicros) {
    return (long) (minMicros * StrictMath.pow((double) maxMicros / minMicros, random.nextDouble()));
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void count(Coverage path) {
    coverageCounts.merge(path, 1L, Long::sum);
  }

  Map<Coverage, Long> getCoverageCounts() {
    return coverageCounts;
  }

  void addToTraceHash(long value) {
    traceHash = (Long.rotateLeft(traceHash, 23) ^ value) * 0x9E3779B97F4A7C15L;
  }

  long getTraceHash() {
    return traceHash;
  }

  @FormatMethod
  void trace(String format, Object... arguments) {
    if (printsTrace) {
      System.err.printf("%11.6f %s%n", nowMicros / 1e6, format.formatted(arguments));
    }
  }
}
