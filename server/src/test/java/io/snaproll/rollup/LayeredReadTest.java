package io.snaproll.rollup;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import io.snaproll.query.format.QueryResult;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.replica.CheckpointFixture;
import io.snaproll.runtime.WorkLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares reads of segments with those of the heap, on data that defeats the estimates of their
 * searches: a few sellers own most series, and pages range from full to nearly empty.
 */
class LayeredReadTest {
  private static final int SELLER_COUNT = 600;
  private static final int DAY_COUNT = 200;

  private final RollupFixture heap = new RollupFixture(RollupFixture.SALES_DDL, 1);
  private final RollupFixture mapped = new RollupFixture(RollupFixture.SALES_DDL, 1);
  private final List<Object[]> liveRows = new ArrayList<>();
  private Random random;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void readsOfSkewedLayersEqualThoseOfTheHeap(int seed, @TempDir Path directory)
      throws IOException {
    random = new Random(seed);
    CheckpointFixture checkpoints = new CheckpointFixture(mapped, directory);
    long snapshotId = 0;
    for (int changeCount : new int[] {12_000, 1_500, 200, 20}) {
      commitChanges(changeCount);
      snapshotId = commitChanges(changeCount);
      checkpoints.writeCheckpoints(snapshotId, 0);
    }
    checkpoints.evictShards(snapshotId, 0);
    commitChanges(300);
    assertThat(mapped.shards[0].listSegments()).hasSizeGreaterThan(2);
    RollupFixture archived = checkpoints.openArchived(snapshotId - 1);

    for (int i = 0; i < 300; i++) {
      String text = drawQuery();
      long readId = snapshotId - 1 + random.nextInt(3);
      RollupFixture source = readId < snapshotId ? archived : mapped;
      String expected = RollupFixture.formatJson(heap.runQuery(text, readId));
      assertThat(RollupFixture.formatJson(source.runQuery(text, readId)))
          .as("%s at snapshot=%d", text, readId)
          .isEqualTo(expected);
      assertThat(runScan(source, text, readId))
          .as("a scan of %s at snapshot=%d", text, readId)
          .isEqualTo(expected);
    }
  }

  private static String runScan(RollupFixture source, String text, long snapshotId) {
    Query query = source.parser.parse(text);
    return RollupFixture.formatJson(
        QueryResult.merge(
            query,
            List.of(source.getShardSet().execute(query, snapshotId, WorkLimits.NONE)),
            WorkLimits.NONE));
  }

  private long commitChanges(int changeCount) {
    for (int i = 0; i < changeCount; i++) {
      if (random.nextInt(8) == 0 && !liveRows.isEmpty()) {
        Object[] row = liveRows.remove(random.nextInt(liveRows.size()));
        heap.retractRow(row);
        mapped.retractRow(row);
      } else {
        int seller = drawSkewed(SELLER_COUNT);
        // The series of the large sellers cluster in some pages and are absent from the others.
        int day = seller < 4 ? 40 * seller + random.nextInt(40) : drawSkewed(DAY_COUNT);
        long cents = random.nextInt(50) == 0 ? 1L << 40 : random.nextInt(1_000);
        Object[] row = {seller, day, drawCurrency(seller), cents};
        liveRows.add(row);
        heap.addRow(row);
        mapped.addRow(row);
      }
    }
    heap.commitSnapshot();
    return mapped.commitSnapshot();
  }

  private String drawCurrency(int seller) {
    return random.nextInt(10) == 0 ? null : "c" + random.nextInt(2 + 1_500 / (1 + seller * seller));
  }

  private String drawQuery() {
    int firstDay = random.nextInt(DAY_COUNT);
    int sellerCount = List.of(1, 1, 1, 10, 200).get(random.nextInt(5));
    int firstSeller = drawSkewed(SELLER_COUNT);
    String currency = random.nextInt(3) == 0 ? drawCurrency(firstSeller) : "";
    return "daily?group_by=%s&seller_id=%s&day.gte=%s&day.lte=%s%s"
        .formatted(
            random.nextBoolean() ? "seller_id,currency" : "seller_id,day,currency",
            Stream.iterate(firstSeller, _ -> drawSkewed(SELLER_COUNT + 50))
                .limit(sellerCount)
                .map(String::valueOf)
                .collect(joining(",")),
            LocalDate.ofEpochDay(firstDay),
            LocalDate.ofEpochDay(firstDay + random.nextInt(100)),
            currency == null
                ? "&currency.is_null=true"
                : currency.isEmpty() ? "" : "&currency=" + currency);
  }

  private int drawSkewed(int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }
}
