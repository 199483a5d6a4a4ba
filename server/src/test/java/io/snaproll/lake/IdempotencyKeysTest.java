package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command.KeyedRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IdempotencyKeysTest {
  private static final long LIFETIME_MILLIS = 16 * 60_000;

  @Test
  void equalsAModelAcrossReloadsAndStaysBounded() {
    Random random = new Random(1);
    IdempotencyKeys keys = new IdempotencyKeys(List.of());
    Map<Long, LogEntry> entriesByKey = new HashMap<>();
    for (long id = 1; id <= 100_000; id++) {
      LogEntry entry = new LogEntry(id, 0, id * 100, List.of());
      long key = random.nextLong(20_000);
      LogEntry earlier = entriesByKey.get(key);
      boolean isNew =
          earlier == null || earlier.logTimeMillis() + LIFETIME_MILLIS < entry.logTimeMillis();
      if (isNew) {
        entriesByKey.put(key, entry);
      }

      keys.expire(entry.logTimeMillis(), LogRules.INITIAL.idempotencyKeyLifetimeMillis());
      assertThat(keys.add(createRequest(key), entry)).isEqualTo(isNew);
      assertThat(keys.getSnapshotId(createRequest(key)))
          .isEqualTo(entriesByKey.get(key).snapshotId());
      if (random.nextInt(3_000) == 0) {
        keys = new IdempotencyKeys(keys.encode());
      }
    }
    assertThat(keys.encode()).hasSizeBetween(2, 5);
  }

  @Test
  void takesOnlyKnownKeysAtTheLimit() {
    IdempotencyKeys keys = new IdempotencyKeys(List.of());
    keys.add(createRequest(1), new LogEntry(1, 0, 0, List.of()));

    assertThat(keys.hasCapacityFor(List.of(createRequest(1)), 1)).isTrue();
    assertThat(keys.hasCapacityFor(List.of(createRequest(1), createRequest(2)), 1)).isFalse();
    keys.expire(LIFETIME_MILLIS + 1, LogRules.INITIAL.idempotencyKeyLifetimeMillis());
    assertThat(keys.hasCapacityFor(List.of(createRequest(2)), 1)).isTrue();
  }

  private static KeyedRequest createRequest(long key) {
    return new KeyedRequest(0, key, -key, 7);
  }
}
