package io.snaproll.sql;

import com.google.common.base.Ascii;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A position in the tokens of one statement. It names the feature at which parsing stops. */
final class TokenReader {
  private static final Set<String> KEYWORDS =
      splitWords(
          """
          all and any as asc between case cast desc distinct else end false fetch from group having
          ilike in is like limit not null offset or order select then true when where\
          """);

  /** Words that start SQL of PostgreSQL's that has no implementation here. */
  private static final Set<String> UNSUPPORTED_KEYWORDS =
      splitWords(
          """
          array at collate cross escape except exists filter for full grouping inner intersect into
          isnull join lateral left natural notnull on only over overlaps qualify right similar some
          symmetric tablesample union using values window with within\
          """);

  private static final Set<String> UNSUPPORTED_SYMBOLS = splitWords("|| ^ [ & | # @");

  private final List<Token> tokens;
  private int index;

  TokenReader(List<Token> tokens) {
    this.tokens = tokens;
  }

  static Set<String> splitWords(String text) {
    return Set.of(text.split("\\s+"));
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int offset) {
    return index + offset < tokens.size() ? tokens.get(index + offset) : Token.END;
  }

  Token read() {
    Token token = peek();
    index++;
    return token;
  }

  /** Consumes the next token if it is that keyword or symbol. */
  boolean accept(String text) {
    boolean matches = peek().is(text);
    index += matches ? 1 : 0;
    return matches;
  }

  /** Consumes the next tokens if they are all of those keywords and symbols. */
  boolean acceptAll(String... texts) {
    for (int i = 0; i < texts.length; i++) {
      if (!peek(i).is(texts[i])) {
        return false;
      }
    }
    index += texts.length;
    return true;
  }

  void expect(String text) {
    if (!accept(text)) {
      throw createError(Ascii.toUpperCase(text));
    }
  }

  void expectEnd() {
    if (!isAtEnd()) {
      throw createError("the end of the statement");
    }
  }

  boolean isAtEnd() {
    return index >= tokens.size();
  }

  boolean isAtName() {
    Token token = peek();
    return token.kind() == Kind.QUOTED_NAME
        || (token.kind() == Kind.WORD
            && !KEYWORDS.contains(token.text())
            && !UNSUPPORTED_KEYWORDS.contains(token.text()));
  }

  String readName() {
    if (!isAtName()) {
      throw createError("a name");
    }
    return read().text();
  }

  /** Reads a name where a keyword is one too: after AS or a dot. */
  String readLabel() {
    return peek().kind() == Kind.WORD ? read().text() : readName();
  }

  <T> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementReader.get());
    } while (accept(","));
    return elements;
  }

  SqlException createError(String expected) {
    Token token = peek();
    if (token.is("select") || (token.is("(") && peek(1).is("select"))) {
      return SqlException.unsupported("a subquery");
    }
    if (token.kind() == Kind.WORD && UNSUPPORTED_KEYWORDS.contains(token.text())) {
      boolean isJoin = peek(1).is("join") || peek(1).is("outer");
      return SqlException.unsupported(Ascii.toUpperCase(token.text()) + (isJoin ? " JOIN" : ""));
    }
    if (token.kind() == Kind.SYMBOL && UNSUPPORTED_SYMBOLS.contains(token.text())) {
      return SqlException.unsupported("the operator " + token.text());
    }
    return SqlState.SYNTAX_ERROR.createError(
        "syntax error at %s: expected %s"
            .formatted(isAtEnd() ? "the end" : ValueText.quote(token.toSql()), expected));
  }
}
