package io.snaproll.change;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.snaproll.query.RollupFixture;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ChangesTest {
  private final RollupFixture fixture = new RollupFixture(RollupFixture.SALES_DDL, 8);

  @Test
  void concatenatedArraysDecodeToTheirRecords() {
    fixture.addRow(1, -3, "USD", 5);
    byte[] first = fixture.takeChanges();
    fixture.retractRow(2, 4, null, Long.MIN_VALUE);
    assertThat(formatRecords(Bytes.concat(first, fixture.takeChanges())))
        .containsExactly("false -3 [1, 5]", "true 4 [1, -9223372036854775808]");
    assertThat(fixture.takeChanges()).isEmpty();
  }

  @Test
  void aGroupGetsOneRecordUnlessItsSumsAreZero() {
    for (int i = 0; i < 1_000; i++) {
      fixture.addRow(1, 0, "USD", 5);
    }
    fixture.retractRow(2, 0, "USD", 5);
    fixture.addRow(2, 0, "USD", 8);
    fixture.retractRow(3, 0, "USD", 5);
    fixture.addRow(3, 0, "USD", 5);
    fixture.addRow(4, 0, "USD", 0);

    assertThat(formatRecords(fixture.takeChanges()))
        .containsExactly("false 0 [1000, 5000]", "true 0 [0, -3]", "false 0 [1, 0]");
  }

  @Test
  void sumsAreExactBeyond64Bits() {
    Random random = new Random(1);
    long[] amounts = {Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, 1L << 62, Long.MAX_VALUE};
    Map<Long, BigInteger> expectedSums = new HashMap<>();
    for (int i = 0; i < 20_000; i++) {
      long day = random.nextInt(3_000);
      long amount = amounts[random.nextInt(amounts.length)];
      if (random.nextBoolean()) {
        fixture.addRow(1, day, "USD", amount);
        expectedSums.merge(day, BigInteger.valueOf(amount), BigInteger::add);
      } else {
        fixture.retractRow(1, day, "USD", amount);
        expectedSums.merge(day, BigInteger.valueOf(amount).negate(), BigInteger::add);
      }
    }

    Map<Long, BigInteger> sums = new HashMap<>();
    long[] addends = new long[2];
    for (ChangeReader reader = new ChangeReader(fixture.takeChanges()); reader.nextRecord(); ) {
      reader.readSeriesKey();
      long day = reader.readTime();
      reader.readAddends(addends);
      BigInteger addend = BigInteger.valueOf(addends[1]);
      sums.merge(day, reader.isRetraction() ? addend.negate() : addend, BigInteger::add);
    }

    expectedSums.forEach(
        (day, sum) -> assertThat(sums.getOrDefault(day, BigInteger.ZERO)).isEqualTo(sum));
  }

  @Test
  void retainShardsKeepsExactlyTheRecordsOfThoseShards() {
    BitSet shardIds = BitSet.valueOf(new long[] {0b1001_0010});
    for (int seller = 0; seller < 200; seller++) {
      fixture.addRow(seller, 0, "USD", seller);
    }
    byte[] all = fixture.takeChanges();
    for (int seller = 0; seller < 200; seller++) {
      if (shardIds.get(DimensionValue.ofNumber(seller).computeShardId(8))) {
        fixture.addRow(seller, 0, "USD", seller);
      }
    }
    assertThat(Changes.retainShards(all, shardIds, 8))
        .isNotEmpty()
        .isEqualTo(fixture.takeChanges());
  }

  @Test
  void retainShardsSelectsAmongRowRecordsAndShardRecords() {
    int shardCount = 2;
    byte[][] records = {{3, 2, 0, 7}, {2, 4, 0}, {3, 0, 4, 1}, {2, 1, 4}, {3, 0, 4, 2}};
    for (long mask = 0; mask < 32; mask++) {
      BitSet shardIds = BitSet.valueOf(new long[] {mask});
      byte[][] expected =
          Arrays.stream(records).filter(record -> shardIds.get(record[1])).toArray(byte[][]::new);

      assertThat(Changes.retainShards(Bytes.concat(records), shardIds, shardCount))
          .isEqualTo(Bytes.concat(expected));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 64, 1000, 1L << 32})
  void stridedIdsSpreadEvenly(long stride) {
    int[] counts = new int[64];
    for (long i = 0; i < 64_000; i++) {
      counts[DimensionValue.ofNumber(i * stride).computeShardId(64)]++;
    }
    assertThat(Arrays.stream(counts)).allSatisfy(count -> assertThat(count).isBetween(850, 1150));
  }

  @Test
  void shardIdsAreStable() {
    // The published XXH3-64 digest of no bytes is 0x2D06800538D394C2.
    DimensionValue empty = DimensionValue.ofText("".getBytes(UTF_8));
    assertThat(empty.computeShardId(1 << 16)).isEqualTo(0x2D06);
    DimensionValue eightBytes = DimensionValue.ofText(new byte[] {42, 0, 0, 0, 0, 0, 0, 0});
    assertThat(DimensionValue.ofNumber(42).computeShardId(1 << 16))
        .isEqualTo(eightBytes.computeShardId(1 << 16));
  }

  private static List<String> formatRecords(byte[] changes) {
    List<String> records = new ArrayList<>();
    long[] addends = new long[2];
    for (ChangeReader reader = new ChangeReader(changes); reader.nextRecord(); ) {
      reader.readSeriesKey();
      long time = reader.readTime();
      reader.readAddends(addends);
      records.add(reader.isRetraction() + " " + time + " " + Arrays.toString(addends));
    }
    return records;
  }
}
