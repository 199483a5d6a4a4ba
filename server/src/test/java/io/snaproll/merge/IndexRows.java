package io.snaproll.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ByteWriter;
import io.snaproll.merge.index.KeyBatch;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.merge.index.Overlay;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes rows of text to a key index, and checks them. */
final class IndexRows {
  private static final int ROWS_PER_SNAPSHOT = 500;

  private IndexRows() {}

  /** Each snapshot overwrites half of the keys of the one before. */
  static Map<String, String> createRows(long baseSnapshotId, long lastSnapshotId) {
    Map<String, String> rows = new LinkedHashMap<>();
    for (long snapshotId = baseSnapshotId + 1; snapshotId <= lastSnapshotId; snapshotId++) {
      for (int i = 0; i < ROWS_PER_SNAPSHOT; i++) {
        rows.put("k" + (snapshotId * ROWS_PER_SNAPSHOT / 2 + i), "v" + snapshotId);
      }
    }
    return rows;
  }

  static Overlay createOverlay(Map<String, String> rows) {
    Overlay overlay = new Overlay();
    rows.forEach(
        (key, value) -> {
          ByteWriter writer = new ByteWriter();
          writer.writeRaw(value.getBytes(UTF_8), 0, value.length());
          overlay.put(KeyBatch.of(key.getBytes(UTF_8)), 0, writer);
        });
    return overlay;
  }

  static void write(KeyIndex index, int snapshotId) throws IOException {
    index.write(snapshotId, createOverlay(createRows(index.getSnapshotId(), snapshotId)));
  }

  /** Checks that the index has the writes up to {@code snapshotId}, and not the next one. */
  static void assertContent(KeyIndex index, int snapshotId) throws IOException {
    assertThat(index.getSnapshotId()).isEqualTo(snapshotId);
    assertValues(
        index, List.copyOf(createRows(0, snapshotId + 1).keySet()), createRows(0, snapshotId));
  }

  @SuppressWarnings("ReferenceEquality")
  static void assertValues(KeyIndex index, List<String> keys, Map<String, String> expected)
      throws IOException {
    KeyBatch batch = new KeyBatch(0, 0);
    for (String key : keys) {
      byte[] bytes = key.getBytes(UTF_8);
      batch.add(bytes, bytes.length, KeyBatch.computeHash(bytes, 0, bytes.length));
    }
    byte[] @Nullable [] values = new byte[keys.size()][];
    index.getAll(batch, 0, values);
    for (int i = 0; i < values.length; i++) {
      if (values[i] == KeyIndex.OMITTED_VALUE) {
        values[i] = index.get(KeyBatch.of(keys.get(i).getBytes(UTF_8)));
      }
    }
    assertThat(
            Arrays.stream(values)
                .map(value -> value == null ? null : new String(value, UTF_8))
                .toList())
        .isEqualTo(keys.stream().map(expected::get).toList());
  }
}
