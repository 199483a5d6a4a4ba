package io.snaproll.sql;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.snaproll.schema.View;
import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.Token.Kind;
import io.snaproll.schema.syntax.TokenReader;
import io.snaproll.sql.value.EncodedValue;
import io.snaproll.sql.value.SessionZone;
import io.snaproll.sql.value.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query in which parameters replace the literals that select a shard value or a time, as in
 * {@code seller_id = 42 AND day >= '2027-01-05'}. Many clients send no parameters, and their
 * queries then share one analysis. PostgreSQL types such a parameter as it types the literal, and
 * equal typed literals become one parameter, so equal expressions stay equal. Immutable.
 */
record QueryTemplate(String text, List<ParameterType> declaredTypes, List<String> literals) {
  private static final int MAX_LITERAL_COUNT = 16;
  private static final Set<String> COMPARISONS = TokenReader.splitWords("= < <= > >= between");

  /** None of these continues the literal's expression. */
  private static final Set<String> TERMINATORS =
      TokenReader.splitWords("and or ) group order having limit window union");

  private static final Pattern INTEGER = Pattern.compile("\\d++");
  private static final Pattern PLAIN_TEXT = Pattern.compile("[\\w.:@-]++");

  /** Returns null if {@code query} has no such literal, or has a parameter. */
  static @Nullable QueryTemplate tryCreate(String query, Catalog catalog) {
    List<Token> tokens = Lexer.split(query).getFirst().tokens();
    Set<String> columnNames = new HashSet<>();
    for (Token token : tokens) {
      // In a grouping set, an output that no longer equals a key would have another value.
      if (token.kind() == Kind.PARAMETER
          || Stream.of("grouping", "rollup", "cube").anyMatch(token::is)) {
        return null;
      }
      ViewRelation relation = token.isIdentifier() ? catalog.findRelation(token.text()) : null;
      if (relation != null) {
        addColumnNames(relation.view(), columnNames);
      }
    }
    StringBuilder text = new StringBuilder();
    List<ParameterType> types = new ArrayList<>();
    List<String> literals = new ArrayList<>();
    List<String> spellings = new ArrayList<>();
    int copiedLength = 0;
    for (int i = 2; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      boolean isDate = token.kind() == Kind.STRING && tokens.get(i - 1).is("date");
      int first = isDate ? i - 1 : i;
      ParameterType type = findType(token, isDate);
      if (type != null
          && isComparedWith(tokens, first, columnNames)
          && (i + 1 == tokens.size() || TERMINATORS.stream().anyMatch(tokens.get(i + 1)::is))) {
        // Each use of an untyped literal gets a type of its own, unlike that of a parameter.
        String spelling =
            type.oid() + " " + (type.equals(ParameterType.UNKNOWN) ? i : token.text());
        if (!spellings.contains(spelling)) {
          spellings.add(spelling);
          types.add(type);
          literals.add(token.text());
        }
        text.append(query, copiedLength, tokens.get(first).start());
        text.append(" $").append(spellings.indexOf(spelling) + 1).append(' ');
        copiedLength = token.end();
      }
      if (literals.size() > MAX_LITERAL_COUNT) {
        return null;
      }
    }
    return literals.isEmpty()
        ? null
        : new QueryTemplate(
            text.append(query, copiedLength, query.length()).toString(), types, literals);
  }

  /**
   * Returns the values of the literals, or null if one may differ from that of its parameter: an
   * instant depends on the zone in which the query was prepared.
   */
  @Nullable List<@Nullable Object> tryParseLiterals(List<ParameterType> types) {
    List<@Nullable Object> values = new ArrayList<>();
    for (ParameterType type : types) {
      Object value = type.parseOrEncode(literals.get(values.size()), SessionZone.UTC);
      if (value instanceof EncodedValue || type.type() == SqlType.TIMESTAMPTZ) {
        return null;
      }
      values.add(value);
    }
    return values;
  }

  private static void addColumnNames(View view, Set<String> names) {
    for (int index : List.of(view.shardDimensionIndex(), view.timeDimensionIndex())) {
      if (index >= 0 && index < view.dimensions().size() && index != view.unitDimensionIndex()) {
        names.add(Ascii.toLowerCase(view.dimensions().get(index).name()));
      }
    }
  }

  private static @Nullable ParameterType findType(Token literal, boolean isDate) {
    if (literal.kind() == Kind.STRING && PLAIN_TEXT.matcher(literal.text()).matches()) {
      return isDate ? new ParameterType(SqlType.DATE, false) : ParameterType.UNKNOWN;
    }
    Long integer =
        literal.kind() == Kind.NUMBER && INTEGER.matcher(literal.text()).matches()
            ? Longs.tryParse(literal.text())
            : null;
    return integer == null
        ? null
        : new ParameterType(integer > Integer.MAX_VALUE ? SqlType.BIGINT : SqlType.INTEGER, false);
  }

  /** Looks for {@code column op} or {@code column BETWEEN x AND} before the token at an index. */
  private static boolean isComparedWith(List<Token> tokens, int index, Set<String> columnNames) {
    int operator = index - 1;
    if (operator > 2 && tokens.get(operator).is("and")) {
      operator -= tokens.get(operator - 2).is("date") ? 3 : 2;
    }
    return operator > 0
        && COMPARISONS.stream().anyMatch(tokens.get(operator)::is)
        && (operator == index - 1 || tokens.get(operator).is("between"))
        && tokens.get(operator - 1).isIdentifier()
        && columnNames.contains(Ascii.toLowerCase(tokens.get(operator - 1).text()));
  }
}
