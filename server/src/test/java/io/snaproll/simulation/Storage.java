package io.snaproll.simulation;

import io.snaproll.store.ObjectStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The lake's objects. A change is visible at once and durable only after {@link #sync}; a delete is
 * never synced, as in a directory. As an ObjectStore it has no latency and no faults, which is how
 * the checks read it; nodes go through a {@link SimulatedStore}.
 */
final class Storage implements ObjectStore {
  /** Observes the changes that the invariants are about. */
  interface Listener {
    void onDurable(String key, byte[] content);

    void onDeleted(String key);

    /** The node has just read its state, and lists the checkpoints to find the expired ones. */
    default void onCollectionStarted(String nodeId) {}

    /** The object may be deleted at any later time. */
    default void onDeleteRequested(String nodeId, String key) {}
  }

  private final Scheduler scheduler;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();

  /** For each key with an unsynced change, its durable content; null if it has none. */
  private final Map<String, byte[]> durableContentsByKey = new TreeMap<>();

  private final Map<String, Long> writeMicrosByKey = new HashMap<>();
  private final List<Listener> listeners = new ArrayList<>();
  private int powerLossCount;

  Storage(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void addListener(Listener listener) {
    listeners.add(listener);
  }

  void notifyListeners(Consumer<Listener> notification) {
    listeners.forEach(notification);
  }

  /** Makes {@code content} visible, or deletes the object if it is null. */
  void writeUnsynced(String key, byte[] content) {
    byte[] previous = content == null ? objects.remove(key) : objects.put(key, content);
    writeMicrosByKey.put(key, scheduler.getNowMicros());
    if (!durableContentsByKey.containsKey(key)) {
      durableContentsByKey.put(key, previous);
    }
    if (content == null && previous != null) {
      listeners.forEach(listener -> listener.onDeleted(key));
    }
  }

  void sync(String key) {
    if (durableContentsByKey.containsKey(key)) {
      durableContentsByKey.remove(key);
      if (objects.containsKey(key)) {
        listeners.forEach(listener -> listener.onDurable(key, objects.get(key)));
      }
    }
  }

  boolean isDurable(String key) {
    return objects.containsKey(key)
        && (!durableContentsByKey.containsKey(key) || durableContentsByKey.get(key) != null);
  }

  /** Reverts each unsynced change with probability {@code lossRate}, and syncs the others. */
  void losePower(double lossRate) {
    powerLossCount++;
    for (String key : List.copyOf(durableContentsByKey.keySet())) {
      if (!scheduler.drawChance(lossRate)) {
        sync(key);
        continue;
      }
      byte[] durable = durableContentsByKey.remove(key);
      if (durable != null) {
        objects.put(key, durable);
        writeMicrosByKey.put(key, scheduler.getNowMicros());
      } else if (objects.remove(key) != null) {
        scheduler.count(Coverage.UNSYNCED_WRITE_LOST);
        scheduler.trace("the power loss removes %s", key);
      }
    }
  }

  /** Returns when the existing object {@code key} was written, or restored by a power loss. */
  long getWriteMicros(String key) {
    return writeMicrosByKey.get(key);
  }

  int getPowerLossCount() {
    return powerLossCount;
  }

  @Override
  public void put(String key, byte[] content) {
    writeUnsynced(key, content);
    sync(key);
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) {
    boolean isAbsent = !objects.containsKey(key);
    if (isAbsent) {
      put(key, content);
    }
    return isAbsent;
  }

  @Override
  public byte[] get(String key) {
    byte[] content = objects.get(key);
    return content == null ? null : content.clone();
  }

  @Override
  public byte[] getDurable(String key) {
    if (objects.containsKey(key)) {
      sync(key);
    }
    return get(key);
  }

  @Override
  public List<String> list(String prefix) {
    return new ArrayList<>(objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
  }

  @Override
  public void delete(String key) {
    writeUnsynced(key, null);
  }

  @Override
  public void discardIncompleteWrites() {}

  @Override
  public String locate(String key) {
    return key;
  }

  @Override
  public void putFile(String key, Path source) {
    throw new UnsupportedOperationException("a check has no file " + source);
  }

  @Override
  public boolean getFile(String key, Path target) {
    throw new UnsupportedOperationException("a check has no file " + target);
  }
}
