package io.snaproll.merge;

import static io.snaproll.merge.OrderStream.BUCKET_COUNT;
import static io.snaproll.merge.OrderStream.ROWS_PER_SNAPSHOT;

import io.snaproll.lake.Lake;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.store.DirectoryStore;
import io.snaproll.store.InterceptedStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Counts the bytes that a restore downloads before its first merge, and the requests for an event
 * as the download proceeds. The arguments are the data directory of a {@link MergeBenchmark} with
 * random keys, and an empty directory.
 */
final class LazyRestoreBenchmark {
  private static final int SNAPSHOTS_PER_REPORT = 100;

  private final LongAdder requestCount = new LongAdder();
  private final List<KeyIndex> indexes = new ArrayList<>();
  private final List<BucketMerger> mergers = new ArrayList<>();
  private final Lake lake;
  private long snapshotId;

  private LazyRestoreBenchmark(Path lakeDirectory) throws IOException {
    lake =
        OrderStream.createLake(
            new InterceptedStore(
                DirectoryStore.create(lakeDirectory), (_, _) -> requestCount.increment()));
  }

  public static void main(String[] arguments) throws IOException {
    LazyRestoreBenchmark benchmark =
        new LazyRestoreBenchmark(Files.createDirectories(Path.of(arguments[1], "lake")));
    long sizeBytes = benchmark.uploadIndexes(Path.of(arguments[0]));
    benchmark.measureRestore(Path.of(arguments[1], "data"), sizeBytes);
  }

  /** Returns their size. */
  private long uploadIndexes(Path dataDirectory) throws IOException {
    try (FileKeyIndexFactory factory = new FileKeyIndexFactory(dataDirectory, lake);
        Stream<Path> paths = Files.walk(dataDirectory)) {
      for (int bucketId = 0; bucketId < BUCKET_COUNT; bucketId++) {
        factory.open(bucketId).checkpoint();
      }
      return paths.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private void measureRestore(Path dataDirectory, long sizeBytes) throws IOException {
    try (FileKeyIndexFactory factory = new FileKeyIndexFactory(dataDirectory, lake)) {
      requestCount.reset();
      for (int bucketId = 0; bucketId < BUCKET_COUNT; bucketId++) {
        indexes.add(factory.open(bucketId));
        indexes.getLast().restore(Long.MAX_VALUE, Long.MAX_VALUE);
        mergers.add(MergeModel.createMerger(lake, bucketId, indexes.getLast(), new LongAdder()));
      }
      snapshotId = indexes.getFirst().getSnapshotId();
      System.out.printf(
          "before the first merge: %,d of %,d bytes, in %,d requests%n",
          sizeBytes - sumMissingBytes(), sizeBytes, requestCount.sum());
      for (long missingBytes = sizeBytes; missingBytes > 0; ) {
        missingBytes = sumMissingBytes();
        System.out.printf(
            "%,d bytes missing: %.3f requests for an event%n",
            missingBytes, measureRequestsPerEvent());
        for (KeyIndex index : indexes) {
          index.downloadNextBlocks();
        }
      }
    }
  }

  private double measureRequestsPerEvent() throws IOException {
    OrderStream orders = new OrderStream(lake.schema().tables().getFirst(), "random");
    requestCount.reset();
    for (int i = 0; i < SNAPSHOTS_PER_REPORT; i++) {
      snapshotId++;
      SnapshotEvents events =
          SnapshotEvents.partition(
              snapshotId, List.of(orders.createRows(snapshotId, false)), lake.getBucketLayout());
      for (BucketMerger merger : mergers) {
        OrderStream.mergeAll(merger, List.of(events));
      }
    }
    return requestCount.doubleValue() / (SNAPSHOTS_PER_REPORT * ROWS_PER_SNAPSHOT);
  }

  private long sumMissingBytes() {
    return indexes.stream().mapToLong(KeyIndex::getMissingBytes).sum();
  }
}
