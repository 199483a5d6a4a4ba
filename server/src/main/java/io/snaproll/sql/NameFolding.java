package io.snaproll.sql;

import com.google.common.base.Ascii;
import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.Token.Kind;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets the names of one query match the schema's in any case. The engine has each column in lower
 * case, so a name without quotes resolves as in PostgreSQL. A quoted spelling of a column is put in
 * lower case throughout the query, so its aliases keep their scope. One thread uses it.
 */
final class NameFolding {
  private final Map<String, String> viewNamesByLowerCase = new HashMap<>();
  private final Map<String, String> columnNamesByLowerCase = new HashMap<>();

  /** How the query spells the result names that it chooses itself. */
  private final Map<String, String> labelsByEngineName = new HashMap<>();

  private String sql;

  NameFolding(String sql, Catalog catalog) {
    this.sql = sql;
    List<Token> tokens = readTokens();
    Set<String> words = new HashSet<>();
    for (int i = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      ViewRelation relation = token.isIdentifier() ? catalog.findRelation(token.text()) : null;
      if (relation != null && addName(viewNamesByLowerCase, relation.view().name())) {
        relation.columns().forEach(column -> addName(columnNamesByLowerCase, column.name()));
      }
      if (token.kind() == Kind.WORD) {
        words.add(token.text());
      }
      if (token.isIdentifier()
          && ((i > 0 && tokens.get(i - 1).is("as"))
              || (i + 1 < tokens.size() && tokens.get(i + 1).is("(")))) {
        labelsByEngineName.put(token.text(), token.text());
      }
    }
    // In SELECT f(day) AS "Day" ... ORDER BY day, the two spellings are two names.
    Set<String> spellings = new HashSet<>(columnNamesByLowerCase.values());
    spellings.removeIf(name -> words.contains(Ascii.toLowerCase(name)));
    foldQuotedNames(tokens, spellings);
  }

  private static boolean addName(Map<String, String> namesByLowerCase, String name) {
    return namesByLowerCase.putIfAbsent(Ascii.toLowerCase(name), name) == null;
  }

  String getSql() {
    return sql;
  }

  /** Returns the spelling of a result's column: that of its alias, or else the schema's. */
  String restoreName(String engineName) {
    return labelsByEngineName.getOrDefault(
        engineName, columnNamesByLowerCase.getOrDefault(engineName, engineName));
  }

  /** Returns whether the name that PostgreSQL has not found was spelled otherwise. */
  boolean tryCorrect(SqlException error) {
    boolean isView = error.state() == SqlState.UNDEFINED_TABLE;
    if (error.position() == 0 || (!isView && error.state() != SqlState.UNDEFINED_COLUMN)) {
      return false;
    }
    List<Token> tokens = readTokens();
    int offset = sql.offsetByCodePoints(0, error.position() - 1);
    int index = tokens.stream().map(Token::start).toList().indexOf(offset);
    for (; index >= 0; index += 2) {
      Token token = tokens.get(index);
      boolean isQualifier = index + 2 < tokens.size() && tokens.get(index + 1).is(".");
      String lowerCase = Ascii.toLowerCase(token.text());
      String viewName = viewNamesByLowerCase.getOrDefault(lowerCase, token.text());
      if (isView && token.isIdentifier() && !viewName.equals(token.text())) {
        sql = sql.substring(0, token.start()) + '"' + viewName + '"' + sql.substring(token.end());
        return true;
      }
      if (!isQualifier) {
        return !isView
            && columnNamesByLowerCase.containsKey(lowerCase)
            && foldQuotedNames(tokens, Set.of(token.text()));
      }
    }
    return false;
  }

  /** Returns whether the SQL has changed. */
  private boolean foldQuotedNames(List<Token> tokens, Set<String> spellings) {
    StringBuilder folded = new StringBuilder(sql);
    for (Token token : tokens) {
      if (token.kind() == Kind.QUOTED_NAME && spellings.contains(token.text())) {
        String lowerCase = Ascii.toLowerCase(token.text());
        folded.replace(token.start() + 1, token.end() - 1, lowerCase);
        if (labelsByEngineName.containsKey(token.text())) {
          labelsByEngineName.put(lowerCase, token.text());
        }
      }
    }
    boolean isChanged = !sql.contentEquals(folded);
    sql = folded.toString();
    return isChanged;
  }

  private List<Token> readTokens() {
    return Lexer.split(sql).getFirst().tokens();
  }
}
