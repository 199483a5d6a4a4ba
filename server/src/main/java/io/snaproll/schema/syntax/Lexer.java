package io.snaproll.schema.syntax;

import com.google.common.base.Ascii;
import io.snaproll.schema.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;

/** Splits a script into statements and tokens by PostgreSQL's rules, in one pass. */
public final class Lexer {
  private static final String BLANK_CHARACTERS = " \t\n\r\f\u000B\uFEFF";
  private static final String STANDARD_OPERATOR_CHARACTERS = "+-*/<>=";
  private static final String OTHER_OPERATOR_CHARACTERS = "~!@#%^&|`?";

  private final String script;
  private int index;

  private Lexer(String script) {
    this.script = script;
  }

  /** Returns each statement that has a token. */
  public static List<StatementText> split(String script) {
    Lexer lexer = new Lexer(script);
    List<StatementText> statements = new ArrayList<>();
    List<Token> tokens = new ArrayList<>();
    Token token;
    do {
      token = lexer.readToken();
      if (token.kind() != Kind.END && !token.is(";")) {
        tokens.add(token);
      } else if (!tokens.isEmpty()) {
        statements.add(new StatementText(script, tokens));
        tokens = new ArrayList<>();
      }
    } while (token.kind() != Kind.END);
    return statements;
  }

  private Token readToken() {
    skipBlanks();
    int start = index;
    char first = peek(0);
    if (index == script.length()) {
      return endToken(Kind.END, start);
    }
    if (first == '\'' || first == '"') {
      skipQuoted(false);
      String quote = String.valueOf(first);
      String text = script.substring(start + 1, index - 1).replace(quote + quote, quote);
      return new Token(first == '"' ? Kind.QUOTED_NAME : Kind.STRING, text, start, index);
    }
    if ((first == 'e' || first == 'E') && peek(1) == '\'') {
      index++;
      skipQuoted(true);
      return endToken(Kind.ENCODED_STRING, start);
    }
    if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
      skipNumber();
      return endToken(Kind.NUMBER, start);
    }
    if (isWordCharacter(first)) {
      while (isWordCharacter(peek(0)) || peek(0) == '$') {
        index++;
      }
      return new Token(Kind.WORD, Ascii.toLowerCase(script.substring(start, index)), start, index);
    }
    if (first == '$') {
      return readParameterOrDollarString();
    }
    index += script.startsWith("::", index) ? 2 : measureSymbol();
    return endToken(Kind.SYMBOL, start);
  }

  private Token endToken(Kind kind, int start) {
    return new Token(kind, script.substring(start, index), start, index);
  }

  private Token readParameterOrDollarString() {
    int start = index++;
    if (isDigit(peek(0))) {
      skipNumber();
      return endToken(Kind.PARAMETER, start);
    }
    while (isWordCharacter(peek(0))) {
      index++;
    }
    int closingIndex =
        peek(0) == '$' ? script.indexOf(script.substring(start, index + 1), index + 1) : -1;
    if (closingIndex < 0) {
      throw new SyntaxException("a quotation with $ is not closed", script.substring(start));
    }
    index = closingIndex + index + 1 - start;
    return endToken(Kind.ENCODED_STRING, start);
  }

  /** An operator of standard characters does not end with a sign, so {@code <-1} is two tokens. */
  private int measureSymbol() {
    boolean isStandard = true;
    int symbolLength = 1;
    for (int length = 0; !isAtComment(length); length++) {
      char character = peek(length);
      if (OTHER_OPERATOR_CHARACTERS.indexOf(character) >= 0) {
        isStandard = false;
      } else if (STANDARD_OPERATOR_CHARACTERS.indexOf(character) < 0 || length == Byte.MAX_VALUE) {
        break;
      }
      symbolLength =
          isStandard && (character == '+' || character == '-') ? symbolLength : length + 1;
    }
    return symbolLength;
  }

  private boolean isAtComment(int offset) {
    return script.startsWith("--", index + offset) || script.startsWith("/*", index + offset);
  }

  private void skipBlanks() {
    while (index < script.length()) {
      if (BLANK_CHARACTERS.indexOf(peek(0)) >= 0) {
        index++;
      } else if (script.startsWith("--", index)) {
        while (index < script.length() && peek(0) != '\n' && peek(0) != '\r') {
          index++;
        }
      } else if (script.startsWith("/*", index)) {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipBlockComment() {
    int start = index;
    int depth = 0;
    do {
      if (index >= script.length()) {
        throw new SyntaxException("a comment is not closed", script.substring(start));
      }
      int change = script.startsWith("/*", index) ? 1 : script.startsWith("*/", index) ? -1 : 0;
      depth += change;
      index += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  /**
   * Takes any letters that follow, so that {@code 0x10} is not read as 0 and an alias. After a
   * point it takes only an exponent, because stored DDL may have {@code 1.5AND}.
   */
  private void skipNumber() {
    boolean hasPoint = false;
    while (isWordCharacter(peek(0)) || peek(0) == '.') {
      if (hasPoint && Character.isLetter(peek(0)) && Character.isLetter(peek(1))) {
        return;
      }
      hasPoint |= peek(0) == '.';
      boolean signedExponent =
          (peek(0) == 'e' || peek(0) == 'E') && (peek(1) == '+' || peek(1) == '-');
      index += signedExponent ? 2 : 1;
    }
  }

  private void skipQuoted(boolean hasEscapes) {
    int start = index;
    char quote = script.charAt(index++);
    while (peek(0) != quote || peek(1) == quote) {
      if (index >= script.length()) {
        throw new SyntaxException(
            "a quotation with " + quote + " is not closed", script.substring(start));
      }
      index += peek(0) == quote || (hasEscapes && peek(0) == '\\') ? 2 : 1;
    }
    index++;
  }

  private char peek(int offset) {
    return index + offset < script.length() ? script.charAt(index + offset) : ' ';
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordCharacter(char character) {
    return character > Ascii.MAX || Character.isLetterOrDigit(character) || character == '_';
  }
}
