package io.snaproll.sql;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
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
 * Lets the names of one query match the schema's in any case. The engine has each column as it was
 * declared, but in lower case if the query names it only without quotes. If the query's views spell
 * it differently, only a column whose DDL has no quotes is in lower case, as in PostgreSQL. So
 * PostgreSQL's own rules choose a name's scope. One thread uses it.
 */
final class NameFolding {
  private final Map<String, String> viewNamesByLowerCase = new HashMap<>();
  private final Map<String, String> columnNamesByLowerCase = new HashMap<>();

  /** How the query spells the result names that it chooses itself. */
  private final Map<String, String> labelsByEngineName = new HashMap<>();

  private final Set<String> foldedColumnNames = new HashSet<>();
  private final SetMultimap<String, String> spellingsByLowerCase = LinkedHashMultimap.create();
  private final SetMultimap<Integer, String> triedNamesByTokenIndex = HashMultimap.create();
  private String sql;

  NameFolding(String sql, Catalog catalog) {
    this.sql = sql;
    List<Token> tokens = readTokens();
    Set<String> words = new HashSet<>();
    Set<String> quotedNames = new HashSet<>();
    Set<String> quotedDeclarations = new HashSet<>();
    for (int i = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      ViewRelation relation = token.isIdentifier() ? catalog.findRelation(token.text()) : null;
      if (relation != null && addName(viewNamesByLowerCase, relation.view().name())) {
        for (ResultColumn column : relation.columns()) {
          spellingsByLowerCase.put(Ascii.toLowerCase(column.name()), column.name());
          addName(columnNamesByLowerCase, column.name());
          if (relation.view().selectSql().contains('"' + column.name() + '"')) {
            quotedDeclarations.add(column.name());
          }
        }
      }
      if (token.kind() == Kind.WORD && !isFunctionOrTimeField(tokens, i)) {
        words.add(token.text());
      } else if (token.kind() == Kind.QUOTED_NAME && !(i > 0 && tokens.get(i - 1).is("as"))) {
        quotedNames.add(token.text());
      }
      if (token.isIdentifier()
          && ((i > 0 && tokens.get(i - 1).is("as"))
              || (i + 1 < tokens.size() && tokens.get(i + 1).is("(")))) {
        labelsByEngineName.put(token.text(), token.text());
      }
    }
    spellingsByLowerCase.forEach(
        (lowerCase, spelling) -> {
          boolean folds =
              spellingsByLowerCase.get(lowerCase).size() > 1
                  ? !quotedDeclarations.contains(spelling)
                  : words.contains(lowerCase);
          if (folds && !spelling.equals(lowerCase) && !quotedNames.contains(spelling)) {
            foldedColumnNames.add(spelling);
          }
        });
  }

  /** As in {@code count(*)}, {@code extract(day FROM x)} and {@code INTERVAL '1' DAY}. */
  private static boolean isFunctionOrTimeField(List<Token> tokens, int index) {
    return (index + 1 < tokens.size() && tokens.get(index + 1).is("("))
        || (index > 1
            && (tokens.get(index - 1).kind() == Kind.STRING
                || (tokens.get(index - 2).is("extract") && tokens.get(index - 1).is("("))));
  }

  /** Returns the declared names that the engine must have in lower case. */
  Set<String> getFoldedColumnNames() {
    return foldedColumnNames;
  }

  private static boolean addName(Map<String, String> namesByLowerCase, String name) {
    return namesByLowerCase.putIfAbsent(Ascii.toLowerCase(name), name) == null;
  }

  String getSql() {
    return sql;
  }

  /** Returns the spelling of a result's column: that of its alias, or else the schema's. */
  String restoreName(String engineName) {
    String declared = columnNamesByLowerCase.getOrDefault(engineName, engineName);
    return labelsByEngineName.getOrDefault(
        engineName, foldedColumnNames.contains(declared) ? declared : engineName);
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
      if (isView && tryReplaceName(token, viewName)) {
        return true;
      }
      if (!isQualifier) {
        return !isView && tryNextSpelling(token, triedNamesByTokenIndex.get(index));
      }
    }
    return false;
  }

  private boolean tryReplaceName(Token token, String name) {
    boolean differs = token.isIdentifier() && !name.equals(token.text());
    if (differs) {
      sql = sql.substring(0, token.start()) + '"' + name + '"' + sql.substring(token.end());
    }
    return differs;
  }

  private boolean tryNextSpelling(Token token, Set<String> triedNames) {
    String lowerCase = Ascii.toLowerCase(token.text());
    triedNames.add(token.text());
    for (String declared : spellingsByLowerCase.get(lowerCase)) {
      String name = foldedColumnNames.contains(declared) ? lowerCase : declared;
      if (triedNames.add(name)) {
        return tryReplaceName(token, name);
      }
    }
    return false;
  }

  private List<Token> readTokens() {
    return Lexer.split(sql).getFirst().tokens();
  }
}
