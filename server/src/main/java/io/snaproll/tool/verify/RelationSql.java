package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Formula;
import io.snaproll.schema.Relation;
import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.Table;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.tool.verify.TableSql.Stage;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Translates a {@link Relation} to DuckDB's SQL. Each subquery has only the columns that are read,
 * named by their indexes. A sum keeps 38 digits until an expression reads it. One thread uses it.
 */
final class RelationSql {
  private final Function<Table, String> tableNames;

  /** Null if the result is one statement. */
  private final @Nullable List<Stage> stages;

  private RelationSql(Function<Table, String> tableNames, @Nullable List<Stage> stages) {
    this.tableNames = tableNames;
    this.stages = stages;
  }

  /** Returns a query whose output names are those of the relation's columns. */
  static String formatQuery(Relation relation, Function<Table, String> tableNames) {
    return new RelationSql(tableNames, null).formatRoot(relation);
  }

  /**
   * Like {@link #formatQuery}, but it adds to {@code stages} the tables that must be created first,
   * in that order. No statement then has both a join and an aggregation, or two aggregations.
   */
  static String formatStagedQuery(
      Relation relation, Function<Table, String> tableNames, List<Stage> stages) {
    return new RelationSql(tableNames, stages).formatRoot(relation);
  }

  /** Returns the digits of {@code sum / count} and six more, rounded half away from zero. */
  static String formatUnscaledAverage(String sum, String count) {
    return """
    CAST((CAST(replace(CAST(%1$s AS VARCHAR), '.', '') AS HUGEINT) * 2000000 + sign(%1$s) * %2$s) \
    // (2 * %2$s) AS DECIMAL(38,0))\
    """
        .formatted(sum, count);
  }

  private String formatRoot(Relation relation) {
    List<Integer> indexes = IntStream.range(0, relation.columns().size()).boxed().toList();
    return "SELECT %s FROM (%s) AS _root"
        .formatted(
            joinList(
                indexes,
                i -> "_root.c%d AS %s".formatted(i, quoteName(relation.columns().get(i).name()))),
            formatRows(relation, indexes, List.of()));
  }

  /** The result may lack the rows that fail one of {@code conditions}, which the caller tests. */
  private String formatRows(
      Relation relation, Collection<Integer> indexes, List<Condition> conditions) {
    return switch (relation) {
      case Relation.TableRows rows ->
          "SELECT %s FROM %s AS _table"
              .formatted(
                  formatOutputs(
                      indexes, i -> "_table." + quoteName(rows.table().columns().get(i).name())),
                  tableNames.apply(rows.table()));
      case Relation.Select select -> formatSelect(select, indexes, conditions);
      case Relation.Join join -> formatJoin(join, indexes, conditions);
      case Relation.Group group -> addStage(formatGroup(group, indexes));
      case Relation.Rank rank -> addStage(formatRank(rank, indexes));
      case Relation.Union union ->
          union.inputs().stream()
              .map(input -> "(" + formatRows(input, indexes, conditions) + ")")
              .collect(joining(" UNION ALL "));
    };
  }

  private String formatSelect(
      Relation.Select select, Collection<Integer> indexes, List<Condition> conditions) {
    Input input = new Input("_input", select.input());
    input.addConditions(Condition.split(select.filter().formula()), i -> i);
    input.addConditions(
        conditions,
        i ->
            select.values().get(i).formula() instanceof Formula.ColumnValue column
                ? column.parseIndex()
                : -1);
    FormulaSql formulas = new FormulaSql(input::formatColumn);
    String outputs = formatOutputs(indexes, i -> formatValue(formulas, select.values().get(i)));
    String filter = formulas.format(select.filter().formula());
    return "SELECT %s FROM %s WHERE %s".formatted(outputs, input.formatItem(), filter);
  }

  private String formatJoin(
      Relation.Join join, Collection<Integer> indexes, List<Condition> conditions) {
    Input left = new Input("_left", join.left());
    Input right = new Input("_right", join.right());
    int leftCount = join.left().columns().size();
    List<Condition> ownConditions = Condition.split(join.condition().formula());
    if (join.type() != JoinType.FULL) {
      left.addConditions(conditions, i -> i < leftCount ? i : -1);
      right.addConditions(ownConditions, i -> i - leftCount);
    }
    if (join.type() == JoinType.INNER) {
      left.addConditions(ownConditions, i -> i < leftCount ? i : -1);
      right.addConditions(conditions, i -> i - leftCount);
    }
    IntFunction<String> columns =
        i -> i < leftCount ? left.formatColumn(i) : right.formatColumn(i - leftCount);
    String outputs = formatOutputs(indexes, columns);
    String condition = new FormulaSql(columns).format(join.condition().formula());
    if (join.type() == JoinType.INNER || stages == null) {
      return "SELECT %s FROM %s %s JOIN %s ON %s"
          .formatted(outputs, left.formatItem(), join.type(), right.formatItem(), condition);
    }
    // DuckDB runs an outer join as nested loops unless each condition compares the two sides.
    String leftRows = createStage(left.formatFilteredQuery()) + " AS _left";
    String rightRows = createStage(right.formatFilteredQuery()) + " AS _right";
    String pairs =
        createStage(
            "SELECT %s, _left.rowid AS _left_id, _right.rowid AS _right_id FROM %s JOIN %s ON %s"
                .formatted(outputs, leftRows, rightRows, condition));
    String unmatched = " UNION ALL SELECT %1$s FROM %2$s ANTI JOIN %3$s ON %4$s.rowid = %4$s_id";
    String leftOutputs = formatOutputs(indexes, i -> i < leftCount ? columns.apply(i) : "NULL");
    String rightOutputs = formatOutputs(indexes, i -> i < leftCount ? "NULL" : columns.apply(i));
    return addStage(
        "SELECT * EXCLUDE (_left_id, _right_id) FROM "
            + pairs
            + unmatched.formatted(leftOutputs, leftRows, pairs, "_left")
            + (join.type() == JoinType.FULL
                ? unmatched.formatted(rightOutputs, rightRows, pairs, "_right")
                : ""));
  }

  private String formatGroup(Relation.Group group, Collection<Integer> indexes) {
    Input input = new Input("_input", group.input());
    FormulaSql formulas = new FormulaSql(input::formatColumn);
    int keyCount = group.keys().size();
    List<Term> terms = new ArrayList<>(group.keys());
    group.aggregates().forEach(aggregate -> terms.add(aggregate.argument()));
    List<Integer> keyIndexes = IntStream.range(0, keyCount).boxed().toList();
    Set<Integer> termIndexes = new TreeSet<>(indexes);
    termIndexes.addAll(keyIndexes);
    String values = formatOutputs(termIndexes, i -> formatValue(formulas, terms.get(i)));
    String rows = "SELECT %s FROM %s".formatted(values, input.formatItem());
    return "SELECT %s FROM (%s) AS _values GROUP BY %s"
        .formatted(
            formatOutputs(
                indexes,
                i ->
                    i < keyCount
                        ? "_values.c" + i
                        : formatAggregate(group.aggregates().get(i - keyCount), "_values.c" + i)),
            hasJoin(group.input()) ? addStage(rows) : rows,
            keyCount == 0 ? "()" : joinList(keyIndexes, i -> "_values.c" + i));
  }

  private String formatRank(Relation.Rank rank, Collection<Integer> indexes) {
    Input input = new Input("_input", rank.input());
    FormulaSql formulas = new FormulaSql(input::formatColumn);
    StringJoiner partition = new StringJoiner(", ", "PARTITION BY ", " ").setEmptyValue("");
    rank.partition().forEach(term -> partition.add(formatValue(formulas, term)));
    StringJoiner order = new StringJoiner(", ", "ORDER BY ", "").setEmptyValue("");
    for (Relation.SortKey key : rank.order()) {
      order.add(
          formatValue(formulas, key.term())
              + (key.order().descends() ? " DESC" : " ASC")
              + (key.order().nullsFirst() ? " NULLS FIRST" : " NULLS LAST"));
    }
    String window = "%s() OVER (%s%s)".formatted(rank.function(), partition, order);
    int inputCount = rank.input().columns().size();
    String outputs = formatOutputs(indexes, i -> i < inputCount ? input.formatColumn(i) : window);
    String rows = hasJoin(rank.input()) ? addStage(input.formatFilteredQuery()) : null;
    return "SELECT %s FROM %s"
        .formatted(outputs, rows == null ? input.formatItem() : "(" + rows + ") AS _input");
  }

  private static boolean hasJoin(Relation relation) {
    return relation instanceof Relation.Join
        || (!(relation instanceof Relation.Group || relation instanceof Relation.Rank)
            && relation.inputs().stream().anyMatch(RelationSql::hasJoin));
  }

  private static String formatAggregate(Aggregate aggregate, String value) {
    return switch (aggregate.function()) {
      case COUNT, SUM, MIN, MAX -> aggregate.function() + "(" + value + ")";
      case COUNT_DISTINCT -> "count(DISTINCT " + value + ")";
      case AVG ->
          "%s * %s"
              .formatted(
                  formatUnscaledAverage("sum(" + value + ")", "count(" + value + ")"),
                  BigDecimal.valueOf(1, aggregate.field().type().scale()).toPlainString());
    };
  }

  /** The cast gives NULL its type. */
  private static String formatValue(FormulaSql formulas, Term term) {
    ColumnType type = term.field().type();
    return term.formula() instanceof Formula.ColumnValue column
        ? formulas.formatColumn(column)
        : "CAST(%s AS %s)".formatted(formulas.format(term.formula()), FormulaSql.formatType(type));
  }

  private static String formatOutputs(Collection<Integer> indexes, IntFunction<String> values) {
    return indexes.isEmpty()
        ? "true AS _exists"
        : joinList(indexes, i -> values.apply(i) + " AS c" + i);
  }

  private String addStage(String query) {
    return stages == null ? query : "FROM " + createStage(query);
  }

  /** Returns the stage's name. */
  private String createStage(String query) {
    String name = "_stage_" + requireNonNull(stages).size();
    stages.add(new Stage(name, query));
    return name;
  }

  /** {@code indexes} maps each column of {@code formula} to one of the relation that it tests. */
  private record Condition(Formula formula, Map<Integer, Integer> indexes) {
    static List<Condition> split(Formula formula) {
      if (formula instanceof Formula.Infix infix && infix.symbol().equals("AND")) {
        return infix.operands().stream().flatMap(operand -> split(operand).stream()).toList();
      }
      Map<Integer, Integer> indexes = new HashMap<>();
      var _ = new FormulaSql(i -> String.valueOf(indexes.put(i, i))).format(formula);
      return List.of(new Condition(formula, indexes));
    }
  }

  /** An item of FROM, which has the columns that were formatted before it. */
  private final class Input {
    private final String alias;
    private final Relation relation;
    private final Set<Integer> readIndexes = new TreeSet<>();

    private final List<Condition> conditions = new ArrayList<>();

    Input(String alias, Relation relation) {
      this.alias = alias;
      this.relation = relation;
    }

    String formatColumn(int columnIndex) {
      readIndexes.add(columnIndex);
      return alias + ".c" + columnIndex;
    }

    /** Takes those all of whose columns {@code mapping} gives an index that is not negative. */
    void addConditions(List<Condition> candidates, IntUnaryOperator mapping) {
      for (Condition candidate : candidates) {
        Map<Integer, Integer> indexes =
            Map.copyOf(Maps.transformValues(candidate.indexes(), mapping::applyAsInt));
        if (indexes.values().stream().allMatch(index -> index >= 0)) {
          conditions.add(new Condition(candidate.formula(), indexes));
        }
      }
    }

    /** A stage must not be a cross product whose keys are tested only in a later stage. */
    String formatFilteredQuery() {
      StringJoiner filter = new StringJoiner(" AND ").add("true");
      for (Condition condition : hasJoin(relation) ? conditions : List.<Condition>of()) {
        filter.add(
            new FormulaSql(i -> formatColumn(requireNonNull(condition.indexes().get(i))))
                .format(condition.formula()));
      }
      return "FROM %s WHERE %s".formatted(formatItem(), filter);
    }

    String formatItem() {
      return "(%s) AS %s".formatted(formatRows(relation, readIndexes, conditions), alias);
    }
  }
}
