package io.snaproll.query;

import static io.snaproll.schema.Measure.Rule.AVERAGE;
import static io.snaproll.schema.Measure.Rule.DISTINCT_COUNT;
import static io.snaproll.schema.Measure.Rule.MAXIMUM;
import static io.snaproll.schema.Measure.Rule.MINIMUM;
import static io.snaproll.schema.Measure.Rule.NONE;
import static io.snaproll.schema.Measure.Rule.SUM;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.snaproll.change.ChangeWriter;
import io.snaproll.change.DimensionValue;
import io.snaproll.change.ViewError;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.HandwrittenPlans;
import io.snaproll.schema.Measure;
import io.snaproll.schema.Schema;
import io.snaproll.schema.TextType;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewPlan;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Views with every rule of a measure, and a naive stand-in for the operators that maintain them. A
 * row is a seller, a time, a unit, a label, an amount and a fee.
 */
public final class RuleViews {
  /** A row with this amount fails in its cell. */
  public static final long CELL_ERROR_AMOUNT = 7_000_001;

  public static final long VIEW_OVERFLOW_AMOUNT = 7_000_002;
  public static final long JOIN_BUDGET_AMOUNT = 7_000_003;

  /** A row with this amount fails its shard value. */
  public static final long RANK_LIMIT_AMOUNT = 7_000_004;

  private static final String TABLE_DDL =
      """
      CREATE TABLE t (
        id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, seller BIGINT, sold_at TIMESTAMPTZ,
        unit VARCHAR, label VARCHAR, amount BIGINT NOT NULL, fee DECIMAL(18,2),
        previous_at TIMESTAMPTZ
      ) WITH (version_column = 'version');
      """;
  private static final int TIME = 1;
  private static final int LABEL = 3;
  private static final int AMOUNT = 4;
  private static final int FEE = 5;
  private static final int PREVIOUS_TIME = 6;

  private record Dimension(String name, ColumnType type, long bucketWidth, String sql) {}

  private static final Dimension SELLER = new Dimension("seller", ColumnType.BIGINT, 1, "c2");
  private static final Dimension UNIT = new Dimension("unit", ColumnType.VARCHAR, 1, "c4");
  private static final Dimension DAY = new Dimension("day", ColumnType.DATE, 1, "CAST(c3 AS DATE)");
  private static final Dimension HOUR =
      new Dimension("hour", ColumnType.TIMESTAMPTZ, 3_600_000_000L, "date_trunc('hour', c3)");

  private enum Aggregate {
    N(SUM, ColumnType.BIGINT, _ -> 1L),
    TOTAL(SUM, ColumnType.BIGINT, row -> row[AMOUNT]),
    MEAN(AVERAGE, ColumnType.decimal(38, 6), row -> row[AMOUNT]),
    MEAN_FEE(AVERAGE, ColumnType.decimal(38, 8), row -> row[FEE]),
    MAX_AMOUNT(MAXIMUM, ColumnType.BIGINT, row -> row[AMOUNT]),
    MIN_AMOUNT(MINIMUM, ColumnType.BIGINT, row -> row[AMOUNT]),
    MIN_FEE(MINIMUM, ColumnType.decimal(18, 2), row -> row[FEE]),
    LAST_AT(MAXIMUM, ColumnType.TIMESTAMPTZ, row -> row[TIME]),
    LABELS(DISTINCT_COUNT, ColumnType.BIGINT, row -> row[LABEL]),
    SQUARED_COUNT(NONE, ColumnType.BIGINT, _ -> 1L);

    @SuppressWarnings("ImmutableEnumChecker") // A ColumnType is immutable.
    final ColumnType type;

    @SuppressWarnings("ImmutableEnumChecker") // The functions are stateless.
    final Function<Object[], Object> argument;

    final Measure.Rule rule;

    Aggregate(Measure.Rule rule, ColumnType type, Function<Object[], Object> argument) {
      this.rule = rule;
      this.type = type;
      this.argument = argument;
    }

    static Aggregate of(Measure measure) {
      return valueOf(Ascii.toUpperCase(measure.name()));
    }
  }

  /** What a flow adds to a cell; {@code row} gives the dimensions. */
  private record Term(View view, List<Object> row, List<Long> addends) {}

  private final RollupFixture fixture;
  private Multiset<Term> terms = HashMultiset.create();
  private List<Object[]> rankLimitRows = List.of();
  private long overflowCount;
  private long joinBudgetCount;

  public RuleViews(RollupFixture fixture) {
    this.fixture = fixture;
  }

  /**
   * Returns the views v0 (seller, day, unit), v1 (seller, day), v2 (), v3 (day, unit), v4 (seller)
   * and v5 (unit, hour, seller). The first dimension is the shard dimension.
   */
  public static Schema compileSchema() {
    return HandwrittenPlans.compileSchema(
        TABLE_DDL,
        createPlan(List.of(SELLER, DAY, UNIT), 2, -1, Aggregate.values()),
        createPlan(
            List.of(SELLER, DAY), -1, 1, Aggregate.LABELS, Aggregate.N, Aggregate.MIN_AMOUNT),
        createPlan(List.of(), -1, -1, Aggregate.values()),
        createPlan(List.of(DAY, UNIT), 1, 0, Aggregate.LABELS, Aggregate.MEAN),
        createPlan(
            List.of(SELLER), -1, -1, Aggregate.MAX_AMOUNT, Aggregate.LABELS, Aggregate.TOTAL),
        createPlan(
            List.of(UNIT, HOUR, SELLER),
            -1,
            1,
            Aggregate.LAST_AT,
            Aggregate.LABELS,
            Aggregate.MEAN_FEE));
  }

  private static ViewPlan createPlan(
      List<Dimension> declared, int unitIndex, int rangeIndex, Aggregate... aggregates) {
    List<Dimension> stored = new ArrayList<>(declared);
    if (declared.isEmpty()) {
      stored.add(new Dimension("constant", ColumnType.INTEGER, 1, "0"));
    } else if (rangeIndex >= 0) {
      Dimension time = declared.get(rangeIndex);
      stored.add(
          new Dimension("previous", time.type, time.bucketWidth, time.sql.replace("c3", "c8")));
    }
    List<Measure> measures = new ArrayList<>();
    for (Aggregate aggregate : aggregates) {
      boolean isCount = aggregate == Aggregate.N || aggregate == Aggregate.LABELS;
      int index = 1 + 2 * measures.size();
      measures.add(
          new Measure(
              Ascii.toLowerCase(aggregate.name()),
              aggregate.type,
              aggregate.rule,
              index,
              isCount ? -1 : index + 1,
              isCount));
    }
    ViewPlan.Flow flow =
        new ViewPlan.Flow(
            new ViewPlan.Scan(0),
            HandwrittenPlans.parseScalar("true"),
            stored.stream().map(dimension -> HandwrittenPlans.parseScalar(dimension.sql)).toList(),
            Collections.nCopies(2 * measures.size(), HandwrittenPlans.parseScalar("0")));
    TextType textType = new TextType(TextType.Kind.TEXT, 0);
    return new ViewPlan(
        ViewPlan.CURRENT_VERSION,
        List.of(),
        new ViewPlan.Output(
            stored.stream()
                .map(d -> new ViewPlan.Field(d.name, d.type, true, textType, d.bucketWidth))
                .toList(),
            declared.size(),
            measures,
            List.of(flow),
            0,
            unitIndex,
            rangeIndex,
            false,
            declared.stream().map(Dimension::name).toList()));
  }

  /** Returns the unscaled value of {@code measure} over {@code rows}, or null. */
  public static BigInteger computeMeasure(Measure measure, List<Object[]> rows) {
    List<Object> values =
        rows.stream().map(Aggregate.of(measure).argument).filter(Objects::nonNull).toList();
    if (measure.rule() == DISTINCT_COUNT) {
      return BigInteger.valueOf(values.stream().distinct().count());
    }
    if (values.isEmpty()) {
      return measure.isCount() ? BigInteger.ZERO : null;
    }
    List<BigInteger> numbers =
        values.stream().map(value -> BigInteger.valueOf((Long) value)).toList();
    BigInteger sum = numbers.stream().reduce(BigInteger.ZERO, BigInteger::add);
    return switch (measure.rule()) {
      case SUM, DISTINCT_COUNT -> sum;
      case AVERAGE ->
          new BigDecimal(sum)
              .divide(BigDecimal.valueOf(numbers.size()), 6, RoundingMode.HALF_UP)
              .unscaledValue();
      case MINIMUM -> Collections.min(numbers);
      case MAXIMUM -> Collections.max(numbers);
      case NONE -> sum.pow(2);
    };
  }

  public static boolean hasAmount(Object[] row, long amount) {
    return row[AMOUNT].equals(amount);
  }

  /** Returns the declared dimensions of {@code row}, each a Long, a String or null. */
  public static List<Object> listDimensions(View view, Contribution contribution) {
    List<Object> dimensions = new ArrayList<>();
    for (int i = 0; i < view.dimensions().size(); i++) {
      Object value =
          view.dimensions().get(i).type().isVarchar()
              ? new String(contribution.getBytes(i), UTF_8)
              : (Object) contribution.getLong(i);
      dimensions.add(contribution.isNull(i) ? null : value);
    }
    return dimensions;
  }

  /** Returns the changes that take the shards from the rows of the last call to {@code rows}. */
  public byte[] computeChanges(List<Object[]> rows) {
    ChangeWriter writer = new ChangeWriter(fixture.shards.length);
    Multiset<Term> newTerms = HashMultiset.create();
    long newOverflowCount =
        rows.stream().filter(row -> hasAmount(row, VIEW_OVERFLOW_AMOUNT)).count();
    long newBudgetCount = rows.stream().filter(row -> hasAmount(row, JOIN_BUDGET_AMOUNT)).count();
    List<Object[]> newRankLimitRows =
        rows.stream().filter(row -> hasAmount(row, RANK_LIMIT_AMOUNT)).toList();
    for (View view : fixture.schema.views()) {
      rankLimitRows.forEach(
          row -> writer.appendShardValueError(view, getShardValue(view, row), -1));
      newRankLimitRows.forEach(
          row -> writer.appendShardValueError(view, getShardValue(view, row), 1));
      addTerms(view, rows, newTerms);
      writer.appendViewError(view, ViewError.OVERFLOW, newOverflowCount - overflowCount);
      writer.appendViewError(view, ViewError.JOIN_BUDGET, newBudgetCount - joinBudgetCount);
    }
    Multisets.difference(terms, newTerms).forEach(term -> appendTerm(term, true, writer));
    Multisets.difference(newTerms, terms).forEach(term -> appendTerm(term, false, writer));
    terms = newTerms;
    rankLimitRows = newRankLimitRows;
    overflowCount = newOverflowCount;
    joinBudgetCount = newBudgetCount;
    return writer.finish();
  }

  private DimensionValue getShardValue(View view, Object[] row) {
    Contribution cell = fixture.evaluateRow(view, row);
    if (cell.isNull(0)) {
      return DimensionValue.NULL;
    }
    return cell.isVarchar(0)
        ? DimensionValue.ofText(cell.getBytes(0))
        : DimensionValue.ofNumber(cell.getLong(0));
  }

  private void appendTerm(Term term, boolean isRetraction, ChangeWriter writer) {
    Contribution contribution = fixture.evaluateRow(term.view, term.row.toArray());
    Arrays.setAll(contribution.accumulators(), term.addends::get);
    writer.append(term.view, contribution, isRetraction);
  }

  private void addTerms(View view, List<Object[]> rows, Multiset<Term> target) {
    Map<List<Object>, List<Object[]>> rowsByCell = new LinkedHashMap<>();
    for (Object[] row : rows) {
      long[] addends = new long[view.accumulatorCount()];
      if (hasAmount(row, CELL_ERROR_AMOUNT)) {
        addends[view.errorCountIndex()] = 1;
      } else {
        rowsByCell
            .computeIfAbsent(
                listDimensions(view, fixture.evaluateRow(view, row)), _ -> new ArrayList<>())
            .add(row);
        setAddends(view, List.<Object[]>of(row), true, addends);
      }
      target.add(createTerm(view, row, null, addends));
    }
    for (List<Object[]> cellRows : rowsByCell.values()) {
      long[] addends = new long[view.accumulatorCount()];
      setAddends(view, cellRows, false, addends);
      target.add(createTerm(view, cellRows.getFirst(), null, addends));
    }
    if (view.rangeDimensionIndex() >= 0) {
      addRepetitions(view, rowsByCell, target);
    }
  }

  /** Sets the accumulators that are sums over rows, or else those that have a value for a cell. */
  private static void setAddends(View view, List<Object[]> rows, boolean ofRow, long[] addends) {
    for (Measure measure : view.measures()) {
      if (ofRow != (measure.rule() == SUM || measure.rule() == AVERAGE)) {
        continue;
      }
      Object value =
          ofRow
              ? Aggregate.of(measure).argument.apply(rows.getFirst())
              : computeMeasure(measure, rows);
      if (value instanceof Number number) {
        addends[measure.accumulatorIndex()] = number.longValue();
        addends[measure.accumulatorIndex() + 1] = 1;
      }
    }
  }

  /** Subtracts each label at every time but its first; see {@link View#rangeDimensionIndex}. */
  private static void addRepetitions(
      View view, Map<List<Object>, List<Object[]>> rowsByCell, Multiset<Term> target) {
    Map<List<Object>, TreeMap<Long, Object[]>> occurrences = new LinkedHashMap<>();
    rowsByCell.forEach(
        (dimensions, rows) -> {
          for (Object[] row : rows) {
            List<Object> key = new ArrayList<>(dimensions);
            Long time = (Long) key.set(view.rangeDimensionIndex(), row[LABEL]);
            if (row[LABEL] != null) {
              occurrences
                  .computeIfAbsent(key, _ -> new TreeMap<>(Comparator.nullsLast(Long::compare)))
                  .put(time, row);
            }
          }
        });
    long[] addends = new long[view.accumulatorCount()];
    view.measures().stream()
        .filter(measure -> measure.rule() == DISTINCT_COUNT)
        .forEach(measure -> addends[measure.accumulatorIndex()] = -1);
    for (TreeMap<Long, Object[]> rowsByTime : occurrences.values()) {
      List<Object[]> rows = List.copyOf(rowsByTime.values());
      for (int i = 1; i < rows.size(); i++) {
        target.add(createTerm(view, rows.get(i), rows.get(i - 1)[TIME], addends));
      }
    }
  }

  private static Term createTerm(View view, Object[] row, Object previousTime, long[] addends) {
    Object[] values = Arrays.copyOf(row, PREVIOUS_TIME + 1);
    values[PREVIOUS_TIME] = previousTime;
    addends[0] = 1;
    return new Term(view, Arrays.asList(values), Arrays.stream(addends).boxed().toList());
  }
}
