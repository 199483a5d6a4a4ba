package io.snaproll.schema.syntax;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.snaproll.schema.syntax.Expression.BooleanLiteral;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Parameter;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.Expression.TypeName;
import io.snaproll.schema.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Parses the expressions of views, CHECKs and tile queries with PostgreSQL's precedence, one method
 * for each level. It never backtracks, so its time is linear in the number of tokens, and it fails
 * on every token outside its grammar, so no clause can be ignored. Lakes store DDL as text: what it
 * has once accepted must keep its meaning.
 */
public final class ExpressionParser {
  private static final int MAX_PARAMETER_COUNT = Short.MAX_VALUE;
  private static final Map<String, Operator> COMPARISONS =
      Map.of(
          "=", Operator.EQUAL,
          "<>", Operator.NOT_EQUAL,
          "!=", Operator.NOT_EQUAL,
          "<", Operator.LESS,
          "<=", Operator.AT_MOST,
          ">", Operator.GREATER,
          ">=", Operator.AT_LEAST);
  private static final Map<String, Operator> ADDITIONS =
      Map.of("+", Operator.ADD, "-", Operator.SUBTRACT);
  private static final Map<String, Operator> MULTIPLICATIONS =
      Map.of("*", Operator.MULTIPLY, "/", Operator.DIVIDE, "%", Operator.MODULO);
  private static final Map<String, Operator> RANKS =
      Map.of(
          "row_number", Operator.ROW_NUMBER,
          "rank", Operator.RANK,
          "dense_rank", Operator.DENSE_RANK);
  private static final Set<String> INTERVAL_UNITS =
      TokenReader.splitWords("year month day hour minute second");

  /** Words that start syntax outside this grammar where a column could stand. */
  private static final Set<String> RESERVED_WORDS =
      TokenReader.splitWords(
          "all any array asymmetric distinct from not select some symmetric table variadic with");

  private final TokenReader tokens;
  private final int maxDepth;
  private final long maxNodeCount;
  private int depth;
  private boolean marksCaseMappings;
  private @Nullable Supplier<Expression.Subquery.Query> queryParser;

  /** The limits bound the cost of any recursion over a parsed expression. */
  public ExpressionParser(TokenReader tokens, int maxDepth, long maxNodeCount) {
    this.tokens = tokens;
    this.maxDepth = maxDepth;
    this.maxNodeCount = maxNodeCount;
  }

  /**
   * From now on it accepts ranks, and subqueries, which {@code parser} reads in their parentheses.
   */
  public void allowSubqueries(Supplier<Expression.Subquery.Query> parser) {
    queryParser = parser;
  }

  /**
   * From now on UPPER, LOWER and ILIKE get a further operand, for the mappings of Unicode 16. So a
   * call keeps its meaning in a stored plan, and in a later view that contains it.
   */
  public void enableUnicodeCaseMappings() {
    marksCaseMappings = true;
  }

  private Call markCaseMapping(Call call) {
    if (!marksCaseMappings) {
      return call;
    }
    List<Expression> operands = new ArrayList<>(call.operands());
    operands.add(new Expression.StringLiteral("unicode_16"));
    return new Call(call.operator(), List.copyOf(operands), call.getSource());
  }

  public Expression parseExpression() {
    return parseNested(() -> parseChain("or", Operator.OR, this::parseConjunction));
  }

  /** Returns whether a parenthesis and a query follow the next {@code offset} tokens. */
  private boolean isAtSubquery(int offset) {
    return queryParser != null
        && tokens.peek(offset).is("(")
        && (tokens.peek(offset + 1).is("select") || tokens.peek(offset + 1).is("with"));
  }

  private Expression parseSubquery() {
    Token first = tokens.read();
    Expression.Subquery.Query query = requireNonNull(queryParser).get();
    tokens.expect(")");
    return new Expression.Subquery(query, tokens.getSourceFrom(first).toString());
  }

  private Expression parseConjunction() {
    return parseChain("and", Operator.AND, this::parseNegation);
  }

  private Expression parseNested(Supplier<Expression> parser) {
    checkSize(++depth, 0);
    Expression expression = parser.get();
    depth--;
    return expression;
  }

  private Expression parseChain(String keyword, Operator operator, Supplier<Expression> parser) {
    Token first = tokens.peek();
    Expression operand = parser.get();
    if (!tokens.peek().is(keyword)) {
      return operand;
    }
    List<Expression> operands = Lists.newArrayList(operand);
    while (tokens.accept(keyword)) {
      operands.add(parser.get());
    }
    return createCall(first, operator, operands);
  }

  private Expression parseNegation() {
    Token first = tokens.peek();
    if (tokens.accept("not")) {
      return createCall(first, Operator.NOT, parseNested(this::parseNegation));
    }
    Expression operand = parseComparison();
    if (!tokens.accept("is")) {
      return operand;
    }
    boolean negated = tokens.accept("not");
    if (tokens.peek().is("true") || tokens.peek().is("false")) {
      Expression condition = negateIf(tokens.read().is("false"), first, operand);
      return negateIf(negated, first, createCall(first, Operator.IS_TRUE, condition));
    }
    if (tokens.acceptAll("distinct", "from")) {
      Call call = createCall(first, Operator.DISTINCT_FROM, operand, parseComparison());
      if (call.operands().stream()
          .anyMatch(side -> side.contains(node -> node.isCallOf(Operator.DISTINCT_FROM)))) {
        throw new SyntaxException("IS DISTINCT FROM cannot be nested", call.getSource().toString());
      }
      return negateIf(negated, first, call);
    }
    tokens.expect("null");
    return negateIf(negated, first, createCall(first, Operator.IS_NULL, operand));
  }

  private Expression parseComparison() {
    Token first = tokens.peek();
    Expression left = parsePredicate();
    Operator operator = acceptOperator(COMPARISONS);
    if (operator == null) {
      return left;
    }
    if (operator == Operator.EQUAL && isAtSubquery(1) && tokens.accept("any")) {
      return createCall(first, Operator.IN_SUBQUERY, left, parseSubquery());
    }
    if (operator != Operator.EQUAL || !tokens.acceptAll("any", "(")) {
      return createCall(first, operator, left, parsePredicate());
    }
    Expression membership =
        tokens.acceptAll("array", "[")
            ? parseAlternatives(first, left, "]")
            : createCall(first, Operator.EQUALS_ANY, left, parseExpression());
    tokens.expect(")");
    return membership;
  }

  private Call parseAlternatives(Token first, Expression left, String closingSymbol) {
    List<Expression> operands = tokens.readList(this::parseExpression);
    tokens.expect(closingSymbol);
    operands.addFirst(left);
    return createCall(first, Operator.IN, operands);
  }

  private Expression parsePredicate() {
    Token first = tokens.peek();
    Expression left = parseConcatenation();
    // A column's NOT NULL may follow its DEFAULT.
    boolean negated = !tokens.peek(1).is("null") && tokens.accept("not");
    Expression predicate;
    if (tokens.accept("between")) {
      Expression lower = createCall(first, Operator.AT_LEAST, left, parseConcatenation());
      tokens.expect("and");
      Expression upper = createCall(first, Operator.AT_MOST, left, parseConcatenation());
      predicate = createCall(first, Operator.AND, lower, upper);
    } else if (isAtSubquery(1) && tokens.accept("in")) {
      predicate = createCall(first, Operator.IN_SUBQUERY, left, parseSubquery());
    } else if (tokens.acceptAll("in", "(")) {
      Call list = parseAlternatives(first, left, ")");
      predicate =
          list.operands().size() == 2 && list.getOperand(1) instanceof Expression.Subquery
              ? createCall(first, Operator.IN_ENCLOSED_SUBQUERY, list.operands())
              : list;
    } else if (tokens.accept("like")) {
      predicate = createCall(first, Operator.LIKE, left, parseConcatenation());
    } else if (tokens.accept("ilike")) {
      predicate = markCaseMapping(createCall(first, Operator.ILIKE, left, parseConcatenation()));
    } else if (negated) {
      throw tokens.createError("BETWEEN, IN or LIKE");
    } else {
      return left;
    }
    return negateIf(negated, first, predicate);
  }

  private Expression parseConcatenation() {
    return parseLeftAssociative(Map.of("||", Operator.CONCATENATE), this::parseSum);
  }

  private Expression parseSum() {
    return parseLeftAssociative(
        ADDITIONS, () -> parseLeftAssociative(MULTIPLICATIONS, this::parseZoneConversion));
  }

  private Expression parseLeftAssociative(
      Map<String, Operator> operators, Supplier<Expression> parser) {
    Token first = tokens.peek();
    Expression left = parser.get();
    for (Operator next = acceptOperator(operators);
        next != null;
        next = acceptOperator(operators)) {
      left = createCall(first, next, left, parser.get());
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

  private Expression parseZoneConversion() {
    Token first = tokens.peek();
    Expression time = parseFactor();
    while (tokens.acceptAll("at", "time", "zone")) {
      time = createCall(first, Operator.AT_TIME_ZONE, time, parseFactor());
    }
    return time;
  }

  private Expression parseFactor() {
    Token first = tokens.peek();
    if (tokens.accept("-")) {
      return createCall(first, Operator.NEGATE, parseNested(this::parseFactor));
    }
    Expression expression = parsePrimary();
    while (tokens.accept("::")) {
      expression = createCall(first, Operator.CAST, expression, parseType());
    }
    return expression;
  }

  private Expression parsePrimary() {
    return switch (tokens.peek().kind()) {
      case NUMBER -> new NumberLiteral(tokens.read().text());
      case STRING -> new StringLiteral(tokens.read().text());
      case PARAMETER -> parseParameter();
      case QUOTED_NAME -> parseColumn();
      case WORD -> parseWord();
      case ENCODED_STRING, SYMBOL, END -> {
        if (isAtSubquery(0)) {
          yield parseSubquery();
        }
        if (!tokens.accept("(")) {
          throw tokens.createError("an expression");
        }
        Expression expression = parseExpression();
        tokens.expect(")");
        yield expression;
      }
    };
  }

  private Expression parseWord() {
    Token first = tokens.peek();
    if (RESERVED_WORDS.contains(first.text())) {
      throw tokens.createError("an expression");
    }
    if (isAtSubquery(1) && tokens.accept("exists")) {
      return createCall(first, Operator.EXISTS, parseSubquery());
    }
    if (tokens.accept("null")) {
      return new Expression.NullLiteral();
    }
    if (tokens.accept("true") || tokens.accept("false")) {
      return new BooleanLiteral(first.is("true"));
    }
    if (tokens.accept("current_date") || tokens.accept("current_timestamp")) {
      return createCall(first, requireNonNull(Operator.findFunction(first.text())));
    }
    if (tokens.accept("case")) {
      return parseCase(first);
    }
    if (tokens.acceptAll("cast", "(")) {
      Expression operand = parseExpression();
      tokens.expect("as");
      TypeName type = parseType();
      tokens.expect(")");
      return createCall(first, Operator.CAST, operand, type);
    }
    if (tokens.peek(1).kind() == Kind.STRING
        || (first.is("timestamp") && (tokens.peek(1).is("with") || tokens.peek(1).is("without")))) {
      return parseTypedLiteral(first);
    }
    return tokens.peek(1).is("(") ? parseFunction(first) : parseColumn();
  }

  private Name parseColumn() {
    String name = tokens.readName();
    return tokens.accept(".")
        ? new Name(name, tokens.accept("*") ? null : tokens.readName())
        : new Name(null, name);
  }

  private Call parseTypedLiteral(Token first) {
    TypeName type = parseType();
    String text = tokens.readString();
    if (first.is("interval")
        && tokens.peek().kind() == Kind.WORD
        && INTERVAL_UNITS.contains(tokens.peek().text())) {
      text += " " + tokens.read().text();
    }
    return createCall(first, Operator.CAST, new StringLiteral(text), type);
  }

  private Expression parseCase(Token first) {
    Expression subject = tokens.peek().is("when") ? null : parseExpression();
    List<Expression> operands = new ArrayList<>();
    tokens.expect("when");
    do {
      Expression condition = parseExpression();
      operands.add(
          subject == null ? condition : createCall(first, Operator.EQUAL, subject, condition));
      tokens.expect("then");
      operands.add(parseExpression());
    } while (tokens.accept("when"));
    operands.add(tokens.accept("else") ? parseExpression() : new Expression.NullLiteral());
    tokens.expect("end");
    return createCall(first, Operator.CASE, operands);
  }

  /** Parses a function whose arguments are separated by keywords, and returns null for others. */
  private @Nullable Expression parseKeywordFunction(Token first) {
    Operator operator;
    List<Expression> operands = new ArrayList<>();
    if (tokens.acceptAll("extract", "(")) {
      operator = Operator.EXTRACT;
      boolean isQuoted = tokens.peek().kind() == Kind.STRING;
      operands.add(new StringLiteral(isQuoted ? tokens.readString() : tokens.readName()));
      tokens.expect("from");
      operands.add(parseExpression());
    } else if (tokens.acceptAll("position", "(")) {
      operator = Operator.STRPOS;
      operands.add(parseNested(this::parseConcatenation));
      tokens.expect("in");
      operands.addFirst(parseNested(this::parseConcatenation));
    } else if (tokens.acceptAll("substring", "(")) {
      operator = Operator.SUBSTRING;
      operands.add(parseExpression());
      boolean hasCommas = tokens.accept(",");
      boolean hasStart = hasCommas || tokens.accept("from");
      operands.add(hasStart ? parseExpression() : new NumberLiteral("1"));
      if (tokens.accept(hasCommas ? "," : "for")) {
        operands.add(parseExpression());
      } else if (!hasStart) {
        throw tokens.createError("FROM or FOR");
      }
    } else if (tokens.acceptAll("trim", "(")) {
      operator =
          tokens.accept("leading")
              ? Operator.LTRIM
              : tokens.accept("trailing") ? Operator.RTRIM : Operator.BTRIM;
      var _ = operator == Operator.BTRIM && tokens.accept("both");
      boolean hasOnlyText = tokens.accept("from");
      operands.add(parseExpression());
      if (!hasOnlyText && tokens.accept("from")) {
        operands.addFirst(parseExpression());
      } else if (tokens.accept(",")) {
        operands.add(parseExpression());
      }
    } else {
      return null;
    }
    tokens.expect(")");
    return createCall(first, operator, operands);
  }

  private Call parseRank(Token first, Operator function) {
    tokens.read();
    for (String text : List.of("(", ")", "over")) {
      tokens.expect(text);
    }
    if (!tokens.accept("(")) {
      throw tokens.createError("the window in parentheses; a named window is not supported");
    }
    List<Expression> operands = new ArrayList<>();
    if (tokens.acceptAll("partition", "by")) {
      operands.addAll(tokens.readList(this::parseExpression));
    }
    if (tokens.acceptAll("order", "by")) {
      operands.addAll(tokens.readList(this::parseSortKey));
    }
    tokens.expect(")");
    return createCall(first, function, operands);
  }

  private Expression parseSortKey() {
    Token first = tokens.peek();
    Expression value = parseExpression();
    boolean descends = !tokens.accept("asc") && tokens.accept("desc");
    boolean nullsFirst =
        tokens.acceptAll("nulls", "first") || (!tokens.acceptAll("nulls", "last") && descends);
    return createCall(
        first,
        Operator.SORT_KEY,
        value,
        new BooleanLiteral(descends),
        new BooleanLiteral(nullsFirst));
  }

  private Expression parseFunction(Token first) {
    Operator rank = queryParser == null ? null : RANKS.get(first.text());
    if (rank != null) {
      return parseRank(first, rank);
    }
    Expression keywordCall = parseKeywordFunction(first);
    if (keywordCall != null) {
      return keywordCall;
    }
    Operator function = Operator.findFunction(first.text());
    if (function == null) {
      throw tokens.createError("a supported function");
    }
    tokens.read();
    tokens.expect("(");
    boolean isDistinct = function == Operator.COUNT && tokens.accept("distinct");
    boolean hasNoArguments =
        !isDistinct && (function == Operator.COUNT ? tokens.accept("*") : tokens.peek().is(")"));
    List<Expression> arguments =
        hasNoArguments ? List.of() : tokens.readList(this::parseExpression);
    tokens.expect(")");
    Call call = createCall(first, isDistinct ? Operator.COUNT_DISTINCT : function, arguments);
    if (!function.acceptsArgumentCount(arguments.size())) {
      throw new SyntaxException(
          "the function does not take %d arguments".formatted(arguments.size()),
          call.getSource().toString());
    }
    if (!tokens.acceptAll("filter", "(", "where")) {
      return function == Operator.UPPER || function == Operator.LOWER
          ? markCaseMapping(call)
          : call;
    }
    Expression condition = parseExpression();
    tokens.expect(")");
    return createCall(first, Operator.FILTER, call, condition);
  }

  public TypeName parseType() {
    if (tokens.peek().kind() != Kind.WORD) {
      throw tokens.createError("a type");
    }
    String name = tokens.read().text();
    if (name.equals("character") && tokens.accept("varying")) {
      name = "varchar";
    } else if (name.equals("timestamp")
        && !tokens.acceptAll("without", "time", "zone")
        && tokens.acceptAll("with", "time", "zone")) {
      name = "timestamptz";
    }
    List<Integer> modifiers = List.of();
    if (tokens.accept("(")) {
      modifiers = tokens.readList(() -> readInteger(Kind.NUMBER, 0, Integer.MAX_VALUE));
      tokens.expect(")");
    }
    return new TypeName(name, modifiers, tokens.acceptAll("[", "]"));
  }

  public Parameter parseParameter() {
    return new Parameter(readInteger(Kind.PARAMETER, 1, MAX_PARAMETER_COUNT) - 1);
  }

  private int readInteger(Kind kind, int min, int max) {
    Integer value =
        tokens.peek().kind() == kind ? Ints.tryParse(tokens.peek().text().replace("$", "")) : null;
    if (value == null || value < min || value > max) {
      throw tokens.createError("a number from %d to %d".formatted(min, max));
    }
    tokens.read();
    return value;
  }

  private Expression negateIf(boolean negated, Token first, Expression condition) {
    return negated ? createCall(first, Operator.NOT, condition) : condition;
  }

  private Call createCall(Token first, Operator operator, Expression... operands) {
    return createCall(first, operator, List.of(operands));
  }

  private Call createCall(Token first, Operator operator, List<Expression> operands) {
    Call call = new Call(operator, operands, tokens.getSourceFrom(first));
    checkSize(call.depth(), call.nodeCount());
    return call;
  }

  private void checkSize(int expressionDepth, long nodeCount) {
    if (expressionDepth > maxDepth || nodeCount > maxNodeCount) {
      throw tokens.createError(
          "at most %d levels of nesting and %d terms".formatted(maxDepth, maxNodeCount));
    }
  }
}
