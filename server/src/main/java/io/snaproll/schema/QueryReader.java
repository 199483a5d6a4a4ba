package io.snaproll.schema;

import com.google.common.base.Ascii;
import io.snaproll.schema.QuerySyntax.Alias;
import io.snaproll.schema.QuerySyntax.From;
import io.snaproll.schema.QuerySyntax.JoinKind;
import io.snaproll.schema.QuerySyntax.Output;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.SyntaxException;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.TokenReader;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the query of a view with PostgreSQL's grammar. One thread uses it. */
final class QueryReader {
  private static final String OTHER_WINDOW_FUNCTION =
      "a window function other than ROW_NUMBER, RANK and DENSE_RANK";

  /** By the word at which the parser stops, the feature of SQL that views lack. */
  private static final Map<String, String> UNSUPPORTED_FEATURES =
      Map.ofEntries(
          Map.entry("distinct", "DISTINCT in a function other than COUNT"),
          Map.entry("all", "a comparison with ALL"),
          Map.entry("any", "ANY with another comparison than ="),
          Map.entry("intersect", "INTERSECT"),
          Map.entry("except", "EXCEPT"),
          Map.entry("natural", "NATURAL JOIN"),
          Map.entry("lateral", "LATERAL"),
          Map.entry("recursive", "WITH RECURSIVE"),
          Map.entry("values", "VALUES"),
          Map.entry("rollup", "ROLLUP"),
          Map.entry("cube", "CUBE"),
          Map.entry("order", "ORDER BY"),
          Map.entry("limit", "LIMIT"),
          Map.entry("offset", "OFFSET"),
          Map.entry("fetch", "FETCH"),
          Map.entry("window", "WINDOW"),
          Map.entry("rows", "the frame of a window"),
          Map.entry("range", "the frame of a window"),
          Map.entry("collate", "COLLATE"),
          Map.entry("over", OTHER_WINDOW_FUNCTION),
          Map.entry("lag", OTHER_WINDOW_FUNCTION),
          Map.entry("lead", OTHER_WINDOW_FUNCTION),
          Map.entry("ntile", OTHER_WINDOW_FUNCTION),
          Map.entry("percent_rank", OTHER_WINDOW_FUNCTION),
          Map.entry("cume_dist", OTHER_WINDOW_FUNCTION),
          Map.entry("first_value", OTHER_WINDOW_FUNCTION),
          Map.entry("last_value", OTHER_WINDOW_FUNCTION),
          Map.entry("nth_value", OTHER_WINDOW_FUNCTION));

  private final DdlReader reader;
  private final TokenReader tokens;

  /** Bounds the depth of the tree, which {@link DdlLimits} does only for parentheses. */
  private int itemCount;

  private QueryReader(DdlReader reader) {
    this.reader = reader;
    tokens = reader.tokens;
  }

  /** Reads the rest of the statement. */
  static QuerySyntax readStatement(DdlReader reader) {
    try {
      QueryReader queries = new QueryReader(reader);
      reader.expressions.allowSubqueries(queries::readQuery);
      QuerySyntax query = queries.readQuery();
      reader.tokens.expectEnd();
      return query;
    } catch (SyntaxException e) {
      Token token = reader.tokens.peek();
      String feature = UNSUPPORTED_FEATURES.get(token.text());
      if (feature == null || token.kind() != Token.Kind.WORD) {
        throw e;
      }
      throw createUnsupportedError(feature, e.getRemainingSql());
    }
  }

  private static SchemaException createUnsupportedError(String feature, String remainingSql) {
    return new SchemaException(
        "%s is not supported in a view, at %s".formatted(feature, ValueText.quote(remainingSql)));
  }

  private QuerySyntax readQuery() {
    if (!tokens.accept("with")) {
      return readUnion();
    }
    if (tokens.peek().is("recursive")) {
      throw tokens.createError("a name");
    }
    return new QuerySyntax.With(tokens.readList(this::readDefinition), readUnion());
  }

  private QuerySyntax.Subquery readDefinition() {
    Alias alias = new Alias(reader.readName(), readColumnNames());
    tokens.expect("as");
    var _ = tokens.accept("materialized") || tokens.acceptAll("not", "materialized");
    return new QuerySyntax.Subquery(readEnclosed(this::readQuery), alias);
  }

  private QuerySyntax readUnion() {
    QuerySyntax query = readOperand();
    while (tokens.accept("union")) {
      boolean isDistinct = !tokens.accept("all");
      var _ = isDistinct && tokens.accept("distinct");
      query = new QuerySyntax.Union(isDistinct, List.of(query, readOperand()));
    }
    return query;
  }

  private QuerySyntax readOperand() {
    return tokens.peek().is("(") ? readEnclosed(this::readQuery) : readSelect();
  }

  private QuerySyntax readSelect() {
    tokens.expect("select");
    boolean isDistinct = tokens.accept("distinct");
    if (isDistinct && tokens.peek().is("on")) {
      throw createUnsupportedError("DISTINCT ON", tokens.getRemainingSql());
    }
    List<Output> outputs = tokens.readList(this::readOutput);
    if (tokens.isAtEnd() || tokens.peek().is(")") || tokens.peek().is("union")) {
      throw createUnsupportedError("SELECT without FROM", tokens.getRemainingSql());
    }
    tokens.expect("from");
    From from = readJoins();
    while (tokens.accept(",")) {
      from = new QuerySyntax.Join(JoinKind.INNER, from, readJoins(), Expressions.TRUE, List.of());
    }
    Expression filter = tokens.accept("where") ? readExpression() : Expressions.TRUE;
    boolean hasGroups = tokens.acceptAll("group", "by");
    if (hasGroups && tokens.peek().is("grouping") && tokens.peek(1).is("sets")) {
      throw createUnsupportedError("GROUPING SETS", tokens.getRemainingSql());
    }
    List<Expression> groups = hasGroups ? tokens.readList(this::readExpression) : List.of();
    Expression having = tokens.accept("having") ? readExpression() : null;
    return new QuerySyntax.Select(isDistinct, outputs, from, filter, groups, having);
  }

  private Output readOutput() {
    return tokens.accept("*")
        ? new Output(new Name(null, null), null)
        : new Output(readExpression(), reader.readAlias(",", "from"));
  }

  private From readJoins() {
    From from = readItem();
    while (true) {
      if (tokens.acceptAll("cross", "join")) {
        from = new QuerySyntax.Join(JoinKind.INNER, from, readItem(), Expressions.TRUE, List.of());
        continue;
      }
      JoinKind kind = acceptJoin();
      if (kind == null) {
        return from;
      }
      From right = readItem();
      if (tokens.accept("using")) {
        List<String> names = readEnclosed(() -> tokens.readList(reader::readName));
        from = new QuerySyntax.Join(kind, from, right, Expressions.TRUE, names);
      } else {
        tokens.expect("on");
        from = new QuerySyntax.Join(kind, from, right, readExpression(), List.of());
      }
    }
  }

  private @Nullable JoinKind acceptJoin() {
    for (JoinKind kind : JoinKind.values()) {
      String word = Ascii.toLowerCase(kind.name());
      if (tokens.acceptAll(word, "join")
          || (kind == JoinKind.INNER
              ? tokens.accept("join")
              : tokens.acceptAll(word, "outer", "join"))) {
        return kind;
      }
    }
    return null;
  }

  private From readItem() {
    DdlLimits.checkRelationCount(++itemCount);
    if (!tokens.peek().is("(")) {
      if (tokens.peek(1).is("(") || tokens.peek().is("lateral")) {
        throw tokens.createError("a table, a view or a subquery, not a function");
      }
      String name = reader.readName();
      return new QuerySyntax.Reference(name, readAlias(name));
    }
    return isQueryAt(1)
        ? new QuerySyntax.Subquery(readEnclosed(this::readQuery), readAlias(""))
        : readEnclosed(this::readJoins);
  }

  /** Tells a query from joins, either of which may start with a query in parentheses. */
  private boolean isQueryAt(int offset) {
    if (!tokens.peek(offset).is("(")) {
      return tokens.peek(offset).is("select") || tokens.peek(offset).is("with");
    }
    int endOffset = offset + 1;
    for (int depth = 1; depth > 0 && tokens.peek(endOffset).kind() != Token.Kind.END; endOffset++) {
      depth += tokens.peek(endOffset).is("(") ? 1 : tokens.peek(endOffset).is(")") ? -1 : 0;
    }
    return Stream.of(")", "union", "intersect", "except").anyMatch(tokens.peek(endOffset)::is)
        && isQueryAt(offset + 1);
  }

  private Alias readAlias(String defaultName) {
    String name = reader.readAlias("where", "group");
    return name == null ? new Alias(defaultName, List.of()) : new Alias(name, readColumnNames());
  }

  private List<String> readColumnNames() {
    return tokens.peek().is("(")
        ? readEnclosed(() -> tokens.readList(reader::readName))
        : List.of();
  }

  private Expression readExpression() {
    return reader.expressions.parseExpression();
  }

  private <T> T readEnclosed(Supplier<T> contentReader) {
    tokens.expect("(");
    T content = contentReader.get();
    tokens.expect(")");
    return content;
  }
}
