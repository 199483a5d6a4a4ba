package io.snaproll.sql;

import com.google.common.base.Ascii;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The options of COPY FROM STDIN, with PostgreSQL's defaults. Immutable.
 *
 * @param forceNull the columns in lower case, or {@code *}, as {@code forceNotNull}
 */
public record CopyOptions(
    Format format,
    char delimiter,
    String nullText,
    Header header,
    char quote,
    char escape,
    Set<String> forceNull,
    Set<String> forceNotNull) {

  public enum Format {
    TEXT,
    CSV,
    BINARY
  }

  public enum Header {
    NONE,
    SKIP,
    MATCH
  }

  private static final Set<String> CSV_OPTIONS =
      Set.of("quote", "escape", "force_null", "force_not_null");

  /** Reads the list in parentheses, or the syntax before PostgreSQL 9, which clients still send. */
  static CopyOptions parse(TokenReader tokens) {
    Map<String, String> values = new HashMap<>();
    Map<String, Set<String>> columnLists = new HashMap<>();
    if (tokens.acceptAll("using", "delimiters")) {
      values.put("delimiter", readValue(tokens));
    }
    tokens.accept("with");
    boolean isList = tokens.accept("(");
    while (isList || !tokens.isAtEnd()) {
      if (tokens.peek().is("where")) {
        throw SqlException.unsupported("COPY FROM with WHERE");
      }
      String name =
          tokens.acceptAll("force", "not", "null")
              ? "force_not_null"
              : tokens.acceptAll("force", "null") ? "force_null" : tokens.readName();
      String value = "true";
      if (name.startsWith("force_")) {
        columnLists.put(name, readColumns(tokens, isList));
      } else if (!isList && (name.equals("csv") || name.equals("binary"))) {
        value = name;
        name = "format";
      } else if (isList
          ? !tokens.peek().is(",") && !tokens.peek().is(")")
          : !name.equals("header") && !name.equals("freeze")) {
        tokens.accept("as");
        value = readValue(tokens);
      }
      if (values.put(name, value) != null) {
        throw SqlState.SYNTAX_ERROR.createError("option " + name + " of COPY is repeated");
      }
      if (isList && !tokens.accept(",")) {
        tokens.expect(")");
        isList = false;
      }
    }
    return create(values, columnLists);
  }

  public boolean forcesNull(String column) {
    return forceNull.contains("*") || forceNull.contains(Ascii.toLowerCase(column));
  }

  public boolean forcesNotNull(String column) {
    return forceNotNull.contains("*") || forceNotNull.contains(Ascii.toLowerCase(column));
  }

  void checkColumns(EventTarget target) {
    Set<String> unknownNames = new HashSet<>(forceNull);
    unknownNames.addAll(forceNotNull);
    unknownNames.remove("*");
    target.columns().forEach(column -> unknownNames.remove(Ascii.toLowerCase(column.name())));
    if (!unknownNames.isEmpty()) {
      throw SqlState.INVALID_COLUMN_REFERENCE.createError(
          "COPY does not read the forced columns " + unknownNames);
    }
  }

  private static CopyOptions create(
      Map<String, String> values, Map<String, Set<String>> columnLists) {
    Format format =
        switch (values.getOrDefault("format", "text")) {
          case "text" -> Format.TEXT;
          case "csv" -> Format.CSV;
          case "binary" -> Format.BINARY;
          default -> throw createValueError("format", values, "text, csv or binary");
        };
    values.forEach((name, value) -> checkOption(name, Ascii.toLowerCase(value), format, values));
    Header header =
        switch (Ascii.toLowerCase(values.getOrDefault("header", "false"))) {
          case "true", "on", "1" -> Header.SKIP;
          case "false", "off", "0" -> Header.NONE;
          case "match" -> Header.MATCH;
          default -> throw createValueError("header", values, "true, false or match");
        };
    boolean isCsv = format == Format.CSV;
    char delimiter = getCharacter(values, "delimiter", isCsv ? ',' : '\t');
    char quote = getCharacter(values, "quote", '"');
    if (isCsv ? delimiter == quote : String.valueOf(delimiter).matches("[\\\\.a-z0-9]")) {
      throw createValueError("delimiter", values, "a character without another meaning");
    }
    return new CopyOptions(
        format,
        delimiter,
        values.getOrDefault("null", isCsv ? "" : "\\N"),
        header,
        quote,
        getCharacter(values, "escape", quote),
        columnLists.getOrDefault("force_null", Set.of()),
        columnLists.getOrDefault("force_not_null", Set.of()));
  }

  private static void checkOption(
      String name, String value, Format format, Map<String, String> values) {
    boolean isSupported =
        switch (name) {
          case "format", "freeze" -> true;
          case "delimiter", "null", "header" -> format != Format.BINARY;
          case "encoding" -> value.matches("utf[-_]?8|unicode");
          case "on_error" -> value.equals("stop");
          default -> format == Format.CSV && CSV_OPTIONS.contains(name);
        };
    if (!isSupported) {
      throw SqlException.unsupported(
          "%s=%s in COPY FROM of format %s"
              .formatted(name, ValueText.quote(values.getOrDefault(name, "")), format));
    }
  }

  private static char getCharacter(Map<String, String> values, String name, char defaultValue) {
    String value = values.getOrDefault(name, String.valueOf(defaultValue));
    if (!value.matches("[\\x01-\\x7f&&[^\r\n]]")) {
      throw createValueError(name, values, "one ASCII character other than a line break");
    }
    return value.charAt(0);
  }

  private static Set<String> readColumns(TokenReader tokens, boolean isList) {
    if (tokens.accept("*")) {
      return Set.of("*");
    }
    if (isList) {
      tokens.expect("(");
    }
    Set<String> names = Set.copyOf(tokens.readList(() -> Ascii.toLowerCase(tokens.readName())));
    if (isList) {
      tokens.expect(")");
    }
    return names;
  }

  /** Of the escapes of {@code E'...'}, an option needs only those of a tab and a backslash. */
  private static String readValue(TokenReader tokens) {
    Token token = tokens.peek();
    if (token.kind() == Token.Kind.ENCODED_STRING
        && token.text().matches("[eE]'([^\\\\']|\\\\[t\\\\'])*+'")) {
      String text = tokens.read().text();
      return text.substring(2, text.length() - 1).translateEscapes();
    }
    if (!token.isIdentifier()
        && token.kind() != Token.Kind.STRING
        && token.kind() != Token.Kind.NUMBER) {
      throw tokens.createError("the value of an option");
    }
    return tokens.read().text();
  }

  private static SqlException createValueError(
      String name, Map<String, String> values, String expected) {
    return SqlState.INVALID_PARAMETER_VALUE.createError(
        "%s=%s of COPY is invalid: expected %s"
            .formatted(name, ValueText.quote(values.getOrDefault(name, "")), expected));
  }
}
