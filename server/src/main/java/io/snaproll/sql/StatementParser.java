package io.snaproll.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.ExpressionParser;
import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.Operator;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.SyntaxException;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.Token.Kind;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.sql.Statement.Control;
import io.snaproll.sql.Statement.OrderItem;
import io.snaproll.sql.Statement.SelectItem;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses one statement. Every token must be consumed, so no clause can be ignored. */
final class StatementParser {
  private static final Set<String> UNSUPPORTED_COMMANDS =
      TokenReader.splitWords(
          """
          alter analyze call checkpoint close cluster comment create declare delete do
          drop execute explain fetch grant insert listen load lock merge move notify prepare refresh
          reindex revoke truncate unlisten update vacuum\
          """);

  private static final Set<String> INTERVAL_UNITS =
      TokenReader.splitWords("year month day hour minute second");
  private static final Set<String> CONFIG_ARGUMENT_TYPES =
      TokenReader.splitWords("text varchar bool boolean");

  /** These begin the forms of SET that need neither = nor TO. */
  private static final Set<String> SETTING_KEYWORDS =
      TokenReader.splitWords("time session role names schema");

  private static final int MAX_NAME_BYTES = 63;

  static final int MAX_NODE_COUNT = 50_000;
  private static final int MAX_DEPTH = 100;

  private final StatementText text;
  private final TokenReader tokens;
  private final ExpressionParser expressions;

  private StatementParser(StatementText text) {
    this.text = text;
    tokens = new TokenReader(text);
    expressions = new ExpressionParser(tokens, MAX_DEPTH, MAX_NODE_COUNT);
  }

  private static String getSource(StatementText text) {
    return text.script().substring(text.tokens().getFirst().start(), text.tokens().getLast().end());
  }

  /** Checks the syntax of every statement, and defers them if there are several. */
  static List<Statement> parseScript(String script) {
    try {
      List<StatementText> texts = Lexer.split(script);
      List<Statement> statements = new ArrayList<>();
      for (StatementText text : texts) {
        Statement statement = new StatementParser(text).parseStatement();
        statements.add(texts.size() == 1 ? statement : new Statement.Deferred(getSource(text)));
      }
      return statements;
    } catch (SyntaxException e) {
      throw SqlState.SYNTAX_ERROR.createError(
          "syntax error at %s: %s".formatted(ValueText.quote(e.getRemainingSql()), e.getMessage()));
    }
  }

  private Statement parseStatement() {
    Statement setConfig = new StatementParser(text).tryParseSetConfig();
    if (setConfig != null) {
      return setConfig;
    }
    if (Stream.of("select", "with", "values", "table", "(").anyMatch(tokens.peek()::is)) {
      return new Statement.Read(getSource(text), tryParseTile(), null);
    }
    if (tokens.accept("copy")) {
      return parseCopy();
    }
    Statement statement = parseSessionStatement();
    tokens.expectEnd();
    return statement;
  }

  /** Any other use of set_config reaches the engine, which refuses it. */
  private @Nullable Statement tryParseSetConfig() {
    try {
      if (!tokens.accept("select")
          || !(tokens.peek().is("set_config") || tokens.peek(2).is("set_config"))) {
        return null;
      }
      List<Statement.ConfigCall> calls = tokens.readList(this::parseConfigCall);
      return tokens.isAtEnd() ? new Statement.SetConfig(calls) : null;
    } catch (SyntaxException e) {
      return null;
    }
  }

  private Statement.ConfigCall parseConfigCall() {
    tokens.acceptAll("pg_catalog", ".");
    tokens.expect("set_config");
    tokens.expect("(");
    Expression name = parseConfigArgument(",");
    Expression value = parseConfigArgument(",");
    Expression isLocal = parseConfigArgument(")");
    return new Statement.ConfigCall(
        name, value, isLocal, requireNonNullElse(parseAlias(), "set_config"));
  }

  private Expression parseConfigArgument(String delimiter) {
    Expression argument = expressions.parseExpression();
    if (argument instanceof Expression.Call cast
        && cast.operator() == Operator.CAST
        && cast.getOperand(1) instanceof Expression.TypeName type
        && !type.isArray()
        && type.modifiers().isEmpty()
        && CONFIG_ARGUMENT_TYPES.contains(type.name())) {
      argument = cast.getOperand(0);
    }
    if (argument instanceof Expression.Call || argument instanceof Name) {
      throw tokens.createError("a literal or a parameter");
    }
    tokens.expect(delimiter);
    return argument;
  }

  private Statement.@Nullable Select tryParseTile() {
    try {
      tokens.expect("select");
      Statement.Select select = parseSelect();
      return tokens.isAtEnd() && isLexedLikePostgres(text.tokens()) ? select : null;
    } catch (SyntaxException e) {
      return null;
    }
  }

  /** PostgreSQL shortens a long name, and drops the fields of an interval after its unit. */
  private static boolean isLexedLikePostgres(List<Token> tokens) {
    for (int i = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      if (token.isIdentifier() && token.text().getBytes(UTF_8).length > MAX_NAME_BYTES) {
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

  private Statement parseCopy() {
    Token first = tokens.peek();
    String query;
    if (tokens.accept("(")) {
      for (int depth = 1; depth > 0 && !tokens.isAtEnd(); ) {
        Token token = tokens.read();
        depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      }
      query = tokens.getSourceFrom(first).toString();
    } else {
      do {
        tokens.readName();
      } while (tokens.accept("."));
      CharSequence view = tokens.getSourceFrom(first);
      CharSequence columns = "*";
      if (tokens.accept("(")) {
        Token firstColumn = tokens.peek();
        tokens.readList(tokens::readName);
        columns = tokens.getSourceFrom(firstColumn);
        tokens.expect(")");
      }
      query = "SELECT " + columns + " FROM " + view;
    }
    if (!tokens.acceptAll("to", "stdout")) {
      throw SqlException.unsupported("COPY other than TO STDOUT");
    }
    return new Statement.Read(query, null, tokens.getRemainingSql());
  }

  private Statement parseSavepoint(String command) {
    tokens.accept("savepoint");
    return new Statement.Savepoint(command, tokens.readName());
  }

  private Statement parseSessionStatement() {
    if (tokens.peek().is("savepoint")) {
      return parseSavepoint("SAVEPOINT");
    }
    if (tokens.accept("release")) {
      return parseSavepoint("RELEASE");
    }
    if (tokens.acceptAll("close", "all")) {
      return new Statement.Cleanup("CLOSE CURSOR ALL");
    }
    if (tokens.acceptAll("unlisten", "*")) {
      return new Statement.Cleanup("UNLISTEN");
    }
    if (tokens.accept("begin") || tokens.acceptAll("start", "transaction")) {
      skipTransactionWord();
      return parseTransactionModes(Control.BEGIN);
    }
    boolean isCommit = tokens.accept("commit") || tokens.accept("end");
    if (isCommit || tokens.accept("rollback") || tokens.accept("abort")) {
      skipTransactionWord();
      if (!isCommit && tokens.accept("to")) {
        return parseSavepoint("ROLLBACK");
      }
      if (!tokens.isAtEnd()) {
        throw SqlException.unsupported("ending a transaction with CHAIN or PREPARED");
      }
      return isCommit ? Control.COMMIT : Control.ROLLBACK;
    }
    if (tokens.accept("set")) {
      return parseSet();
    }
    if (tokens.accept("reset")) {
      return tokens.accept("all")
          ? Control.RESET_ALL
          : new Statement.Assign("RESET", parseSettingName(), new NullLiteral(), false);
    }
    if (tokens.accept("show")) {
      return new Statement.Show(parseSettingName());
    }
    if (tokens.acceptAll("explain", "materialized", "view")) {
      return new Statement.Explain(tokens.readName());
    }
    if (tokens.accept("deallocate")) {
      tokens.accept("prepare");
      return new Statement.Deallocate(tokens.accept("all") ? null : tokens.readName());
    }
    if (tokens.accept("discard")) {
      return parseDiscard();
    }
    throw UNSUPPORTED_COMMANDS.contains(tokens.peek().text())
        ? SqlException.unsupported(Ascii.toUpperCase(tokens.peek().text()))
        : tokens.createError("SELECT");
  }

  private Statement parseDiscard() {
    if (tokens.accept("all")) {
      return Control.DISCARD_ALL;
    }
    if (tokens.accept("temp") || tokens.accept("temporary")) {
      return new Statement.Cleanup("DISCARD TEMP");
    }
    if (tokens.accept("plans")) {
      return new Statement.Cleanup("DISCARD PLANS");
    }
    tokens.expect("sequences");
    return new Statement.Cleanup("DISCARD SEQUENCES");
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
        : new SelectItem(expressions.parseExpression(), parseAlias());
  }

  private @Nullable String parseAlias() {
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
    return new Statement.Source(name, requireNonNullElse(parseAlias(), name));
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
    boolean hasSessionScope = !tokens.peek(1).is("authorization") && tokens.accept("session");
    boolean isLocal = !hasSessionScope && tokens.accept("local");
    boolean isZoneSyntax = tokens.peek().is("time");
    boolean isKeywordSyntax = SETTING_KEYWORDS.stream().anyMatch(tokens.peek()::is);
    String name =
        tokens.accept("names")
            ? "client_encoding"
            : tokens.accept("schema") ? "search_path" : parseSettingName();
    if (!tokens.accept("=") && !tokens.accept("to") && !isKeywordSyntax) {
      throw SqlException.unsupported("SET " + name + " without = or TO");
    }
    Expression value;
    if (tokens.accept("default") || (isZoneSyntax && tokens.accept("local"))) {
      value = new NullLiteral();
    } else if (isZoneSyntax && tokens.accept("interval")) {
      value = new StringLiteral(parseZoneInterval());
    } else if (tokens.peek().kind() == Kind.PARAMETER) {
      value = expressions.parseParameter();
    } else {
      value = new StringLiteral(String.join(", ", tokens.readList(this::parseSettingValue)));
    }
    return new Statement.Assign("SET", name, value, isLocal);
  }

  /** Returns a spelling for {@link SessionZones}. */
  private String parseZoneInterval() {
    if (tokens.accept("(")) {
      // The precision applies to fractions of a second, which a zone drops.
      parseSettingValue();
      tokens.expect(")");
    }
    StringBuilder spelling = new StringBuilder("INTERVAL '" + parseSettingValue() + "'");
    while (Stream.of("hour", "to", "minute").anyMatch(tokens.peek()::is)) {
      spelling.append(' ').append(tokens.read().text());
    }
    return spelling.toString();
  }

  private String parseSettingValue() {
    String sign = !tokens.accept("+") && tokens.accept("-") ? "-" : "";
    if (tokens.isAtEnd()
        || tokens.peek().kind() == Kind.SYMBOL
        || tokens.peek().kind() == Kind.ENCODED_STRING) {
      throw tokens.createError("a value");
    }
    return sign + tokens.read().text();
  }

  private String parseSettingName() {
    if (tokens.acceptAll("time", "zone")) {
      return "timezone";
    }
    if (tokens.acceptAll("session", "authorization")) {
      return "session_authorization";
    }
    if (tokens.acceptAll("transaction", "isolation", "level")) {
      return "transaction_isolation";
    }
    String name = tokens.readName();
    return Ascii.toLowerCase(tokens.accept(".") ? name + "." + tokens.readName() : name);
  }
}
