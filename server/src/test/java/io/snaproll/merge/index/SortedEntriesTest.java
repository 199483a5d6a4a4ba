package io.snaproll.merge.index;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value is a digit, which orders it, and then the number of its record. */
final class SortedEntriesTest {
  private static final int SEQUENCE_COUNT = 200;

  /** Among 300,000 keys, about 10 pairs have the same rank. One key has a tenth of the records. */
  @ParameterizedTest(name = "keyCount={0}, partitionBits={1}, targetBytes={2}")
  @CsvSource({"300000, 0, 100000000", "300000, 3, 50000", "500, 1, 100", "1, 2, 1000"})
  void selectsTheLastGreatestValueOfEachKeyInIndexOrder(
      int keyCount, int partitionBits, int targetBytes, @TempDir Path directory)
      throws IOException {
    Random random = new Random(1);
    Map<String, String> expected = new HashMap<>();
    try (PartitionedEntries entries = new PartitionedEntries(directory, partitionBits)) {
      List<PartitionedEntries.Writer> writers =
          List.of(entries.new Writer(50), entries.new Writer(4_000));
      int recordNumber = 0;
      for (int sequenceNumber = 0; sequenceNumber < SEQUENCE_COUNT; sequenceNumber++) {
        PartitionedEntries.Writer writer = writers.get(random.nextInt(2));
        for (int i = 0; i < 10 + keyCount / 50; i++) {
          String key = "key" + (random.nextInt(10) == 0 ? 0 : random.nextInt(keyCount));
          String value = random.nextInt(3) + "-" + recordNumber++;
          writer.addEntry(sequenceNumber, computeHash(key), encodeText(key), encodeText(value));
          expected.merge(key, value, (old, added) -> added.charAt(0) < old.charAt(0) ? old : added);
        }
      }
      for (PartitionedEntries.Writer writer : writers) {
        writer.flush();
      }

      List<String> keys = new ArrayList<>();
      Map<String, String> actual = new HashMap<>();
      try (SortedEntries sorted =
          new SortedEntries(
              entries,
              (array, first, _, second, _) -> array[first] - array[second],
              targetBytes,
              () -> false)) {
        assertThat(sorted.estimateCount()).isGreaterThan(expected.size() * 8L / 10);
        while (sorted.advance()) {
          keys.add(new String(sorted.copyKey(), US_ASCII));
          actual.put(keys.getLast(), new String(sorted.copyValue(), US_ASCII));
        }
      }

      assertThat(actual.equals(expected)).as("each key has its winner").isTrue();
      assertThat(keys.size()).isEqualTo(expected.size());
      assertThat(keys)
          .isSortedAccordingTo(
              Comparator.comparingLong((String key) -> EntryCursor.getRank(computeHash(key)))
                  .thenComparing(Comparator.naturalOrder()));
    }
  }

  private static long computeHash(String key) {
    return KeyBatch.computeHash(key.getBytes(US_ASCII), 0, key.length());
  }

  private static ByteWriter encodeText(String text) {
    ByteWriter writer = new ByteWriter();
    writer.writeRaw(text.getBytes(US_ASCII), 0, text.length());
    return writer;
  }
}
