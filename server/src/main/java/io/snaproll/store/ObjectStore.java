package io.snaproll.store;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Immutable objects under slash-separated keys. Every method blocks and is thread-safe.
 *
 * <p>An object appears whole or not at all, and is durable when its write returns. After an
 * IOException the outcome of a write or a delete is unknown: it may have happened, or happen later.
 */
public interface ObjectStore {
  /**
   * A key with this prefix only ever has one content, and cleanup finds it again if it reappears.
   * So a store may repeat its write later, as it may a {@link #putIfAbsent}.
   */
  String WRITE_ONCE_PREFIX = "data/";

  /** The content of an object that need not fit in memory. */
  interface PartSource {
    /** Returns the next part, or null after the last one. */
    byte @Nullable [] readNextPart() throws IOException;
  }

  /** When an object was written, and the present, both by the store's own clock. */
  record Times(long modifiedMillis, long currentMillis) {}

  /** Creates or replaces an object. */
  void put(String key, byte[] content) throws IOException;

  /**
   * Like {@link #put(String, byte[])}, and runs {@code onRouted} at least once. Its last run is
   * after the write's destination was decided, and may be before the write has ended.
   */
  default void put(String key, byte[] content, Runnable onRouted) throws IOException {
    put(key, content);
    onRouted.run();
  }

  /** Creates or replaces an object with the content of a local file of any size. */
  void putFile(String key, Path source) throws IOException;

  /** Creates or replaces an object with the concatenation of the parts of {@code source}. */
  default void putParts(String key, PartSource source) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (byte[] part = source.readNextPart(); part != null; part = source.readNextPart()) {
      content.writeBytes(part);
    }
    put(key, content.toByteArray());
  }

  /** Creates an object unless {@code key} exists, and returns whether this call created it. */
  boolean putIfAbsent(String key, byte[] content) throws IOException;

  /** Returns the content of an object, or null if {@code key} does not exist. */
  byte @Nullable [] get(String key) throws IOException;

  /** Like {@link #get}, for {@code length} bytes at {@code offset}; fewer if the object ends. */
  default byte @Nullable [] getRange(String key, long offset, int length) throws IOException {
    byte[] content = get(key);
    return content == null
        ? null
        : Arrays.copyOfRange(
            content,
            (int) Math.min(offset, content.length),
            (int) Math.min(offset + length, content.length));
  }

  /**
   * Like {@link #get}, for an object whose writer may not have returned yet: a non-null result
   * survives a power loss.
   */
  byte @Nullable [] getDurable(String key) throws IOException;

  /**
   * Like {@link #getDurable}, for the keys of the indexes 0, 1, 2 and so on. The result ends before
   * the first key that does not exist, or after {@code maxCount} objects.
   */
  default List<byte[]> getDurableSeries(IntFunction<String> keys, int maxCount) throws IOException {
    List<byte[]> objects = new ArrayList<>();
    byte[] object;
    while (objects.size() < maxCount && (object = getDurable(keys.apply(objects.size()))) != null) {
      objects.add(object);
    }
    return objects;
  }

  /** Copies an object to a new local file, and returns false if {@code key} does not exist. */
  boolean getFile(String key, Path target) throws IOException;

  /** Returns all keys below {@code prefix}, which ends with a slash, in ascending order. */
  List<String> list(String prefix) throws IOException;

  /** Like {@link #list(String)}, and only the keys that pass {@code filter} must fit in memory. */
  default List<String> list(String prefix, Predicate<String> filter) throws IOException {
    return list(prefix).stream().filter(filter).toList();
  }

  /**
   * Returns a key that starts with {@code name} as a whole path and passes {@code filter}, or null.
   * An empty {@code name} is the whole store. A symbolic link counts as a key, and is not followed.
   */
  default @Nullable String findKey(String name, Predicate<String> filter) throws IOException {
    if (!name.isEmpty() && filter.test(name) && get(name) != null) {
      return name;
    }
    return list(name.isEmpty() ? "" : name + "/").stream().filter(filter).findFirst().orElse(null);
  }

  /** Creates a marker: an empty object whose name is 16 digits. The last one is never deleted. */
  default void putMarker(String key) throws IOException {
    put(key, new byte[0]);
  }

  /** Returns the last key of a marker directly below {@code prefix}, or the empty string. */
  default String findLastMarker(String prefix) throws IOException {
    return list(prefix).reversed().stream()
        .filter(key -> key.substring(prefix.length()).matches("\\d{16}"))
        .findFirst()
        .orElse("");
  }

  /** Checks that the conditional writes, on which every guarantee rests, work on this store. */
  default void checkConditionalWrites() throws IOException {
    String key = "tmp/probe-" + UUID.randomUUID();
    boolean works = putIfAbsent(key, new byte[1]) && !putIfAbsent(key, new byte[2]);
    delete(key);
    if (!works) {
      throw new UnsupportedStoreException(locate("") + " does not support an atomic put-if-absent");
    }
  }

  /** Deletes an object if it exists. */
  void delete(String key) throws IOException;

  /** Frees the space of writes that a crash interrupted long ago. */
  void discardIncompleteWrites() throws IOException;

  /**
   * Deletes the readable remains of puts that have stalled for {@code minAge}, which then fail.
   * Only a directory has any.
   */
  default void discardStalledPuts(Duration minAge) throws IOException {}

  /**
   * Returns attributes of the store, or of its existing and unchanging object {@code key}, that
   * copying or replicating the objects does not preserve.
   */
  default String readFingerprint(String key) throws IOException {
    return "";
  }

  /** Returns the times of the existing object {@code key}, or null if the store has no clock. */
  default @Nullable Times readTimes(String key) throws IOException {
    return null;
  }

  /**
   * Returns for how long callers should collect work into one request: 0, unless the store refuses
   * requests because of their rate. It does not block.
   */
  default long getBatchIntervalMillis() {
    return 0;
  }

  /** Returns the absolute path or URI at which an external program reads {@code key}. */
  String locate(String key);
}
