package io.snaproll.schema.syntax;

import com.google.common.base.Ascii;
import io.snaproll.schema.syntax.Token.Kind;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** A position in the tokens of one statement. One thread uses it. */
public final class TokenReader {
  /** Words that continue an expression or start a clause, and so are no alias without AS. */
  private static final Set<String> KEYWORDS =
      splitWords(
          """
          all and any array as asc at between case cast collate cross desc distinct else end escape
          except false fetch filter for from full group having ilike in inner intersect into is
          isnull join lateral left like limit natural not notnull null offset on only or order over
          overlaps right select similar some symmetric tablesample then true union using when where
          window with within\
          """);

  private final StatementText statement;
  private final List<Token> tokens;
  private final Token endToken;
  private int index;

  public TokenReader(StatementText statement) {
    this.statement = statement;
    tokens = statement.tokens();
    endToken = new Token(Kind.END, "", tokens.getLast().end(), tokens.getLast().end());
  }

  public static Set<String> splitWords(String text) {
    return Set.of(text.split("\\s+"));
  }

  public Token peek() {
    return peek(0);
  }

  public Token peek(int offset) {
    return index + offset < tokens.size() ? tokens.get(index + offset) : endToken;
  }

  public Token read() {
    Token token = peek();
    index++;
    return token;
  }

  /** Consumes the next token if it is that keyword or symbol. */
  public boolean accept(String text) {
    boolean matches = peek().is(text);
    index += matches ? 1 : 0;
    return matches;
  }

  /** Consumes the next tokens if they are all of those keywords and symbols. */
  public boolean acceptAll(String... texts) {
    for (int i = 0; i < texts.length; i++) {
      if (!peek(i).is(texts[i])) {
        return false;
      }
    }
    index += texts.length;
    return true;
  }

  public void expect(String text) {
    if (!accept(text)) {
      throw createError(Ascii.toUpperCase(text));
    }
  }

  public void expectEnd() {
    if (!isAtEnd()) {
      throw createError("the end of the statement");
    }
  }

  public boolean isAtEnd() {
    return index >= tokens.size();
  }

  /** Returns whether the next token is an identifier that cannot be a keyword here. */
  public boolean isAtName() {
    return peek().kind() == Kind.QUOTED_NAME
        || (peek().kind() == Kind.WORD && !KEYWORDS.contains(peek().text()));
  }

  /** Reads an identifier, which is in lower case unless it is quoted. */
  public String readName() {
    if (!peek().isIdentifier()) {
      throw createError("a name");
    }
    return read().text();
  }

  public String readString() {
    if (peek().kind() != Kind.STRING) {
      throw createError("a string literal");
    }
    return read().text();
  }

  public <T> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    do {
      elements.add(elementReader.get());
    } while (accept(","));
    return elements;
  }

  /** Returns the script from {@code first} to the last token that was read, without copying it. */
  public CharSequence getSourceFrom(Token first) {
    return CharBuffer.wrap(statement.script(), first.start(), peek(-1).end());
  }

  public String getRemainingSql() {
    return isAtEnd() ? "" : statement.slice(index, tokens.size()).toString();
  }

  public SyntaxException createError(String expected) {
    return new SyntaxException("expected " + expected, getRemainingSql());
  }
}
