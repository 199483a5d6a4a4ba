package io.snaproll.simulation;

import static java.util.Comparator.comparing;
import static java.util.Comparator.nullsFirst;
import static java.util.Comparator.reverseOrder;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A random tree of operators, as SQL and as nested loops. Every node has the columns of a {@link
 * Row}, so any node can be the input of any other. A seed determines the tree, and the SQL names
 * its tables as {@link ViewInput} does. Immutable.
 */
record DrawnQuery(String sql, Function<Leaves, List<Row>> evaluator) {
  /** Only {@code day} is never null. */
  record Row(Long id, Long sellerId, Long day, Long cents) {}

  /** The rows of {@code $table}, with {@code $amount} as their cents, and of {@code $other}. */
  record Leaves(List<Row> table, List<Row> other) {}

  /** A condition over the rows {@code a} and {@code b}, and whether it is true. */
  private record Link(String sql, BiPredicate<Row, Row> test) {}

  private static final Row PADDING = new Row(null, null, null, null);
  private static final int MAX_DEPTH = 2;

  private static final List<Link> KEYS =
      List.of(
          new Link("a.id = b.id", (a, b) -> isEqual(a.id, b.id)),
          new Link("a.seller_id = b.id", (a, b) -> isEqual(a.sellerId, b.id)),
          new Link(
              "a.seller_id = b.seller_id AND a.day = b.day",
              (a, b) -> isEqual(a.sellerId, b.sellerId) && a.day.equals(b.day)));

  private static final List<Link> CONDITIONS =
      List.of(
          new Link("TRUE", (_, _) -> true),
          new Link("a.cents < b.cents", (a, b) -> isLess(a.cents, b.cents)),
          new Link("a.cents > 300000", (a, _) -> isLess(300_000L, a.cents)),
          new Link("b.cents > 300000", (_, b) -> isLess(300_000L, b.cents)));

  static DrawnQuery draw(long seed) {
    Random random = new Random(seed);
    return drawOperator(random, random.nextInt(MAX_DEPTH + 1), true);
  }

  List<Row> listRows(Leaves leaves) {
    return evaluator.apply(leaves);
  }

  /** The first leaf is the view's own table. */
  private static DrawnQuery drawInput(Random random, int depth, boolean isFirst) {
    if (depth >= 0 && random.nextBoolean()) {
      return drawOperator(random, depth, isFirst);
    }
    return isFirst || random.nextInt(3) == 0
        ? new DrawnQuery(
            "SELECT id, seller_id, day, $amount AS cents FROM $table t0", Leaves::table)
        : new DrawnQuery("SELECT id, seller_id, day, cents FROM $other", Leaves::other);
  }

  private static DrawnQuery drawOperator(Random random, int depth, boolean isFirst) {
    DrawnQuery left = drawInput(random, depth - 1, isFirst);
    DrawnQuery right = drawInput(random, Math.min(depth - 1, 0), false);
    Link key = KEYS.get(random.nextInt(KEYS.size()));
    Link condition = CONDITIONS.get(random.nextInt(CONDITIONS.size()));
    Link link = new Link(key.sql + " AND " + condition.sql, key.test.and(condition.test));
    boolean variant = random.nextBoolean();
    return switch (random.nextInt(10)) {
      case 0, 1, 2 -> left.join(right, link, variant, random.nextBoolean());
      case 3 -> left.filterByExistence(right, link, variant);
      case 4 -> left.excludeSellers(right);
      case 5 -> left.subtractMaximum(right, link);
      case 6 -> left.unite(right, variant);
      case 7 -> left.groupByDay(variant);
      default -> left.rankBySeller(random.nextInt(1, 4), variant);
    };
  }

  private DrawnQuery join(DrawnQuery other, Link link, boolean keepsLeft, boolean keepsRight) {
    String kind = keepsLeft ? (keepsRight ? "FULL" : "LEFT") : keepsRight ? "RIGHT" : "INNER";
    return new DrawnQuery(
        """
        SELECT a.id, b.seller_id, COALESCE(a.day, b.day) AS day, a.cents - COALESCE(b.cents, 0) AS cents
        FROM (%s) a %s JOIN (%s) b ON %s\
        """
            .formatted(sql, kind, other.sql, link.sql),
        leaves -> {
          List<Row> left = listRows(leaves);
          List<Row> right = other.listRows(leaves);
          List<Row> rows = new ArrayList<>();
          for (Row a : left) {
            List<Row> matches = right.stream().filter(b -> link.test.test(a, b)).toList();
            (matches.isEmpty() && keepsLeft ? List.of(PADDING) : matches)
                .forEach(b -> rows.add(combineRows(a, b)));
          }
          right.stream()
              .filter(b -> keepsRight && left.stream().noneMatch(a -> link.test.test(a, b)))
              .forEach(b -> rows.add(combineRows(PADDING, b)));
          return rows;
        });
  }

  private DrawnQuery filterByExistence(DrawnQuery other, Link link, boolean isNegated) {
    return filterRows(
        "%sEXISTS (SELECT 1 FROM (%s) b WHERE %s)"
            .formatted(isNegated ? "NOT " : "", other.sql, link.sql),
        other,
        right -> a -> right.stream().anyMatch(b -> link.test.test(a, b)) != isNegated);
  }

  /** A NULL on either side makes NOT IN unknown, unless the subquery is empty. */
  private DrawnQuery excludeSellers(DrawnQuery other) {
    return filterRows(
        "a.seller_id NOT IN (SELECT b.seller_id FROM (%s) b WHERE b.cents > 950000)"
            .formatted(other.sql),
        other,
        right ->
            a ->
                right.stream()
                    .filter(b -> isLess(950_000L, b.cents))
                    .allMatch(
                        b -> isLess(a.sellerId, b.sellerId) || isLess(b.sellerId, a.sellerId)));
  }

  private DrawnQuery filterRows(
      String condition, DrawnQuery other, Function<List<Row>, Predicate<Row>> filterByOtherRows) {
    return new DrawnQuery(
        "SELECT * FROM (%s) a WHERE %s".formatted(sql, condition),
        leaves ->
            listRows(leaves).stream()
                .filter(filterByOtherRows.apply(other.listRows(leaves)))
                .toList());
  }

  private DrawnQuery subtractMaximum(DrawnQuery other, Link link) {
    return new DrawnQuery(
        "SELECT id, seller_id, day, cents - (SELECT MAX(b.cents) FROM (%s) b WHERE %s) AS cents FROM (%s) a"
            .formatted(other.sql, link.sql, sql),
        leaves -> {
          List<Row> right = other.listRows(leaves);
          List<Row> rows = new ArrayList<>();
          for (Row a : listRows(leaves)) {
            LongSummaryStatistics matches =
                summarizeCents(right.stream().filter(b -> link.test.test(a, b)));
            boolean isNull = a.cents == null || matches.getCount() == 0;
            rows.add(new Row(a.id, a.sellerId, a.day, isNull ? null : a.cents - matches.getMax()));
          }
          return rows;
        });
  }

  private DrawnQuery unite(DrawnQuery other, boolean isDistinct) {
    return new DrawnQuery(
        "(%s) UNION %s (%s)".formatted(sql, isDistinct ? "DISTINCT" : "ALL", other.sql),
        leaves -> {
          Stream<Row> rows =
              Stream.concat(listRows(leaves).stream(), other.listRows(leaves).stream());
          return (isDistinct ? rows.distinct() : rows).toList();
        });
  }

  private DrawnQuery groupByDay(boolean sums) {
    return new DrawnQuery(
        """
        SELECT COUNT(*) AS id, seller_id, day, %s(cents) AS cents FROM (%s) a
        GROUP BY seller_id, day HAVING COUNT(*) <> 3\
        """
            .formatted(sums ? "SUM" : "MIN", sql),
        leaves -> {
          List<Row> rows = new ArrayList<>();
          for (List<Row> group :
              listRows(leaves).stream()
                  .collect(groupingBy(a -> Arrays.asList(a.sellerId, a.day)))
                  .values()) {
            LongSummaryStatistics cents = summarizeCents(group.stream());
            Long value = cents.getCount() == 0 ? null : sums ? cents.getSum() : cents.getMin();
            if (group.size() != 3) {
              rows.add(
                  new Row(
                      (long) group.size(), group.getFirst().sellerId, group.getFirst().day, value));
            }
          }
          return rows;
        });
  }

  private DrawnQuery rankBySeller(int maxRank, boolean isDense) {
    Comparator<Row> order =
        isDense ? comparing(Row::day) : comparing(Row::cents, nullsFirst(reverseOrder()));
    return new DrawnQuery(
        """
        SELECT * FROM (SELECT %s() OVER (PARTITION BY seller_id ORDER BY %s) AS id, seller_id, day, cents
        FROM (%s) a) r WHERE id <= %d\
        """
            .formatted(
                isDense ? "DENSE_RANK" : "RANK", isDense ? "day" : "cents DESC", sql, maxRank),
        leaves -> {
          List<Row> input = listRows(leaves);
          List<Row> rows = new ArrayList<>();
          for (Row a : input) {
            Stream<Long> earlierDays =
                input.stream()
                    .filter(b -> Objects.equals(a.sellerId, b.sellerId) && order.compare(b, a) < 0)
                    .map(Row::day);
            long rank = 1 + (isDense ? earlierDays.distinct() : earlierDays).count();
            if (rank <= maxRank) {
              rows.add(new Row(rank, a.sellerId, a.day, a.cents));
            }
          }
          return rows;
        });
  }

  private static Row combineRows(Row a, Row b) {
    Long cents = a.cents == null ? null : a.cents - Objects.requireNonNullElse(b.cents, 0L);
    return new Row(a.id, b.sellerId, Objects.requireNonNullElse(a.day, b.day), cents);
  }

  private static LongSummaryStatistics summarizeCents(Stream<Row> rows) {
    return rows.map(Row::cents)
        .filter(Objects::nonNull)
        .mapToLong(cents -> cents)
        .summaryStatistics();
  }

  private static boolean isEqual(Long left, Long right) {
    return left != null && left.equals(right);
  }

  private static boolean isLess(Long left, Long right) {
    return left != null && right != null && left < right;
  }
}
