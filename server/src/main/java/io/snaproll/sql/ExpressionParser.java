package io.snaproll.sql;

import static io.snaproll.sql.Expression.createCall;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.Expression.Call;
import io.snaproll.sql.Expression.Literal;
import io.snaproll.sql.Expression.Name;
import io.snaproll.sql.Expression.Parameter;
import io.snaproll.sql.Token.Kind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses expressions with PostgreSQL's precedence, one method for each level. It never backtracks,
 * so its time is linear in the number of tokens. journal/sql.md compares it with JSqlParser.
 */
final class ExpressionParser {
  private static final int MAX_PARAMETER_COUNT = Short.MAX_VALUE;
  private static final Map<String, Operator> COMPARISONS =
      Map.of(
          "=",
          Operator.EQUAL,
          "<>",
          Operator.NOT_EQUAL,
          "!=",
          Operator.NOT_EQUAL,
          "<",
          Operator.LESS,
          "<=",
          Operator.AT_MOST,
          ">",
          Operator.GREATER,
          ">=",
          Operator.AT_LEAST);
  private static final Map<String, Operator> ADDITIONS =
      Map.of("+", Operator.ADD, "-", Operator.SUBTRACT);
  private static final Map<String, Operator> MULTIPLICATIONS =
      Map.of("*", Operator.MULTIPLY, "/", Operator.DIVIDE, "%", Operator.MODULO);
  private static final Map<String, Operator> FUNCTIONS_WITHOUT_PARENTHESES =
      Map.of(
          "current_date", Operator.CURRENT_DATE,
          "current_timestamp", Operator.CURRENT_TIMESTAMP,
          "current_catalog", Operator.CURRENT_CATALOG,
          "current_schema", Operator.CURRENT_SCHEMA,
          "current_user", Operator.CURRENT_USER,
          "session_user", Operator.SESSION_USER);

  private final TokenReader tokens;
  private int depth;

  ExpressionParser(TokenReader tokens) {
    this.tokens = tokens;
  }

  Expression parseExpression() {
    return parseNested(() -> parseChain("or", Operator.OR, this::parseConjunction));
  }

  private Expression parseConjunction() {
    return parseChain("and", Operator.AND, this::parseNegation);
  }

  private Expression parseNested(Supplier<Expression> parser) {
    Expression.checkComplexity(++depth, 0);
    Expression expression = parser.get();
    depth--;
    return expression;
  }

  private Expression parseChain(String keyword, Operator operator, Supplier<Expression> parser) {
    Expression first = parser.get();
    if (!tokens.peek().is(keyword)) {
      return first;
    }
    List<Expression> operands = Lists.newArrayList(first);
    while (tokens.accept(keyword)) {
      operands.add(parser.get());
    }
    return createCall(operator, operands);
  }

  private Expression parseNegation() {
    if (tokens.accept("not")) {
      return createCall(Operator.NOT, parseNested(this::parseNegation));
    }
    Expression operand = parseComparison();
    if (!tokens.accept("is")) {
      return operand;
    }
    boolean negated = tokens.accept("not");
    if (!tokens.accept("null")) {
      throw SqlException.unsupported("IS " + Ascii.toUpperCase(tokens.peek().toSql()));
    }
    return negateIf(negated, createCall(Operator.IS_NULL, operand));
  }

  private Expression parseComparison() {
    Expression left = parsePredicate();
    Operator operator = acceptOperator(COMPARISONS);
    if (operator == null) {
      return left;
    }
    if (!tokens.peek().is("any") && !tokens.peek().is("all")) {
      return createCall(operator, left, parsePredicate());
    }
    boolean isAll = tokens.read().is("all");
    if (operator != (isAll ? Operator.NOT_EQUAL : Operator.EQUAL)) {
      throw SqlException.unsupported("a comparison with an array other than = ANY and <> ALL");
    }
    return negateIf(isAll, parseMembership(left));
  }

  private Expression parseMembership(Expression left) {
    tokens.expect("(");
    Expression membership;
    if (tokens.acceptAll("array", "[")) {
      membership = parseAlternatives(left, "]");
    } else if (tokens.peek().kind() == Kind.PARAMETER) {
      membership = createCall(Operator.EQUALS_ANY, left, parseParameter());
    } else {
      throw SqlException.unsupported("an array other than a parameter or ARRAY[...]");
    }
    tokens.expect(")");
    return membership;
  }

  private Call parseAlternatives(Expression left, String closingSymbol) {
    List<Expression> operands = tokens.readList(this::parseExpression);
    tokens.expect(closingSymbol);
    operands.addFirst(left);
    return createCall(Operator.IN, operands);
  }

  /** In PostgreSQL's IN, only the alternatives without a column share a type. */
  private static Expression separateColumns(Call membership) {
    Expression left = membership.getOperand(0);
    List<Expression> operands = Lists.newArrayList(left);
    List<Expression> conditions = new ArrayList<>();
    for (Expression alternative : Iterables.skip(membership.operands(), 1)) {
      if (alternative.contains(Name.class::isInstance)) {
        conditions.add(createCall(Operator.EQUAL, left, alternative));
      } else {
        operands.add(alternative);
      }
    }
    if (operands.size() > 1) {
      conditions.addFirst(createCall(Operator.IN, operands));
    }
    return conditions.size() == 1 ? conditions.getFirst() : createCall(Operator.OR, conditions);
  }

  private Expression parsePredicate() {
    Expression left = parseSum();
    boolean negated = tokens.accept("not");
    Expression predicate;
    if (tokens.accept("between")) {
      Expression lower = createCall(Operator.AT_LEAST, left, parseSum());
      tokens.expect("and");
      predicate = createCall(Operator.AND, lower, createCall(Operator.AT_MOST, left, parseSum()));
    } else if (tokens.accept("in")) {
      tokens.expect("(");
      predicate = separateColumns(parseAlternatives(left, ")"));
    } else if (tokens.accept("like")) {
      predicate = createCall(Operator.LIKE, left, parseSum());
    } else if (tokens.accept("ilike")) {
      predicate = createCall(Operator.ILIKE, left, parseSum());
    } else if (negated) {
      throw tokens.createError("BETWEEN, IN or LIKE");
    } else if (tokens.peek().is("~") || tokens.peek().is("!~")) {
      negated = tokens.read().is("!~");
      predicate = createCall(Operator.REGEX, left, parseSum());
    } else {
      return left;
    }
    return negateIf(negated, predicate);
  }

  private Expression parseSum() {
    return parseLeftAssociative(
        ADDITIONS, () -> parseLeftAssociative(MULTIPLICATIONS, this::parseFactor));
  }

  private Expression parseLeftAssociative(
      Map<String, Operator> operators, Supplier<Expression> parser) {
    Expression left = parser.get();
    for (Operator next = acceptOperator(operators);
        next != null;
        next = acceptOperator(operators)) {
      left = createCall(next, left, parser.get());
    }
    return left;
  }

  private @Nullable Operator acceptOperator(Map<String, Operator> operators) {
    Operator operator =
        tokens.peek().kind() == Kind.SYMBOL ? operators.get(tokens.peek().text()) : null;
    if (operator != null) {
      tokens.read();
    }
    return operator;
  }

  private Expression parseFactor() {
    Operator sign = acceptOperator(ADDITIONS);
    if (sign != null) {
      Expression operand = parseNested(this::parseFactor);
      if (operand instanceof Literal(_, String _)) {
        throw SqlException.unsupported("a sign before a quoted literal");
      }
      if (sign == Operator.SUBTRACT && operand instanceof Literal(_, Number number)) {
        return negateLiteral(number);
      }
      // A factor of the narrowest type leaves the type of the operand; a parameter may have none.
      Literal factor =
          new Literal(
              operand instanceof Parameter ? SqlType.BIGINT : SqlType.SMALLINT,
              sign == Operator.ADD ? 1L : -1L);
      return createCall(Operator.MULTIPLY, factor, operand);
    }
    Expression expression = parsePrimary();
    while (tokens.accept("::")) {
      expression = createCast(expression, parseType());
    }
    return expression;
  }

  private Expression parsePrimary() {
    return switch (tokens.peek().kind()) {
      case NUMBER -> parseNumber(tokens.read().text());
      case STRING -> new Literal(SqlType.UNKNOWN, tokens.read().text());
      case PARAMETER -> parseParameter();
      default -> tokens.isAtName() ? parseNamed() : parseKeywordOrGroup();
    };
  }

  private Expression parseKeywordOrGroup() {
    if (tokens.accept("null")) {
      return Literal.NULL;
    }
    if (tokens.peek().is("true") || tokens.peek().is("false")) {
      return new Literal(SqlType.BOOLEAN, tokens.read().is("true"));
    }
    if (tokens.accept("case")) {
      return parseCase();
    }
    boolean isCast = tokens.accept("cast");
    if (!tokens.accept("(")) {
      throw tokens.createError("an expression");
    }
    Expression expression = parseExpression();
    if (isCast) {
      tokens.expect("as");
      expression = createCast(expression, parseType());
    }
    if (tokens.peek().is(",")) {
      throw SqlException.unsupported("a row constructor");
    }
    tokens.expect(")");
    return expression;
  }

  private Expression parseCase() {
    Expression subject = tokens.peek().is("when") ? null : parseExpression();
    List<Expression> operands = new ArrayList<>();
    tokens.expect("when");
    do {
      Expression condition = parseExpression();
      operands.add(subject == null ? condition : createCall(Operator.EQUAL, subject, condition));
      tokens.expect("then");
      operands.add(parseExpression());
    } while (tokens.accept("when"));
    operands.add(tokens.accept("else") ? parseExpression() : Literal.NULL);
    tokens.expect("end");
    return createCall(Operator.CASE, operands);
  }

  private Expression parseNamed() {
    tokens.acceptAll("pg_catalog", ".");
    Token first = tokens.peek();
    if (tokens.peek(1).kind() == Kind.STRING
        || (first.is("timestamp") && tokens.peek(2).is("time"))) {
      Literal target = parseType();
      Expression literal = createCast(parsePrimary(), target);
      if (target.type() == SqlType.INTERVAL && tokens.isAtName()) {
        throw SqlException.unsupported("a unit after the quotes of an INTERVAL");
      }
      return literal;
    }
    String name = tokens.readName();
    if (tokens.accept("(")) {
      return parseFunction(name);
    }
    if (tokens.accept(".")) {
      return new Name(name, tokens.accept("*") ? null : tokens.readLabel());
    }
    Operator function = first.kind() == Kind.WORD ? FUNCTIONS_WITHOUT_PARENTHESES.get(name) : null;
    return function == null ? new Name(null, name) : createCall(function);
  }

  private Expression parseFunction(String name) {
    Operator function = Operator.findFunction(name);
    if (function == null) {
      throw SqlState.UNDEFINED_FUNCTION.createError("function " + name + " is not supported");
    }
    boolean isCount = function == Operator.COUNT;
    boolean isDistinct = tokens.accept("distinct");
    if (isDistinct && !isCount) {
      throw SqlException.unsupported("DISTINCT in function " + name);
    }
    boolean hasNoArguments = isCount ? !isDistinct && tokens.accept("*") : tokens.peek().is(")");
    List<Expression> arguments =
        hasNoArguments ? List.of() : tokens.readList(this::parseExpression);
    tokens.expect(")");
    if (!function.acceptsArgumentCount(arguments.size())) {
      throw SqlState.UNDEFINED_FUNCTION.createError(
          "function %s does not take %d arguments".formatted(name, arguments.size()));
    }
    return createCall(isDistinct ? Operator.COUNT_DISTINCT : function, arguments);
  }

  /** Returns the second operand of {@link Operator#CAST}. */
  private Literal parseType() {
    tokens.acceptAll("pg_catalog", ".");
    String name = tokens.readName();
    SqlType type = SqlType.findByName(name);
    if (type == null || tokens.peek().is("(")) {
      throw SqlException.unsupported("type " + name + (type == null ? "" : " with a modifier"));
    }
    if (type == SqlType.TIMESTAMP
        && !tokens.acceptAll("without", "time", "zone")
        && tokens.acceptAll("with", "time", "zone")) {
      type = SqlType.TIMESTAMPTZ;
    }
    return new Literal(type, name.equals("varchar") ? name : type.getInternalName());
  }

  Parameter parseParameter() {
    String text = tokens.read().text();
    Integer number = Ints.tryParse(text.substring(1));
    if (number == null || number < 1 || number > MAX_PARAMETER_COUNT) {
      throw SqlState.SYNTAX_ERROR.createError(
          "parameter %s is not from $1 to $%d"
              .formatted(ValueText.quote(text), MAX_PARAMETER_COUNT));
    }
    return new Parameter(number - 1);
  }

  /** As in PostgreSQL, digits alone are a BIGINT if they fit one. */
  private static Literal parseNumber(String text) {
    Long integer = Longs.tryParse(text);
    if (integer == null) {
      return new Literal(SqlType.NUMERIC, Numbers.parse(text));
    }
    return createIntegerLiteral(integer);
  }

  /** The sign is part of a literal, so the lowest value of an integer type has that type. */
  private static Literal negateLiteral(Number number) {
    BigDecimal negated = Numbers.toDecimal(number).negate();
    boolean isInteger =
        number instanceof Long integer
            ? integer != Long.MIN_VALUE
            : negated.toString().equals(Long.toString(Long.MIN_VALUE));
    return isInteger
        ? createIntegerLiteral(negated.longValueExact())
        : new Literal(SqlType.NUMERIC, negated);
  }

  private static Literal createIntegerLiteral(long integer) {
    return new Literal(integer == (int) integer ? SqlType.INTEGER : SqlType.BIGINT, integer);
  }

  private static Expression createCast(Expression operand, Literal target) {
    return createCall(Operator.CAST, operand, target);
  }

  private static Expression negateIf(boolean negated, Expression condition) {
    return negated ? createCall(Operator.NOT, condition) : condition;
  }
}
