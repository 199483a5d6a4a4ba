package io.snaproll.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.ExpressionParser;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.SyntaxException;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.schema.syntax.ValueKeywords;
import io.snaproll.sql.Statement.OrderItem;
import io.snaproll.sql.Statement.SelectItem;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses a SELECT that has the syntax of a tile. One thread uses it. */
final class TileParser {
  private static final Set<String> INTERVAL_UNITS =
      TokenReader.splitWords("year month day hour minute second");
  private static final int MAX_NAME_BYTES = 63;

  private final StatementText text;
  private final TokenReader tokens;
  private final ExpressionParser expressions;

  TileParser(StatementText text) {
    this.text = text;
    tokens = new TokenReader(text);
    expressions = StatementParser.createExpressionParser(tokens);
  }

  /** Returns null for any other query. */
  Statement.@Nullable Select tryParseTile() {
    try {
      tokens.expect("select");
      Statement.Select select = parseSelect();
      return tokens.isAtEnd() && isLexedLikePostgres(text.tokens()) ? select : null;
    } catch (SyntaxException e) {
      return null;
    }
  }

  /** PostgreSQL shortens a long name, and drops the fields of an interval after its unit. */
  static boolean isLexedLikePostgres(List<Token> tokens) {
    for (int i = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      if (token.isIdentifier() && token.text().getBytes(UTF_8).length > MAX_NAME_BYTES) {
        return false;
      }
      // The engine knows the session, and refuses such a word if it hides a column.
      if (ValueKeywords.isValue(tokens, i)
          && !token.is("current_date")
          && !token.is("current_timestamp")) {
        return false;
      }
      if (i >= 2
          && tokens.get(i - 2).is("interval")
          && INTERVAL_UNITS.contains(token.text())
          && Longs.tryParse(tokens.get(i - 1).text()) == null) {
        return false;
      }
    }
    return true;
  }

  private Statement.Select parseSelect() {
    boolean isDistinct = !tokens.accept("all") && tokens.accept("distinct");

    List<SelectItem> items = tokens.readList(this::parseSelectItem);
    Statement.Source from = tokens.accept("from") ? parseSource() : null;
    Expression where = parseClause("where");
    List<Expression> groupBy =
        tokens.acceptAll("group", "by") ? tokens.readList(expressions::parseExpression) : List.of();

    List<OrderItem> orderBy =
        tokens.acceptAll("order", "by") ? tokens.readList(this::parseOrderItem) : List.of();
    Expression offset = parseOffset();
    Expression limit = parseLimit();
    return new Statement.Select(
        isDistinct,
        items,
        from,
        where,
        groupBy,
        orderBy,
        limit,
        offset != null ? offset : parseOffset());
  }

  private @Nullable Expression parseClause(String keyword) {
    return tokens.accept(keyword) ? expressions.parseExpression() : null;
  }

  private SelectItem parseSelectItem() {
    return tokens.accept("*")
        ? new SelectItem(new Name(null, null), null)
        : new SelectItem(expressions.parseExpression(), parseAlias(tokens));
  }

  static @Nullable String parseAlias(TokenReader tokens) {
    return tokens.accept("as") ? tokens.readName() : tokens.isAtName() ? tokens.readName() : null;
  }

  private Statement.Source parseSource() {
    if (tokens.peek(1).is(".")
        && tokens.peek().isIdentifier()
        && tokens.peek().text().equals(Catalog.VIEW_SCHEMA)) {
      tokens.read();
      tokens.expect(".");
    }
    String name = tokens.readName();
    return new Statement.Source(name, requireNonNullElse(parseAlias(tokens), name));
  }

  private OrderItem parseOrderItem() {
    Expression expression = expressions.parseExpression();
    boolean descending = !tokens.accept("asc") && tokens.accept("desc");
    boolean nullsFirst =
        tokens.acceptAll("nulls", "first") || (!tokens.acceptAll("nulls", "last") && descending);
    return new OrderItem(expression, descending, nullsFirst);
  }

  private @Nullable Expression parseOffset() {
    Expression offset = parseClause("offset");
    if (offset != null && !tokens.accept("rows")) {
      tokens.accept("row");
    }
    return offset;
  }

  private @Nullable Expression parseLimit() {
    if (!tokens.acceptAll("fetch", "first") && !tokens.acceptAll("fetch", "next")) {
      return tokens.acceptAll("limit", "all") ? null : parseClause("limit");
    }
    Expression limit =
        tokens.peek().is("row") ? new NumberLiteral("1") : expressions.parseExpression();
    if (!tokens.accept("row")) {
      tokens.expect("rows");
    }
    tokens.expect("only");
    return limit;
  }
}
