package io.snaproll.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.snaproll.merge.index.KeyBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValueCacheTest {
  /** Fewer hashes than keys make keys collide in every bit. */
  @ParameterizedTest
  @CsvSource({
    "0, 50, 0",
    "300, 3, 1",
    "300, 500, 1",
    "9000, 40, 5",
    "9000, 500, 20",
    "200000, 500, 85"
  })
  void neverReturnsAStaleValue(int maxBytes, int hashCount, int minHitPercent) {
    Random random = new Random(maxBytes + hashCount);
    long[] hashes = random.longs(hashCount).toArray();
    ValueCache cache = new ValueCache(maxBytes);
    Map<Integer, byte[]> valuesById = new HashMap<>();
    int hitCount = 0;
    for (int round = 0; round < 25_000; round++) {
      List<byte[]> keys = new ArrayList<>();
      KeyBatch batch = new KeyBatch(4, Integer.BYTES);
      for (int i = 0; i < 4; i++) {
        int id = random.nextInt(1 + random.nextInt(1 + random.nextInt(300)));
        keys.add(Ints.toByteArray(id));
        batch.add(keys.getLast(), Integer.BYTES, hashes[id % hashCount]);
      }
      byte[][] values = new byte[keys.size()][];

      cache.getAll(keys, batch, values);

      for (int i = 0; i < values.length; i++) {
        byte[] expected = valuesById.getOrDefault(Ints.fromByteArray(keys.get(i)), new byte[0]);
        if (values[i] == null) {
          cache.addValue(keys.get(i), batch.getHash(i), expected);
        } else {
          assertThat(values[i]).isEqualTo(expected);
          hitCount++;
        }
      }
      byte[] value = new byte[random.nextInt(random.nextInt(100) == 0 ? 2_000 : 40)];
      random.nextBytes(value);
      valuesById.put(Ints.fromByteArray(keys.getFirst()), value);
      cache.updateValue(keys.getFirst(), batch.getHash(0), value);
    }
    assertThat(hitCount / 1_000).isGreaterThanOrEqualTo(minHitPercent);
  }
}
