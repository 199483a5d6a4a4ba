package io.snaproll.sql;

import com.google.common.base.Ascii;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.ExpressionParser;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.SyntaxException;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, and recognizes the statements that the schema's compiler gets. Stateless. */
final class WriteParser {
  private static final Set<String> DEFINITION_COMMANDS =
      TokenReader.splitWords("alter create drop grant refresh revoke");

  private WriteParser() {}

  static @Nullable Statement tryParseWrite(StatementText text) {
    TokenReader tokens = new TokenReader(text);
    if (tokens.accept("insert")) {
      return parseInsert(text, tokens);
    }
    if (DEFINITION_COMMANDS.stream().noneMatch(tokens.peek()::is)) {
      return null;
    }
    String command = readCommandTag(tokens);
    // A source names the schemas of another database.
    return new Statement.Define(
        command,
        command.equals("CREATE SOURCE") ? StatementParser.getSource(text) : removeSchemaName(text));
  }

  /** Drops each {@code public.}, unless the statement also has a table or an alias of that name. */
  private static String removeSchemaName(StatementText text) {
    List<Token> tokens = text.tokens();
    StringBuilder ddl = new StringBuilder();
    int copiedLength = tokens.getFirst().start();
    for (int i = 1; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      if (token.isIdentifier() && token.text().equals(Catalog.VIEW_SCHEMA)) {
        if (i + 2 >= tokens.size() || !tokens.get(i + 1).is(".") || tokens.get(i - 1).is(".")) {
          return StatementParser.getSource(text);
        }
        ddl.append(text.script(), copiedLength, token.start());
        ddl.append(tokens.get(i - 1).end() == token.start() ? " " : "");
        copiedLength = tokens.get(i + 2).start();
      }
    }
    return ddl.append(text.script(), copiedLength, tokens.getLast().end()).toString();
  }

  /** Reads a name that may follow that of the one schema, and returns it without columns. */
  static Statement.TableName parseTableName(TokenReader tokens) {
    String name = tokens.readName();
    if (tokens.accept(".")) {
      String schema = name;
      name = tokens.readName();
      if (!schema.equals(Catalog.VIEW_SCHEMA)) {
        name = schema + "." + name;
      }
    }
    return new Statement.TableName(name, List.of());
  }

  private static String readCommandTag(TokenReader tokens) {
    String command = tokens.read().text();
    if (!command.equals("grant") && !command.equals("revoke")) {
      tokens.acceptAll("or", "replace");
      command += (tokens.accept("materialized") ? " materialized " : " ") + tokens.readName();
    }
    return Ascii.toUpperCase(command);
  }

  private static Statement parseInsert(StatementText text, TokenReader tokens) {
    tokens.expect("into");
    Statement.TableName name = parseTableName(tokens);
    if (tokens.accept("as")) {
      tokens.readName();
    }
    if (tokens.peek().is("(") && (tokens.peek(2).is(",") || tokens.peek(2).is(")"))) {
      tokens.read();
      name = new Statement.TableName(name.table(), tokens.readList(tokens::readName));
      tokens.expect(")");
    }
    StatementText query = StatementParser.sliceQuery(text, tokens);
    checkClauses(query.tokens());
    return new Statement.Insert(name, tryParseValues(query), formatEngineQuery(query));
  }

  /**
   * Casts each value to text if {@code query} is a VALUES list of several rows. As a query it would
   * convert the values of a column to their common type, such as {@code '007'} to an integer, where
   * an INSERT converts each to the column's.
   */
  private static String formatEngineQuery(StatementText query) {
    List<Token> tokens = query.tokens();
    while (tokens.getFirst().is("(") && tokens.getLast().is(")") && tokens.size() > 2) {
      tokens = tokens.subList(1, tokens.size() - 1);
    }
    if (!tokens.getFirst().is("values")) {
      return StatementParser.getSource(query);
    }
    StringBuilder sql = new StringBuilder();
    int copiedLength = tokens.getFirst().start();
    int rowCount = 0;
    int depth = 0;
    for (Token token : tokens.subList(1, tokens.size())) {
      boolean opens = token.is("(") || token.is("[");
      boolean closes = token.is(")") || token.is("]");
      String replacement = null;
      if (depth == 0 && token.is("(")) {
        rowCount++;
        replacement = "((";
      } else if (depth == 0 && !token.is(",")) {
        // With ORDER BY, LIMIT or UNION it is a query in PostgreSQL too.
        return StatementParser.getSource(query);
      } else if (depth == 1 && (token.is(")") || token.is(","))) {
        replacement = closes ? ")::text)" : ")::text,(";
      }
      if (replacement != null) {
        sql.append(query.script(), copiedLength, token.start()).append(replacement);
        copiedLength = token.end();
      }
      depth += opens ? 1 : closes ? -1 : 0;
    }
    return rowCount > 1 && copiedLength == tokens.getLast().end() && depth == 0
        ? sql.toString()
        : StatementParser.getSource(query);
  }

  private static void checkClauses(List<Token> tokens) {
    int depth = 0;
    for (int i = 1; i < tokens.size(); i++) {
      Token previous = tokens.get(i - 1);
      depth += previous.is("(") ? 1 : previous.is(")") ? -1 : 0;
      if (depth == 0 && tokens.get(i).is("returning") && !previous.is("as")) {
        throw SqlException.unsupported("INSERT with RETURNING");
      }
      if (depth == 0 && previous.is("on") && tokens.get(i).is("conflict")) {
        throw SqlState.FEATURE_NOT_SUPPORTED.createError(
            "ON CONFLICT is not supported; without it, the row with the highest version of a key"
                + " is current");
      }
    }
  }

  /** Returns no rows unless the query is a VALUES list that needs no engine to be parsed. */
  private static List<List<Expression>> tryParseValues(StatementText query) {
    TokenReader tokens = new TokenReader(query);
    ExpressionParser expressions = StatementParser.createExpressionParser(tokens);
    try {
      tokens.expect("values");
      List<List<Expression>> rows =
          tokens.readList(
              () -> {
                tokens.expect("(");
                List<Expression> row = tokens.readList(expressions::parseExpression);
                tokens.expect(")");
                return row;
              });
      return tokens.isAtEnd() && TileParser.isLexedLikePostgres(query.tokens()) ? rows : List.of();
    } catch (SyntaxException e) {
      return List.of();
    }
  }
}
