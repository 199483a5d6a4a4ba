package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.snaproll.sql.Expression.Literal;
import io.snaproll.sql.Expression.Name;
import io.snaproll.sql.Statement.Control;
import io.snaproll.sql.Statement.OrderItem;
import io.snaproll.sql.Statement.SelectItem;
import io.snaproll.sql.Token.Kind;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses one statement. Every token must be consumed, so no clause can be ignored. */
final class StatementParser {
  private static final Set<String> UNSUPPORTED_COMMANDS =
      TokenReader.splitWords(
          """
          alter analyze call checkpoint close cluster comment copy create declare delete discard do
          drop execute explain fetch grant insert listen load lock merge move notify prepare refresh
          reindex release revoke savepoint table truncate unlisten update vacuum\
          """);

  private final TokenReader tokens;
  private final ExpressionParser expressions;

  private StatementParser(List<Token> statementTokens) {
    tokens = new TokenReader(statementTokens);
    expressions = new ExpressionParser(tokens);
  }

  static Statement parse(List<Token> tokens) {
    StatementParser parser = new StatementParser(tokens);
    Statement statement = parser.parseStatement();
    parser.tokens.expectEnd();
    return statement;
  }

  private Statement parseStatement() {
    if (tokens.accept("select")) {
      return parseSelect();
    }
    if (tokens.accept("begin") || tokens.acceptAll("start", "transaction")) {
      skipTransactionWord();
      return parseTransactionModes(Control.BEGIN);
    }
    boolean isCommit = tokens.accept("commit") || tokens.accept("end");
    if (isCommit || tokens.accept("rollback") || tokens.accept("abort")) {
      skipTransactionWord();
      if (!tokens.isAtEnd()) {
        throw SqlException.unsupported("ending a transaction with a savepoint, CHAIN or PREPARED");
      }
      return isCommit ? Control.COMMIT : Control.ROLLBACK;
    }
    if (tokens.accept("set")) {
      return parseSet();
    }
    if (tokens.accept("reset")) {
      return tokens.accept("all")
          ? Control.RESET_ALL
          : new Statement.Assign(parseSettingName(), Literal.NULL, false);
    }
    if (tokens.accept("show")) {
      return new Statement.Show(parseSettingName());
    }
    if (tokens.accept("deallocate")) {
      tokens.accept("prepare");
      return new Statement.Deallocate(tokens.accept("all") ? null : tokens.readName());
    }
    if (tokens.acceptAll("discard", "all")) {
      return Control.DISCARD_ALL;
    }
    throw UNSUPPORTED_COMMANDS.contains(tokens.peek().toSql())
        ? SqlException.unsupported(Ascii.toUpperCase(tokens.peek().text()))
        : tokens.createError("SELECT");
  }

  private Statement.Select parseSelect() {
    boolean isDistinct = !tokens.accept("all") && tokens.accept("distinct");
    if (isDistinct && tokens.peek().is("on")) {
      throw SqlException.unsupported("DISTINCT ON");
    }
    List<SelectItem> items = tokens.readList(this::parseSelectItem);
    Statement.Source from = tokens.accept("from") ? parseSource() : null;
    Expression where = parseClause("where");
    List<Expression> groupBy =
        tokens.acceptAll("group", "by") ? tokens.readList(expressions::parseExpression) : List.of();
    Expression having = parseClause("having");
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
        having,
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
        : new SelectItem(expressions.parseExpression(), parseAlias());
  }

  private @Nullable String parseAlias() {
    return tokens.accept("as") ? tokens.readLabel() : tokens.isAtName() ? tokens.readName() : null;
  }

  private Statement.Source parseSource() {
    String schema = Catalog.VIEW_SCHEMA;
    String name = tokens.readName();
    if (tokens.accept(".")) {
      schema = name;
      name = tokens.readLabel();
    }
    Statement.Source source =
        new Statement.Source(schema, name, requireNonNullElse(parseAlias(), name));
    if (tokens.peek().is(",") || tokens.peek().is("(")) {
      throw SqlException.unsupported(
          tokens.peek().is(",") ? "JOIN" : "a function or a column list in FROM");
    }
    return source;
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
        tokens.peek().is("row") ? new Literal(SqlType.INTEGER, 1L) : expressions.parseExpression();
    if (!tokens.accept("row")) {
      tokens.expect("rows");
    }
    tokens.expect("only");
    return limit;
  }

  private void skipTransactionWord() {
    if (!tokens.accept("work")) {
      tokens.accept("transaction");
    }
  }

  /** One snapshot and no writes satisfy every isolation level and access mode. */
  private Statement parseTransactionModes(Control statement) {
    while (tokens.acceptAll("isolation", "level", "serializable")
        || tokens.acceptAll("isolation", "level", "repeatable", "read")
        || tokens.acceptAll("isolation", "level", "read", "committed")
        || tokens.acceptAll("isolation", "level", "read", "uncommitted")
        || tokens.acceptAll("read", "only")
        || tokens.acceptAll("read", "write")
        || tokens.acceptAll("not", "deferrable")
        || tokens.accept("deferrable")) {
      tokens.accept(",");
    }
    return statement;
  }

  private Statement parseSet() {
    if (tokens.accept("transaction")
        || tokens.acceptAll("session", "characteristics", "as", "transaction")) {
      return parseTransactionModes(Control.SET_TRANSACTION);
    }
    boolean isLocal = !tokens.accept("session") && tokens.accept("local");
    String name = parseSettingName();
    if (!tokens.accept("=") && !tokens.accept("to") && !name.equals("timezone")) {
      throw SqlException.unsupported("SET " + name + " without = or TO");
    }
    Expression value =
        tokens.accept("default")
            ? Literal.NULL
            : tokens.peek().kind() == Kind.PARAMETER
                ? expressions.parseParameter()
                : new Literal(
                    SqlType.UNKNOWN, String.join(", ", tokens.readList(this::parseSettingValue)));
    return new Statement.Assign(name, value, isLocal);
  }

  private String parseSettingValue() {
    String sign = tokens.accept("-") ? "-" : "";
    if (tokens.isAtEnd() || tokens.peek().kind() == Kind.SYMBOL) {
      throw tokens.createError("a value");
    }
    return sign + tokens.read().text();
  }

  private String parseSettingName() {
    if (tokens.acceptAll("time", "zone")) {
      return "timezone";
    }
    if (tokens.acceptAll("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    String name = tokens.readLabel();
    return Ascii.toLowerCase(tokens.accept(".") ? name + "." + tokens.readLabel() : name);
  }
}
