package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NullLiteral;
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
          analyze call checkpoint cluster comment delete do execute listen load lock merge notify
          prepare reindex truncate unlisten update vacuum\
          """);

  private static final Set<String> CONFIG_ARGUMENT_TYPES =
      TokenReader.splitWords("text varchar bool boolean");

  /** These begin the forms of SET that need neither = nor TO. */
  private static final Set<String> SETTING_KEYWORDS =
      TokenReader.splitWords("time session role names schema");

  static final int MAX_NODE_COUNT = 50_000;
  private static final int MAX_DEPTH = 100;

  private final StatementText text;
  private final TokenReader tokens;
  private final ExpressionParser expressions;

  private StatementParser(StatementText text) {
    this.text = text;
    tokens = new TokenReader(text);
    expressions = createExpressionParser(tokens);
  }

  static ExpressionParser createExpressionParser(TokenReader tokens) {
    return new ExpressionParser(tokens, MAX_DEPTH, MAX_NODE_COUNT);
  }

  /** Returns the tokens of {@code text} that {@code tokens} has not read, which are a query. */
  static StatementText sliceQuery(StatementText text, TokenReader tokens) {
    if (!isAtQuery(tokens)) {
      throw tokens.createError("a query");
    }
    return text.slice(text.tokens().indexOf(tokens.peek()), text.tokens().size());
  }

  static boolean isAtQuery(TokenReader tokens) {
    return Stream.of("select", "with", "values", "table", "(").anyMatch(tokens.peek()::is);
  }

  static String getSource(StatementText text) {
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
    if (isAtQuery(tokens)) {
      return parseQuery(new Statement.ToClient());
    }
    if (tokens.accept("copy")) {
      return parseCopy();
    }
    if (tokens.accept("declare")) {
      return parseQuery(CursorParser.parseDeclaration(tokens));
    }
    if (tokens.peek().is("explain") && !tokens.peek(1).is("materialized")) {
      return parseExplain();
    }
    Statement write = WriteParser.tryParseWrite(text);
    if (write != null) {
      return write;
    }
    Statement statement = parseSessionStatement();
    tokens.expectEnd();
    return statement;
  }

  private Statement parseQuery(Statement.Destination destination) {
    StatementText query = sliceQuery(text, tokens);
    return new Statement.Read(getSource(query), new TileParser(query).tryParseTile(), destination);
  }

  /** The engine checks the options. */
  private Statement parseExplain() {
    Token first = tokens.read();
    String format = "text";
    boolean analyzes = tokens.accept("analyze") || tokens.accept("analyse");
    if (!tokens.accept("verbose") && !analyzes && tokens.peek().is("(")) {
      TokenReader inner = new TokenReader(text.slice(1, text.tokens().size()));
      inner.read();
      boolean hasOptions = !isAtQuery(inner);
      while (hasOptions && !tokens.isAtEnd() && !tokens.accept(")")) {
        String word = tokens.read().text();
        analyzes |= word.equals("analyze") || word.equals("analyse");
        format = word.equals("format") ? tokens.peek().text() : format;
      }
    }
    if (!tokens.isAtEnd() && !isAtQuery(tokens)) {
      throw SqlException.unsupported("EXPLAIN of anything but a query or a materialized view");
    }
    return parseQuery(
        new Statement.ToExplain(tokens.getSourceFrom(first).toString(), format, analyzes));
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
        name, value, isLocal, requireNonNullElse(TileParser.parseAlias(tokens), "set_config"));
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
      Statement.TableName name = WriteParser.parseTableName(tokens);
      CharSequence view = tokens.getSourceFrom(first);
      CharSequence columns = "*";
      if (tokens.accept("(")) {
        Token firstColumn = tokens.peek();
        name = new Statement.TableName(name.table(), tokens.readList(tokens::readName));
        columns = tokens.getSourceFrom(firstColumn);
        tokens.expect(")");
      }
      if (tokens.acceptAll("from", "stdin")) {
        Statement copy = new Statement.CopyIn(name, CopyOptions.parse(tokens));
        tokens.expectEnd();
        return copy;
      }
      query = "SELECT " + columns + " FROM " + view;
    }
    if (!tokens.acceptAll("to", "stdout")) {
      throw SqlException.unsupported("COPY other than TO STDOUT or FROM STDIN");
    }
    return new Statement.Read(query, null, new Statement.ToCopy(tokens.getRemainingSql()));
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
    if (tokens.accept("close")) {
      return new Statement.CloseCursor(tokens.accept("all") ? null : tokens.readName());
    }
    if (tokens.peek().is("fetch") || tokens.peek().is("move")) {
      return CursorParser.parseFetch(tokens);
    }
    if (tokens.acceptAll("unlisten", "*")) {
      return new Statement.Cleanup("UNLISTEN");
    }
    if (tokens.accept("begin") || tokens.acceptAll("start", "transaction")) {
      skipTransactionWord();
      return parseTransactionModes("BEGIN", Setting.READ_ONLY);
    }
    boolean isCommit = tokens.accept("commit") || tokens.accept("end");
    if (isCommit || tokens.accept("rollback") || tokens.accept("abort")) {
      skipTransactionWord();
      if (!isCommit && tokens.accept("to")) {
        return parseSavepoint("ROLLBACK");
      }
      if (tokens.peek().is("prepared")) {
        throw SqlException.unsupported("a prepared transaction");
      }
      boolean chains = !tokens.acceptAll("and", "no", "chain") && tokens.acceptAll("and", "chain");
      return new Statement.EndTransaction(isCommit, chains);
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
      return parseShow();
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

  /** The engine knows the settings that the node does not follow. */
  private Statement parseShow() {
    String name = parseSettingName();
    if (Setting.findByName(name) != null) {
      return new Statement.Show(name);
    }
    String query =
        name.equals("all")
            ? "SELECT name, current_setting(name) AS setting, short_desc AS description FROM"
                + " pg_settings"
            : "SELECT current_setting('%s') AS \"%s\""
                .formatted(name.replace("'", "''"), name.replace("\"", "\"\""));
    return new Statement.Read(query, null, new Statement.ToClient());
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

  private void skipTransactionWord() {
    if (!tokens.accept("work")) {
      tokens.accept("transaction");
    }
  }

  private Statement parseTransactionModes(String command, Setting setting) {
    Boolean isReadOnly = null;
    while (true) {
      if (tokens.acceptAll("read", "only") || tokens.acceptAll("read", "write")) {
        isReadOnly = tokens.peek(-1).is("only");
      } else if (!tokens.acceptAll("isolation", "level", "serializable")
          && !tokens.acceptAll("isolation", "level", "repeatable", "read")
          && !tokens.acceptAll("isolation", "level", "read", "committed")
          && !tokens.acceptAll("isolation", "level", "read", "uncommitted")
          && !tokens.acceptAll("not", "deferrable")
          && !tokens.accept("deferrable")) {
        return new Statement.SetMode(command, setting, isReadOnly);
      }
      tokens.accept(",");
    }
  }

  private Statement parseSet() {
    if (tokens.accept("transaction")
        || tokens.acceptAll("local", "transaction")
        || tokens.acceptAll("session", "transaction")) {
      return parseTransactionModes("SET", Setting.READ_ONLY);
    }
    if (tokens.acceptAll("session", "characteristics", "as", "transaction")) {
      return parseTransactionModes("SET", Setting.DEFAULT_READ_ONLY);
    }
    if (tokens.acceptAll("constraints", "all", "deferred")
        || tokens.acceptAll("constraints", "all", "immediate")) {
      return new Statement.Cleanup("SET CONSTRAINTS");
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
    StringBuilder name = new StringBuilder(tokens.readName());
    while (tokens.accept(".")) {
      name.append('.').append(tokens.readName());
    }
    return Ascii.toLowerCase(name);
  }
}
