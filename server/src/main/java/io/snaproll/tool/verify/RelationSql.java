package io.snaproll.tool.verify;

import static io.snaproll.tool.verify.Sql.joinList;
import static io.snaproll.tool.verify.Sql.quoteName;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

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
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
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
            formatRows(relation, indexes));
  }

  private String formatRows(Relation relation, Collection<Integer> indexes) {
    return switch (relation) {
      case Relation.TableRows rows ->
          "SELECT %s FROM %s AS _table"
              .formatted(
                  formatOutputs(
                      indexes, i -> "_table." + quoteName(rows.table().columns().get(i).name())),
                  tableNames.apply(rows.table()));
      case Relation.Select select -> formatSelect(select, indexes);
      case Relation.Join join -> formatJoin(join, indexes);
      case Relation.Group group -> addStage(formatGroup(group, indexes));
      case Relation.Union union ->
          union.inputs().stream()
              .map(input -> "(" + formatRows(input, indexes) + ")")
              .collect(joining(" UNION ALL "));
    };
  }

  private String formatSelect(Relation.Select select, Collection<Integer> indexes) {
    Input input = new Input("_input", select.input());
    FormulaSql formulas = new FormulaSql(input::formatColumn);
    String outputs = formatOutputs(indexes, i -> formatValue(formulas, select.values().get(i)));
    String filter = formulas.format(select.filter().formula());
    String query = "SELECT %s FROM %s WHERE %s".formatted(outputs, input.formatItem(), filter);
    // The keys of inner joins may be in this filter.
    return select.input() instanceof Relation.Join ? addStage(query) : query;
  }

  private String formatJoin(Relation.Join join, Collection<Integer> indexes) {
    Input left = new Input("_left", join.left());
    Input right = new Input("_right", join.right());
    int leftCount = join.left().columns().size();
    IntFunction<String> columns =
        i -> i < leftCount ? left.formatColumn(i) : right.formatColumn(i - leftCount);
    String outputs = formatOutputs(indexes, columns);
    String condition = new FormulaSql(columns).format(join.condition().formula());
    if (join.type() == JoinType.INNER || stages == null) {
      return "SELECT %s FROM %s %s JOIN %s ON %s"
          .formatted(outputs, left.formatItem(), join.type(), right.formatItem(), condition);
    }
    // DuckDB runs an outer join as nested loops unless each condition compares the two sides.
    String leftRows = createStage(left.formatQuery()) + " AS _left";
    String rightRows = createStage(right.formatQuery()) + " AS _right";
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
            group.input() instanceof Relation.Join ? addStage(rows) : rows,
            keyCount == 0 ? "()" : joinList(keyIndexes, i -> "_values.c" + i));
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

  /** An item of FROM, which has the columns that were formatted before it. */
  private final class Input {
    private final String alias;
    private final Relation relation;
    private final Set<Integer> readIndexes = new TreeSet<>();

    Input(String alias, Relation relation) {
      this.alias = alias;
      this.relation = relation;
    }

    String formatColumn(int columnIndex) {
      readIndexes.add(columnIndex);
      return alias + ".c" + columnIndex;
    }

    String formatItem() {
      return "(%s) AS %s".formatted(formatQuery(), alias);
    }

    String formatQuery() {
      return formatRows(relation, readIndexes);
    }
  }
}
