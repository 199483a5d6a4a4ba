package io.snaproll.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.RollupFixture;
import io.snaproll.query.plan.KeyPartition;
import io.snaproll.query.plan.Query;
import io.snaproll.rollup.replica.CheckpointFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of current rows from the heap, from segments and from both, compared with a list. */
final class CurrentRowsModelTest {
  private static final String DDL =
      """
      CREATE TABLE t (
        id BIGINT PRIMARY KEY, version BIGINT NOT NULL, serial BIGINT, seller VARCHAR, due DATE,
        amount BIGINT
      ) WITH (version_column = 'version', time_column = 'due', sort_columns = 'seller');
      """;
  private static final String[] SELLERS = {"a", "a", "a", "a", "ab", "", null};

  /** The fixture leaves the key and the version NULL, so {@code id} is the third column. */
  private record Row(long id, String seller, Long day, long amount) {
    Object[] toValues() {
      return new Object[] {id, seller, day, amount};
    }

    String formatJson() {
      return "[null,null,%d,%s,%s,%d]"
          .formatted(
              id,
              seller == null ? null : '"' + seller + '"',
              day == null ? null : "\"" + LocalDate.ofEpochDay(day) + '"',
              amount);
    }
  }

  private final RollupFixture fixture = new RollupFixture(DDL, 2);
  private final List<Row> rows = new ArrayList<>();
  private final List<Row> removedRows = new ArrayList<>();
  private Random random;
  private int dayCount;
  private long nextId;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void pagesEqualTheModel(int seed, @TempDir Path directory) throws IOException {
    random = new Random(seed);
    dayCount = seed % 2 == 0 ? 3 : 400;
    CheckpointFixture checkpoints = new CheckpointFixture(fixture, directory);
    List<List<Row>> snapshots = new ArrayList<>(List.of(List.of()));
    int oldestId = 0;
    for (int id = 1; id <= 14; id++) {
      changeRows(id == 1 ? 6_000 : List.of(20, 300, 2_500).get(random.nextInt(3)));
      fixture.commitSnapshot();
      snapshots.add(List.copyOf(rows));
      if (id > 1 && random.nextInt(3) > 0) {
        oldestId = random.nextInt(oldestId, id + 1);
        checkpoints.writeCheckpoints(oldestId, 0);
        checkpoints.evictShards(oldestId, 0);
        int archivedId = random.nextInt(oldestId + 1);
        checkPages(checkpoints.openArchived(archivedId), archivedId, snapshots.get(archivedId));
      }
      int readId = random.nextInt(oldestId, id + 1);
      checkPages(fixture, readId, snapshots.get(readId));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 64})
  void partitionsOfAnExportHaveEachRowOnceAndSkipShards(int shardCount, @TempDir Path directory)
      throws IOException {
    RollupFixture sharded = new RollupFixture(DDL, shardCount);
    CheckpointFixture checkpoints = new CheckpointFixture(sharded, directory);
    for (long id = 0; id < 2_000; id++) {
      sharded.addRow(new Row(id, "s" + id % 300, 0L, 0).toValues());
      if (id == 1_000) {
        checkpoints.writeCheckpoints(sharded.commitSnapshot(), 0);
        checkpoints.evictShards(1, 0);
      }
    }
    long snapshotId = sharded.commitSnapshot();
    Query query = sharded.parser.parse("t?format=csv");
    List<String> expectedLines = listCsvRows(sharded, query, snapshotId);
    List<KeyPartition> partitions = List.of(KeyPartition.WHOLE);

    for (int depth = 1; depth <= 4; depth++) {
      partitions = partitions.stream().flatMap(part -> part.split(query).stream()).toList();
      List<String> lines = new ArrayList<>();
      for (KeyPartition partition : partitions) {
        Query part = query.restrictTo(partition);
        assertThat(part.shardIds(shardCount).cardinality())
            .isLessThanOrEqualTo(2 + shardCount / partitions.size());
        lines.addAll(listCsvRows(sharded, part, snapshotId));
      }
      assertThat(lines.stream().sorted()).hasSize(2_000).isEqualTo(expectedLines);
    }
  }

  private static List<String> listCsvRows(RollupFixture source, Query query, long snapshotId) {
    return RollupFixture.formatCsv(source.runQuery(query, snapshotId))
        .lines()
        .skip(1)
        .sorted()
        .toList();
  }

  /** A row that returns has a series in an older segment. */
  private void changeRows(int changeCount) {
    for (int i = 0; i < changeCount; i++) {
      if (!rows.isEmpty() && random.nextInt(4) == 0) {
        removedRows.add(rows.remove(random.nextInt(rows.size())));
        fixture.retractRow(removedRows.getLast().toValues());
      } else {
        rows.add(
            !removedRows.isEmpty() && random.nextInt(8) == 0
                ? removedRows.remove(random.nextInt(removedRows.size()))
                : new Row(
                    nextId++, drawSeller(), random.nextInt(30) == 0 ? null : drawDay(), i % 7));
        fixture.addRow(rows.getLast().toValues());
      }
    }
  }

  private void checkPages(RollupFixture source, long snapshotId, List<Row> expectedRows) {
    for (int i = 0; i < 12; i++) {
      StringBuilder text = new StringBuilder("t?");
      Predicate<Row> filter = drawSellerFilter(text).and(drawDayFilter(text));
      if (random.nextInt(4) == 0) {
        text.append("&amount.gt=2");
        filter = filter.and(row -> row.amount > 2);
      }
      Comparator<Row> order =
          Comparator.comparing(Row::seller, Comparator.nullsLast(Comparator.<String>naturalOrder()))
              .thenComparing(Row::day, Comparator.nullsLast(Comparator.<Long>naturalOrder()))
              .thenComparingLong(Row::id);
      if (random.nextBoolean()) {
        text.append("&order_by=-due");
        order =
            Comparator.comparing(Row::day, Comparator.nullsLast(Comparator.<Long>reverseOrder()))
                .thenComparing(order);
      }
      int offset = List.of(0, 0, 1_000, 1_024).get(random.nextInt(4));
      int limit = List.of(0, 1, 24, 1_024, 100_000).get(random.nextInt(5));
      text.append("&offset=%d&limit=%d".formatted(offset, limit));

      // Another node receives the query as its text.
      String forwardedText = source.parser.parse(text.toString()).text();
      assertThat(source.readRows(forwardedText, snapshotId))
          .as("%s at snapshot %d", text, snapshotId)
          .isEqualTo(
              expectedRows.stream()
                  .filter(filter)
                  .sorted(order)
                  .skip(offset)
                  .limit(limit)
                  .map(Row::formatJson)
                  .collect(Collectors.joining(",", "[", "]")));
    }
  }

  private Predicate<Row> drawSellerFilter(StringBuilder text) {
    String seller = drawSeller();
    return switch (random.nextInt(5)) {
      case 0 -> _ -> true;
      case 1 -> {
        text.append("seller=a&seller=ab");
        yield row -> row.seller != null && row.seller.startsWith("a");
      }
      default -> {
        text.append(seller == null ? "seller.is_null=true" : "seller=" + seller);
        yield row -> Objects.equals(row.seller, seller);
      }
    };
  }

  private Predicate<Row> drawDayFilter(StringBuilder text) {
    long day = drawDay();
    long otherDay = drawDay();
    LocalDate date = LocalDate.ofEpochDay(day);
    return switch (random.nextInt(6)) {
      case 0 -> {
        text.append("&due.gte=" + date);
        yield row -> row.day != null && row.day >= day;
      }
      case 1 -> {
        text.append("&due.gt=" + date + "&due.lte=" + LocalDate.ofEpochDay(otherDay));
        yield row -> row.day != null && row.day > day && row.day <= otherDay;
      }
      case 2 -> {
        text.append("&due=" + date + "," + LocalDate.ofEpochDay(otherDay));
        yield row -> row.day != null && (row.day == day || row.day == otherDay);
      }
      case 3 -> {
        text.append("&due.is_null=true");
        yield row -> row.day == null;
      }
      default -> _ -> true;
    };
  }

  private String drawSeller() {
    return SELLERS[random.nextInt(SELLERS.length)];
  }

  /** Both signs occur, which a key's bytes must order. */
  private Long drawDay() {
    return (long) random.nextInt(dayCount) - dayCount / 2;
  }
}
