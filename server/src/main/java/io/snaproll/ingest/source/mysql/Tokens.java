package io.snaproll.ingest.source.mysql;

import com.google.common.base.Ascii;
import io.snaproll.ingest.source.SourceStoppedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A cursor over the tokens of a statement that the server has accepted, without its comments. */
final class Tokens {
  private static final long ANSI_QUOTES = 1 << 2;
  private static final long NO_BACKSLASH_ESCAPES = 1 << 20;

  /** It separates tokens in latin1 and similar character sets. */
  private static final char NO_BREAK_SPACE = 0xA0;

  /** {@code keyword} is the upper-case text of a word or symbol, and empty if it was quoted. */
  private record Token(String text, String keyword) {}

  private static final Token UNCLOSED_QUOTE = new Token("", "'");

  private final List<Token> tokens;
  private int index;

  private Tokens(List<Token> tokens) {
    this.tokens = tokens;
  }

  static Tokens tokenize(String sql, long sqlMode) {
    List<Token> tokens = new ArrayList<>();
    boolean isInVersionComment = false;
    for (int start = 0, end; start < sql.length(); start = end) {
      char character = sql.charAt(start);
      end = start + 1;
      if (sql.startsWith("/*!", start)) {
        // The server has executed the content, or else it would have replaced the "!".
        isInVersionComment = true;
        end = start + 3;
        while (end < sql.length() && Character.isDigit(sql.charAt(end))) {
          end++;
        }
      } else if (sql.startsWith("/*", start)) {
        end = findEnd(sql, "*/", start + 2);
      } else if (sql.startsWith("*/", start)) {
        if (!isInVersionComment) {
          throw new SourceStoppedException("the binlog has a statement with nested comments");
        }
        isInVersionComment = false;
        end = start + 2;
      } else if (character == '#' || isLineComment(sql, start)) {
        end = findEnd(sql, "\n", start);
      } else if (character == '`' || character == '"' || character == '\'') {
        boolean isName = character == '`' || (character == '"' && (sqlMode & ANSI_QUOTES) != 0);
        end = readQuoted(sql, start, !isName && (sqlMode & NO_BACKSLASH_ESCAPES) == 0, tokens);
      } else if (character > ' ' && character != NO_BREAK_SPACE) {
        while (isWordPart(character) && end < sql.length() && isWordPart(sql.charAt(end))) {
          end++;
        }
        String text = sql.substring(start, end);
        tokens.add(new Token(text, Ascii.toUpperCase(text)));
      }
    }
    return new Tokens(tokens);
  }

  /** Returns the tokens under each {@code sql_mode} that leaves no open quote or stray escape. */
  static List<Tokens> tokenizeInAllModes(String sql) {
    return LongStream.of(0, ANSI_QUOTES, NO_BACKSLASH_ESCAPES)
        .mapToObj(sqlMode -> tokenize(sql, sqlMode))
        .filter(
            statement -> !statement.tokens.contains(UNCLOSED_QUOTE) && !statement.contains("\\"))
        .toList();
  }

  boolean hasNext() {
    return index < tokens.size();
  }

  /** Returns a following token in upper case, or the empty string if it is quoted or absent. */
  String peekKeyword(int offset) {
    return index + offset < tokens.size() ? tokens.get(index + offset).keyword() : "";
  }

  String readKeyword() {
    return hasNext() ? tokens.get(index++).keyword() : "";
  }

  /** Returns the next token without its quotes. */
  String readName() {
    return hasNext() ? tokens.get(index++).text() : "";
  }

  /** Skips {@code keywords} if they follow in this order. */
  boolean accept(String... keywords) {
    boolean isMatch = matchesAt(0, keywords);
    index += isMatch ? keywords.length : 0;
    return isMatch;
  }

  /** Returns whether {@code keywords} occur in this order anywhere in the rest. */
  boolean contains(String... keywords) {
    return IntStream.range(0, tokens.size() - index).anyMatch(i -> matchesAt(i, keywords));
  }

  boolean containsAny(Set<String> keywords) {
    return keywords.stream().anyMatch(this::contains);
  }

  /** Skips past the next occurrence of {@code keywords}, and returns whether there is one. */
  boolean skipPast(String... keywords) {
    for (; hasNext(); index++) {
      if (accept(keywords)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the tokens before the next comma or unmatched parenthesis, and skips past that. */
  Tokens readListItem() {
    int start = index;
    for (int depth = 0; hasNext(); ) {
      String keyword = readKeyword();
      depth += keyword.equals("(") ? 1 : keyword.equals(")") ? -1 : 0;
      if (depth < 0 || (depth == 0 && keyword.equals(","))) {
        return new Tokens(tokens.subList(start, index - 1));
      }
    }
    return new Tokens(tokens.subList(start, index));
  }

  /** Returns an independent cursor at the same token. */
  Tokens copyRest() {
    return new Tokens(tokens.subList(index, tokens.size()));
  }

  private boolean matchesAt(int offset, String... keywords) {
    for (int i = 0; i < keywords.length; i++) {
      if (!peekKeyword(offset + i).equals(keywords[i])) {
        return false;
      }
    }
    return true;
  }

  private static int readQuoted(String sql, int start, boolean hasEscapes, List<Token> tokens) {
    char quote = sql.charAt(start);
    StringBuilder text = new StringBuilder();
    int end = start + 1;
    while (end < sql.length()) {
      char character = sql.charAt(end++);
      if (character == quote && (end == sql.length() || sql.charAt(end) != quote)) {
        tokens.add(new Token(text.toString(), ""));
        return end;
      }
      end += character == quote || (character == '\\' && hasEscapes) ? 1 : 0;
      text.append(character);
    }
    tokens.add(UNCLOSED_QUOTE);
    return end;
  }

  private static boolean isLineComment(String sql, int start) {
    return sql.startsWith("--", start)
        && (start + 2 == sql.length() || sql.charAt(start + 2) <= ' ');
  }

  private static boolean isWordPart(char character) {
    return (character > Ascii.MAX && character != NO_BREAK_SPACE)
        || Character.isLetterOrDigit(character)
        || character == '_'
        || character == '$';
  }

  private static int findEnd(String sql, String terminator, int start) {
    int terminatorIndex = sql.indexOf(terminator, start);
    return terminatorIndex < 0 ? sql.length() : terminatorIndex + terminator.length();
  }
}
