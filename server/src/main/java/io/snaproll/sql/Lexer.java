package io.snaproll.sql;

import com.google.common.base.Ascii;
import io.snaproll.sql.Token.Kind;
import java.util.ArrayList;
import java.util.List;

/** Splits text into statements and tokens by PostgreSQL's rules, in one pass. */
final class Lexer {
  private static final List<String> LONG_SYMBOLS =
      List.of("!~~", "::", "<>", "!=", "<=", ">=", "||", "!~", "~~");

  private final String sql;
  private int index;

  private Lexer(String sql) {
    this.sql = sql;
  }

  /** Returns the tokens of each statement that has any. */
  static List<List<Token>> split(String sql) {
    Lexer lexer = new Lexer(sql);
    List<List<Token>> statements = new ArrayList<>();
    List<Token> tokens = new ArrayList<>();
    Token token;
    do {
      token = lexer.readToken();
      if (token.kind() != Kind.END && !token.is(";")) {
        tokens.add(token);
      } else if (!tokens.isEmpty()) {
        statements.add(tokens);
        tokens = new ArrayList<>();
      }
    } while (token.kind() != Kind.END);
    return statements;
  }

  private Token readToken() {
    skipBlanks();
    if (index == sql.length()) {
      return Token.END;
    }
    int start = index;
    char first = peek(0);
    if (first == '\'' || first == '"') {
      return new Token(first == '"' ? Kind.QUOTED_NAME : Kind.STRING, readQuoted(false));
    }
    if ((first == 'e' || first == 'E') && peek(1) == '\'') {
      index++;
      return new Token(Kind.STRING, readQuoted(true));
    }
    if (isDigit(first) || (first == '.' && isDigit(peek(1)))) {
      return new Token(Kind.NUMBER, readNumber());
    }
    if (isWordCharacter(first)) {
      while (isWordCharacter(peek(0))) {
        index++;
      }
      return new Token(Kind.WORD, Ascii.toLowerCase(sql.substring(start, index)));
    }
    index++;
    if (first == '$') {
      if (!isDigit(peek(0))) {
        throw SqlException.unsupported("a dollar-quoted string");
      }
      return new Token(Kind.PARAMETER, "$" + readNumber());
    }
    for (String symbol : LONG_SYMBOLS) {
      if (sql.startsWith(symbol, start)) {
        index = start + symbol.length();
        break;
      }
    }
    return new Token(Kind.SYMBOL, sql.substring(start, index));
  }

  private void skipBlanks() {
    while (index < sql.length()) {
      if (Character.isWhitespace(peek(0))) {
        index++;
      } else if (sql.startsWith("--", index)) {
        while (index < sql.length() && peek(0) != '\n' && peek(0) != '\r') {
          index++;
        }
      } else if (sql.startsWith("/*", index)) {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipBlockComment() {
    int depth = 0;
    do {
      if (index >= sql.length()) {
        throw SqlState.SYNTAX_ERROR.createError("a comment is not closed");
      }
      int change = sql.startsWith("/*", index) ? 1 : sql.startsWith("*/", index) ? -1 : 0;
      depth += change;
      index += change == 0 ? 1 : 2;
    } while (depth > 0);
  }

  /** Takes any letters that follow, so that {@code 0x10} is refused, not read as 0 and an alias. */
  private String readNumber() {
    int start = index;
    while (isWordCharacter(peek(0)) || peek(0) == '.') {
      boolean signedExponent =
          (peek(0) == 'e' || peek(0) == 'E') && (peek(1) == '+' || peek(1) == '-');
      index += signedExponent ? 2 : 1;
    }
    return sql.substring(start, index);
  }

  private String readQuoted(boolean hasEscapes) {
    char quote = sql.charAt(index++);
    StringBuilder text = new StringBuilder();
    for (; index < sql.length(); index++) {
      if (peek(0) == quote && peek(1) != quote) {
        index++;
        return text.toString();
      }
      if (hasEscapes && peek(0) == '\\' && peek(1) != '\\' && peek(1) != quote) {
        throw SqlException.unsupported("the escape sequence \\" + peek(1));
      }
      if (peek(0) == quote || (hasEscapes && peek(0) == '\\')) {
        index++;
      }
      text.append(peek(0));
    }
    throw SqlState.SYNTAX_ERROR.createError("a quotation with " + quote + " is not closed");
  }

  private char peek(int offset) {
    return index + offset < sql.length() ? sql.charAt(index + offset) : ' ';
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordCharacter(char character) {
    return Character.isLetterOrDigit(character) || character == '_';
  }
}
