package io.snaproll.schema;

import com.google.common.collect.Sets;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.BooleanLiteral;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.Expression.TypeName;
import io.snaproll.schema.syntax.Operator;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Compiles scalar expressions over a {@link Scope}, for views and CHECKs. It lists the operators
 * that it implements and refuses all others.
 */
final class ExpressionCompiler {
  /** The operators that have the same meaning, result type and overflows in DuckDB. */
  private static final Set<Operator> PORTABLE_OPERATORS =
      Sets.union(
          EnumSet.range(Operator.AND, Operator.IN),
          EnumSet.of(
              Operator.NEGATE,
              Operator.ADD,
              Operator.SUBTRACT,
              Operator.MULTIPLY,
              Operator.CASE,
              Operator.CAST,
              Operator.AT_TIME_ZONE,
              Operator.COALESCE,
              Operator.DATE_TRUNC,
              Operator.COUNT,
              Operator.COUNT_DISTINCT,
              Operator.SUM,
              Operator.AVG,
              Operator.MIN,
              Operator.MAX));

  /** It keeps the operand's scale, where DuckDB's has three digits. */
  private static final TypeName UNCONSTRAINED_NUMERIC = new TypeName("numeric", List.of(), false);

  final CharPadding padding;
  final Scope scope;
  private final ZoneResolver zones;
  private final int ddlVersion;
  private final Set<String> zoneNames = new HashSet<>();
  private boolean hasZoneColumn;

  /** The columns resolved so far, in order; a suffix belongs to the node being compiled. */
  private final List<Integer> references = new ArrayList<>();

  ExpressionCompiler(Scope scope, ZoneResolver zones, int ddlVersion) {
    padding = new CharPadding(scope.columns(), scope.textTypes(), ddlVersion);
    this.ddlVersion = ddlVersion;
    this.scope = scope;
    this.zones = zones;
  }

  /** Returns whether DuckDB evaluates the SQL of {@code root} as its compiled form does. */
  static boolean isPortable(Expression root) {
    return !root.contains(
        node ->
            node instanceof Call call
                && (!PORTABLE_OPERATORS.contains(call.operator())
                    || isInterval(call)
                    || call.operands().contains(UNCONSTRAINED_NUMERIC)
                    || (call.operator() == Operator.AT_TIME_ZONE
                        && !(call.getOperand(1) instanceof StringLiteral))));
  }

  /** Returns the columns that the expressions compiled so far read. */
  Set<Integer> listReadColumns() {
    return Set.copyOf(references);
  }

  View.ZoneUsage getZoneUsage() {
    return new View.ZoneUsage(Set.copyOf(zoneNames), hasZoneColumn);
  }

  Check compileCheck(Expression condition) {
    int firstReference = references.size();
    Evaluator evaluator = compileCondition(condition).evaluator();
    return new Check(describe("CHECK (" + condition.getSource() + ")", firstReference), evaluator);
  }

  TypedExpression compileCondition(Expression node) {
    return compileAs(node, ColumnType.BOOLEAN::equals, "a BOOLEAN");
  }

  TypedExpression compileNumber(Expression node) {
    return compileAs(node, ColumnType::isNumeric, "a number");
  }

  private TypedExpression compileWholeNumber(Expression node) {
    return compileAs(node, type -> type.isNumeric() && type.scale() == 0, "an integer");
  }

  TypedExpression compileText(Expression node) {
    return compileAs(node, ColumnType::isVarchar, "a VARCHAR");
  }

  TypedExpression compileTime(Expression node) {
    return compileAs(node, ColumnType::isTemporal, "a date or a timestamp");
  }

  /** Compiles any expression but a bare NULL. */
  TypedExpression compileValue(Expression node) {
    TypedExpression expression = compile(node);
    if (expression.isNullLiteral()) {
      throw new SchemaException(
          "NULL is allowed only in an IN list, in COALESCE and as a CASE result; to test for it,"
              + " use IS NULL");
    }
    return expression;
  }

  TypedExpression compileAs(Expression node, Predicate<ColumnType> accepts, String expectedType) {
    TypedExpression expression = compileValue(node);
    if (!accepts.test(expression.type())) {
      CharSequence sql =
          node instanceof Expression.Slot(int i) ? scope.getDeclaredName(i) : node.getSource();
      throw new SchemaException(
          sql + " has type " + expression.type() + "; expected " + expectedType);
    }
    return expression;
  }

  private TypedExpression compile(Expression node) {
    return switch (node) {
      case Name name -> compileColumn(scope.resolveColumn(name));
      case Expression.Slot(int columnIndex) -> compileColumn(columnIndex);
      case NullLiteral _ -> TypedExpression.NULL;
      case BooleanLiteral(boolean value) ->
          TypedExpression.ofConstant(ColumnType.BOOLEAN, value ? 1 : 0);
      case NumberLiteral(String text) -> Literals.parseNumber(text);
      case StringLiteral(String text) -> TypedExpression.ofString(text);
      case Call call -> {
        int firstReference = references.size();
        yield compileCall(call, () -> describe(call.getSource(), firstReference));
      }
      default -> throw createUnsupportedError(node);
    };
  }

  private TypedExpression compileColumn(int columnIndex) {
    references.add(columnIndex);
    return TypedExpression.ofColumn(
        scope.columns().get(columnIndex), columnIndex, scope.getBucketWidth(columnIndex));
  }

  /** {@code source} is called after the operands are compiled, so that it lists their columns. */
  private TypedExpression compileCall(Call call, Supplier<SqlFragment> source) {
    List<Expression> operands = call.operands();
    if (operands.isEmpty()) {
      throw createUnsupportedError(call);
    }
    Expression first = operands.getFirst();
    Expression last = operands.getLast();
    return switch (call.operator()) {
      case AND -> Logic.and(operands.stream().map(this::compileCondition).toList());
      case OR -> Logic.or(operands.stream().map(this::compileCondition).toList());
      case NOT -> Logic.not(compileCondition(first));
      case EQUAL, NOT_EQUAL, LESS, AT_MOST, GREATER, AT_LEAST ->
          compare(compileValue(first), call.operator(), compileValue(last));
      case IS_NULL -> Logic.not(Logic.isNotNull(compileValue(first)));
      case IS_TRUE -> Logic.isTrue(compileCondition(first));
      case IN -> compileIn(compileValue(first), operands.subList(1, operands.size()));
      case LIKE -> TextFunctions.matchPattern(compileText(first), Literals.readString(last));
      case ILIKE ->
          TextFunctions.matchPattern(
              TextFunctions.mapCase(compileText(first), CaseMapping.ofCall(call)),
              CaseMapping.ofCall(call).apply(Literals.readString(operands.get(1))));
      case UPPER, LOWER -> TextFunctions.mapCase(compileText(first), CaseMapping.ofCall(call));
      case TRIM_PADDING -> TextFunctions.trimPadding(compileText(first));
      case CONVERT_UNIT, SCALE_AMOUNT -> compileScaling(call, source);
      case NEGATE -> Arithmetic.negate(compileNumber(first), source.get());
      case ADD, SUBTRACT -> compileSum(first, call.operator(), last, source);
      case MULTIPLY -> Arithmetic.multiply(compileNumber(first), compileNumber(last), source.get());
      case DIVIDE -> Division.divide(compileNumber(first), compileNumber(last), source.get());
      case MODULO ->
          Division.findRemainder(compileWholeNumber(first), compileWholeNumber(last), source.get());
      case ROUND -> compileRounding(call, RoundingMode.HALF_UP, source);
      case TRUNC -> compileRounding(call, RoundingMode.DOWN, source);
      case FLOOR, CEIL, CEILING ->
          compileIntegerBound(
              compileNumber(first), call.operator() == Operator.FLOOR, source.get());
      case ABS -> compileAbsoluteValue(compileNumber(first), source.get());
      case CASE -> compileCase(operands, source);
      case COALESCE ->
          Logic.coalesce(
              padding.adaptResults(operands.stream().map(this::compile).toList()), source.get());
      case NULLIF -> {
        TypedExpression value = compileValue(first);
        TypedExpression isEqual = compare(value, Operator.EQUAL, compileValue(last));
        yield Logic.choose(List.of(isEqual), List.of(TypedExpression.NULL), value, source.get());
      }
      case CAST -> compileCast(first, (TypeName) last, source);
      case AT_TIME_ZONE -> compileZoneConversion(first, last, source);
      case DATE -> TimeBuckets.toDate(compileTime(first));
      case DATE_TRUNC -> TimeBuckets.truncate(Literals.readString(first), compileTime(last));
      case DISTINCT_FROM -> compileDistinctness(compileValue(first), compileValue(last), source);
      default -> {
        TypedExpression function = FunctionCompiler.compileCall(this, call, source);
        if (function == null) {
          throw createUnsupportedError(call);
        }
        yield function;
      }
    };
  }

  private TypedExpression compileDistinctness(
      TypedExpression left, TypedExpression right, Supplier<SqlFragment> source) {
    return Logic.coalesce(
        List.of(
            compare(left, Operator.NOT_EQUAL, right),
            Logic.or(List.of(Logic.isNotNull(left), Logic.isNotNull(right)))),
        source.get());
  }

  /** Multiplies as numerics, whatever the types. A third argument names the product's unit. */
  private TypedExpression compileScaling(Call call, Supplier<SqlFragment> source) {
    TypedExpression amount = compileNumber(call.getOperand(0));
    TypedExpression factor = compileNumber(call.getOperand(1));
    if (call.operator() == Operator.CONVERT_UNIT) {
      var _ = compileText(call.getOperand(2));
    }
    ColumnType type = TypeRules.createWideDecimal(amount.type().scale());
    return Arithmetic.multiply(Arithmetic.coerce(amount, type, source.get()), factor, source.get());
  }

  private TypedExpression compileZoneConversion(
      Expression time, Expression zone, Supplier<SqlFragment> source) {
    TypedExpression instant = compileAs(time, ColumnType.TIMESTAMPTZ::equals, "a TIMESTAMPTZ");
    if (zone instanceof StringLiteral(String name)) {
      zoneNames.add(name);
      return TimeBuckets.toLocalTime(instant, name, zones.resolveZone(name));
    }
    hasZoneColumn = true;
    return TimeBuckets.toLocalTime(
        instant,
        compileText(zone),
        zones.resolveDatabase(),
        ddlVersion >= SchemaDefinition.POSTGRES_TEXT_DDL_VERSION,
        source.get());
  }

  private TypedExpression compare(TypedExpression left, Operator operator, TypedExpression right) {
    return compareValues(
        Literals.adaptString(left, right), operator, Literals.adaptString(right, left));
  }

  private TypedExpression compareValues(
      TypedExpression left, Operator operator, TypedExpression right) {
    return Logic.compare(adaptOperand(left, right), operator, adaptOperand(right, left));
  }

  /** A date that is compared with a timestamp is the start of its day, in UTC. */
  private TypedExpression adaptOperand(TypedExpression operand, TypedExpression other) {
    return other.type().isTemporal() && !other.type().equals(ColumnType.DATE)
        ? TimeBuckets.toTimestamp(operand, other.type())
        : padding.adaptOperand(operand, other);
  }

  private TypedExpression compileIn(TypedExpression value, List<Expression> alternatives) {
    List<TypedExpression> candidates =
        alternatives.stream()
            .map(alternative -> Literals.adaptString(compile(alternative), value))
            .toList();
    if (value.type().isInteger()
        && candidates.stream().allMatch(candidate -> candidate.literal() instanceof Long)) {
      return Logic.matchIntegers(value, candidates);
    }
    return Logic.or(
        candidates.stream()
            .map(candidate -> compareValues(value, Operator.EQUAL, candidate))
            .toList());
  }

  private TypedExpression compileSum(
      Expression left, Operator operator, Expression right, Supplier<SqlFragment> source) {
    boolean adds = operator == Operator.ADD;
    if (isInterval(right)) {
      Interval interval = Literals.readInterval(((Call) right).getOperand(0));
      return TimeBuckets.shift(
          compileTime(left), adds ? interval : interval.negate(), source.get());
    }
    if (adds && isInterval(left)) {
      return compileSum(/* left= */ right, operator, /* right= */ left, source);
    }
    List<TypedExpression> operands =
        Stream.of(left, right)
            .map(node -> compileAs(node, type -> type.isNumeric() || isDate(type), "a number"))
            .toList();
    if (operands.stream().anyMatch(operand -> isDate(operand.type()))) {
      return compileDays(operands.getFirst(), adds, operands.getLast(), source.get());
    }
    return adds
        ? Arithmetic.add(operands.getFirst(), operands.getLast(), source.get())
        : Arithmetic.subtract(operands.getFirst(), operands.getLast(), source.get());
  }

  private static boolean isDate(ColumnType type) {
    return type.equals(ColumnType.DATE);
  }

  /** Adds days to a date, subtracts them, or subtracts two dates. */
  static TypedExpression compileDays(
      TypedExpression left, boolean adds, TypedExpression right, SqlFragment source) {
    boolean isDifference = isDate(left.type()) && isDate(right.type());
    TypedExpression leftDays = isDate(left.type()) ? TimeBuckets.toEpochDay(left) : left;
    TypedExpression rightDays = isDate(right.type()) ? TimeBuckets.toEpochDay(right) : right;
    if ((adds ? isDifference : !isDate(left.type()))
        || !Stream.of(leftDays, rightDays)
            .map(TypedExpression::type)
            .allMatch(TypeRules::fitsInteger)) {
      throw new SchemaException(
          source.sql() + " is not supported; add an INTEGER to a date, or subtract one or a date");
    }
    TypedExpression days =
        adds
            ? Arithmetic.add(leftDays, rightDays, source)
            : Arithmetic.subtract(leftDays, rightDays, source);
    return isDifference ? days : TimeBuckets.fromEpochDay(days, source);
  }

  static boolean isInterval(Expression node) {
    return node.isCallOf(Operator.CAST)
        && ((Call) node).getOperand(1).equals(new TypeName("interval", List.of(), false));
  }

  /** A quotient of decimals is rounded once, from its exact value; one of integers is truncated. */
  private TypedExpression compileRounding(
      Call call, RoundingMode rounding, Supplier<SqlFragment> source) {
    Object digitCount = call.operands().size() == 1 ? 0L : compile(call.getOperand(1)).literal();
    if (!(digitCount instanceof Long scale)) {
      throw new SchemaException(
          "the digits of " + call.getSource() + " must be an integer literal");
    }
    TypedExpression one = TypedExpression.ofConstant(ColumnType.INTEGER, 1);
    if (!(call.getOperand(0) instanceof Call quotient && quotient.operator() == Operator.DIVIDE)) {
      return Division.divideRounded(
          compileNumber(call.getOperand(0)), one, scale, rounding, source.get());
    }
    TypedExpression dividend = compileNumber(quotient.getOperand(0));
    TypedExpression divisor = compileNumber(quotient.getOperand(1));
    SqlFragment fragment = source.get();
    return dividend.type().isInteger() && divisor.type().isInteger()
        ? Division.divideRounded(
            Division.divide(dividend, divisor, fragment), one, scale, rounding, fragment)
        : Division.divideRounded(dividend, divisor, scale, rounding, fragment);
  }

  /** Truncates, and then adds -1 or 1 if that has rounded in the other direction. */
  private static TypedExpression compileIntegerBound(
      TypedExpression number, boolean isFloor, SqlFragment source) {
    TypedExpression truncated =
        Division.divideRounded(
            number,
            TypedExpression.ofConstant(ColumnType.INTEGER, 1),
            0,
            RoundingMode.DOWN,
            source);
    TypedExpression step = TypedExpression.ofConstant(ColumnType.INTEGER, isFloor ? -1 : 1);
    return Logic.choose(
        List.of(Logic.compare(number, isFloor ? Operator.LESS : Operator.GREATER, truncated)),
        List.of(Arithmetic.add(truncated, step, source)),
        truncated,
        source);
  }

  private static TypedExpression compileAbsoluteValue(TypedExpression number, SqlFragment source) {
    TypedExpression zero = TypedExpression.ofConstant(ColumnType.INTEGER, 0);
    return Logic.choose(
        List.of(Logic.compare(number, Operator.LESS, zero)),
        List.of(Arithmetic.negate(number, source)),
        number,
        source);
  }

  private TypedExpression compileCase(List<Expression> operands, Supplier<SqlFragment> source) {
    List<TypedExpression> conditions = new ArrayList<>();
    List<TypedExpression> values = new ArrayList<>();
    for (int i = 0; i + 1 < operands.size(); i += 2) {
      conditions.add(compileCondition(operands.get(i)));
      values.add(compile(operands.get(i + 1)));
    }
    values.addFirst(compile(operands.getLast()));
    List<TypedExpression> results = padding.adaptResults(values);
    return Logic.choose(
        conditions, results.subList(1, results.size()), results.getFirst(), source.get());
  }

  private TypedExpression compileCast(
      Expression node, TypeName typeName, Supplier<SqlFragment> source) {
    if (typeName.equals(UNCONSTRAINED_NUMERIC) && !(node instanceof NullLiteral)) {
      TypedExpression number = compileNumber(node);
      return Arithmetic.coerce(
          number, TypeRules.createWideDecimal(number.type().scale()), source.get());
    }
    ColumnType type =
        typeName.equals(new TypeName("timestamp", List.of(), false))
            ? ColumnType.TIMESTAMP
            : TypeRules.resolveType(typeName);
    if (node instanceof NullLiteral) {
      return TypedExpression.ofNull(type);
    }
    TypedExpression operand = compileValue(node);
    if (type.isVarchar() && operand.literal() instanceof String) {
      return Logic.coalesce(List.of(operand), source.get());
    }
    if (type.isVarchar() && operand.type().isInteger() && typeName.name().equals("text")) {
      return FunctionCompiler.convertToText(operand, source.get());
    }
    if (type.isTemporal() && operand.literal() instanceof String text) {
      return Literals.parse(type, text);
    }
    if (type.equals(ColumnType.DATE) && operand.type().isTemporal()) {
      return TimeBuckets.toDate(operand);
    }
    if (type.isTemporal() && isDate(operand.type())) {
      return TimeBuckets.toTimestamp(operand, type);
    }
    if (type.equals(ColumnType.INTEGER) && operand.type().equals(ColumnType.BOOLEAN)) {
      return Arithmetic.cast(operand, type, source.get());
    }
    boolean isNumeric = type.isNumeric() && operand.type().isNumeric();
    if (isNumeric && type.scale() >= operand.type().scale()) {
      return Arithmetic.cast(operand, type, source.get());
    }
    throw new SchemaException(
        "the cast from %s to %s in %s is not supported%s"
            .formatted(
                operand.type(),
                type,
                source.get().sql(),
                isNumeric ? "; apply ROUND or TRUNC first" : ""));
  }

  private static SchemaException createUnsupportedError(Expression node) {
    return new SchemaException(
        node.getSource()
            + " is not supported here; an expression depends on its row alone, and an aggregate"
            + " belongs in SELECT or HAVING, outside any other"
            + (RankBinder.hasRank(node)
                ? "; a rank belongs in SELECT, so filter on it in an enclosing query"
                : ""));
  }

  private SqlFragment describe(CharSequence sql, int firstReference) {
    return new SqlFragment(sql, references.stream().skip(firstReference).distinct().toList());
  }
}
