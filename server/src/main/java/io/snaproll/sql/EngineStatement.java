package io.snaproll.sql;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.View;
import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.sql.engine.EngineConnection;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A query as the engine has parsed it. Immutable.
 *
 * @param sql the caller's SQL, in which some names are replaced
 */
record EngineStatement(String sql, EngineConnection.Description description) {
  private static final int MAX_COLUMN_COUNT = 256;

  /** The engine defines a function of each name, which reports the caller's session. */
  private static final Set<String> SESSION_KEYWORDS =
      TokenReader.splitWords(
          "current_date current_timestamp localtimestamp current_user session_user");

  /** A name in another case than the schema's is matched only where PostgreSQL finds none. */
  static EngineStatement describe(
      EngineConnection connection,
      StatementText query,
      Catalog catalog,
      List<ParameterType> types,
      RequestContext context)
      throws IOException {
    List<Token> tokens = query.tokens();
    StringBuilder sql = new StringBuilder();
    for (int i = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      Token previous = tokens.get(Math.max(0, i - 1));
      boolean isKeyword =
          token.kind() == Token.Kind.WORD
              && SESSION_KEYWORDS.contains(token.text())
              && !previous.is("as")
              && !previous.is(".");
      sql.append(query.script(), Math.min(previous.end(), token.start()), token.start());
      sql.append(isKeyword ? "pg_catalog." + token.text() + "()" : query.getSource(token));
    }
    while (true) {
      try {
        var description =
            connection.describe(
                sql.toString(), Lists.transform(types, ParameterType::oid), context);
        description.tree().checkReadOnly();
        if (description.fields().isEmpty() || description.fields().size() > MAX_COLUMN_COUNT) {
          throw SqlState.STATEMENT_TOO_COMPLEX.createError(
              "a result has 1 to " + MAX_COLUMN_COUNT + " columns");
        }
        return new EngineStatement(sql.toString(), description);
      } catch (SqlException e) {
        if (!tryCorrectCase(sql, e, catalog)) {
          throw e.state() == SqlState.UNDEFINED_TABLE
              ? e.state().createError(e.detail() + "; the views are " + catalog.views())
              : e;
        }
      }
    }
  }

  private static boolean tryCorrectCase(StringBuilder sql, SqlException error, Catalog catalog) {
    boolean isView = error.state() == SqlState.UNDEFINED_TABLE;
    if (error.position() == 0 || (!isView && error.state() != SqlState.UNDEFINED_COLUMN)) {
      return false;
    }
    List<Token> tokens = Lexer.split(sql.toString()).getFirst().tokens();
    Set<String> words =
        tokens.stream().map(token -> Ascii.toLowerCase(token.text())).collect(toSet());
    Map<String, String> declaredNames = new HashMap<>();
    for (View view : catalog.views()) {
      if (words.contains(Ascii.toLowerCase(view.name()))) {
        List<String> names =
            isView
                ? List.of(view.name())
                : Lists.transform(catalog.getRelation(view.name()).columns(), ResultColumn::name);
        names.forEach(name -> declaredNames.put(Ascii.toLowerCase(name), name));
      }
    }
    int offset = sql.offsetByCodePoints(0, error.position() - 1);
    for (int i = Iterables.indexOf(tokens, token -> token.start() == offset); i >= 0; ) {
      Token token = tokens.get(i);
      String name = declaredNames.getOrDefault(Ascii.toLowerCase(token.text()), token.text());
      if (token.isIdentifier() && !name.equals(token.text())) {
        sql.replace(token.start(), token.end(), '"' + name + '"');
        return true;
      }
      i = i + 2 < tokens.size() && tokens.get(i + 1).is(".") ? i + 2 : -1;
    }
    return false;
  }

  List<ResultColumn> listColumns() {
    return description.fields().stream().map(ResultColumn::new).toList();
  }
}
