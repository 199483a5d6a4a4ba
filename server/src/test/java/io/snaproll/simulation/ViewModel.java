package io.snaproll.simulation;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsLast;

import io.snaproll.schema.View;
import io.snaproll.simulation.EventModel.Event;
import io.snaproll.simulation.EventModel.Question;
import io.snaproll.simulation.ViewInput.Row;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A view by seller and day, with a count and one more aggregate, and its naive evaluation. The
 * amount of a row of its table is {@code cents + bonusFactor * bonus}. With {@code hasHaving} it
 * lacks the groups of exactly two rows. Only {@link ViewInput#DRAWN} uses {@code querySeed}.
 */
record ViewModel(
    String name,
    int tableId,
    long bonusFactor,
    ViewInput input,
    Aggregate aggregate,
    boolean hasHaving,
    long querySeed) {
  /** The second measure. */
  enum Aggregate {
    SUM("SUM(%s)"),
    MIN("MIN(%s)"),
    MAX("MAX(%s)"),
    AVG("AVG(%s)"),
    COUNT_DISTINCT("COUNT(DISTINCT (%s)::BIGINT %% 5)"),
    SPREAD("MAX(%1$s) - MIN(%1$s)");

    private final String template;

    Aggregate(String template) {
      this.template = template;
    }

    /** Returns null for NULL. */
    Object evaluate(List<BigInteger> values) {
      if (values.isEmpty() && this != COUNT_DISTINCT) {
        return null;
      }
      BigInteger sum = values.stream().reduce(BigInteger.ZERO, BigInteger::add);
      List<BigInteger> sorted = values.stream().sorted().toList();
      return switch (this) {
        case SUM -> sum;
        case MIN -> sorted.getFirst();
        case MAX -> sorted.getLast();
        case AVG ->
            new BigDecimal(sum).divide(BigDecimal.valueOf(values.size()), 6, RoundingMode.HALF_UP);
        case COUNT_DISTINCT ->
            values.stream().map(value -> value.longValue() % 5).distinct().count();
        case SPREAD -> sorted.getLast().subtract(sorted.getFirst());
      };
    }
  }

  /** Stands for the answer to a read that covers an overflow. */
  static final String OVERFLOW = "overflow";

  private static final List<String> TABLE_NAMES = List.of("orders", "refunds", "payouts");
  private static final Pattern TABLE = Pattern.compile("(orders|refunds|payouts) (t0|WHERE cents)");
  private static final Pattern FACTOR = Pattern.compile("(\\d+) \\* COALESCE");

  private static final Pattern QUERY_SEED = Pattern.compile("\\) query(\\d+) ");

  private record Group(Long sellerId, long day) {}

  ViewModel(String name, int tableId, long bonusFactor) {
    this(name, tableId, bonusFactor, ViewInput.TABLE, Aggregate.SUM, false);
  }

  ViewModel(
      String name,
      int tableId,
      long bonusFactor,
      ViewInput input,
      Aggregate aggregate,
      boolean hasHaving) {
    this(name, tableId, bonusFactor, input, aggregate, hasHaving, 0);
  }

  /** Returns the model of a view that {@link #formatDdl} or the first schema defined. */
  static ViewModel of(View view) {
    String sql = view.selectSql().replaceAll("\\s+", " ");
    int tableId =
        TABLE_NAMES.indexOf(TABLE.matcher(sql).results().findFirst().orElseThrow().group(1));
    Matcher factor = FACTOR.matcher(sql);
    ViewModel base =
        new ViewModel(view.name(), tableId, factor.find() ? Long.parseLong(factor.group(1)) : 0);
    Matcher seed = QUERY_SEED.matcher(sql);
    long querySeed = seed.find() ? Long.parseLong(seed.group(1)) : 0;
    ViewInput input =
        querySeed != 0
            ? ViewInput.DRAWN
            : Arrays.stream(ViewInput.values())
                .filter(found -> sql.contains(base.expandNames("FROM " + found.fromSql + " GROUP")))
                .findFirst()
                .orElse(ViewInput.TABLE);
    Aggregate aggregate =
        Arrays.stream(Aggregate.values())
            .filter(found -> sql.contains(", " + base.formatMeasure(found, input)))
            .findFirst()
            .orElse(Aggregate.SUM);
    return new ViewModel(
        view.name(),
        tableId,
        base.bonusFactor,
        input,
        aggregate,
        sql.contains("2 HAVING"),
        querySeed);
  }

  /** A view that {@code mayOverflow} can have reads that are refused. */
  static ViewModel draw(
      Scheduler scheduler, String name, int tableId, long bonusFactor, boolean mayOverflow) {
    List<ViewInput> inputs = new ArrayList<>(List.of(ViewInput.values()));
    inputs.remove(ViewInput.DRAWN);
    if (name.equals(EventModel.VIEW_NAMES.getFirst())) {
      inputs.remove(ViewInput.PARENT_VIEW);
    }
    if (!mayOverflow) {
      inputs.remove(ViewInput.OVERFLOWING);
    }
    // A row of the table itself overflows with a large factor, which fails a backfill.
    boolean hasLargeFactor = bonusFactor >= SchemaClients.LARGE_BONUS;
    inputs.removeIf(input -> hasLargeFactor && !input.isChain());
    ViewInput input = scheduler.drawElement(inputs);
    if (hasLargeFactor || input == ViewInput.OVERFLOWING) {
      return new ViewModel(name, tableId, bonusFactor, input, Aggregate.SUM, false);
    }
    Aggregate aggregate =
        scheduler.drawChance(0.3)
            ? Aggregate.SUM
            : scheduler.drawElement(List.of(Aggregate.values()));
    return new ViewModel(name, tableId, bonusFactor, input, aggregate, scheduler.drawChance(0.2));
  }

  /** Returns this view over a drawn query, unless a row of its table may overflow. */
  ViewModel withDrawnQuery(Scheduler scheduler) {
    return bonusFactor >= SchemaClients.LARGE_BONUS
        ? this
        : new ViewModel(
            name,
            tableId,
            bonusFactor,
            ViewInput.DRAWN,
            aggregate,
            hasHaving,
            scheduler.random().nextLong(1, Long.MAX_VALUE));
  }

  String formatDdl() {
    return expandNames(
"""
CREATE MATERIALIZED VIEW %s WITH (shard_column = 'seller_id') AS
SELECT %s AS seller_id, %s AS day, COUNT(*) AS row_count, %s
FROM %s GROUP BY 1, 2%s;
"""
            .formatted(
                name,
                input.sellerSql,
                input.daySql,
                formatMeasure(aggregate, input),
                formatFrom(),
                hasHaving ? " HAVING COUNT(*) <> 2" : ""));
  }

  /**
   * Gives the views of {@code ddl} a restatement budget, unless that is 0. From 16 pairs on, those
   * that look up orders replicate them.
   */
  static String setJoinOptions(String ddl, int pairCount) {
    if (pairCount == 0) {
      return ddl;
    }
    String budgeted =
        ddl.replaceAll(
            "\\((?=shard_column[^;]* JOIN )", "(restatement_budget = '" + pairCount + "', ");
    return pairCount < 16
        ? budgeted
        : budgeted.replaceAll(
            "(?=shard_column[^;]* JOIN orders t1 ON t1.id = t0.seller_id)",
            "replicated_tables = 'orders', ");
  }

  /** Returns whether a further dimension from {@code t0} would change no answer. */
  boolean allowsDimension() {
    return input != ViewInput.UNION_ALL
        && input != ViewInput.DRAWN
        && !hasHaving
        && aggregate.compareTo(Aggregate.AVG) <= 0;
  }

  /** Returns false if the cluster may refuse {@code question}, as it has no exact answer. */
  boolean mustAnswer(Question question) {
    boolean keepsSeller = question.groupsBySeller() || question.sellerId() != null;
    return switch (aggregate) {
      case SUM, MIN, MAX, AVG -> true;
      case COUNT_DISTINCT -> keepsSeller && (question.groupsByDay() || !hasHaving);
      case SPREAD -> keepsSeller && question.groupsByDay();
    };
  }

  /** Returns the JSON rows that answer {@code question}, or {@link #OVERFLOW}. */
  String recompute(ViewInput.Tables tables, Question question) {
    List<Row> rows =
        listRows(tables).stream()
            .filter(row -> row.day() >= question.firstDay())
            .filter(
                row -> question.sellerId() == null || question.sellerId().equals(row.sellerId()))
            .toList();
    if (rows.stream().anyMatch(row -> row.value() != null && row.value().bitLength() > 63)) {
      return OVERFLOW;
    }
    StringJoiner json = new StringJoiner(",", "[", "]");
    groupRows(rows, question.groupsBySeller(), question.groupsByDay())
        .forEach(
            (group, members) -> {
              String seller = question.groupsBySeller() ? group.sellerId() + "," : "";
              String day =
                  question.groupsByDay() ? "\"" + LocalDate.ofEpochDay(group.day()) + "\"," : "";
              Object value =
                  aggregate.evaluate(
                      members.stream().map(Row::value).filter(Objects::nonNull).toList());
              json.add("[" + seller + day + members.size() + "," + value + "]");
            });
    return json.toString();
  }

  /** Returns the groups, with their row counts as values. */
  List<Row> listGroups(ViewInput.Tables tables) {
    List<Row> groups = new ArrayList<>();
    groupRows(listRows(tables), true, true)
        .forEach(
            (group, rows) ->
                groups.add(Row.create(group.sellerId(), group.day(), (long) rows.size())));
    return groups;
  }

  /** Returns the rows of the groups that pass HAVING. */
  private List<Row> listRows(ViewInput.Tables tables) {
    List<Row> rows =
        input == ViewInput.DRAWN
            ? listDrawnRows(tables)
            : input.listRows(tables, tableId, getOtherTableId(), this::computeAmount);
    return groupRows(rows, true, true).values().stream()
        .filter(members -> !hasHaving || members.size() != 2)
        .flatMap(List::stream)
        .toList();
  }

  private String formatFrom() {
    return input != ViewInput.DRAWN
        ? input.fromSql
        : input
            .fromSql
            .replace("$query", DrawnQuery.draw(querySeed).sql())
            .replace("$seed", Long.toString(querySeed));
  }

  private List<Row> listDrawnRows(ViewInput.Tables tables) {
    DrawnQuery.Leaves leaves =
        new DrawnQuery.Leaves(
            toLeaf(tables.listRows(tableId), this::computeAmount),
            toLeaf(tables.listRows(getOtherTableId()), Event::cents));
    return DrawnQuery.draw(querySeed).listRows(leaves).stream()
        .map(row -> Row.create(row.sellerId(), row.day(), row.cents()))
        .toList();
  }

  private static List<DrawnQuery.Row> toLeaf(List<Event> rows, ToLongFunction<Event> amounts) {
    return rows.stream()
        .map(
            row ->
                new DrawnQuery.Row(row.id(), row.sellerId(), row.day(), amounts.applyAsLong(row)))
        .toList();
  }

  private static Map<Group, List<Row>> groupRows(List<Row> rows, boolean bySeller, boolean byDay) {
    Map<Group, List<Row>> rowsByGroup =
        new TreeMap<>(
            comparing(Group::sellerId, nullsLast(naturalOrder())).thenComparingLong(Group::day));
    for (Row row : rows) {
      Group group = new Group(bySeller ? row.sellerId() : null, byDay ? row.day() : 0);
      rowsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(row);
    }
    return rowsByGroup;
  }

  private long computeAmount(Event row) {
    return Math.addExact(row.cents(), Math.multiplyExact(bonusFactor, row.bonus()));
  }

  private int getOtherTableId() {
    return tableId == 0 ? 1 : 0;
  }

  private String formatMeasure(Aggregate function, ViewInput rows) {
    return expandNames(function.template.formatted(rows.valueSql)) + " AS total_cents";
  }

  private String expandNames(String sql) {
    String bonus = bonusFactor == 0 ? "" : " + %d * COALESCE(t0.bonus, 0)".formatted(bonusFactor);
    return sql.replace("$amount", "t0.cents" + bonus)
        .replace("$table", TABLE_NAMES.get(tableId))
        .replace("$other", TABLE_NAMES.get(getOtherTableId()));
  }
}
