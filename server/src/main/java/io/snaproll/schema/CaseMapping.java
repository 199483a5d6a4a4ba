package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Operator;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * UPPER and LOWER in a view: Unicode's simple mappings among the characters listed here. Unicode
 * never changes a case pair of assigned characters, but each version adds pairs, so a mapping of
 * all characters would move rows between groups after a JDK upgrade.
 */
public enum CaseMapping {
  /** Before DDL version 4, and in a CHECK: only Latin, Greek, Cyrillic and Armenian letters. */
  UPPER,
  LOWER,
  /** All letters of Unicode 16, as in the locale C.UTF-8 of PostgreSQL 18. */
  UNICODE_16_UPPER,
  UNICODE_16_LOWER;

  /** The first character of each range, and the one after its last. */
  private static final int[] RELEASE_4_BOUNDS = {
    0x41, 0x378, 0x386, 0x38B, 0x38C, 0x38D, 0x38E, 0x3A2, 0x3A3, 0x530, 0x531, 0x557, 0x561, 0x587,
    0x1E00, 0x1F00
  };

  private static final int[] UNICODE_16_BOUNDS = {
    0x41, 0x378, 0x37B, 0x380, 0x386, 0x38B, 0x38C, 0x38D, 0x38E, 0x3A2, 0x3A3, 0x530, 0x531, 0x557,
    0x561, 0x587, 0x10A0, 0x10C6, 0x10C7, 0x10C8, 0x10CD, 0x10CE, 0x10D0, 0x1100, 0x13A0, 0x13F6,
    0x13F8, 0x13FE, 0x1C80, 0x1C8B, 0x1C90, 0x1CBB, 0x1CBD, 0x1CC0, 0x1D79, 0x1F16, 0x1F18, 0x1F1E,
    0x1F20, 0x1F46, 0x1F48, 0x1F4E, 0x1F51, 0x1F58, 0x1F59, 0x1F5A, 0x1F5B, 0x1F5C, 0x1F5D, 0x1F5E,
    0x1F5F, 0x1F7E, 0x1F80, 0x1FB4, 0x1FB8, 0x1FC4, 0x1FC8, 0x1FD2, 0x1FD8, 0x1FDC, 0x1FE0, 0x1FED,
    0x1FF3, 0x1FF4, 0x1FF8, 0x1FFD, 0x2126, 0x2185, 0x24B6, 0x24EA, 0x2C00, 0x2CF4, 0x2D00, 0x2D26,
    0x2D27, 0x2D28, 0x2D2D, 0x2D2E, 0xA640, 0xA69C, 0xA722, 0xA7CE, 0xA7D0, 0xA7D2, 0xA7D6, 0xA7DD,
    0xA7F5, 0xA7F7, 0xAB53, 0xAB54, 0xAB70, 0xABC0, 0xFF21, 0xFF5B, 0x10400, 0x10450, 0x104B0,
    0x104D4, 0x104D8, 0x104FC, 0x10570, 0x1057B, 0x1057C, 0x1058B, 0x1058C, 0x10593, 0x10594,
    0x10596, 0x10597, 0x105A2, 0x105A3, 0x105B2, 0x105B3, 0x105BA, 0x105BB, 0x105BD, 0x10C80,
    0x10CB3, 0x10CC0, 0x10CF3, 0x10D50, 0x10D66, 0x10D70, 0x10D86, 0x118A0, 0x118E0, 0x16E40,
    0x16E80, 0x1E900, 0x1E944
  };

  /** Returns the mapping of a call of UPPER, LOWER or ILIKE. */
  static CaseMapping ofCall(Call call) {
    boolean isUpper = call.operator() == Operator.UPPER;
    if (call.operands().size() > (call.operator() == Operator.ILIKE ? 2 : 1)) {
      return isUpper ? UNICODE_16_UPPER : UNICODE_16_LOWER;
    }
    return isUpper ? UPPER : LOWER;
  }

  public boolean isUpper() {
    return this == UPPER || this == UNICODE_16_UPPER;
  }

  /** Returns each character that {@link #apply} changes. */
  public String listSourceCharacters() {
    int[] bounds = getBounds();
    int[] characters =
        IntStream.range(0, bounds[bounds.length - 1]).filter(c -> mapCharacter(c) != c).toArray();
    return new String(characters, 0, characters.length);
  }

  public String apply(String text) {
    StringBuilder result = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i = text.offsetByCodePoints(i, 1)) {
      result.appendCodePoint(mapCharacter(text.codePointAt(i)));
    }
    return result.toString();
  }

  /** Returns {@code utf8} itself if it is ASCII text that needs no change. */
  byte[] apply(byte[] utf8) {
    for (byte unit : utf8) {
      if (unit < 0 || mapCharacter(unit) != unit) {
        return apply(new String(utf8, UTF_8)).getBytes(UTF_8);
      }
    }
    return utf8;
  }

  private int mapCharacter(int character) {
    int mapped = isUpper() ? Character.toUpperCase(character) : Character.toLowerCase(character);
    return character < 0x80 || mapped == character || (isListed(character) && isListed(mapped))
        ? mapped
        : character;
  }

  private boolean isListed(int character) {
    int index = Arrays.binarySearch(getBounds(), character);
    return (index >= 0 ? index : -index - 2) % 2 == 0;
  }

  private int[] getBounds() {
    return this == UPPER || this == LOWER ? RELEASE_4_BOUNDS : UNICODE_16_BOUNDS;
  }
}
