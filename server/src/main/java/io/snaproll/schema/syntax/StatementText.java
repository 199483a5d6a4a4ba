package io.snaproll.schema.syntax;

import java.util.List;

/** The tokens of one statement of {@code script}; there is at least one. Immutable. */
public record StatementText(String script, List<Token> tokens) {
  /** Returns a token as it was written. */
  public String getSource(Token token) {
    return script.substring(token.start(), token.end());
  }

  public long findLineNumber() {
    return 1 + script.chars().limit(tokens.getFirst().start()).filter(c -> c == '\n').count();
  }

  public StatementText slice(int startIndex, int endIndex) {
    return new StatementText(script, tokens.subList(startIndex, endIndex));
  }

  /** Returns the statement with one space in place of each run of white space and comments. */
  @Override
  public String toString() {
    StringBuilder sql = new StringBuilder();
    int previousEnd = tokens.getFirst().start();
    for (Token token : tokens) {
      sql.append(token.start() > previousEnd ? " " : "").append(script, token.start(), token.end());
      previousEnd = token.end();
    }
    return sql.toString();
  }
}
