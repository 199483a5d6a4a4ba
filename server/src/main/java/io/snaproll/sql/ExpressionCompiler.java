package io.snaproll.sql;

import io.snaproll.change.DimensionValue;
import io.snaproll.sql.Expression.Call;
import io.snaproll.sql.Expression.Literal;
import io.snaproll.sql.Expression.Name;
import io.snaproll.sql.Expression.Parameter;
import io.snaproll.sql.Expression.Slot;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks the types of expressions over one kind of row, and compiles them. A quoted literal, NULL
 * or a parameter without a declared type takes the type that its context expects.
 */
final class ExpressionCompiler {
  private final List<SqlType> slotTypes;
  private final List<ParameterType> parameterTypes;

  /** Adds the types that it infers to {@code parameterTypes}. */
  ExpressionCompiler(List<SqlType> slotTypes, List<ParameterType> parameterTypes) {
    this.slotTypes = slotTypes;
    this.parameterTypes = parameterTypes;
  }

  /** Compiles a value that a result can hold or be ordered by. */
  Term compileValue(Expression expression) {
    return checkNotInterval(compile(expression, SqlType.TEXT));
  }

  /** Compiles a value whose type is comparable with {@code type}, and converts it. */
  Term compileAs(Expression expression, SqlType type) {
    return checkComparable(compile(expression, type), type).castTo(type);
  }

  /** Compiles an integer or a NUMERIC, and keeps its type. */
  Term compileNumber(Expression expression) {
    return checkComparable(compile(expression, SqlType.NUMERIC), SqlType.NUMERIC);
  }

  private static Term checkComparable(Term term, SqlType type) {
    if (!term.type().isComparableWith(type)) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "expected a value of type %s, not %s".formatted(type, term.type()));
    }
    return term;
  }

  /** {@code defaultType} applies only if the expression has no type of its own. */
  Term compile(Expression expression, SqlType defaultType) {
    return switch (expression) {
      case Literal(SqlType type, Object value) -> {
        boolean isUntyped = type == SqlType.UNKNOWN;
        Object constant = value instanceof String text ? Values.parse(defaultType, text) : value;
        yield new Term(isUntyped ? defaultType : type, _ -> constant);
      }
      case Parameter parameter -> compileParameter(parameter, defaultType, false);
      case Slot(int index) ->
          new Term(slotTypes.get(index), frame -> frame.rows.getValue(frame.row, index));
      case Call call -> compileCall(call);
      case Name name -> throw new IllegalStateException("unresolved name=" + name);
    };
  }

  /** If {@code isArray}, the value is a List of values of the term's type. */
  Term compileParameter(Parameter parameter, SqlType defaultType, boolean isArray) {
    int index = parameter.index();
    if (isUntyped(parameter)) {
      SqlType inferred = defaultType.isInteger() ? SqlType.BIGINT : defaultType;
      parameterTypes.set(index, new ParameterType(inferred, isArray));
    }
    ParameterType type = parameterTypes.get(index);
    if (type.type() == SqlType.INTERVAL) {
      throw SqlException.unsupported("a parameter of type interval");
    }
    if (type.isArray() != isArray) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "parameter $%d must %sbe an array".formatted(index + 1, isArray ? "" : "not "));
    }
    return new Term(type.type(), frame -> frame.parameters.get(index));
  }

  private boolean isUntyped(Expression expression) {
    if (expression instanceof Parameter(int index)) {
      declareParameter(index);
      return parameterTypes.get(index).type() == SqlType.UNKNOWN;
    }
    return expression instanceof Literal literal && literal.type() == SqlType.UNKNOWN;
  }

  private void declareParameter(int index) {
    while (parameterTypes.size() <= index) {
      parameterTypes.add(ParameterType.UNKNOWN);
    }
  }

  private Term compileCall(Call call) {
    Operator operator = call.operator();
    List<Expression> operands = call.operands();
    return switch (operator) {
      case AND, OR -> compileJunction(operands, operator == Operator.OR);
      case NOT ->
          compileAs(call.getOperand(0), SqlType.BOOLEAN)
              .map(SqlType.BOOLEAN, value -> !(Boolean) value);
      case EQUAL -> compileComparison(operands, order -> order == 0);
      case NOT_EQUAL -> compileComparison(operands, order -> order != 0);
      case LESS -> compileComparison(operands, order -> order < 0);
      case AT_MOST -> compileComparison(operands, order -> order <= 0);
      case GREATER -> compileComparison(operands, order -> order > 0);
      case AT_LEAST -> compileComparison(operands, order -> order >= 0);
      case IS_NULL -> compileNullTest(call.getOperand(0));
      case IN -> compileListMembership(operands);
      case EQUALS_ANY -> compileArrayMembership(call.getOperand(0), (Parameter) call.getOperand(1));
      case LIKE -> compileMatch(call, TextPattern::matchesLike);
      case ILIKE ->
          compileMatch(
              call,
              (text, pattern) ->
                  TextPattern.matchesLike(
                      TextPattern.foldCase(text), TextPattern.foldCase(pattern)));
      case REGEX -> compileMatch(call, TextPattern::matchesRegex);
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO -> compileArithmetic(call);
      case CASE -> compileCase(operands);
      case CAST -> {
        SqlType target = ((Literal) call.getOperand(1)).type();
        yield compile(call.getOperand(0), target).castTo(target);
      }
      case ABS -> compileAbsoluteValue(call.getOperand(0));
      case ROUND -> compileRound(operands);
      case COALESCE -> compileCoalesce(operands);
      case NULLIF -> compileNullIf(operands);
      case DATE_TRUNC -> compileTruncation(call);
      case SNAPSHOT_ID -> new Term(SqlType.BIGINT, frame -> frame.snapshotId);
      case NOW, CURRENT_TIMESTAMP -> new Term(SqlType.TIMESTAMPTZ, frame -> frame.timeMicros);
      case CURRENT_DATE ->
          new Term(SqlType.DATE, frame -> Math.floorDiv(frame.timeMicros, Times.MICROS_PER_DAY));
      case CURRENT_USER, SESSION_USER ->
          new Term(SqlType.TEXT, frame -> Values.ofText(frame.caller.getPrincipal().toString()));
      case CURRENT_DATABASE, CURRENT_CATALOG -> compileText(Catalog.DATABASE);
      case CURRENT_SCHEMA -> compileText(Catalog.VIEW_SCHEMA);
      case VERSION -> compileText("PostgreSQL " + Settings.SERVER_VERSION);
      case COUNT, COUNT_DISTINCT, SUM, AVG, MIN, MAX ->
          throw SqlState.GROUPING_ERROR.createError(
              "an aggregate is not allowed in WHERE, GROUP BY, LIMIT or another aggregate");
    };
  }

  private static Term compileText(String text) {
    DimensionValue value = Values.ofText(text);
    return new Term(SqlType.TEXT, _ -> value);
  }

  /** A quoted number or a parameter may exceed the type of what it is compared with. */
  private List<Term> compileComparable(List<Expression> expressions) {
    return compileToCommonType(expressions, type -> type.isInteger() ? SqlType.BIGINT : type);
  }

  /**
   * Compiles expressions to what {@code widener} makes of the narrowest type that holds them all.
   */
  private List<Term> compileToCommonType(
      List<Expression> expressions, UnaryOperator<SqlType> widener) {
    List<@Nullable Term> typedTerms = new ArrayList<>();
    SqlType common = null;
    for (Expression expression : expressions) {
      Term term = isUntyped(expression) ? null : compileValue(expression);
      typedTerms.add(term);
      if (term != null) {
        common = common == null ? term.type() : findCommonType(common, term.type());
      }
    }
    SqlType type = common == null ? SqlType.TEXT : widener.apply(common);
    List<Term> terms = new ArrayList<>();
    for (int i = 0; i < expressions.size(); i++) {
      Term term = typedTerms.get(i);
      terms.add(term == null ? compileAs(expressions.get(i), type) : term.castTo(type));
    }
    return terms;
  }

  private static SqlType findCommonType(SqlType left, SqlType right) {
    if (!left.isComparableWith(right)) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "types %s and %s do not match".formatted(left, right));
    }
    return left.compareTo(right) >= 0 ? left : right;
  }

  private static Term checkNotInterval(Term term) {
    if (term.type() == SqlType.INTERVAL) {
      throw SqlException.unsupported("an interval that is not added to or subtracted from a time");
    }
    return term;
  }

  /** {@code decisive} is the value of an operand that decides the result: true for OR. */
  private Term compileJunction(List<Expression> operands, boolean decisive) {
    List<Term> terms =
        operands.stream().map(operand -> compileAs(operand, SqlType.BOOLEAN)).toList();
    return new Term(
        SqlType.BOOLEAN,
        frame -> {
          boolean hasNull = false;
          for (Term term : terms) {
            Object value = term.evaluate(frame);
            if (value != null && (Boolean) value == decisive) {
              return decisive;
            }
            hasNull |= value == null;
          }
          return hasNull ? null : !decisive;
        });
  }

  private Term compileComparison(List<Expression> operands, IntPredicate acceptsOrder) {
    List<Term> terms = compileComparable(operands);
    return terms
        .getFirst()
        .combine(
            terms.getLast(),
            SqlType.BOOLEAN,
            (left, right) -> acceptsOrder.test(Values.compare(left, right)));
  }

  /** In {@code $1 IS NULL OR day = $1}, the second use decides the type. */
  private Term compileNullTest(Expression operand) {
    if (operand instanceof Parameter(int index)) {
      declareParameter(index);
      return new Term(SqlType.BOOLEAN, frame -> frame.parameters.get(index) == null);
    }
    Term value = compileValue(operand);
    return new Term(SqlType.BOOLEAN, frame -> value.evaluate(frame) == null);
  }

  private Term compileListMembership(List<Expression> operands) {
    List<Term> terms = compileComparable(operands);
    List<Term> alternatives = terms.subList(1, terms.size());
    return new Term(
        SqlType.BOOLEAN,
        frame ->
            testMembership(
                terms.getFirst().evaluate(frame), alternatives, term -> term.evaluate(frame)));
  }

  private Term compileArrayMembership(Expression operand, Parameter parameter) {
    Term value = compileValue(operand);
    Term array = compileParameter(parameter, value.type(), true);
    SqlType common = findCommonType(value.type(), array.type());
    Term converted = value.castTo(common);
    UnaryOperator<Object> cast = Values.getCast(array.type(), common);
    return new Term(
        SqlType.BOOLEAN,
        frame ->
            array.evaluate(frame) instanceof List<?> elements
                ? testMembership(
                    converted.evaluate(frame),
                    elements,
                    element -> element == null ? null : cast.apply(element))
                : null);
  }

  private static <T> @Nullable Boolean testMembership(
      @Nullable Object value, List<T> alternatives, Function<T, @Nullable Object> evaluator) {
    boolean hasNull = false;
    for (T alternative : alternatives) {
      Object candidate = evaluator.apply(alternative);
      if (value == null || candidate == null) {
        hasNull = true;
      } else if (Values.compare(value, candidate) == 0) {
        return true;
      }
    }
    return hasNull ? null : false;
  }

  private Term compileMatch(Call call, BiPredicate<String, String> matcher) {
    return compileAs(call.getOperand(0), SqlType.TEXT)
        .combine(
            compileAs(call.getOperand(1), SqlType.TEXT),
            SqlType.BOOLEAN,
            (text, pattern) ->
                matcher.test(
                    Values.format(SqlType.TEXT, text), Values.format(SqlType.TEXT, pattern)));
  }

  private Term compileArithmetic(Call call) {
    Operator operator = call.operator();
    int firstIndex = isUntyped(call.getOperand(0)) ? 1 : 0;
    Term first = compile(call.getOperand(firstIndex), SqlType.NUMERIC);
    Expression other = call.getOperand(1 - firstIndex);
    Term second =
        first.type().isNumeric() && isUntyped(other)
            ? compileAs(other, first.type())
            : compile(
                other, first.type() == SqlType.INTERVAL ? SqlType.TIMESTAMPTZ : SqlType.BIGINT);
    Term left = firstIndex == 0 ? first : second;
    Term right = firstIndex == 0 ? second : first;
    if (left.type().isNumeric() && right.type().isNumeric()) {
      SqlType type = findCommonType(left.type(), right.type());
      return left.combine(right, type, (a, b) -> Numbers.apply(operator, a, b, type));
    }
    Term result =
        operator == Operator.ADD && right.type().isTemporal()
            ? tryAddToTime(right, left, 1)
            : operator == Operator.ADD || operator == Operator.SUBTRACT
                ? tryAddToTime(left, right, operator == Operator.ADD ? 1 : -1)
                : null;
    if (result == null) {
      throw SqlState.UNDEFINED_FUNCTION.createError(
          "cannot %s types %s and %s"
              .formatted(operator.getFunctionName(), left.type(), right.type()));
    }
    return result;
  }

  private static @Nullable Term tryAddToTime(Term time, Term distance, int sign) {
    boolean isDate = time.type() == SqlType.DATE;
    if (time.type().isTemporal() && distance.type() == SqlType.INTERVAL) {
      SqlType type = isDate ? SqlType.TIMESTAMP : time.type();
      return time.castTo(type)
          .combine(distance, type, (a, b) -> Times.addInterval((Long) a, (Times.Interval) b, sign));
    }
    if (isDate && distance.type().isInteger()) {
      return time.combine(
          distance, SqlType.DATE, (a, b) -> Times.add(SqlType.DATE, (Long) a, sign * (Long) b));
    }
    return isDate && distance.type() == SqlType.DATE && sign < 0
        ? time.combine(distance, SqlType.INTEGER, (a, b) -> (Long) a - (Long) b)
        : null;
  }

  private Term compileCase(List<Expression> operands) {
    List<Term> conditions = new ArrayList<>();
    List<Expression> branches = new ArrayList<>();
    for (int i = 0; i + 1 < operands.size(); i += 2) {
      conditions.add(compileAs(operands.get(i), SqlType.BOOLEAN));
      branches.add(operands.get(i + 1));
    }
    branches.add(operands.getLast());
    List<Term> results = compileToCommonType(branches, UnaryOperator.identity());
    return new Term(
        results.getFirst().type(),
        frame -> {
          int index = 0;
          while (index < conditions.size() && !conditions.get(index).isTrue(frame)) {
            index++;
          }
          return results.get(index).evaluate(frame);
        });
  }

  private Term compileCoalesce(List<Expression> operands) {
    List<Term> terms = compileToCommonType(operands, UnaryOperator.identity());
    return new Term(
        terms.getFirst().type(),
        frame -> {
          Object value = null;
          for (int i = 0; value == null && i < terms.size(); i++) {
            value = terms.get(i).evaluate(frame);
          }
          return value;
        });
  }

  /** The result has the type of the first operand, unless the second makes it a NUMERIC. */
  private Term compileNullIf(List<Expression> operands) {
    int typedIndex = isUntyped(operands.getFirst()) ? 1 : 0;
    Term typed = compileValue(operands.get(typedIndex));
    Term adapted = compile(operands.get(1 - typedIndex), typed.type());
    SqlType common = findCommonType(typed.type(), adapted.type());
    Term first = (typedIndex == 0 ? typed : adapted).castTo(common);
    Term second = (typedIndex == 0 ? adapted : typed).castTo(common);
    return new Term(
            common,
            frame -> {
              Object value = first.evaluate(frame);
              Object other = second.evaluate(frame);
              return value != null && other != null && Values.compare(value, other) == 0
                  ? null
                  : value;
            })
        .castTo(common == SqlType.NUMERIC ? common : typed.type());
  }

  private Term compileAbsoluteValue(Expression operand) {
    Term number = compileNumber(operand);
    return number
        .map(SqlType.NUMERIC, value -> Numbers.toDecimal(value).abs())
        .castTo(number.type());
  }

  private Term compileRound(List<Expression> operands) {
    Expression scale = operands.size() == 2 ? operands.getLast() : new Literal(SqlType.BIGINT, 0L);
    return compileAs(operands.getFirst(), SqlType.NUMERIC)
        .combine(
            compileAs(scale, SqlType.BIGINT),
            SqlType.NUMERIC,
            (a, b) -> Numbers.round((BigDecimal) a, (Long) b));
  }

  private Term compileTruncation(Call call) {
    Term time = compile(call.getOperand(1), SqlType.TIMESTAMPTZ);
    SqlType type = time.type() == SqlType.TIMESTAMP ? SqlType.TIMESTAMP : SqlType.TIMESTAMPTZ;
    return compileAs(call.getOperand(0), SqlType.TEXT)
        .combine(
            time.castTo(type),
            type,
            (unit, micros) -> Times.truncate(Values.format(SqlType.TEXT, unit), (Long) micros));
  }
}
