package io.snaproll.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.ObjectArrays;
import io.snaproll.schema.migration.Release1Statements;
import io.snaproll.schema.syntax.ExpressionParser;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.SyntaxException;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.schema.syntax.ValueKeywords;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the names, types, options and expressions of one DDL statement. One thread uses it. */
final class DdlReader {
  private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9_]{0,62}");

  /** Words that DuckDB, which runs a view's SQL in a recompute, does not read as names. */
  private static final Set<String> RESERVED_WORDS =
      TokenReader.splitWords(
          """
          analyse analyze anti any array asc asof asymmetric at authorization binary by case cast
          collate collation column concurrently create default deferrable desc describe do end false
          freeze glob group in initially isnull lambda leading left limit notnull offset on order
          overlaps pivot_longer pivot_wider placing positional primary qualify references right show
          similar some summarize symmetric table then to true unpack variadic verbose\
          """);

  final TokenReader tokens;

  /** {@link DdlLimits} has bounded new DDL, and stored DDL is never refused. */
  final ExpressionParser expressions;

  DdlReader(StatementText statement) {
    tokens = new TokenReader(statement);
    expressions = new ExpressionParser(tokens, Integer.MAX_VALUE, Long.MAX_VALUE);
  }

  /** A statement of release 1 is translated only if it is outside the current grammar. */
  static <T> T compileInGrammar(
      StatementText statement, int ddlVersion, Function<DdlReader, T> compiler) {
    try {
      return compiler.apply(new DdlReader(statement));
    } catch (SyntaxException | SchemaException e) {
      if (ddlVersion != SchemaDefinition.IMPLICIT_GRANT_DDL_VERSION) {
        throw e;
      }
      return compiler.apply(new DdlReader(Release1Statements.translate(statement)));
    }
  }

  static SchemaException convertError(SyntaxException error) {
    return new SchemaException(
        "syntax error or unsupported SQL at %s: %s"
            .formatted(
                error.getRemainingSql().isEmpty()
                    ? "the end"
                    : ValueText.quote(error.getRemainingSql()),
                error.getMessage()));
  }

  /** Reads and validates a name. As in DuckDB, names keep their case and match in any case. */
  String readName() {
    Token token = tokens.peek();
    String text = tokens.readName();
    boolean isQuoted = token.kind() == Token.Kind.QUOTED_NAME;
    String name = isQuoted ? text : tokens.getSourceFrom(token).toString();
    if (!NAME.matcher(name).matches()) {
      throw new SchemaException(
          "name %s must start with a letter and have at most 63 letters, digits and underscores"
              .formatted(ValueText.quote(name)));
    }
    if (!isQuoted && RESERVED_WORDS.contains(text)) {
      throw new SchemaException("name " + name + " is a reserved word; put it in double quotes");
    }
    if (tokens.peek().is(".")) {
      throw new SchemaException(
          "name %s.%s cannot have a schema".formatted(name, tokens.peek(1).text()));
    }
    return name;
  }

  /** Reads an optional CASCADE or RESTRICT, and returns whether it is the former. */
  boolean readCascade() {
    return !tokens.accept("restrict") && tokens.accept("cascade");
  }

  /** Reads an optional alias. A keyword is one if it precedes one of {@code followers}. */
  @Nullable String readAlias(String... followers) {
    boolean isPresent =
        tokens.accept("as")
            || tokens.isAtName()
            || (tokens.peek().isIdentifier()
                && Stream.of(followers).noneMatch(tokens.peek()::is)
                && Stream.of(followers).anyMatch(tokens.peek(1)::is));
    return isPresent ? readName() : null;
  }

  /** Reads an optional {@code WITH (name = 'value', ...)}. */
  Map<String, String> readOptions(String... supportedNames) {
    return tokens.acceptAll("with", "(") ? readOptionList(supportedNames) : Map.of();
  }

  /** Reads the options that follow an opening parenthesis, and the closing one. */
  Map<String, String> readOptionList(String... supportedNames) {
    Map<String, String> options = new HashMap<>();
    do {
      String name = tokens.readName();
      if (!List.of(supportedNames).contains(name)) {
        throw new SchemaException(
            "option %s is not supported; use %s"
                .formatted(name, String.join(" or ", supportedNames)));
      }
      tokens.expect("=");
      if (options.put(name, tokens.readString()) != null) {
        throw new SchemaException("option " + name + " is used twice");
      }
    } while (tokens.accept(","));
    tokens.expect(")");
    return options;
  }

  /** Refuses a name in a new statement that a query could not use, unless it has quotes. */
  static void requireNoValueKeyword(StatementText statement) {
    List<Token> tokens = statement.tokens();
    for (int i = 1; i < tokens.size(); i++) {
      if (ValueKeywords.contains(tokens.get(i)) && !tokens.get(i - 1).is(".")) {
        throw new SchemaException(
            "name %s is a reserved word; put it in double quotes".formatted(tokens.get(i).text()));
      }
    }
  }

  static void requireDistinct(Stream<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names.toList()) {
      if (!seen.add(Ascii.toLowerCase(name))) {
        throw new SchemaException("name " + name + " is used twice");
      }
    }
  }

  /** Reads {@code command}, and VIEW or MATERIALIZED VIEW, which mean the same; or else nothing. */
  boolean acceptViewCommand(String... command) {
    String[] plain = ObjectArrays.concat(command, "view");
    String[] materialized = ObjectArrays.concat(command, "materialized");
    return tokens.acceptAll(plain) || tokens.acceptAll(ObjectArrays.concat(materialized, "view"));
  }
}
