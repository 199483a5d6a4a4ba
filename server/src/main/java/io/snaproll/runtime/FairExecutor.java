package io.snaproll.runtime;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides some threads among the owners of requests by start-time fair queuing: the next task is
 * that of the owner who has recently used them least. An owner may run, and queue, only as many
 * tasks as it leaves threads, and queue slots, to others.
 *
 * <p>A <em>load limit</em> bounds the processors that the tasks use, and may be less than one.
 * After a task that has used more than its part, its thread stays unused for a while. The limit
 * also bounds the running tasks, separately for the owners whose recent tasks were cheap and for
 * the others, so that neither kind waits for the other. Thread-safe.
 */
public final class FairExecutor {
  private static final int MAX_QUEUED_COUNT = 4_096;
  private static final int MAX_IDLE_OWNER_COUNT = 4_096;

  /**
   * A task of this processor time costs no more than a query on an event loop, and is not limited.
   */
  public static final long UNLIMITED_CPU_MILLIS = 1;

  private static final double MAX_CHEAP_CPU_MILLIS = 4;

  /** A new owner counts as cheap, whatever its first task costs. */
  private static final int EXTRA_CHEAP_TASK_COUNT = 2;

  private static final double LAST_TASK_WEIGHT = 0.25;
  private static final long MAX_PAUSE_MILLIS = 500;
  private static final ThreadLocal<Long> TAKEN_CPU_MILLIS = ThreadLocal.withInitial(() -> 0L);

  private static final class Owner {
    final String name;
    final Queue<Runnable> tasks = new ArrayDeque<>(2);
    int runningCount;
    double virtualMillis;
    double meanCpuMillis;

    Owner(String name) {
      this.name = name;
    }

    boolean isCheap() {
      return meanCpuMillis <= MAX_CHEAP_CPU_MILLIS;
    }
  }

  private final Environment environment;
  private final Executor threads;
  private final int threadCount;
  private final DoubleSupplier loadLimit;
  private final Map<String, Owner> activeOwners = new LinkedHashMap<>();
  private final SequencedMap<String, Owner> idleOwners = new LinkedHashMap<>();

  /** The time that an owner would have had by now if it had always been active. */
  private double virtualMillis;

  private int queuedCount;
  private int runningCount;
  private int runningCheapCount;
  private volatile boolean idle = true;

  /** {@code threads} can run {@code threadCount} tasks at once, and has no other user. */
  public FairExecutor(Environment environment, Executor threads, int threadCount) {
    this(environment, threads, threadCount, () -> threadCount);
  }

  /** {@code loadLimit} is positive, and is called under this executor's lock. */
  public FairExecutor(
      Environment environment, Executor threads, int threadCount, DoubleSupplier loadLimit) {
    this.loadLimit = loadLimit;
    this.environment = environment;
    this.threads = threads;
    this.threadCount = threadCount;
  }

  /** Creates an executor whose threads yield the processors to tiles and commits. */
  public static FairExecutor createInBackground(
      Environment environment, String name, int threadCount) {
    return new FairExecutor(
        environment, environment.createScanExecutor(name, threadCount), threadCount);
  }

  /** The result fails as soon as {@code context} ends, or with OVERLOADED if the queue is full. */
  public <T> CompletableFuture<T> submit(RequestContext context, Supplier<T> work) {
    Task<T> task = new Task<>(context, work);
    context.addCancelListener(task);
    if (!task.result.isDone() && !tryEnqueue(context.getOwner(), task)) {
      context.removeCancelListener(task);
      task.result.completeExceptionally(refuseOverload());
    }
    startTasks();
    return task.result;
  }

  public static RequestException refuseOverload() {
    return new RequestException(ErrorCode.OVERLOADED, "too many expensive requests are queued");
  }

  /** Returns whether no task is running or queued. */
  public boolean isIdle() {
    return idle;
  }

  private synchronized boolean tryEnqueue(String name, Runnable task) {
    Owner owner = activeOwners.get(name);
    if ((owner == null ? 0 : owner.tasks.size()) >= MAX_QUEUED_COUNT - queuedCount) {
      return false;
    }
    if (owner == null) {
      owner = Objects.requireNonNullElseGet(idleOwners.remove(name), () -> new Owner(name));
      owner.virtualMillis = Math.max(owner.virtualMillis, virtualMillis);
      activeOwners.put(name, owner);
      idle = false;
    }
    owner.tasks.add(task);
    queuedCount++;
    return true;
  }

  private synchronized void removeTask(String name, Runnable task) {
    Owner owner = activeOwners.get(name);
    if (owner != null && owner.tasks.remove(task)) {
      queuedCount--;
      deactivateIfIdle(owner);
    }
  }

  private void startTasks() {
    for (Runnable task = pollTask(); task != null; task = pollTask()) {
      threads.execute(task);
    }
  }

  private synchronized @Nullable Runnable pollTask() {
    Owner owner = runningCount < threadCount ? findNextOwner() : null;
    if (owner == null) {
      return null;
    }
    Runnable task = owner.tasks.remove();
    queuedCount--;
    runningCount++;
    owner.runningCount++;
    boolean isCheap = owner.isCheap();
    runningCheapCount += isCheap ? 1 : 0;
    return () -> {
      long startMillis = environment.monotonicMillis();
      task.run();
      long durationMillis = environment.monotonicMillis() - startMillis;
      long cpuMillis = Math.min(durationMillis, takeCpuMillis());
      long pauseMillis = computePauseMillis(durationMillis, cpuMillis);
      Runnable finish =
          () -> {
            finishTask(owner, isCheap, Math.max(1, durationMillis), cpuMillis);
            startTasks();
          };
      if (pauseMillis > 0) {
        environment.schedule(pauseMillis, threads, finish);
      } else {
        finish.run();
      }
    };
  }

  /** Returns the calling thread's processor time since the end of its previous task. */
  private long takeCpuMillis() {
    long totalMillis = environment.threadCpuMillis();
    long cpuMillis = totalMillis - TAKEN_CPU_MILLIS.get();
    TAKEN_CPU_MILLIS.set(totalMillis);
    return Math.max(0, cpuMillis);
  }

  /** A task that pauses counts as running, so all threads together work at the load limit. */
  private synchronized long computePauseMillis(long durationMillis, long cpuMillis) {
    double minDurationMillis =
        (double) (cpuMillis - UNLIMITED_CPU_MILLIS) * runningCount / loadLimit.getAsDouble();
    return Math.min(Math.round(minDurationMillis) - durationMillis, MAX_PAUSE_MILLIS);
  }

  private @Nullable Owner findNextOwner() {
    double limit = loadLimit.getAsDouble();
    boolean admitsCheap = runningCheapCount < limit + EXTRA_CHEAP_TASK_COUNT;
    boolean admitsExpensive = runningCount - runningCheapCount < limit;
    Owner next = null;
    for (Owner owner : activeOwners.values()) {
      if (!owner.tasks.isEmpty()
          && (owner.isCheap() ? admitsCheap : admitsExpensive)
          && owner.runningCount < threadCount - runningCount
          && (next == null || owner.virtualMillis < next.virtualMillis)) {
        next = owner;
      }
    }
    return next;
  }

  private synchronized void finishTask(
      Owner owner, boolean isCheap, long durationMillis, long cpuMillis) {
    runningCheapCount -= isCheap ? 1 : 0;
    runningCount--;
    owner.runningCount--;
    owner.virtualMillis += (double) durationMillis;
    owner.meanCpuMillis += LAST_TASK_WEIGHT * ((double) cpuMillis - owner.meanCpuMillis);
    virtualMillis += (double) durationMillis / activeOwners.size();
    deactivateIfIdle(owner);
  }

  private void deactivateIfIdle(Owner owner) {
    if (owner.runningCount > 0 || !owner.tasks.isEmpty()) {
      return;
    }
    activeOwners.remove(owner.name);
    idle = activeOwners.isEmpty();
    idleOwners.put(owner.name, owner);
    if (idleOwners.size() > MAX_IDLE_OWNER_COUNT) {
      idleOwners.pollFirstEntry();
    }
  }

  /** It is also the cancel listener of its context. */
  private final class Task<T> implements Runnable, Consumer<RuntimeException> {
    final CompletableFuture<T> result = new CompletableFuture<>();
    private final RequestContext context;
    private final Supplier<T> work;

    Task(RequestContext context, Supplier<T> work) {
      this.context = context;
      this.work = work;
    }

    @Override
    public void run() {
      var _ = result.completeAsync(work, Runnable::run);
      context.removeCancelListener(this);
    }

    @Override
    public void accept(RuntimeException cause) {
      removeTask(context.getOwner(), this);
      result.completeExceptionally(cause);
    }
  }
}
