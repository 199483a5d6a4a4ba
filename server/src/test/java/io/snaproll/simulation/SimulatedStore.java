package io.snaproll.simulation;

import static io.snaproll.simulation.Scheduler.MILLISECOND;
import static io.snaproll.simulation.Scheduler.SECOND;

import io.snaproll.store.ObjectStore;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One process's connection to the {@link Storage}. The calling task sleeps before an operation,
 * between a write and its sync, and before the reply; each of these steps can stall or fail, and a
 * write that failed can still happen later.
 */
final class SimulatedStore implements ObjectStore {
  /** The steps of an operation, before each of which a fault can strike. */
  enum Step {
    READ,
    WRITE,
    SYNC,
    WRITE_REPLY
  }

  /** Injects the faults that are aimed at a process or a key. */
  interface Interceptor {
    void intercept(Step step, String key) throws IOException;
  }

  private final Scheduler scheduler;
  private final Scenario scenario;
  private final Storage storage;
  private final SimulatedProcess process;
  private final Interceptor interceptor;

  SimulatedStore(
      Scheduler scheduler,
      Scenario scenario,
      Storage storage,
      SimulatedProcess process,
      Interceptor interceptor) {
    this.scheduler = scheduler;
    this.scenario = scenario;
    this.storage = storage;
    this.process = process;
    this.interceptor = interceptor;
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    write("put", key, content.clone(), () -> true);
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    // A client library that repeats a request is refused because of its own first attempt.
    return write("putIfAbsent", key, content.clone(), () -> storage.get(key) == null)
        && !drawError();
  }

  @Override
  public void delete(String key) throws IOException {
    storage.notifyListeners(listener -> listener.onDeleteRequested(process.getName(), key));
    write("delete", key, null, () -> true);
    if (key.startsWith("changelog/")) {
      scheduler.count(Coverage.CHANGE_LOG_EXPIRED);
    }
  }

  @Override
  public byte[] get(String key) throws IOException {
    byte[] content = read(key, () -> storage.get(key));
    scheduler.trace("%s get %s: %s", process.getName(), key, content != null);
    if (content != null) {
      countRead(key);
    }
    return content;
  }

  @Override
  public byte[] getDurable(String key) throws IOException {
    byte[] content = read(key, () -> storage.getDurable(key));
    if (content != null) {
      countRead(key);
    }
    return content;
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    if (prefix.equals("checkpoints/") && isCalledFrom("CheckpointGarbage")) {
      storage.notifyListeners(listener -> listener.onCollectionStarted(process.getName()));
    }
    return read(prefix, () -> storage.list(prefix));
  }

  @Override
  public void discardIncompleteWrites() {
    storage.discardIncompleteWrites();
  }

  @Override
  public String locate(String key) {
    return storage.locate(key);
  }

  @Override
  public void putFile(String key, Path source) throws IOException {
    put(key, Files.readAllBytes(source));
  }

  @Override
  public boolean getFile(String key, Path target) throws IOException {
    byte[] content = get(key);
    if (content != null) {
      Files.write(target, content);
    }
    return content != null;
  }

  private <T> T read(String key, Supplier<T> operation) throws IOException {
    awaitStep(Step.READ, key);
    T result = operation.get();
    process.sleep(drawLatency());
    return result;
  }

  private boolean write(String operation, String key, byte[] content, BooleanSupplier precondition)
      throws IOException {
    scheduler.addToTraceHash(31L * key.hashCode() + Arrays.hashCode(content));
    BooleanSupplier tryApply =
        () -> {
          boolean applies = precondition.getAsBoolean();
          scheduler.trace("%s %s %s: %s", process.getName(), operation, key, applies);
          if (applies) {
            storage.writeUnsynced(key, content);
          }
          return applies;
        };
    try {
      awaitStep(Step.WRITE, key);
    } catch (IOException e) {
      if (!(e instanceof AccessDeniedException) && scheduler.drawChance(0.5)) {
        scheduler.count(Coverage.LATE_WRITE);
        scheduler.schedule(
            scheduler.drawDuration(MILLISECOND, 15 * SECOND),
            () -> {
              if (tryApply.getAsBoolean() && scheduler.drawChance(0.5)) {
                storage.sync(key);
              }
            });
      }
      throw e;
    }
    int powerLossCount = storage.getPowerLossCount();
    boolean applied = tryApply.getAsBoolean();
    if (applied && content != null) {
      awaitStep(Step.SYNC, key);
      if (storage.getPowerLossCount() != powerLossCount) {
        throw new IOException("the store lost power while it wrote " + key);
      }
      storage.sync(key);
    }
    awaitStep(Step.WRITE_REPLY, key);
    return applied;
  }

  private void awaitStep(Step step, String key) throws IOException {
    try {
      interceptor.intercept(step, key);
    } finally {
      process.sleep(drawLatency());
    }
    if (drawError()) {
      throw new IOException("timeout at step " + step + " of " + key);
    }
  }

  private boolean drawError() {
    return scheduler.drawChance(scenario.getFaultRate(scenario.storeErrorRate(), scheduler));
  }

  private long drawLatency() {
    return scheduler.drawChance(scenario.getFaultRate(scenario.storeStallRate(), scheduler))
        ? scheduler.drawDuration(50 * MILLISECOND, 10 * SECOND)
        : scheduler.random().nextLong(50, scenario.storeLatencyMicros());
  }

  private void countRead(String key) {
    if (key.startsWith("changelog/")) {
      scheduler.count(Coverage.CHANGE_LOG_READ);
    } else if (key.contains("/packed/")) {
      if (isCalledFrom("EventReader")) {
        scheduler.count(
            key.contains("/packed/0/") ? Coverage.PACK_READ : Coverage.MERGED_PACK_READ);
      }
    } else if (key.startsWith("index/") && key.contains("/files/")) {
      scheduler.count(Coverage.INDEX_RESTORE);
    } else if (key.startsWith("checkpoints/")) {
      if (isCalledFrom("ArchivedShards")) {
        scheduler.count(Coverage.ARCHIVE_LOAD);
      } else if (isCalledFrom("ShardEvictor")) {
        scheduler.count(Coverage.SHARD_EVICTION);
      } else if (isCalledFrom("SnapshotSpill")) {
        scheduler.count(Coverage.SNAPSHOT_SPILL);
      } else if (isCalledFrom("CheckpointCatalog")) {
        scheduler.count(Coverage.SHARD_RESTORE);
      }
    }
  }

  static boolean isCalledFrom(String className) {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(f -> f.getClassName().endsWith("." + className)));
  }
}
