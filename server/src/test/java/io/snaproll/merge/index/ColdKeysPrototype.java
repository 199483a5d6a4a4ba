package io.snaproll.merge.index;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import io.snaproll.common.ByteWriter;
import io.snaproll.merge.index.Run.Extent;
import io.snaproll.merge.index.RunLayout.Identity;
import io.snaproll.merge.index.RunLayout.Range;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A prototype of lookups in runs whose blocks are only in the lake; see journal/cold-keys.md. It
 * stores real runs, downloads only their directories, and looks up an open-loop stream of events,
 * 12% of which have a stored key. Runs are immutable, so the lookups of different steps overlap.
 *
 * <p>The arguments are the lake's URI, an empty local directory, the number of runs, the millions
 * of keys in each, and one or more rates in events a second.
 */
final class ColdKeysPrototype {
  private static final int STEPS_PER_SECOND = 50;
  private static final int STEP_COUNT = 10 * STEPS_PER_SECOND;
  private static final int KEY_BYTES = 18;
  private static final int VALUE_BYTES = 16;
  private static final int PART_BYTES = 8 << 20;

  private final ObjectStore store;
  private final ExecutorService executor;
  private final int keysPerRun;

  /** Newest first. Only the footers are read from their local files. */
  private final List<Run> runs = new ArrayList<>();

  private final LongAdder requestCount = new LongAdder();
  private final LongAdder requestBytes = new LongAdder();

  private ColdKeysPrototype(ObjectStore store, ExecutorService executor, int keysPerRun) {
    this.store = store;
    this.executor = executor;
    this.keysPerRun = keysPerRun;
  }

  public static void main(String[] arguments) throws IOException {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      ColdKeysPrototype prototype =
          new ColdKeysPrototype(
              ObjectStores.create(arguments[0]),
              executor,
              Integer.parseInt(arguments[3]) * 1_000_000);
      Path directory = Files.createDirectories(Path.of(arguments[1]));
      for (int i = 0; i < Integer.parseInt(arguments[2]); i++) {
        prototype.storeRun(directory, i);
      }
      for (int i = 0; i < 3; i++) {
        prototype.measureRestore(Files.createTempDirectory(directory, "restore"));
      }
      for (int i = 4; i < arguments.length; i++) {
        prototype.measureLookups(Integer.parseInt(arguments[i]));
      }
    }
  }

  private void storeRun(Path directory, int runIndex) throws IOException {
    Overlay overlay = new Overlay();
    for (long i = 0; i < keysPerRun; i++) {
      long keyId = (long) runIndex * keysPerRun + i;
      ByteWriter value = new ByteWriter(VALUE_BYTES);
      value.writeRaw(createBytes(~keyId, VALUE_BYTES), 0, VALUE_BYTES);
      overlay.put(KeyBatch.of(createBytes(keyId, KEY_BYTES)), 0, value);
    }
    Identity identity = new Identity("prototype", 0, new Range(runIndex, runIndex + 1L));
    Path file = directory.resolve(identity.range().formatFileName());
    try (RunWriter writer =
        new RunWriter(file, identity, overlay.getEntryCount(), overlay.getEntryBytes())) {
      for (EntryCursor cursor = overlay.openCursor(); cursor.advance(); ) {
        writer.append(cursor);
      }
      writer.finish();
    }
    runs.addFirst(Run.open(file, identity));
    store.putFile(getKey(runs.getFirst()), file);
  }

  private void measureRestore(Path directory) throws IOException {
    long startNanos = System.nanoTime();
    runAll(runs.stream().<Task>map(run -> () -> downloadRun(run, directory)).toList()).join();
    long middleNanos = System.nanoTime();
    runAll(runs.stream().<Task>map(run -> () -> downloadDirectory(run)).toList()).join();
    System.out.printf(
        "restore: whole runs %,d bytes in %,d ms; directories %,d bytes in %,d ms%n",
        runs.stream().mapToLong(Run::sizeBytes).sum(),
        (middleNanos - startNanos) / 1_000_000,
        runs.stream().mapToLong(Run::getDirectoryBytes).sum(),
        (System.nanoTime() - middleNanos) / 1_000_000);
    for (Path file : MoreFiles.listFiles(directory)) {
      Files.delete(file);
    }
  }

  private void downloadRun(Run run, Path directory) throws IOException {
    Path file = directory.resolve(run.range().formatFileName());
    checkState(store.getFile(getKey(run), file));
    try (Run copy = Run.open(file, run.footer().identity())) {
      new RunScan(copy, () -> false).verify();
    }
  }

  private void downloadDirectory(Run run) throws IOException {
    MemorySegment slots = Arena.ofAuto().allocate(run.getDirectoryBytes(), Slots.SLOT_BYTES);
    for (long offset = 0; offset < slots.byteSize(); offset += PART_BYTES) {
      int length = (int) Math.min(PART_BYTES, slots.byteSize() - offset);
      byte[] part = requireNonNull(store.getRange(getKey(run), offset, length));
      slots.asSlice(offset).copyFrom(MemorySegment.ofArray(part));
    }
    run.checkSlots(slots, 0, run.footer().blockCount() + 1);
    run.setDirectory(slots);
  }

  private void measureLookups(int eventRate) {
    requestCount.reset();
    requestBytes.reset();
    SplittableRandom random = new SplittableRandom();
    long keyCount = (long) runs.size() * keysPerRun;
    long[] latencyNanos = new long[STEP_COUNT];
    List<CompletableFuture<Void>> steps = new ArrayList<>();
    long startCpuNanos = readCpuNanos();
    long startNanos = System.nanoTime();
    for (int i = 0; i < STEP_COUNT; i++) {
      int stepIndex = i;
      long dueNanos = startNanos + i * 1_000_000_000L / STEPS_PER_SECOND;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      List<Task> lookups = new ArrayList<>();
      for (int j = 0; j < eventRate / STEPS_PER_SECOND; j++) {
        boolean amends = random.nextInt(100) < 12;
        long keyId = amends ? random.nextLong(keyCount) : random.nextLong(keyCount, Long.MAX_VALUE);
        KeyBatch key = KeyBatch.of(createBytes(keyId, KEY_BYTES));
        byte[] expected = amends ? createBytes(~keyId, VALUE_BYTES) : null;
        if (runs.stream().anyMatch(run -> run.locate(key.getHash(0)) != null)) {
          lookups.add(() -> checkState(Arrays.equals(find(key), expected), "key %s", keyId));
        } else {
          checkState(!amends, "no filter has key %s", keyId);
        }
      }
      steps.add(
          runAll(lookups).thenRun(() -> latencyNanos[stepIndex] = System.nanoTime() - dueNanos));
    }
    steps.forEach(CompletableFuture::join);
    Arrays.sort(latencyNanos);
    System.out.printf(
        "%,d events/s: %.3f GETs an event, %,d bytes and %,d us of CPU a GET;"
            + " step p50 %,d ms, p99 %,d ms%n",
        eventRate,
        requestCount.doubleValue() * STEPS_PER_SECOND / STEP_COUNT / eventRate,
        requestBytes.sum() / requestCount.sum(),
        (readCpuNanos() - startCpuNanos) / 1_000 / requestCount.sum(),
        latencyNanos[STEP_COUNT / 2] / 1_000_000,
        latencyNanos[STEP_COUNT * 99 / 100] / 1_000_000);
  }

  private byte @Nullable [] find(KeyBatch key) throws IOException {
    for (Run run : runs) {
      Extent extent = run.locate(key.getHash(0));
      if (extent == null) {
        continue;
      }
      requestCount.increment();
      requestBytes.add(extent.length());
      byte[] block =
          requireNonNull(store.getRange(getKey(run), extent.fileOffset(), extent.length()));
      int entriesEnd = run.checkBlock(extent.blockIndex(), block, 0, block.length);
      for (EntryView entry = new EntryView(); entry.end < entriesEnd; ) {
        entry.moveTo(block, entry.end);
        if (key.matches(0, entry)) {
          return entry.copyValue();
        }
      }
    }
    return null;
  }

  private interface Task {
    void run() throws IOException;
  }

  private CompletableFuture<Void> runAll(List<Task> tasks) {
    return CompletableFuture.allOf(
        tasks.stream()
            .map(
                task ->
                    CompletableFuture.runAsync(
                        () -> {
                          try {
                            task.run();
                          } catch (IOException e) {
                            throw new UncheckedIOException(e);
                          }
                        },
                        executor))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static byte[] createBytes(long id, int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(id).nextBytes(bytes);
    return ByteBuffer.wrap(bytes).putLong(id).array();
  }

  private static String getKey(Run run) {
    return "index/0/files/" + run.range().formatFileName();
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
