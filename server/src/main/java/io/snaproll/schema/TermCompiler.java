package io.snaproll.schema;

import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gives the expressions and aggregates of a {@link Relation} their types. One thread uses it. */
final class TermCompiler {
  static final Term TRUE =
      new Term(
          Expressions.TRUE,
          new Formula.Constant(ColumnType.BOOLEAN, 1L),
          new Field("", ColumnType.BOOLEAN, false, TextType.TEXT, 1));

  /** As in PostgreSQL, a bare NULL is text, unless a UNION gives it another type. */
  private static final Expression TEXT_NULL =
      Expressions.createCast(new NullLiteral(), ColumnType.VARCHAR);

  private final ZoneResolver zones;
  private final int ddlVersion;
  private boolean isPortable = true;
  private final boolean hasFormerRules;
  private final Set<String> formerRules = new LinkedHashSet<>();

  TermCompiler(ZoneResolver zones, int ddlVersion) {
    this(zones, ddlVersion, ddlVersion < SchemaDefinition.RELEASE_5_DDL_VERSION);
  }

  private TermCompiler(ZoneResolver zones, int ddlVersion, boolean hasFormerRules) {
    this.hasFormerRules = hasFormerRules;
    this.zones = zones;
    this.ddlVersion = ddlVersion;
  }

  static boolean isNull(Expression expression) {
    return expression.equals(TEXT_NULL);
  }

  /** Returns whether DuckDB evaluates the SQL of all terms so far as their formulas say. */
  boolean isPortable() {
    return isPortable;
  }

  void markUnportable() {
    isPortable = false;
  }

  /** Returns a compiler for which {@link #applyFormerRule} is always false. */
  TermCompiler withoutFormerRules() {
    return new TermCompiler(zones, ddlVersion, false);
  }

  /**
   * Returns whether a form keeps the meaning, unlike PostgreSQL's, that it has before DDL version
   * 4, and then records its {@code description}.
   */
  boolean applyFormerRule(String description) {
    if (hasFormerRules) {
      formerRules.add(description);
    }
    return hasFormerRules;
  }

  Set<String> getFormerRules() {
    return formerRules;
  }

  Row openRow(List<Field> fields) {
    return new Row(fields);
  }

  /**
   * A sum that PostgreSQL makes a {@code numeric} is a DECIMAL, so that no quotient of it is
   * truncated.
   */
  Aggregate createAggregate(
      Aggregate.Function function, Term argument, boolean canBeEmpty, String sql) {
    Field field = argument.field();
    ColumnType type = field.type();
    boolean isCount =
        function == Aggregate.Function.COUNT || function == Aggregate.Function.COUNT_DISTINCT;
    boolean isExtreme = function == Aggregate.Function.MIN || function == Aggregate.Function.MAX;
    if (!isCount && !type.isNumeric() && !(isExtreme && type.isTemporal())) {
      throw new SchemaException(
          "%s is not supported for type %s; expected a number%s"
              .formatted(sql, type, isExtreme ? ", a date or a timestamp" : ""));
    }
    ColumnType resultType =
        switch (function) {
          case COUNT, COUNT_DISTINCT -> ColumnType.BIGINT;
          case MIN, MAX -> type;
          case SUM ->
              type.isInteger() && !type.equals(ColumnType.BIGINT)
                  ? ColumnType.BIGINT
                  : TypeRules.createWideDecimal(type.scale());
          case AVG -> TypeRules.createWideDecimal(type.scale() + Measure.AVERAGE_EXTRA_SCALE);
        };
    boolean nullable = !isCount && (canBeEmpty || field.nullable());
    long bucketWidth = isExtreme ? field.bucketWidth() : 1;
    return new Aggregate(
        function, argument, new Field(sql, resultType, nullable, TextType.TEXT, bucketWidth));
  }

  /** Compiles expressions over one row. */
  final class Row {
    private final List<Field> fields;
    private final ExpressionCompiler compiler;

    private Row(List<Field> fields) {
      this.fields = fields;
      compiler = new ExpressionCompiler(Scope.ofPositions(fields), zones, ddlVersion);
    }

    Term compileCondition(Expression expression) {
      return createTerm(expression, compiler.compileCondition(expression));
    }

    Term compileValue(Expression expression) {
      Expression typed = expression instanceof NullLiteral ? TEXT_NULL : expression;
      return createTerm(typed, compiler.compileValue(typed));
    }

    /**
     * Rounds a quotient that has no exact decimal value as AVG does, also as a result of CASE or
     * COALESCE.
     */
    Expression roundQuotient(Expression value) {
      if (value instanceof Call choice
          && (choice.isCallOf(Operator.CASE) || choice.isCallOf(Operator.COALESCE))) {
        return new Call(
            choice.operator(),
            choice.operands().stream().map(this::roundQuotient).toList(),
            choice.getSource());
      }
      if (!(value instanceof Call call && call.operator() == Operator.DIVIDE)) {
        return value;
      }
      TypedExpression dividend = compiler.compileNumber(call.getOperand(0));
      if (Division.findExactScale(dividend, compiler.compileNumber(call.getOperand(1))) >= 0) {
        return value;
      }
      int scale = dividend.type().scale() + Measure.AVERAGE_EXTRA_SCALE;
      return Expressions.createCall(
          Operator.ROUND, value, new NumberLiteral(String.valueOf(scale)));
    }

    /** Returns the unscaled value of a number that reads no column, or null for NULL. */
    @Nullable Long evaluateConstant(Expression expression) {
      Register result = new Register();
      RowBatch rows = new RowBatch(Table.describeRows(compiler.scope), 0);
      try {
        return compiler.compileValue(expression).evaluator().evaluate(rows, 0, result)
            ? result.number
            : null;
      } catch (ArithmeticException e) {
        throw new SchemaException(String.valueOf(e.getMessage()));
      }
    }

    private Term createTerm(Expression expression, TypedExpression value) {
      isPortable &= !compiler.padding.hasTrimmedText() && ExpressionCompiler.isPortable(expression);
      TextType textType = compiler.padding.findType(value.formula());
      return new Term(
          expression,
          value.formula(),
          new Field(
              expression instanceof Slot(int index)
                  ? fields.get(index).name()
                  : expression.getSource().toString(),
              value.type(),
              value.nullable(),
              textType.kind() == TextType.Kind.LITERAL ? TextType.TEXT : textType,
              value.bucketWidth()));
    }
  }
}
