package io.snaproll.tool.backup;

import static io.snaproll.store.StoredChecksums.computeChecksum;

import io.snaproll.common.CorruptDataException;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.PackIndex;
import io.snaproll.lake.datafile.DataKeys;
import io.snaproll.store.ConcurrentRequests;
import io.snaproll.store.ObjectStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Streams objects to another store, in parallel and in bounded memory. One thread uses it. */
final class ObjectCopier {
  private static final int PART_BYTES = 8 << 20;
  private static final int MAX_RUNNING_COUNT = 16;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  /** An object, with the checksum of {@code eventFile} unless that is null. */
  record Item(String key, @Nullable EventFile eventFile) {}

  private final ObjectStore source;
  private final ObjectStore target;
  private final PrintWriter log;
  private final Set<String> checkedKeys = ConcurrentHashMap.newKeySet();
  private final LongAdder copiedCount = new LongAdder();
  private final LongAdder copiedBytes = new LongAdder();
  private long lastProgressNanos = System.nanoTime();

  ObjectCopier(ObjectStore source, ObjectStore target, PrintWriter log) {
    this.source = source;
    this.target = target;
    this.log = log;
  }

  /**
   * Copies the items that the target lacks or has with other content, in order, and returns the
   * keys that cannot be copied because the source lacks them.
   */
  Set<String> copyItems(List<Item> items) throws IOException {
    Set<String> storedKeys = new HashSet<>(LakeObjects.listStoredKeys(target));
    checkedKeys.retainAll(storedKeys);
    List<Item> pending =
        items.stream()
            .filter(item -> !checkedKeys.contains(item.key) || LakeObjects.isReplaceable(item.key))
            .toList();
    Set<String> missingKeys = ConcurrentHashMap.newKeySet();
    log.printf("copying or checking %,d of %,d objects%n", pending.size(), items.size());
    try (var requests = new ConcurrentRequests<Boolean>(MAX_RUNNING_COUNT)) {
      for (int index = 0; index < pending.size(); index++) {
        Item item = pending.get(index);
        requests.submit(
            () -> tryCopy(item, storedKeys.contains(item.key)) || missingKeys.add(item.key));
        if (System.nanoTime() - lastProgressNanos > PROGRESS_INTERVAL.toNanos()) {
          lastProgressNanos = System.nanoTime();
          log.printf("%d%%: %s%n", 100L * index / pending.size(), describeProgress());
        }
      }
      requests.awaitResults();
    }
    return missingKeys;
  }

  String describeProgress() {
    return "copied %,d objects, %,.1f MB".formatted(copiedCount.sum(), copiedBytes.sum() / 1e6);
  }

  private boolean tryCopy(Item item, boolean isStored) throws IOException {
    if (isStored && isIntact(item)) {
      checkedKeys.add(item.key);
      return true;
    }
    try {
      if (isPackIndex(item)) {
        checkPackIndex(source, item.key);
      }
      PartReader reader = new PartReader(item);
      if (!reader.isAtLastPart()) {
        target.putParts(item.key, reader);
      } else {
        target.put(item.key, reader.part);
      }
      checkWritten(item.key, (int) reader.checksum.getValue());
      checkedKeys.add(item.key);
      copiedCount.increment();
      copiedBytes.add(reader.offset);
      return true;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  private void checkWritten(String key, int expectedChecksum) throws IOException {
    Integer checksum = computeChecksum(target, key);
    // A concurrent backup may replace such an object with another version of it.
    if (checksum == null || (checksum != expectedChecksum && !LakeObjects.isReplaceable(key))) {
      throw new IOException(target.locate(key) + " is missing or differs after it was written");
    }
  }

  /** A derived object has no checksum in the log, so it is compared with the source's. */
  private boolean isIntact(Item item) throws IOException {
    if (isPackIndex(item)) {
      try {
        checkPackIndex(target, item.key);
        return true;
      } catch (CorruptDataException | FileNotFoundException _) {
        return false;
      }
    }
    Integer stored = computeChecksum(target, item.key);
    if (stored == null) {
      return false;
    }
    return item.eventFile == null
        ? stored.equals(computeChecksum(source, item.key))
        : stored == item.eventFile.checksum();
  }

  private static boolean isPackIndex(Item item) {
    return item.eventFile == null && item.key.startsWith(DataKeys.PREFIX);
  }

  private static void checkPackIndex(ObjectStore store, String key) throws IOException {
    byte[] object = store.get(key);
    if (object == null) {
      throw new FileNotFoundException(key);
    }
    var _ = PackIndex.FORMAT.unwrap(store.locate(key), object);
  }

  /** Reads one part ahead, so that a wrong checksum aborts the write. */
  private final class PartReader implements ObjectStore.PartSource {
    private final Item item;
    private final CRC32C checksum = new CRC32C();
    private byte[] part;
    private long offset;
    private boolean finished;

    PartReader(Item item) throws IOException {
      this.item = item;
      part = fetchPart();
    }

    boolean isAtLastPart() {
      return part.length < PART_BYTES;
    }

    @Override
    public byte @Nullable [] readNextPart() throws IOException {
      if (finished) {
        return null;
      }
      byte[] current = part;
      finished = isAtLastPart();
      if (!finished) {
        part = fetchPart();
      }
      return current;
    }

    private byte[] fetchPart() throws IOException {
      byte[] fetched = source.getRange(item.key, offset, PART_BYTES);
      if (fetched == null) {
        throw new FileNotFoundException(item.key);
      }
      offset += fetched.length;
      checksum.update(fetched);
      if (fetched.length < PART_BYTES
          && item.eventFile != null
          && item.eventFile.checksum() != (int) checksum.getValue()) {
        throw new CorruptDataException(source.locate(item.key) + " failed its checksum");
      }
      return fetched;
    }
  }
}
