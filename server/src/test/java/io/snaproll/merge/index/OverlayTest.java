package io.snaproll.merge.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class OverlayTest {
  private static final byte[] KEY_ALPHABET = {0, 1, 127, -128, -1};
  private static final Comparator<byte[]> INDEX_ORDER =
      Comparator.<byte[]>comparingLong(
              key -> EntryCursor.getRank(KeyBatch.computeHash(key, 0, key.length)))
          .thenComparing(Arrays::compareUnsigned);

  private final Random random = new Random(1);

  @Test
  void matchesSortedMap() throws IOException {
    Overlay overlay = new Overlay();
    for (int putCount : new int[] {0, 1, 2, 9, 20_000, 3, 0, 500}) {
      for (int commonLength : new int[] {0, 3, 200}) {
        overlay = overlay.recycle();
        Map<byte[], byte[]> expected = new TreeMap<>(INDEX_ORDER);
        for (int i = 0; i < putCount; i++) {
          byte[] key = createKey(commonLength);
          byte[] value = new byte[random.nextInt(150)];
          random.nextBytes(value);
          int offset = overlay.findOffset(KeyBatch.of(key), 0);
          assertThat(offset == 0 ? null : overlay.getValue(offset))
              .isEqualTo(expected.put(key, value));
          put(overlay, key, value);
        }
        List<byte[]> keys = new ArrayList<>();
        List<byte[]> values = new ArrayList<>();
        for (EntryCursor cursor = overlay.openCursor(RankRange.ALL); cursor.advance(); ) {
          keys.add(Arrays.copyOfRange(cursor.array, cursor.keyOffset, cursor.keyEnd));
          values.add(cursor.copyValue());
        }
        assertThat(keys.toArray()).isEqualTo(expected.keySet().toArray());
        assertThat(values.toArray()).isEqualTo(expected.values().toArray());
        assertThat(overlay.estimateSizeBytes() == 0).isEqualTo(putCount == 0);
      }
    }
  }

  /** Among 400,000 keys, about 18 pairs have the same rank. */
  @Test
  void separatesAndOrdersKeysWithEqualRanks() throws IOException {
    Overlay overlay = new Overlay();
    int keyCount = 400_000;
    for (int i = 0; i < keyCount; i++) {
      byte[] key = new byte[12];
      random.nextBytes(key);
      put(overlay, key, key);
    }
    List<byte[]> keys = new ArrayList<>();
    for (EntryCursor cursor = overlay.openCursor(RankRange.ALL); cursor.advance(); ) {
      keys.add(cursor.copyValue());
    }
    assertThat(keys).hasSize(keyCount).isSortedAccordingTo(INDEX_ORDER);
  }

  private static void put(Overlay overlay, byte[] key, byte[] value) {
    ByteWriter writer = new ByteWriter();
    writer.writeRaw(value, 0, value.length);
    overlay.put(KeyBatch.of(key), 0, writer);
  }

  /** The small alphabet gives repeated keys, and keys that are prefixes of others. */
  private byte[] createKey(int commonLength) {
    byte[] key = new byte[commonLength + 1 + random.nextInt(8)];
    for (int i = commonLength; i < key.length; i++) {
      key[i] = KEY_ALPHABET[random.nextInt(KEY_ALPHABET.length)];
    }
    return key;
  }
}
