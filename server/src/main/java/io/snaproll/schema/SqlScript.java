package io.snaproll.schema;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Splits DDL into statements without comments. JSqlParser's lexer serves many dialects: it takes
 * {@code //} for a comment, blank lines for the end of a statement and {@code \'} for an escape.
 * DuckDB reads all three differently, so none of them may reach the parser.
 */
final class SqlScript {
  /** A statement on one line, and the line of the script on which it starts. */
  record Statement(int lineNumber, String sql) {}

  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<blank>[\\s\\uFEFF]+|--[^\\r"
              + "\\n"
              + "]*|/\\*.*?\\*/)|'[^']*'|\"[^\"]*\"|\\w+|(?<refused>//|/\\*|!=[-+]|[`$'\"])|.",
          Pattern.DOTALL);

  private SqlScript() {}

  static List<Statement> split(String ddl) {
    List<Statement> statements = new ArrayList<>();
    StringBuilder sql = new StringBuilder();
    int lineNumber = 1;
    int firstLineNumber = 1;
    for (Matcher matcher = TOKEN.matcher(ddl + "\n;"); matcher.find(); ) {
      String token = matcher.group();
      boolean blank = matcher.group("blank") != null;
      if (matcher.group("refused") != null || (!blank && token.endsWith("\\'"))) {
        throw new SchemaException(
            "line " + lineNumber + ": " + token + " is not supported or not closed");
      }
      if (token.startsWith("/*") && token.indexOf("/*", 2) >= 0) {
        throw new SchemaException("line " + lineNumber + ": a nested comment is not supported");
      }
      if (sql.isEmpty()) {
        firstLineNumber = lineNumber;
      }
      if (token.equals(";")) {
        if (!sql.isEmpty()) {
          statements.add(new Statement(firstLineNumber, sql.toString().strip()));
        }
        sql.setLength(0);
      } else if (!blank) {
        sql.append(token);
      } else if (!sql.isEmpty() && sql.charAt(sql.length() - 1) != ' ') {
        sql.append(' ');
      }
      lineNumber += (int) token.chars().filter(character -> character == '\n').count();
    }
    return statements;
  }

  static List<String> listTokens(String sql) {
    return TOKEN
        .matcher(sql)
        .results()
        .filter(token -> token.group("blank") == null)
        .map(MatchResult::group)
        .toList();
  }

  /** Returns a statement's text from its first SELECT keyword on. */
  static String extractSelect(String sql) {
    return TOKEN
        .matcher(sql)
        .results()
        .filter(token -> token.group().equalsIgnoreCase("SELECT"))
        .map(token -> sql.substring(token.start()))
        .findFirst()
        .orElseThrow();
  }
}
