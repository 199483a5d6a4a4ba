package io.snaproll.query.coordinate;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FairExecutor;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.WorkLimits;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Keeps expensive queries off the event loops, and long ones out of the way of short ones. A scan
 * starts on the threads for short scans. If it needs more than 50 ms of processor time, it is
 * abandoned and starts again on background threads, which yield the processors to tiles and
 * commits; sellers have their own. Each set of threads is divided fairly among owners.
 *
 * <p>All of them together get {@link Environment#getScanCoreCount} processors. Short scans come
 * first, but leave half to long ones. Only a few long scans run for each of those processors, so
 * that they end within their timeout; the others wait for a turn, or are refused. Thread-safe.
 */
public final class ScanPool {
  static final int MAX_INLINE_QUERY_COUNT = 16;
  private static final long MAX_SHORT_QUEUE_MILLIS = 900;

  // Half of the timeout of a read, and of a part of an export.
  private static final long MAX_LONG_QUEUE_MILLIS = 5_000;
  private static final long MAX_EXPORT_QUEUE_MILLIS = 60_000;

  private static final long MAX_SHORT_CPU_MILLIS = 50;
  private static final int LONG_THREADS_PER_PROCESSOR = 4;

  // An owner is heavy for a while after a scan of this length, and its scans are abandoned sooner.
  private static final long MIN_HEAVY_CPU_MILLIS = 250;
  private static final long MAX_HEAVY_OWNER_SHORT_CPU_MILLIS = 5;
  private static final Duration HEAVY_OWNER_LIFETIME = Duration.ofSeconds(10);

  /** Unwinds a scan that is too long for the threads of short scans. */
  private static final class PreemptedException extends RuntimeException {
    PreemptedException() {
      super(null, null, false, false);
    }
  }

  private final Environment environment;
  private final FairExecutor shortScans;
  private final FairExecutor longScans;
  private final FairExecutor longSellerScans;
  private final Set<String> heavyOwners;

  ScanPool(Environment environment) {
    this.environment = environment;
    int threadCount = Math.max(2, environment.processorCount());
    longScans =
        createLongScanExecutor(environment, "long-scan", LONG_THREADS_PER_PROCESSOR * threadCount);
    longSellerScans = createLongScanExecutor(environment, "seller-scan", threadCount);
    shortScans =
        new FairExecutor(
            environment,
            environment.createExecutor("scan", threadCount),
            threadCount,
            () ->
                environment.getScanCoreCount()
                    / (longScans.isIdle() && longSellerScans.isIdle() ? 1 : 2));
    heavyOwners =
        Collections.newSetFromMap(
            Caffeine.newBuilder()
                .executor(Runnable::run)
                .ticker(() -> TimeUnit.MILLISECONDS.toNanos(environment.monotonicMillis()))
                .expireAfterWrite(HEAVY_OWNER_LIFETIME)
                .<String, Boolean>build()
                .asMap());
  }

  private static FairExecutor createLongScanExecutor(
      Environment environment, String name, int threadCount) {
    return new FairExecutor(
        environment,
        environment.createScanExecutor(name, threadCount),
        threadCount,
        () -> Math.ceil(LONG_THREADS_PER_PROCESSOR * environment.getScanCoreCount()));
  }

  /** Judges by the texts, for a read whose shards may be on other nodes. */
  static boolean isScan(List<Query> queries) {
    return queries.size() > MAX_INLINE_QUERY_COUNT || queries.stream().anyMatch(Query::isScan);
  }

  /**
   * Runs {@code work}, in the calling thread unless it is a scan. A scan may be started twice, so
   * it has no side effects. What it reserves stays reserved until {@code context} ends.
   */
  public <T> CompletableFuture<T> run(
      boolean isScan, RequestContext context, Function<WorkLimits, T> work) {
    return run(isScan, MAX_LONG_QUEUE_MILLIS, context, work);
  }

  private <T> CompletableFuture<T> run(
      boolean isScan,
      long maxLongQueueMillis,
      RequestContext context,
      Function<WorkLimits, T> work) {
    if (!isScan) {
      return CompletableFuture.supplyAsync(() -> work.apply(context), Runnable::run);
    }
    long deadlineMillis = environment.monotonicMillis() + MAX_SHORT_QUEUE_MILLIS;
    return shortScans
        .submit(context, () -> runShortScan(context, work, deadlineMillis))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof PreemptedException
                    ? restartScan(maxLongQueueMillis, context, work)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Like {@link #run}. The shards of an export are short scans each, but a long one together. */
  <T> CompletableFuture<T> runPart(
      List<Query> queries, boolean isScan, RequestContext context, Function<WorkLimits, T> work) {
    return isScan && queries.size() == 1 && queries.getFirst().isRestrictedToShard()
        ? runLongScan(context, work)
        : run(
            isScan,
            !queries.isEmpty() && queries.getFirst().options().csv()
                ? MAX_EXPORT_QUEUE_MILLIS
                : MAX_LONG_QUEUE_MILLIS,
            context,
            work);
  }

  /** Runs {@code work} once, on a background thread. */
  public <T> CompletableFuture<T> runLongScan(
      RequestContext context, Function<WorkLimits, T> work) {
    return (context.getPool() == MemoryPool.SELLER_QUERIES ? longSellerScans : longScans)
        .submit(
            context,
            () -> {
              context.checkActive();
              long startCpuMillis = environment.threadCpuMillis();
              try {
                return work.apply(context);
              } finally {
                if (environment.threadCpuMillis() - startCpuMillis >= MIN_HEAVY_CPU_MILLIS) {
                  heavyOwners.add(context.getOwner());
                }
              }
            });
  }

  private <T> CompletableFuture<T> restartScan(
      long maxQueueMillis, RequestContext context, Function<WorkLimits, T> work) {
    long deadlineMillis = environment.monotonicMillis() + maxQueueMillis;
    return runLongScan(
        context,
        limits -> {
          checkStartDeadline(deadlineMillis);
          return work.apply(limits);
        });
  }

  private void checkStartDeadline(long deadlineMillis) {
    if (environment.monotonicMillis() > deadlineMillis) {
      throw FairExecutor.refuseOverload();
    }
  }

  private <T> T runShortScan(
      RequestContext context, Function<WorkLimits, T> work, long startDeadlineMillis) {
    checkStartDeadline(startDeadlineMillis);
    RequestContext attempt = context.createChild();
    long maxCpuMillis =
        heavyOwners.contains(context.getOwner())
            ? MAX_HEAVY_OWNER_SHORT_CPU_MILLIS
            : MAX_SHORT_CPU_MILLIS;
    long startCpuMillis = environment.threadCpuMillis();
    preemptAt(attempt, startCpuMillis + maxCpuMillis);
    try {
      T result = work.apply(attempt);
      attempt.clearTimeout();
      return result;
    } catch (RuntimeException e) {
      attempt.close();
      throw e;
    } finally {
      long cpuMillis = environment.threadCpuMillis() - startCpuMillis;
      if (cpuMillis > FairExecutor.UNLIMITED_CPU_MILLIS) {
        environment.chargeScanCpuTime(cpuMillis);
      }
    }
  }

  /** Reads the processor time, which takes a system call, only when it may have run out. */
  private void preemptAt(RequestContext attempt, long cpuDeadlineMillis) {
    long remainingMillis = cpuDeadlineMillis - environment.threadCpuMillis();
    if (remainingMillis <= 0) {
      throw new PreemptedException();
    }
    attempt.setTimeout(remainingMillis, () -> preemptAt(attempt, cpuDeadlineMillis));
  }
}
