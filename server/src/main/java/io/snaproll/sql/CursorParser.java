package io.snaproll.sql;

import com.google.common.primitives.Longs;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.sql.Cursor.Direction;
import java.util.Set;

/** Parses DECLARE, FETCH and MOVE. Stateless. */
final class CursorParser {
  /** Every cursor is insensitive, and can scroll. */
  private static final Set<String> ATTRIBUTES =
      TokenReader.splitWords("binary asensitive insensitive no scroll");

  private CursorParser() {}

  /** Reads from the cursor's name up to its query. */
  static Statement.ToCursor parseDeclaration(TokenReader tokens) {
    String name = tokens.readName();
    boolean isBinary = false;
    while (ATTRIBUTES.stream().anyMatch(tokens.peek()::is)) {
      isBinary |= tokens.read().is("binary");
    }
    tokens.expect("cursor");
    boolean isHeld = !tokens.acceptAll("without", "hold") && tokens.acceptAll("with", "hold");
    tokens.expect("for");
    return new Statement.ToCursor(name, isBinary, isHeld);
  }

  static Statement parseFetch(TokenReader tokens) {
    boolean isMove = tokens.read().is("move");
    Direction direction = Direction.FORWARD;
    long count = 1;
    if (acceptKeyword(tokens, "prior")) {
      count = -1;
    } else if (acceptKeyword(tokens, "first") || acceptKeyword(tokens, "last")) {
      direction = Direction.ABSOLUTE;
      count = tokens.peek(-1).is("first") ? 1 : -1;
    } else if (acceptKeyword(tokens, "absolute") || acceptKeyword(tokens, "relative")) {
      direction = tokens.peek(-1).is("absolute") ? Direction.ABSOLUTE : Direction.RELATIVE;
      count = parseCount(tokens);
    } else if (!acceptKeyword(tokens, "next")) {
      int sign = !acceptKeyword(tokens, "forward") && acceptKeyword(tokens, "backward") ? -1 : 1;
      count =
          sign
              * (tokens.accept("all")
                  ? Integer.MAX_VALUE
                  : tokens.peek().isIdentifier() ? 1 : parseCount(tokens));
    }
    if (!tokens.accept("from")) {
      tokens.accept("in");
    }
    return new Statement.Fetch(tokens.readName(), direction, count, isMove);
  }

  /** The last word is the cursor's name. */
  private static boolean acceptKeyword(TokenReader tokens, String keyword) {
    return tokens.peek(1).kind() != Token.Kind.END && tokens.accept(keyword);
  }

  /** No result has more rows than an int counts. */
  private static long parseCount(TokenReader tokens) {
    int sign = !tokens.accept("+") && tokens.accept("-") ? -1 : 1;
    Long count = Longs.tryParse(tokens.peek().text());
    if (count == null || tokens.peek().kind() != Token.Kind.NUMBER) {
      throw tokens.createError("a number of rows");
    }
    tokens.read();
    return sign * Math.min(count, Integer.MAX_VALUE);
  }
}
