package io.snaproll.sql;

import static java.util.Objects.requireNonNullElse;

import io.snaproll.schema.ValueText;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Matches text against a pattern in time proportional to the product of their lengths. */
final class TextPattern {
  private static final int MAX_LENGTH = 256;
  private static final int ANY_CHARACTER = -1;
  private static final int ANY_SEQUENCE = -2;
  private static final Pattern SIMPLE_REGEX =
      Pattern.compile("(\\^)?(?:((?:\\w|\\.\\*?)*+)|\\(((?:\\w|\\.\\*?)*+)\\))(\\$)?");

  private TextPattern() {}

  static boolean matchesLike(String text, String pattern) {
    int[] characters = checkLength(pattern).codePoints().toArray();
    IntArrayList elements = new IntArrayList();
    for (int i = 0; i < characters.length; i++) {
      int character = characters[i];
      if (character != '\\') {
        elements.add(
            character == '%' ? ANY_SEQUENCE : character == '_' ? ANY_CHARACTER : character);
      } else if (++i < characters.length) {
        elements.add(characters[i]);
      } else {
        throw SqlState.INVALID_PARAMETER_VALUE.createError(
            "the LIKE pattern " + ValueText.quote(pattern) + " ends with its escape character");
      }
    }
    return matches(text.codePoints().toArray(), elements.toIntArray());
  }

  /** Takes the regular expressions into which psql turns a name with wildcards. */
  static boolean matchesRegex(String text, String regex) {
    Matcher matcher = SIMPLE_REGEX.matcher(checkLength(regex));
    if (!matcher.matches()) {
      throw SqlException.unsupported("the regular expression " + ValueText.quote(regex));
    }
    String body = requireNonNullElse(matcher.group(2), matcher.group(3));
    return matchesLike(
        text,
        (matcher.group(1) == null ? "%" : "")
            + body.replace("_", "\\_").replace(".*", "%").replace('.', '_')
            + (matcher.group(4) == null ? "%" : ""));
  }

  /**
   * Maps each code point by itself, as ILIKE does; {@code toLowerCase} also reads its neighbors.
   */
  static String foldCase(String text) {
    int[] codePoints = text.codePoints().map(Character::toLowerCase).toArray();
    return new String(codePoints, 0, codePoints.length);
  }

  private static String checkLength(String pattern) {
    if (pattern.length() > MAX_LENGTH) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "a pattern has %d characters; the limit is %d".formatted(pattern.length(), MAX_LENGTH));
    }
    return pattern;
  }

  /** After a mismatch, only the latest ANY_SEQUENCE takes one more character. */
  private static boolean matches(int[] text, int[] pattern) {
    int patternIndex = 0;
    int retryPatternIndex = -1;
    int retryTextIndex = 0;
    for (int textIndex = 0; textIndex < text.length; ) {
      int element = patternIndex < pattern.length ? pattern[patternIndex] : Integer.MIN_VALUE;
      if (element == ANY_SEQUENCE) {
        retryPatternIndex = ++patternIndex;
        retryTextIndex = textIndex;
      } else if (element == ANY_CHARACTER || element == text[textIndex]) {
        patternIndex++;
        textIndex++;
      } else if (retryPatternIndex >= 0) {
        patternIndex = retryPatternIndex;
        textIndex = ++retryTextIndex;
      } else {
        return false;
      }
    }
    return Arrays.stream(pattern, patternIndex, pattern.length).allMatch(e -> e == ANY_SEQUENCE);
  }
}
