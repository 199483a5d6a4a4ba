package io.snaproll.tool.load;

import com.google.common.collect.ImmutableMap;
import java.util.Map;

/** The options of {@code load} that remove the causes of errors, which a node does not know. */
final class OptionHints {
  private static final ImmutableMap<String, String> HINTS_BY_CAUSE =
      ImmutableMap.<String, String>builder()
          .put(
              "has this key and version with other values",
              "pass --on-conflict keep to drop such rows, or replace to write them")
          .put("is a former name of column", "pass --rename, or --skip to drop it")
          .put("partition column", "pass --rename, or --skip to drop it")
          .put(
              "is unknown in table",
              "pass --rename, --skip or --skip-unknown, or --columns if the file has no header")
          .put(
              "is missing or null",
              "pass --rename or --set if the file lacks the column, or --skip-rows-without")
          .put("is repeated", "pass --skip for one of its sources")
          .put("has a nested type", "pass --skip")
          .put("needs an offset", "pass --time-zone")
          .put("the month may come first", "pass --date-order dmy or mdy")
          .put("needs a unit", "pass --epoch-unit")
          .put("may separate thousands", "pass --decimal-separator point or comma")
          .put("cannot hold a fraction", "pass --minor-units if the file has major units")
          .put("may mean NULL", "pass --null '\\N', or --dialect escaped for a tab-separated dump")
          .put("may be an escape", "pass --dialect escaped or raw")
          .put("if its quotes are text", "pass --dialect raw if they are text")
          .put("after closing quote", "pass --dialect spark if a backslash escapes it, or raw")
          .buildOrThrow();

  private OptionHints() {}

  static String appendHint(String reason) {
    if (reason.matches("(?is).*value '(null|nan|nat|none|na|#?n/a|<na>|-)': .*")) {
      return reason + " (pass --null if it marks NULL)";
    }
    for (Map.Entry<String, String> entry : HINTS_BY_CAUSE.entrySet()) {
      if (reason.contains(entry.getKey())) {
        return reason + " (" + entry.getValue() + ")";
      }
    }
    return reason;
  }
}
