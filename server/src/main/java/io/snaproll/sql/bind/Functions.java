package io.snaproll.sql.bind;

import static io.snaproll.sql.bind.Datums.createRefusal;
import static io.snaproll.sql.bind.Datums.requireSupport;

import com.google.common.primitives.Bytes;
import io.snaproll.change.DimensionValue;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.sql.execute.LongCall;
import io.snaproll.sql.execute.LongCall.Kind;
import io.snaproll.sql.execute.Scalar;
import io.snaproll.sql.execute.ScalarCall;
import io.snaproll.sql.value.Floats;
import io.snaproll.sql.value.Numbers;
import io.snaproll.sql.value.SqlType;
import io.snaproll.sql.value.Times;
import io.snaproll.sql.value.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/**
 * The operators, casts and functions that run in the node, by their names and the types that
 * PostgreSQL has resolved. They share their arithmetic with tiles. Stateless.
 */
final class Functions {
  static final Map<String, Kind> COMPARISONS_BY_NAME =
      Map.of(
          "=", Kind.EQUAL,
          "<>", Kind.NOT_EQUAL,
          "<", Kind.LESS,
          "<=", Kind.AT_MOST,
          ">", Kind.GREATER,
          ">=", Kind.AT_LEAST);

  /** These have no argument, and depend on the time of the transaction. */
  static final Set<String> CLOCK_NAMES =
      Set.of("now", "current_timestamp", "transaction_timestamp", "current_date", "localtimestamp");

  private static final Map<String, Operator> ARITHMETIC_BY_NAME =
      Map.of(
          "+", Operator.ADD,
          "-", Operator.SUBTRACT,
          "*", Operator.MULTIPLY,
          "/", Operator.DIVIDE,
          "%", Operator.MODULO);
  private static final Map<Operator, Kind> KINDS_BY_OPERATOR =
      Map.of(
          Operator.ADD,
          Kind.ADD,
          Operator.SUBTRACT,
          Kind.SUBTRACT,
          Operator.MULTIPLY,
          Kind.MULTIPLY);
  private static final Map<String, RoundingMode> ROUNDING_BY_NAME =
      Map.of(
          "round", RoundingMode.HALF_UP,
          "trunc", RoundingMode.DOWN,
          "floor", RoundingMode.FLOOR,
          "ceil", RoundingMode.CEILING,
          "ceiling", RoundingMode.CEILING);

  private Functions() {}

  static Scalar createCall(SqlType type, List<Scalar> operands, ScalarCall.Body body) {
    return Scalar.fold(
        new ScalarCall(
            type,
            operands,
            type.isTemporal()
                ? (values, zone) -> Times.add(type, (Long) body.apply(values, zone), 0)
                : body));
  }

  static Scalar negateCondition(Scalar condition) {
    return LongCall.compare(Kind.EQUAL, condition, Scalar.ofValue(SqlType.BOOLEAN, false));
  }

  /** Returns the two operands of a comparison in one type, or as two integers. */
  static List<Scalar> alignOperands(Scalar left, Scalar right) {
    requireSupport(
        left.type().isComparableWith(right.type()) && left.type() != SqlType.INTERVAL,
        "this comparison");
    SqlType wider = left.type().compareTo(right.type()) > 0 ? left.type() : right.type();
    return wider.isInteger()
        ? List.of(left, right)
        : List.of(cast(left, wider), cast(right, wider));
  }

  static Scalar compare(Kind kind, Scalar left, Scalar right) {
    List<Scalar> operands = alignOperands(left, right);
    return LongCall.compare(kind, operands.getFirst(), operands.getLast());
  }

  static Scalar cast(Scalar value, SqlType target) {
    SqlType source = value.type();
    List<Scalar> operands = List.of(value);
    if (source == target) {
      return value;
    }
    if (source.isNumeric() && target == SqlType.DOUBLE) {
      ScalarCall.Body body = (values, _) -> Floats.fromDecimal(Numbers.toDecimal(values[0]));
      return Scalar.fold(new LongCall(Kind.TO_DOUBLE, new ScalarCall(target, operands, body)));
    }
    if (source == SqlType.DOUBLE) {
      requireSupport(target == SqlType.NUMERIC, "this cast");
      return createCall(target, operands, (values, _) -> Floats.toDecimal((Long) values[0]));
    }
    if (source == SqlType.TEXT && (target.isNumeric() || target.isTemporal())) {
      return createCall(
          target, operands, (values, zone) -> Values.parse(target, toText(values[0]), zone));
    }
    var conversion = Values.getCast(source, target);
    ScalarCall.Body body = (values, zone) -> conversion.apply(values[0], zone);
    return source.isInteger() && target.isNumeric() && source.compareTo(target) < 0
        ? Scalar.fold(new LongCall(Kind.WIDEN, new ScalarCall(target, operands, body)))
        : createCall(target, operands, body);
  }

  static Scalar bindOperator(String name, SqlType type, List<Scalar> operands) {
    Scalar left = operands.getFirst();
    Scalar right = operands.getLast();
    if (operands.size() == 1) {
      requireSupport(name.equals("-") && type.isNumeric(), "operator " + name);
      Object zero = type.isInteger() ? (Object) 0L : BigDecimal.ZERO;
      return bindOperator(name, type, List.of(Scalar.ofValue(type, zero), right));
    }
    if (name.equals("||") && left.type() == SqlType.TEXT && right.type() == SqlType.TEXT) {
      return createCall(
          type,
          operands,
          (values, _) ->
              DimensionValue.ofText(
                  Bytes.concat(
                      ((DimensionValue) values[0]).text(), ((DimensionValue) values[1]).text())));
    }
    Operator operator = ARITHMETIC_BY_NAME.get(name);
    if (operator == null) {
      throw createRefusal("operator " + name);
    }
    if (!left.type().isNumeric() || !right.type().isNumeric()) {
      return operator == Operator.ADD && right.type().isTemporal()
          ? moveTime(right, left, 1)
          : bindTimeOperator(operator, left, right);
    }
    ScalarCall call =
        new ScalarCall(
            type, operands, (values, _) -> Numbers.apply(operator, values[0], values[1], type));
    Kind kind = KINDS_BY_OPERATOR.get(operator);
    return Scalar.fold(kind == null ? call : new LongCall(kind, call));
  }

  /** Returns a time plus an interval or days, or with a {@code sign} of -1, minus them. */
  static Scalar moveTime(Scalar time, Scalar distance, int sign) {
    if (time.type() == SqlType.DATE && distance.type().isInteger()) {
      return createCall(
          SqlType.DATE,
          List.of(time, distance),
          (values, _) -> (Long) values[0] + sign * (Long) values[1]);
    }
    requireSupport(
        time.type().isTemporal() && distance.type() == SqlType.INTERVAL, "this operator");
    SqlType type = time.type() == SqlType.DATE ? SqlType.TIMESTAMP : time.type();
    return createCall(
        type,
        List.of(cast(time, type), distance),
        (values, zone) ->
            Times.addInterval(
                (Long) values[0], (Times.SqlInterval) values[1], sign, zone.selectForType(type)));
  }

  static Scalar bindFunction(String name, SqlType type, List<Scalar> operands) {
    if (operands.isEmpty()) {
      if (name.equals("snapshot_id")) {
        return Scalar.ofArgument(type, arguments -> arguments.snapshotId());
      }
      requireSupport(CLOCK_NAMES.contains(name), "function " + name);
      return cast(
          Scalar.ofArgument(SqlType.TIMESTAMPTZ, arguments -> arguments.timeMicros()), type);
    }
    if (operands.size() == 1 && name.equals(type.getInternalName())) {
      return cast(operands.getFirst(), type);
    }
    SqlType firstType = operands.getFirst().type();
    if (firstType.isNumeric() && type.isNumeric()) {
      return bindNumberFunction(name, type, operands);
    }
    SqlType lastType = operands.getLast().type();
    boolean takesTime = operands.size() == 2 && lastType.isTemporal();
    return switch (name) {
      case "date_trunc" -> {
        requireSupport(takesTime, "this date_trunc");
        yield createCall(
            type,
            operands,
            (values, zone) ->
                Times.truncate(toText(values[0]), (Long) values[1], zone.selectForType(type)));
      }
      case "extract" -> {
        requireSupport(takesTime, "this EXTRACT");
        yield createCall(
            type,
            operands,
            (values, zone) ->
                BigDecimal.valueOf(
                    TimeFunctions.extractField(
                        toText(values[0]), lastType, (Long) values[1], zone)));
      }
      case "to_char" -> {
        requireSupport(firstType.isTemporal(), "this to_char");
        yield createCall(
            type,
            operands,
            (values, zone) ->
                Values.ofText(
                    TimeFunctions.formatTime(
                        toText(values[1]), firstType, (Long) values[0], zone)));
      }
      case "lower", "upper" -> {
        // The engine's collation, C.UTF-8, has Unicode's mapping of single code points.
        IntUnaryOperator mapping =
            name.equals("lower") ? Character::toLowerCase : Character::toUpperCase;
        yield createCall(
            type,
            operands,
            (values, _) -> {
              int[] codePoints = toText(values[0]).codePoints().map(mapping).toArray();
              return Values.ofText(new String(codePoints, 0, codePoints.length));
            });
      }
      default -> throw createRefusal("function " + name);
    };
  }

  private static Scalar bindTimeOperator(Operator operator, Scalar left, Scalar right) {
    if (left.type() == SqlType.DATE && right.type() == SqlType.DATE) {
      return createCall(
          SqlType.INTEGER,
          List.of(left, right),
          (values, _) -> (Long) values[0] - (Long) values[1]);
    }
    requireSupport(operator == Operator.ADD || operator == Operator.SUBTRACT, "this operator");
    return moveTime(left, right, operator == Operator.ADD ? 1 : -1);
  }

  private static Scalar bindNumberFunction(String name, SqlType type, List<Scalar> operands) {
    RoundingMode mode = ROUNDING_BY_NAME.get(name);
    if (mode != null) {
      return createCall(
          type,
          operands,
          (values, _) ->
              Numbers.round(
                  (BigDecimal) values[0], values.length > 1 ? (Long) values[1] : 0, mode));
    }
    return switch (name) {
      case "convert_unit", "scale_amount" -> bindOperator("*", type, operands.subList(0, 2));
      case "mod" -> bindOperator("%", type, operands);
      case "abs" ->
          createCall(
              type,
              operands,
              (values, _) -> {
                BigDecimal number = Numbers.toDecimal(values[0]).abs();
                return type.isInteger() ? (Object) Numbers.toInteger(number, type) : number;
              });
      case "sign" ->
          createCall(
              type, operands, (values, _) -> BigDecimal.valueOf(((BigDecimal) values[0]).signum()));
      case "numeric" ->
          createCall(
              type,
              operands,
              (values, _) -> applyModifier((BigDecimal) values[0], (Long) values[1]));
      default -> throw createRefusal("function " + name);
    };
  }

  /** The modifier of NUMERIC(p, s) has p in its high half, s in its low 11 bits, and 4 added. */
  private static BigDecimal applyModifier(BigDecimal number, long modifier) {
    requireSupport(modifier >= Integer.BYTES, "this modifier");
    long precision = (modifier - Integer.BYTES) >> Short.SIZE;
    long scale = (((modifier - Integer.BYTES) & 0x7ff) ^ 0x400) - 0x400;
    BigDecimal rounded = Numbers.round(number, scale, RoundingMode.HALF_UP);
    requireSupport(
        rounded.signum() == 0 || rounded.precision() - rounded.scale() <= precision - scale,
        "an overflow of NUMERIC(p, s)");
    return rounded;
  }

  private static String toText(Object value) {
    return Values.format(SqlType.TEXT, value);
  }
}
