package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Snapshot;
import io.snaproll.merge.index.FileKeyIndexFactory;
import io.snaproll.merge.index.IndexScan;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.RankRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads of a real index whose values are spread over runs and overlays, and often large. */
final class BucketEntriesTest {
  private static final int KEY_COUNT = 1_500;

  private final Map<String, byte[]> expectedValues = new HashMap<>();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(ints = {170, 1_300, Integer.MAX_VALUE})
  void scanReturnsCurrentEntriesInAnOrderThatNoFlushChanges(int flushInterval) throws IOException {
    try (FileKeyIndexFactory factory = createFactory()) {
      RankRange range = IndexScans.selectParts(1, 4, 5);
      BucketEntries entries = writeEntries(factory, flushInterval);

      Map<String, byte[]> values =
          IndexScans.readValues(entries.openScan(range, IndexScan.ALL_KEY_TAGS));

      values.forEach((key, value) -> assertThat(value).isEqualTo(expectedValues.get(key)));
      assertThat(List.copyOf(values.keySet()))
          .isEqualTo(
              expectedValues.keySet().stream()
                  .filter(key -> range.containsHash(encodeKey(key).getHash(0)))
                  .sorted(
                      Comparator.comparingLong(key -> RankRange.getRank(encodeKey(key).getHash(0))))
                  .toList());
    }
  }

  @Test
  void aBatchHoldsNoLargeValueAndEachIsStillReturned() throws IOException {
    try (FileKeyIndexFactory factory = createFactory()) {
      BucketEntries entries = writeEntries(factory, 1_300);
      List<String> keys = IntStream.range(0, KEY_COUNT).mapToObj(i -> "k" + i).toList();
      KeyBatch batch =
          KeyBatch.concatenate(keys.stream().map(BucketEntriesTest::encodeKey).toList());

      assertThat(Arrays.asList(entries.getAll(batch, 0, KEY_COUNT)))
          .allMatch(value -> value == null || value.length <= KeyIndex.MAX_BATCHED_VALUE_BYTES);
      StoredValues values = new StoredValues(entries, batch);
      for (String key : keys) {
        values.moveToNextKey();
        assertThat(values.getValue()).isEqualTo(expectedValues.get(key));
      }
    }
  }

  /** Four in ten changes of a large tree pass a page of over 1 KiB. */
  @Test
  void aSmallBatchHoldsValuesOfSeveralKilobytes() throws IOException {
    try (FileKeyIndexFactory factory = createFactory()) {
      BucketEntries entries = writeEntries(factory, 1_300);
      List<String> keys = expectedValues.keySet().stream().sorted().limit(128).toList();
      KeyBatch batch =
          KeyBatch.concatenate(keys.stream().map(BucketEntriesTest::encodeKey).toList());

      byte[][] values = entries.getAll(batch, 0, keys.size());

      for (int i = 0; i < values.length; i++) {
        byte[] expected = expectedValues.get(keys.get(i));
        assertThat(values[i]).isEqualTo(expected.length > 4096 ? KeyIndex.OMITTED_VALUE : expected);
      }
    }
  }

  private FileKeyIndexFactory createFactory() throws IOException {
    return new FileKeyIndexFactory(directory, MergeModel.createLake(new HeapStore()));
  }

  private BucketEntries writeEntries(FileKeyIndexFactory factory, int flushInterval)
      throws IOException {
    Random random = new Random(1);
    BucketEntries entries = new BucketEntries(factory.open(0));
    for (int snapshotId = 1; snapshotId <= 2 * KEY_COUNT; snapshotId++) {
      String key = "k" + random.nextInt(KEY_COUNT);
      byte[] value = new byte[1 + random.nextInt(1 << random.nextInt(18))];
      random.nextBytes(value);
      ByteWriter writer = new ByteWriter();
      writer.writeRaw(value, 0, value.length);
      entries.getOverlay().put(encodeKey(key), 0, writer);
      expectedValues.put(key, value);
      if (snapshotId % flushInterval == 0) {
        entries.sealOverlay(new Snapshot(snapshotId, 0, 0, 0, List.of()), 0);
        entries.writeSealedOverlay(snapshotId);
      }
    }
    return entries;
  }

  private static KeyBatch encodeKey(String key) {
    return KeyBatch.of(key.getBytes(UTF_8));
  }
}
