package io.snaproll.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Lists;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.schema.syntax.ValueKeywords;
import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A query as the engine has parsed it. Immutable.
 *
 * @param sql the caller's SQL, in which some names are replaced
 */
record EngineStatement(
    String sql, EngineConnection.Description description, List<ResultColumn> columns) {
  private static final int MAX_COLUMN_COUNT = 256;

  /** An escape may spell any word. */
  private static final Pattern CLOCK_WORD =
      Pattern.compile(
          "(?<![a-z])(now|today|tomorrow|yesterday)(?![a-z])|\\\\", Pattern.CASE_INSENSITIVE);

  /** The engine defines a function of each name, which reports the caller's session. */
  private static final Set<String> SESSION_KEYWORDS =
      TokenReader.splitWords(
          """
          current_date current_time current_timestamp localtime localtimestamp current_user
          current_role session_user user\
          """);

  static EngineStatement describe(
      EngineConnection connection,
      String query,
      Catalog catalog,
      List<ParameterType> types,
      Settings settings,
      RequestContext context)
      throws IOException {
    // The zone decides which abbreviations a literal may have.
    connection.runScript(settings.formatEngineScript());
    requireNoHiddenName(query, catalog);
    NameFolding names = new NameFolding(replaceSessionKeywords(query), catalog);
    while (true) {
      try {
        var description =
            connection.describe(
                names.getSql(), Lists.transform(types, ParameterType::oid), context);
        description.tree().checkReadOnly();
        if (description.fields().isEmpty() || description.fields().size() > MAX_COLUMN_COUNT) {
          throw SqlState.STATEMENT_TOO_COMPLEX.createError(
              "a result has 1 to " + MAX_COLUMN_COUNT + " columns");
        }
        return new EngineStatement(
            names.getSql(),
            description,
            description.fields().stream()
                .map(field -> new ResultColumn(field.withName(names.restoreName(field.name()))))
                .toList());
      } catch (SqlException e) {
        if (!names.tryCorrect(e)) {
          throw e.state() == SqlState.UNDEFINED_TABLE
              ? e.state().createError(e.detail() + "; the views are " + catalog.views())
              : e;
        }
      }
    }
  }

  /**
   * Returns whether the parser may have replaced a literal such as {@code 'today'} by its value.
   */
  boolean hasClockLiteral() {
    return Lexer.split(sql).getFirst().tokens().stream()
        .anyMatch(
            token ->
                (token.kind() == Token.Kind.STRING || token.kind() == Token.Kind.ENCODED_STRING)
                    && CLOCK_WORD.matcher(token.text()).find());
  }

  List<ParameterType> listParameterTypes() {
    return Lists.transform(description.parameterOids(), ParameterType::ofOid);
  }

  /** Refuses a keyword such as {@code user} that has the name of a view, or of a column of one. */
  private static void requireNoHiddenName(String query, Catalog catalog) {
    List<Token> tokens = Lexer.split(query).getFirst().tokens();
    for (String word : Set.copyOf(ValueKeywords.listValues(tokens))) {
      if (catalog.findRelation(word) != null
          || tokens.stream()
              .filter(Token::isIdentifier)
              .flatMap(token -> Stream.ofNullable(catalog.findRelation(token.text())))
              .flatMap(relation -> relation.columns().stream())
              .anyMatch(column -> column.name().equalsIgnoreCase(word))) {
        throw SqlState.AMBIGUOUS_COLUMN.createError(
            "%1$s is a reserved word; write \"%1$s\" for the column or view of that name"
                .formatted(word));
      }
    }
  }

  private static String replaceSessionKeywords(String query) {
    List<Token> tokens = Lexer.split(query).getFirst().tokens();
    StringBuilder sql = new StringBuilder();
    for (int i = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      Token previous = tokens.get(Math.max(0, i - 1));
      boolean isKeyword =
          ValueKeywords.isValue(tokens, i) && SESSION_KEYWORDS.contains(token.text());
      boolean hasPrecision = i + 1 < tokens.size() && tokens.get(i + 1).is("(");
      sql.append(query, Math.min(previous.end(), token.start()), token.start());
      sql.append(isKeyword ? "pg_catalog." : "").append(query, token.start(), token.end());
      sql.append(isKeyword && !hasPrecision ? "()" : "");
    }
    return sql.toString();
  }

  /** Returns the SQL with the names of {@link #columns}, for the header that COPY writes. */
  String formatWithColumnNames() {
    return Lists.transform(columns, ResultColumn::field).equals(description.fields())
        ? sql
        : columns.stream()
            .map(column -> '"' + column.name().replace("\"", "\"\"") + '"')
            .collect(joining(", ", "SELECT * FROM (" + sql + ") AS result(", ")"));
  }
}
