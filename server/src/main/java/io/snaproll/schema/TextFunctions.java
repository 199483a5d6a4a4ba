package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.UnaryOperator;

/** LIKE, UPPER, LOWER and the removal of padding, over UTF-8. */
final class TextFunctions {
  private static final int MAX_PATTERN_LENGTH = 256;
  private static final int ANY_CHARACTER = 256;
  private static final int ANY_SEQUENCE = 257;
  private static final int END_OF_PATTERN = 258;

  private TextFunctions() {}

  static TypedExpression mapCase(TypedExpression text, CaseMapping mapping) {
    return mapBytes(text, new Formula.MappedCase(text.formula(), mapping), mapping::apply);
  }

  static String trimPadding(String text) {
    return CharMatcher.is(' ').trimTrailingFrom(text);
  }

  static TypedExpression trimPadding(TypedExpression text) {
    return mapBytes(text, new Formula.Trimmed(text.formula()), TextType::trimPadding);
  }

  private static TypedExpression mapBytes(
      TypedExpression text, Formula formula, UnaryOperator<byte[]> function) {
    Evaluator evaluator = text.evaluator();
    return new TypedExpression(
        formula,
        text.nullable(),
        (rows, rowIndex, result) -> {
          if (!evaluator.evaluate(rows, rowIndex, result)) {
            return false;
          }
          result.bytes = function.apply(result.bytes);
          return true;
        });
  }

  static TypedExpression matchPattern(TypedExpression text, String pattern) {
    Evaluator evaluator = text.evaluator();
    int[] elements = parsePattern(pattern);
    return new TypedExpression(
        new Formula.Like(text.formula(), pattern),
        text.nullable(),
        (rows, rowIndex, result) ->
            evaluator.evaluate(rows, rowIndex, result)
                && result.set(matches(result.bytes, elements)));
  }

  private static int[] parsePattern(String pattern) {
    if (pattern.length() > MAX_PATTERN_LENGTH) {
      throw new SchemaException(
          "a LIKE pattern has %d characters; the limit is %d"
              .formatted(pattern.length(), MAX_PATTERN_LENGTH));
    }
    byte[] units = pattern.getBytes(UTF_8);
    IntArrayList elements = new IntArrayList();
    for (int i = 0; i < units.length; i++) {
      if (units[i] != '\\') {
        elements.add(units[i] == '%' ? ANY_SEQUENCE : units[i] == '_' ? ANY_CHARACTER : units[i]);
      } else if (++i < units.length) {
        elements.add(units[i]);
      } else {
        throw new SchemaException(
            "the LIKE pattern " + ValueText.quote(pattern) + " ends with its escape character");
      }
    }
    elements.add(END_OF_PATTERN);
    return elements.toIntArray();
  }

  /** After a mismatch, only the latest ANY_SEQUENCE takes one more character. */
  private static boolean matches(byte[] text, int[] pattern) {
    int patternIndex = 0;
    int retryPatternIndex = -1;
    int retryTextIndex = 0;
    int textIndex = 0;
    while (textIndex < text.length || pattern[patternIndex] == ANY_SEQUENCE) {
      int element = pattern[patternIndex];
      if (element == ANY_SEQUENCE) {
        retryPatternIndex = ++patternIndex;
        retryTextIndex = textIndex;
      } else if (element == ANY_CHARACTER || element == text[textIndex]) {
        patternIndex++;
        textIndex = element == ANY_CHARACTER ? skipCharacter(text, textIndex) : textIndex + 1;
      } else if (retryPatternIndex >= 0) {
        patternIndex = retryPatternIndex;
        retryTextIndex = skipCharacter(text, retryTextIndex);
        textIndex = retryTextIndex;
      } else {
        return false;
      }
    }
    return pattern[patternIndex] == END_OF_PATTERN;
  }

  static int countCodePoints(byte[] text) {
    int count = 0;
    for (int index = 0; index < text.length; index = skipCharacter(text, index)) {
      count++;
    }
    return count;
  }

  private static int skipCharacter(byte[] text, int start) {
    int end = start + 1;
    while (end < text.length && (text[end] & 0xC0) == 0x80) {
      end++;
    }
    return end;
  }
}
