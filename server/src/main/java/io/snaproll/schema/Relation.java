package io.snaproll.schema;

import com.google.common.collect.Lists;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.List;
import java.util.stream.Stream;

/**
 * The meaning of a query as it was declared: a multiset of rows, with every name resolved and every
 * type known. It has no choice of a planner, so a recompute may use it. Immutable.
 */
public sealed interface Relation {
  List<Field> fields();

  List<Relation> inputs();

  default List<Column> columns() {
    return fields().stream()
        .map(field -> new Column(field.name(), field.type(), field.nullable()))
        .toList();
  }

  /** Returns each use of a table, in the order of the text. */
  default Stream<Table> streamTables() {
    return this instanceof TableRows(Table table, _)
        ? Stream.of(table)
        : inputs().stream().flatMap(Relation::streamTables);
  }

  /**
   * An expression over the row of a relation's input.
   *
   * @param formula calls the input's column i by {@link #nameColumn}
   */
  record Term(Expression expression, Formula formula, Field field) {
    public static String nameColumn(int columnIndex) {
      return "c" + columnIndex;
    }

    static Term ofColumn(List<Field> fields, int columnIndex) {
      Field field = fields.get(columnIndex);
      return new Term(
          new Slot(columnIndex),
          new Formula.ColumnValue(field.type(), nameColumn(columnIndex)),
          field);
    }

    static List<Expression> listExpressions(List<Term> terms) {
      return terms.stream().map(Term::expression).toList();
    }

    static List<Field> listFields(List<Term> terms) {
      return terms.stream().map(Term::field).toList();
    }

    Term withName(String name) {
      return new Term(expression, formula, Fields.withName(field, name));
    }
  }

  /**
   * A function of the values of {@code argument} that are not NULL. The argument includes any
   * FILTER, and is TRUE for {@code COUNT(*)}. {@code field} describes the result.
   */
  record Aggregate(Function function, Term argument, Field field) {
    /** AVG is rounded half away from zero to the scale of its result. */
    public enum Function {
      COUNT,
      COUNT_DISTINCT,
      SUM,
      AVG,
      MIN,
      MAX
    }

    public boolean isCount() {
      return function == Function.COUNT || function == Function.COUNT_DISTINCT;
    }
  }

  /** The live rows of a table, with the columns that it had when the view was created. */
  record TableRows(Table table, List<Field> fields) implements Relation {
    @Override
    public List<Relation> inputs() {
      return List.of();
    }
  }

  /** The {@code values} of each row of {@code input} that passes {@code filter}. */
  record Select(Relation input, Term filter, List<Term> values) implements Relation {
    /** Returns the columns of {@code input} that have {@code names}, in that order. */
    static Select ofNames(Relation input, List<String> names) {
      List<Field> fields = input.fields();
      List<String> inputNames = fields.stream().map(Field::name).toList();
      return new Select(
          input,
          TermCompiler.TRUE,
          names.stream().map(name -> Term.ofColumn(fields, inputNames.indexOf(name))).toList());
    }

    @Override
    public List<Field> fields() {
      return Lists.transform(values, Term::field);
    }

    @Override
    public List<Relation> inputs() {
      return List.of(input);
    }
  }

  /**
   * A row, and that of {@code condition}, has the columns of {@code left} and then those of {@code
   * right}. A RIGHT JOIN is a LEFT one with its inputs exchanged.
   */
  record Join(JoinType type, Relation left, Relation right, Term condition, List<Field> fields)
      implements Relation {
    Join(JoinType type, Relation left, Relation right, Term condition) {
      this(
          type,
          left,
          right,
          condition,
          Stream.concat(
                  Fields.streamPadded(left.fields(), type == JoinType.FULL),
                  Fields.streamPadded(right.fields(), type != JoinType.INNER))
              .toList());
    }

    @Override
    public List<Relation> inputs() {
      return List.of(left, right);
    }
  }

  /**
   * A row for each combination of {@code keys}, with the keys and then the aggregates. Without keys
   * it has one row, even if {@code input} has none.
   */
  record Group(Relation input, List<Term> keys, List<Aggregate> aggregates) implements Relation {
    /** Returns the row that no input rows give: 0 for each count, and NULL for all else. */
    List<Expression> listEmptyValues() {
      return Stream.concat(
              keys.stream()
                  .map(key -> Expressions.createCast(new NullLiteral(), key.field().type())),
              aggregates.stream()
                  .map(
                      aggregate ->
                          Expressions.createCast(
                              aggregate.isCount() ? Expressions.ZERO : new NullLiteral(),
                              aggregate.field().type())))
          .toList();
    }

    @Override
    public List<Field> fields() {
      return Stream.concat(
              keys.stream().map(Term::field), aggregates.stream().map(Aggregate::field))
          .toList();
    }

    @Override
    public List<Relation> inputs() {
      return List.of(input);
    }
  }

  /** A value of a window's ORDER BY. Text is ordered by its bytes. */
  record SortKey(Term term, ViewPlan.SortOrder order) {}

  /**
   * Each row of {@code input}, and then its rank among the rows with equal {@code partition}. Rows
   * that tie under ROW_NUMBER are equal in every column that the query reads.
   */
  record Rank(
      Relation input,
      ViewPlan.RankFunction function,
      List<Term> partition,
      List<SortKey> order,
      List<Field> fields)
      implements Relation {
    /** Returns whether an expression over its row has one value in each partition. */
    boolean isFixedByPartition(Expression value) {
      List<Expression> keys = Term.listExpressions(partition);
      return Expressions.isConstant(
          value.replace(node -> keys.contains(node) ? Expressions.ZERO : null));
    }

    @Override
    public List<Relation> inputs() {
      return List.of(input);
    }
  }

  /** UNION ALL. A column has the same type in all inputs. */
  record Union(List<Relation> inputs, List<Field> fields) implements Relation {}
}
