package io.snaproll.schema;

import static io.snaproll.schema.SqlSyntax.createUnsupportedError;
import static io.snaproll.schema.SqlSyntax.requireForm;
import static io.snaproll.schema.SqlSyntax.restoreColumn;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.BooleanValue;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.DateTimeLiteralExpression;
import net.sf.jsqlparser.expression.DoubleValue;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.NullValue;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.TimezoneExpression;
import net.sf.jsqlparser.expression.WhenClause;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;

/**
 * Compiles scalar expressions over one table. It lists the syntax nodes that it implements and
 * refuses all others, and it checks the printed form of each node for modifiers.
 */
final class ExpressionCompiler {
  private final String qualifier;
  private final List<Column> columns;
  private final java.util.function.Function<String, ZoneDefinition> zones;

  /** The columns resolved so far, in order; a suffix belongs to the node being compiled. */
  private final List<Integer> references = new ArrayList<>();

  /** {@code qualifier} is the table name or alias that may precede a column name. */
  ExpressionCompiler(
      String qualifier,
      List<Column> columns,
      java.util.function.Function<String, ZoneDefinition> zones) {
    this.qualifier = qualifier;
    this.columns = columns;
    this.zones = zones;
  }

  Check compileCheck(Expression condition) {
    int firstReference = references.size();
    Evaluator evaluator = compileCondition(condition).evaluator();
    return new Check(describe("CHECK (" + condition + ")", firstReference), evaluator);
  }

  TypedExpression compileCondition(Expression node) {
    return compileAs(node, ColumnType.BOOLEAN::equals, "a BOOLEAN");
  }

  TypedExpression compileNumber(Expression node) {
    return compileAs(node, ColumnType::isNumeric, "a number");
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

  private TypedExpression compileAs(
      Expression node, Predicate<ColumnType> accepts, String expectedType) {
    TypedExpression expression = compileValue(node);
    if (!accepts.test(expression.type())) {
      throw new SchemaException(
          node + " has type " + expression.type() + "; expected " + expectedType);
    }
    return expression;
  }

  private TypedExpression compile(Expression node) {
    return switch (restoreColumn(node)) {
      case net.sf.jsqlparser.schema.Column column -> {
        int columnIndex = resolveColumn(column);
        references.add(columnIndex);
        yield TypedExpression.ofColumn(columns.get(columnIndex), columnIndex);
      }
      case ParenthesedExpressionList<?> list when list.size() == 1 -> compile(list.getFirst());
      case NullValue _ -> TypedExpression.NULL;
      case BooleanValue value ->
          TypedExpression.ofConstant(ColumnType.BOOLEAN, value.getValue() ? 1 : 0);
      case LongValue _, DoubleValue _ -> compileNumberLiteral(node.toString());
      case StringValue _ -> TypedExpression.ofString(readString(node));
      case DateTimeLiteralExpression literal ->
          parseLiteral(
              TypeRules.parseType(literal.getType().name(), TypeRules.MAX_PRECISION),
              readString(new StringValue(literal.getValue())));
      case SignedExpression signed when signed.getSign() == '-' -> {
        int firstReference = references.size();
        yield Arithmetic.negate(
            compileNumber(signed.getExpression()), describe(node, firstReference));
      }
      case NotExpression not when !not.isExclamationMark() ->
          Logic.not(compileCondition(not.getExpression()));
      case BinaryExpression binary -> compileBinary(binary);
      case IsNullExpression test -> {
        Expression operand = requireOperand(test.getLeftExpression());
        requireForm(test, operand + (test.isNot() ? " IS NOT NULL" : " IS NULL"));
        yield negateIf(!test.isNot(), Logic.isNotNull(compileValue(operand)));
      }
      case IsBooleanExpression test -> {
        TypedExpression operand = compileCondition(requireOperand(test.getLeftExpression()));
        yield negateIf(test.isNot(), Logic.isTrue(negateIf(!test.isTrue(), operand)));
      }
      case InExpression in -> compileIn(in);
      case Between between -> compileBetween(between);
      case CaseExpression caseExpression -> compileCase(caseExpression);
      case CastExpression cast -> compileCast(cast);
      case TimezoneExpression conversion when conversion.getTimezoneExpressions().size() == 1 ->
          TimeBuckets.toLocalTime(
              compileAs(
                  conversion.getLeftExpression(), ColumnType.TIMESTAMPTZ::equals, "a TIMESTAMPTZ"),
              new ZoneOffsets(
                  zones.apply(readString(conversion.getTimezoneExpressions().getFirst()))));
      case Function function -> compileFunction(function);
      default -> throw createUnsupportedError(node);
    };
  }

  int resolveColumn(net.sf.jsqlparser.schema.Column column) {
    String prefix = "";
    if (column.getTable() != null && column.getTable().getName() != null) {
      prefix = column.getTable().getName() + ".";
      if (!SqlSyntax.parseName(column.getTable().getName()).equalsIgnoreCase(qualifier)) {
        throw new SchemaException("column " + column + " does not belong to " + qualifier);
      }
    }
    requireForm(column, prefix + column.getColumnName());
    int columnIndex = SqlSyntax.findColumn(columns, SqlSyntax.parseName(column.getColumnName()));
    if (columnIndex < 0) {
      throw new SchemaException("column " + column + " does not exist in " + qualifier);
    }
    return columnIndex;
  }

  private TypedExpression compileBinary(BinaryExpression node) {
    Expression left = node.getLeftExpression();
    Expression right = node.getRightExpression();
    String operator = node.getStringExpression();
    if (operator.equals("AND") || operator.equals("OR")) {
      List<TypedExpression> operands =
          listOperands(node).stream().map(this::compileCondition).toList();
      return operator.equals("AND") ? Logic.and(operands) : Logic.or(operands);
    }
    requireForm(node, left + " " + operator + " " + right);
    int firstReference = references.size();
    return switch (operator) {
      case "+" ->
          Arithmetic.add(compileNumber(left), compileNumber(right), describe(node, firstReference));
      case "-" ->
          Arithmetic.subtract(
              compileNumber(left), compileNumber(right), describe(node, firstReference));
      case "*" ->
          Arithmetic.multiply(
              compileNumber(left), compileNumber(right), describe(node, firstReference));
      case "=" -> compare(left, right, order -> order == 0);
      case "<>", "!=" -> compare(left, right, order -> order != 0);
      case "<" -> compare(left, right, order -> order < 0);
      case "<=" -> compare(left, right, order -> order <= 0);
      case ">" -> compare(left, right, order -> order > 0);
      case ">=" -> compare(left, right, order -> order >= 0);
      default ->
          throw new SchemaException(
              "operator " + operator.strip() + " in " + node + " is not supported");
    };
  }

  /** Flattens a chain of one operator, so that evaluating it needs no stack for each operand. */
  private static List<Expression> listOperands(BinaryExpression chain) {
    List<Expression> operands = new ArrayList<>();
    Expression rest = chain;
    while (rest instanceof BinaryExpression link
        && link.getStringExpression().equals(chain.getStringExpression())) {
      operands.add(link.getRightExpression());
      rest = link.getLeftExpression();
    }
    operands.add(rest);
    return operands.reversed();
  }

  private TypedExpression compare(Expression left, Expression right, IntPredicate accepts) {
    TypedExpression leftValue = compileValue(requireOperand(left));
    TypedExpression rightValue = compileValue(requireOperand(right));
    return Logic.compare(
        adaptString(leftValue, rightValue), adaptString(rightValue, leftValue), accepts);
  }

  private TypedExpression compileIn(InExpression node) {
    Expression left = requireOperand(node.getLeftExpression());
    if (!(node.getRightExpression() instanceof ParenthesedExpressionList<?> list)
        || list.isEmpty()) {
      throw createUnsupportedError(node);
    }
    requireForm(node, left + (node.isNot() ? " NOT IN " : " IN ") + list);
    TypedExpression value = compileValue(left);
    List<TypedExpression> equalities = new ArrayList<>();
    for (Expression element : list) {
      TypedExpression candidate = adaptString(compile(element), value);
      equalities.add(Logic.compare(value, candidate, order -> order == 0));
    }
    return negateIf(node.isNot(), Logic.or(equalities));
  }

  private TypedExpression compileBetween(Between node) {
    Expression value = node.getLeftExpression();
    Expression low = node.getBetweenExpressionStart();
    Expression high = node.getBetweenExpressionEnd();
    requireForm(
        node, value + (node.isNot() ? " NOT BETWEEN " : " BETWEEN ") + low + " AND " + high);
    List<TypedExpression> bounds =
        List.of(
            compare(value, low, order -> order >= 0), compare(value, high, order -> order <= 0));
    return negateIf(node.isNot(), Logic.and(bounds));
  }

  private TypedExpression compileCase(CaseExpression node) {
    int firstReference = references.size();
    Expression subject = node.getSwitchExpression();
    List<TypedExpression> conditions = new ArrayList<>();
    List<TypedExpression> values = new ArrayList<>();
    for (WhenClause clause : node.getWhenClauses()) {
      conditions.add(
          subject == null
              ? compileCondition(clause.getWhenExpression())
              : compare(subject, clause.getWhenExpression(), order -> order == 0));
      values.add(compile(clause.getThenExpression()));
    }
    TypedExpression elseValue =
        node.getElseExpression() == null ? TypedExpression.NULL : compile(node.getElseExpression());
    return Logic.choose(conditions, values, elseValue, describe(node, firstReference));
  }

  private TypedExpression compileCast(CastExpression node) {
    Expression operandNode = node.getLeftExpression();
    String typeName = node.getColDataType().toString();
    if (node.keyword != null) {
      requireForm(node, "CAST(" + operandNode + " AS " + typeName + ")");
    }
    int firstReference = references.size();
    ColumnType type = TypeRules.parseType(typeName, TypeRules.MAX_PRECISION);
    TypedExpression operand = compileValue(operandNode);
    if (type.isTemporal() && operand.literal() instanceof String text) {
      return parseLiteral(type, text);
    }
    if (type.equals(ColumnType.DATE) && operand.type().isTemporal()) {
      return TimeBuckets.toDate(operand);
    }
    if (type.isNumeric() && operand.type().isNumeric() && type.scale() >= operand.type().scale()) {
      return Arithmetic.cast(operand, type, describe(node, firstReference));
    }
    throw new SchemaException(
        "the cast from " + operand.type() + " to " + type + " in " + node + " is not supported");
  }

  private TypedExpression compileFunction(Function node) {
    List<Expression> arguments = readArguments(node);
    String name = SqlSyntax.toLowerCase(node.getName());
    int firstReference = references.size();
    if (name.equals("coalesce") && !arguments.isEmpty()) {
      return Logic.coalesce(
          arguments.stream().map(this::compile).toList(), describe(node, firstReference));
    }
    if (name.equals("date_trunc") && arguments.size() == 2) {
      return TimeBuckets.truncate(
          readString(arguments.getFirst()),
          compileAs(arguments.getLast(), ColumnType::isTemporal, "a date or a timestamp"));
    }
    throw new SchemaException(
        node
            + " is not supported; the functions are COALESCE and date_trunc, and a measure is one"
            + " SUM or COUNT");
  }

  /** Returns a call's arguments, and refuses modifiers such as DISTINCT and ORDER BY. */
  static List<Expression> readArguments(Function node) {
    List<Expression> arguments =
        switch (node.getParameters()) {
          case null -> List.of();
          case ParenthesedExpressionList<?> parenthesized -> List.of(parenthesized);
          default -> List.copyOf(node.getParameters());
        };
    List<String> texts = arguments.stream().map(Object::toString).toList();
    requireForm(node, node.getName() + "(" + String.join(", ", texts) + ")");
    return arguments;
  }

  static String readString(Expression node) {
    if (!(node instanceof StringValue string)) {
      throw new SchemaException("expected a string literal, not " + node);
    }
    requireForm(node, "'" + string.getValue() + "'");
    return string.getValue().replace("''", "'");
  }

  /** Dialects rank predicates differently, so a predicate inside a predicate needs parentheses. */
  private static Expression requireOperand(Expression node) {
    return switch (node) {
      case ComparisonOperator _,
          NotExpression _,
          InExpression _,
          Between _,
          IsNullExpression _,
          IsBooleanExpression _ ->
          throw new SchemaException("operand " + node + " needs parentheses");
      default -> node;
    };
  }

  private static TypedExpression compileNumberLiteral(String text) {
    if (!text.matches("[0-9]*\\.?[0-9]*")) {
      throw new SchemaException("floating-point literal " + text + " is not supported");
    }
    if (text.contains(".")) {
      return parseLiteral(
          TypeRules.createDecimal(text.length() - 1, new BigDecimal(text).scale()), text);
    }
    boolean small = new BigDecimal(text).toBigInteger().bitLength() < Integer.SIZE;
    return parseLiteral(small ? ColumnType.INTEGER : ColumnType.BIGINT, text);
  }

  /** A string literal that is compared with a date or a timestamp takes that type. */
  private static TypedExpression adaptString(TypedExpression operand, TypedExpression other) {
    return other.type().isTemporal() && operand.literal() instanceof String text
        ? parseLiteral(other.type(), text)
        : operand;
  }

  private static TypedExpression parseLiteral(ColumnType type, String text) {
    try {
      if (!text.equals(text.toUpperCase(Locale.ROOT))) {
        throw new IllegalArgumentException("write T and Z in upper case");
      }
      return TypedExpression.ofConstant(type, ValueText.parse(type, text));
    } catch (IllegalArgumentException e) {
      throw new SchemaException("literal " + ValueText.quote(text) + ": " + e.getMessage());
    }
  }

  private static TypedExpression negateIf(boolean negate, TypedExpression condition) {
    return negate ? Logic.not(condition) : condition;
  }

  private SqlFragment describe(Object node, int firstReference) {
    return new SqlFragment(
        node.toString(), references.stream().skip(firstReference).distinct().toList());
  }
}
