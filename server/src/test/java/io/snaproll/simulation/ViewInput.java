package io.snaproll.simulation;

import io.snaproll.simulation.EventModel.Event;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The rows that a simulated view aggregates, as SQL and as nested loops. In the SQL, {@code $table}
 * is the view's table, {@code $other} another one, and {@code $amount} an expression over {@code
 * t0}.
 */
enum ViewInput {
  TABLE("t0.seller_id", "t0.day", "$amount", "$table t0 WHERE t0.cents >= 0"),
  ONE_JOIN(1),
  TWO_JOINS(2),
  THREE_JOINS(3),
  LEFT_JOIN(
      "t1.seller_id",
      "t0.day",
      "$amount",
      "$table t0 LEFT JOIN $other t1 ON t1.id = t0.seller_id AND t1.day <> t0.day"),
  FULL_JOIN(
      "COALESCE(t0.seller_id, t1.seller_id)",
      "COALESCE(t1.day, t0.day)",
      "$amount",
      "$table t0 FULL JOIN $other t1 ON t1.id = t0.id AND t1.day <> t0.day"),
  MANY_TO_MANY(
      "t0.seller_id",
      "t0.day",
      "t1.cents - ($amount)",
      "$other t1 RIGHT JOIN $table t0"
          + " ON t1.seller_id = t0.seller_id AND t1.day = t0.day AND t1.cents > t0.cents"),
  UNION_ALL(
      "u.seller_id",
      "u.day",
      "u.amount",
      "(SELECT t0.seller_id, t0.day, $amount AS amount FROM $table t0"
          + " UNION ALL SELECT seller_id, day, -cents FROM $other) u"),
  GROUPED_SUBQUERY(
      "t0.seller_id",
      "t0.day",
      "$amount - g.total + g.greatest",
      "$table t0 LEFT JOIN (SELECT seller_id, SUM(cents) AS total, MAX(cents) AS greatest"
          + " FROM $other GROUP BY 1 HAVING COUNT(*) <> 2) g ON g.seller_id = t0.seller_id"),
  DISTINCT_SUBQUERY(
      "t0.seller_id",
      "d.day",
      "$amount",
      "$table t0 JOIN (SELECT DISTINCT seller_id, day FROM $other WHERE cents > 700000) d"
          + " USING (seller_id)"),
  PARENT_VIEW(
      "p.seller_id",
      "p.day",
      "$amount + p.row_count",
      "$table t0 JOIN orders_daily p ON p.seller_id = t0.seller_id AND p.day = t0.day"),
  /** About one pair in eight overflows, which ingestion cannot know. */
  OVERFLOWING(
      "t1.seller_id",
      "t0.day",
      "($amount) * t1.cents * 16777216",
      "$table t0 JOIN $other t1 ON t1.id = t0.seller_id"),
  /** A {@link DrawnQuery}, whose seed is in its alias. {@link ViewModel} evaluates it. */
  DRAWN("seller_id", "day", "cents", "($query) query$seed");

  /** {@code sellerId} and {@code value} may be null. A value beyond 64 bits is an overflow. */
  record Row(Long sellerId, long day, BigInteger value) {
    static Row create(Long sellerId, long day, Long value) {
      return new Row(sellerId, day, value == null ? null : BigInteger.valueOf(value));
    }
  }

  /** The live rows that an input may read, and those of the view {@code orders_daily}. */
  interface Tables {
    List<Event> listRows(int tableId);

    /** Returns its groups, with their row counts as values. */
    List<Row> listParentGroups();
  }

  final String sellerSql;
  final String daySql;
  final String valueSql;
  final String fromSql;

  ViewInput(String sellerSql, String daySql, String valueSql, String fromSql) {
    this.sellerSql = sellerSql;
    this.daySql = daySql;
    this.valueSql = valueSql;
    this.fromSql = fromSql;
  }

  /**
   * Each further table, orders and refunds in turn, has the parent of the previous row: the one
   * whose id is that row's {@code seller_id}, unless it is of the first row's day.
   */
  ViewInput(int joinCount) {
    this("t" + joinCount + ".seller_id", "t0.day", "$amount", formatChain(joinCount));
  }

  private static String formatChain(int joinCount) {
    StringBuilder sql = new StringBuilder("$table t0");
    for (int i = 1; i <= joinCount; i++) {
      sql.append(
          " JOIN %s t%2$d ON t%2$d.id = t%3$d.seller_id AND t%2$d.day <> t0.day"
              .formatted(i % 2 == 1 ? "orders" : "refunds", i, i - 1));
    }
    return sql + " WHERE t0.cents >= 0";
  }

  boolean isChain() {
    return compareTo(THREE_JOINS) <= 0;
  }

  List<Row> listRows(Tables tables, int tableId, int otherTableId, ToLongFunction<Event> amounts) {
    List<Event> rows = tables.listRows(tableId);
    List<Event> others = tables.listRows(otherTableId);
    List<Row> result = new ArrayList<>();
    for (Event row : rows) {
      // WHERE protects the amount of a chain from overflowing.
      if (!isChain() || row.cents() >= 0) {
        addRows(result, tables, row, amounts.applyAsLong(row), others);
      }
    }
    for (Event other : others) {
      if (this == UNION_ALL) {
        result.add(Row.create(other.sellerId(), other.day(), -other.cents()));
      } else if (this == FULL_JOIN && findRow(rows, other.id(), other.day()) == null) {
        result.add(Row.create(other.sellerId(), other.day(), null));
      }
    }
    return result;
  }

  private void addRows(
      List<Row> result, Tables tables, Event row, long amount, List<Event> others) {
    long sellerId = row.sellerId();
    long day = row.day();
    Stream<Event> ofSeller = others.stream().filter(other -> other.sellerId() == sellerId);
    switch (this) {
      case TABLE -> addChainRow(result, tables, row, amount, 0);
      case ONE_JOIN -> addChainRow(result, tables, row, amount, 1);
      case TWO_JOINS -> addChainRow(result, tables, row, amount, 2);
      case THREE_JOINS -> addChainRow(result, tables, row, amount, 3);
      case LEFT_JOIN -> {
        Event match = findRow(others, sellerId, day);
        result.add(Row.create(match == null ? null : match.sellerId(), day, amount));
      }
      case FULL_JOIN -> {
        Event match = findRow(others, row.id(), day);
        result.add(Row.create(sellerId, match == null ? day : match.day(), amount));
      }
      case MANY_TO_MANY -> {
        List<Event> matches =
            ofSeller.filter(other -> other.day() == day && other.cents() > row.cents()).toList();
        matches.forEach(match -> result.add(Row.create(sellerId, day, match.cents() - amount)));
        if (matches.isEmpty()) {
          result.add(Row.create(sellerId, day, null));
        }
      }
      case UNION_ALL -> result.add(Row.create(sellerId, day, amount));
      case GROUPED_SUBQUERY -> {
        LongSummaryStatistics group = ofSeller.mapToLong(Event::cents).summaryStatistics();
        boolean isAbsent = group.getCount() == 0 || group.getCount() == 2;
        result.add(
            Row.create(sellerId, day, isAbsent ? null : amount - group.getSum() + group.getMax()));
      }
      case DISTINCT_SUBQUERY ->
          ofSeller
              .filter(other -> other.cents() > 700_000)
              .map(Event::day)
              .distinct()
              .forEach(otherDay -> result.add(Row.create(sellerId, otherDay, amount)));
      case PARENT_VIEW ->
          tables.listParentGroups().stream()
              .filter(group -> Objects.equals(group.sellerId(), sellerId) && group.day() == day)
              .forEach(
                  group ->
                      result.add(Row.create(sellerId, day, amount + group.value().longValue())));
      case DRAWN -> throw new IllegalStateException("input=DRAWN needs a query");
      case OVERFLOWING -> {
        Event match = findRow(others, sellerId, -1);
        if (match != null) {
          BigInteger product =
              BigInteger.valueOf(amount).multiply(BigInteger.valueOf(match.cents()));
          result.add(new Row(match.sellerId(), day, product.shiftLeft(24)));
        }
      }
    }
  }

  private static void addChainRow(
      List<Row> result, Tables tables, Event row, long amount, int joinCount) {
    Event parent = row;
    for (int i = 0; i < joinCount && parent != null; i++) {
      parent = findRow(tables.listRows(i % 2), parent.sellerId(), row.day());
    }
    if (parent != null && row.cents() >= 0) {
      result.add(Row.create(parent.sellerId(), row.day(), amount));
    }
  }

  /** Returns null if the row is absent or of {@code excludedDay}. */
  private static Event findRow(List<Event> rows, long id, long excludedDay) {
    return rows.stream()
        .filter(row -> row.id() == id && row.day() != excludedDay)
        .findAny()
        .orElse(null);
  }
}
