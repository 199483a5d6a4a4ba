package io.snaproll.schema.syntax;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The reserved words that PostgreSQL reads as values of the session. Any other reserved word in
 * place of a name is a syntax error, but these silently hide a column or a view.
 */
public final class ValueKeywords {
  private static final Set<String> WORDS =
      TokenReader.splitWords(
          """
          current_catalog current_date current_role current_schema current_time current_timestamp
          current_user localtime localtimestamp session_user system_user user\
          """);

  private ValueKeywords() {}

  public static boolean contains(Token token) {
    return token.kind() == Token.Kind.WORD && WORDS.contains(token.text());
  }

  /** Returns whether a token is such a word, and no label after AS or a qualifier. */
  public static boolean isValue(List<Token> tokens, int index) {
    return contains(tokens.get(index))
        && (index == 0 || !(tokens.get(index - 1).is("as") || tokens.get(index - 1).is(".")));
  }

  /** Returns the words of the tokens that are {@linkplain #isValue values}. */
  public static List<String> listValues(List<Token> tokens) {
    return IntStream.range(0, tokens.size())
        .filter(index -> isValue(tokens, index))
        .mapToObj(index -> tokens.get(index).text())
        .toList();
  }
}
