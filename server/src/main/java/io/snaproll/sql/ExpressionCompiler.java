package io.snaproll.sql;

import com.google.common.primitives.Longs;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.BooleanLiteral;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Parameter;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.Expression.TypeName;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.Numbers;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import io.snaproll.sql.value.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the constants of a tile and the arithmetic in its select list, and throws for all else.
 * A quoted literal, NULL or a parameter without a declared type takes the type that its context
 * expects.
 */
final class ExpressionCompiler {
  private final List<SqlType> slotTypes;
  private final List<ParameterType> parameterTypes;

  /** The parameters that the client has not typed. All uses of one must imply the same type. */
  private final Map<Integer, ParameterType> impliedTypesByIndex = new HashMap<>();

  private final boolean keepsFirstTypes;
  private boolean hasUntypedTimeOperand;

  /**
   * Adds the types that it infers to {@code parameterTypes}. If {@code keepsFirstTypes}, a
   * parameter's later uses may imply other types than its first.
   */
  ExpressionCompiler(
      List<SqlType> slotTypes, List<ParameterType> parameterTypes, boolean keepsFirstTypes) {
    this.keepsFirstTypes = keepsFirstTypes;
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
  private Term compileNumber(Expression expression) {
    Planner.requireTile(!isUntyped(expression));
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
      case NullLiteral _ -> new Term(defaultType, _ -> null);
      case BooleanLiteral(boolean value) -> new Term(SqlType.BOOLEAN, _ -> value);
      case NumberLiteral(String text) -> compileNumberLiteral(text);
      // A plan serves sessions of every zone.
      case StringLiteral(String text)
          when defaultType == SqlType.TIMESTAMPTZ && Times.lacksOffset(text) -> {
        long localTime = (Long) Values.parse(SqlType.TIMESTAMP, text);
        yield new Term(defaultType, frame -> frame.literalZone.toInstant(localTime));
      }
      case StringLiteral(String text) -> {
        Object constant = Values.parse(defaultType, text);
        yield new Term(defaultType, _ -> constant);
      }
      case Parameter parameter -> compileParameter(parameter, defaultType, false);
      case Slot(int index) ->
          new Term(slotTypes.get(index), frame -> frame.rows.getValue(frame.row, index));
      case Call call -> compileCall(call);
      case Expression.Subquery _, Name _, TypeName _ -> throw Planner.createNoTileError();
    };
  }

  /** As in PostgreSQL, digits alone have the narrowest of INTEGER and BIGINT that holds them. */
  private static Term compileNumberLiteral(String text) {
    Long integer = Longs.tryParse(text);
    if (integer != null) {
      return new Term(
          integer == integer.intValue() ? SqlType.INTEGER : SqlType.BIGINT, _ -> integer);
    }
    BigDecimal number = Numbers.parse(text);
    return new Term(SqlType.NUMERIC, _ -> number);
  }

  static SqlType resolveType(TypeName name) {
    SqlType type = SqlType.findByName(name.name());
    if (type == null || !name.modifiers().isEmpty()) {
      throw Planner.createNoTileError();
    }
    return type;
  }

  /** Compiles a parameter or a cast literal, whose value is a List of the term's type. */
  Term compileArray(Expression array, SqlType defaultType) {
    if (array instanceof Parameter parameter) {
      return compileParameter(parameter, defaultType, true);
    }
    if (array instanceof StringLiteral(String text)) {
      List<@Nullable Object> elements = Values.parseArray(defaultType, text, SessionZone.UTC);
      return new Term(
          defaultType,
          frame ->
              defaultType == SqlType.TIMESTAMPTZ && !frame.literalZone.isUtc()
                  ? Values.parseArray(defaultType, text, frame.literalZone)
                  : elements);
    }
    if (array instanceof Call cast
        && cast.operator() == Operator.CAST
        && cast.getOperand(1) instanceof TypeName name
        && name.isArray()) {
      Term term = compileArray(cast.getOperand(0), resolveType(name));
      Planner.requireTile(term.type() == resolveType(name));
      return term;
    }
    throw Planner.createNoTileError();
  }

  /**
   * Compiles a constant that a CHAR dimension is compared with. One of type text keeps its padding,
   * but not in a list, which cannot be told from a chain of ORs here.
   */
  Term compileCharOperand(Expression constant, boolean isArray, boolean isSingle) {
    if (constant instanceof Parameter(int index)) {
      declareParameter(index);
      Planner.requireTile(!impliedTypesByIndex.containsKey(index));
      if (parameterTypes.get(index).type() == SqlType.UNKNOWN) {
        parameterTypes.set(index, isArray ? ParameterType.CHAR_ARRAY : ParameterType.CHAR);
      }
      ParameterType type = parameterTypes.get(index);
      if (type.convertsToChar() && type.isArray() == isArray) {
        return new Term(SqlType.TEXT, frame -> Values.trimPadding(frame.parameters.get(index)));
      }
    }
    Term term = isArray ? compileArray(constant, SqlType.TEXT) : compile(constant, SqlType.TEXT);
    if (constant instanceof StringLiteral || constant instanceof NullLiteral) {
      return new Term(SqlType.TEXT, frame -> Values.trimPadding(term.evaluate(frame)));
    }
    Planner.requireTile(isSingle && !constant.isCallOf(Operator.COALESCE));
    return term;
  }

  /** If {@code isArray}, the value is a List of values of the term's type. */
  private Term compileParameter(Parameter parameter, SqlType defaultType, boolean isArray) {
    int index = parameter.index();
    if (isUntyped(parameter)) {
      SqlType inferred = defaultType.isInteger() ? SqlType.BIGINT : defaultType;
      parameterTypes.set(index, new ParameterType(inferred, isArray));
      ParameterType implied = new ParameterType(defaultType, isArray);
      Planner.requireTile(
          keepsFirstTypes
              || impliedTypesByIndex.computeIfAbsent(index, _ -> implied).equals(implied));
    }
    ParameterType type = parameterTypes.get(index);
    Planner.requireTile(
        type.type() != SqlType.INTERVAL && type.type() != SqlType.ENCODED && !type.isChar());
    if (type.isArray() != isArray) {
      throw SqlState.DATATYPE_MISMATCH.createError(
          "parameter $%d must %sbe an array".formatted(index + 1, isArray ? "" : "not "));
    }
    return new Term(type.type(), frame -> frame.parameters.get(index));
  }

  /**
   * Returns whether arithmetic has combined a time or an interval with a value of no type, to which
   * PostgreSQL would first try to give the type of the other operand.
   */
  boolean hasUntypedTimeOperand() {
    return hasUntypedTimeOperand;
  }

  boolean isUntyped(Expression expression) {
    if (expression instanceof Parameter(int index)) {
      declareParameter(index);
      return impliedTypesByIndex.containsKey(index)
          || parameterTypes.get(index).type() == SqlType.UNKNOWN;
    }
    return expression instanceof StringLiteral || expression instanceof NullLiteral;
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
      case NEGATE -> compileNegation(call.getOperand(0));
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO -> compileArithmetic(call);
      case CAST -> {
        TypeName name = (TypeName) call.getOperand(1);
        Planner.requireTile(!name.isArray());
        SqlType target = resolveType(name);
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
          new Term(
              SqlType.DATE,
              frame ->
                  Times.convert(frame.timeMicros, SqlType.TIMESTAMPTZ, SqlType.DATE, frame.zone));
      default -> throw Planner.createNoTileError();
    };
  }

  /** The sign is part of a literal, so the lowest value of an integer type has that type. */
  private Term compileNegation(Expression operand) {
    if (operand instanceof NumberLiteral(String text)) {
      return compileNumberLiteral("-" + text);
    }
    Planner.requireTile(!operand.isCallOf(Operator.NEGATE));
    Term number = compileNumber(operand);
    return number.map(
        number.type(), value -> Numbers.apply(Operator.SUBTRACT, 0L, value, number.type()));
  }

  /** Compiles expressions to the narrowest type that holds them all. */
  private List<Term> compileToCommonType(List<Expression> expressions) {
    List<@Nullable Term> typedTerms = new ArrayList<>();
    SqlType common = null;
    for (Expression expression : expressions) {
      Term term = isUntyped(expression) ? null : compileValue(expression);
      typedTerms.add(term);
      if (term != null) {
        common = common == null ? term.type() : findCommonType(common, term.type());
      }
    }
    SqlType type = common == null ? SqlType.TEXT : common;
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

  private Term compileArithmetic(Call call) {
    Operator operator = call.operator();
    int firstIndex = isUntyped(call.getOperand(0)) ? 1 : 0;
    Term first = compile(call.getOperand(firstIndex), SqlType.NUMERIC);
    Expression other = call.getOperand(1 - firstIndex);
    hasUntypedTimeOperand |= !first.type().isNumeric() && isUntyped(other);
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
      Term start = time.castTo(type);
      return new Term(
          type,
          frame ->
              start.evaluate(frame) instanceof Long micros
                      && distance.evaluate(frame) instanceof Times.SqlInterval interval
                  ? Times.addInterval(micros, interval, sign, frame.zone.selectForType(type))
                  : null);
    }
    if (isDate && distance.type().isInteger()) {
      return time.combine(
          distance, SqlType.DATE, (a, b) -> Times.add(SqlType.DATE, (Long) a, sign * (Long) b));
    }
    return isDate && distance.type() == SqlType.DATE && sign < 0
        ? time.combine(distance, SqlType.INTEGER, (a, b) -> (Long) a - (Long) b)
        : null;
  }

  private Term compileCoalesce(List<Expression> operands) {
    List<Term> terms = compileToCommonType(operands);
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
    Term first = typedIndex == 0 ? typed : adapted;
    Term second = (typedIndex == 0 ? adapted : typed).castTo(common);
    // A cast to TIMESTAMPTZ and back would move a local time that the zone skips.
    var toCommonType = Values.getCast(first.type(), common);
    return new Term(
            first.type(),
            frame -> {
              Object value = first.evaluate(frame);
              Object other = second.evaluate(frame);
              return value != null
                      && other != null
                      && Values.compare(toCommonType.apply(value, frame.zone), other) == 0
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
    Term number = compileNumber(operands.getFirst());
    // With one argument, PostgreSQL rounds an integer in floating point.
    Planner.requireTile(number.type() == SqlType.NUMERIC || operands.size() == 2);
    Expression scale = operands.size() == 2 ? operands.getLast() : new NumberLiteral("0");
    return number
        .castTo(SqlType.NUMERIC)
        .combine(
            compileAs(scale, SqlType.BIGINT),
            SqlType.NUMERIC,
            (a, b) -> Numbers.round((BigDecimal) a, (Long) b, RoundingMode.HALF_UP));
  }

  private Term compileTruncation(Call call) {
    Term time = compile(call.getOperand(1), SqlType.TIMESTAMPTZ);
    SqlType type = time.type() == SqlType.TIMESTAMP ? SqlType.TIMESTAMP : SqlType.TIMESTAMPTZ;
    if (!(call.getOperand(0) instanceof StringLiteral(String unit))) {
      throw Planner.createNoTileError();
    }
    // An unknown unit throws now, and so reaches the engine.
    var _ = Times.truncate(unit, 0, SessionZone.UTC);
    return time.castTo(type)
        .mapInZone(
            type, (micros, zone) -> Times.truncate(unit, (Long) micros, zone.selectForType(type)));
  }
}
