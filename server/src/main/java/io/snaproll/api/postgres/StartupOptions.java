package io.snaproll.api.postgres;

import com.google.common.base.Ascii;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.error.SqlState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The assignments of a start-up message. One thread uses it. */
final class StartupOptions {
  /** The token names the caller, and there is one database. */
  private static final Set<String> IDENTITY_PARAMETERS = Set.of("user", "database");

  /** A backslash escapes a space or a backslash. */
  private static final Pattern OPTION =
      Pattern.compile(
          "\\s*+(?:(?:-c\\s*+|--)([\\w.-]++)=((?:[^\\s\\\\]++|\\\\.)*+)|\\z)", Pattern.DOTALL);

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)", Pattern.DOTALL);

  private final Map<String, String> options = new LinkedHashMap<>();
  private final Map<String, String> parameters = new LinkedHashMap<>();

  void addParameter(String name, String value) {
    if (name.equals("options")) {
      addOptions(value);
    } else if (!IDENTITY_PARAMETERS.contains(name)) {
      parameters.put(Ascii.toLowerCase(name), value);
    }
  }

  /** As in PostgreSQL, a parameter of the message overrides the same name in {@code options}. */
  Map<String, String> getAssignments() {
    Map<String, String> assignments = new LinkedHashMap<>(options);
    assignments.putAll(parameters);
    return assignments;
  }

  private void addOptions(String text) {
    Matcher matcher = OPTION.matcher(text);
    for (int index = 0; index < text.length(); index = matcher.end()) {
      if (!matcher.region(index, text.length()).lookingAt()) {
        throw SqlState.INVALID_PARAMETER_VALUE.createError(
            "options=" + ValueText.quote(text) + " is not a list of -c NAME=VALUE");
      }
      if (matcher.group(1) != null) {
        options.put(
            Ascii.toLowerCase(matcher.group(1)).replace('-', '_'),
            ESCAPE.matcher(matcher.group(2)).replaceAll("$1"));
      }
    }
  }
}
