package io.snaproll.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.IntStream;

/**
 * UPPER and LOWER in a view: Unicode's simple mappings among the Latin, Greek, Cyrillic and
 * Armenian letters listed here. Unicode never changes a case pair of assigned characters, but each
 * version adds pairs, so a mapping of all characters would move rows between groups after a JDK
 * upgrade.
 */
public enum CaseMapping {
  UPPER,
  LOWER;

  private static final int MAX_CHARACTER = 0x1EFF;

  /** Returns each character that {@link #apply} changes. */
  public String listSourceCharacters() {
    int[] characters =
        IntStream.rangeClosed(0, MAX_CHARACTER).filter(c -> mapCharacter(c) != c).toArray();
    return new String(characters, 0, characters.length);
  }

  public String apply(String text) {
    char[] characters = text.toCharArray();
    for (int i = 0; i < characters.length; i++) {
      characters[i] = (char) mapCharacter(characters[i]);
    }
    return new String(characters);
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
    int mapped =
        this == UPPER ? Character.toUpperCase(character) : Character.toLowerCase(character);
    return isListed(character) && isListed(mapped) ? mapped : character;
  }

  private static boolean isListed(int c) {
    return c <= 0x0377
        || (c >= 0x0386 && c <= 0x052F && c != 0x038B && c != 0x038D && c != 0x03A2)
        || (c >= 0x0531 && c <= 0x0556)
        || (c >= 0x0561 && c <= 0x0586)
        || (c >= 0x1E00 && c <= MAX_CHARACTER);
  }
}
