package io.snaproll.lake.migration;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recovers the changes of views that feature level 1 did not record. It reads only the first words
 * of each statement, and shares no code with the schema compiler, whose language may change.
 */
public final class Level1Ddl {
  private static final Pattern COMMENT_OR_QUOTED =
      Pattern.compile("--[^\\r\\n]*|/\\*.*?\\*/|'[^']*'|\"(\\w*)[^\"]*\"|\\uFEFF", Pattern.DOTALL);
  private static final Pattern VIEW_STATEMENT =
      Pattern.compile(
          ";\\p{javaWhitespace}*(CREATE|DROP)\\s+MATERIALIZED\\s+VIEW\\s+(\\w+)",
          Pattern.CASE_INSENSITIVE);

  private Level1Ddl() {}

  /** Returns the views, by id, that exist after {@code scripts}, which release 1 accepted. */
  public static Map<Integer, String> listViewNames(List<String> scripts) {
    Map<Integer, String> namesById = new TreeMap<>();
    int nextViewId = 0;
    for (String script : scripts) {
      String words = COMMENT_OR_QUOTED.matcher(script).replaceAll(" $1 ");
      for (Matcher statement = VIEW_STATEMENT.matcher(";" + words); statement.find(); ) {
        if (statement.group(1).equalsIgnoreCase("CREATE")) {
          namesById.put(nextViewId++, statement.group(2));
        } else {
          namesById.values().removeIf(statement.group(2)::equalsIgnoreCase);
        }
      }
    }
    return namesById;
  }
}
