package io.snaproll.sql.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Utf8;
import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.Token;
import io.snaproll.schema.syntax.Token.Kind;
import io.snaproll.sql.value.EncodedValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Writes an expression of a {@link QueryTree} as SQL, if every execution of the statement gives it
 * the same value: it consists of literals, parameters, casts and immutable functions. One thread
 * uses it.
 */
final class ConstantFormatter {
  private static final int INTERVAL_OID = 1_186;
  private static final int UNKNOWN_OID = 705;
  private static final int MAX_EXPANSION_DEPTH = 8;

  /** Includes the expansions. In code of the C1 compiler, a level takes over 3 KiB of stack. */
  private static final int MAX_NODE_DEPTH = 64;

  private static final int MAX_EXPANDED_LENGTH = 1 << 18;
  private static final Set<String> BOOLEAN_TAGS =
      Set.of("BOOLEXPR", "NULLTEST", "SCALARARRAYOPEXPR");
  private static final Map<Integer, String> TYPE_NAMES_BY_OID = new HashMap<>();

  /** The input of a date or a timestamp replaces these words by the engine's clock. */
  private static final Pattern CLOCK_WORD =
      Pattern.compile("now|today|tomorrow|yesterday|\\\\", Pattern.CASE_INSENSITIVE);

  static {
    addType("bool", 16, 1_000);
    addType("int2", 21, 1_005);
    addType("int4", 23, 1_007);
    addType("int8", 20, 1_016);
    addType("float8", 701, 1_022);
    addType("numeric", 1_700, 1_231);
    addType("text", 25, 1_009);
    addType("varchar", 1_043, 1_015);
    addType("bpchar", ColumnCondition.CHAR_OID, 1_014);
    TYPE_NAMES_BY_OID.put(UNKNOWN_OID, "text");
    addType("date", 1_082, 1_182);
    addType("timestamp", 1_114, 1_115);
    addType("timestamptz", 1_184, 1_185);
    addType("interval", INTERVAL_OID, 1_187);
  }

  private final EngineCatalog catalog;
  private final EngineConnection.Binding binding;
  private final List<Token> tokens;

  /** The location of a node counts UTF-8 bytes. */
  private final Map<Integer, Integer> tokenIndexesByLocation = new HashMap<>();

  private final QueryScopes scopes;

  /** The operand of the innermost simple CASE that is being formatted. */
  private @Nullable QueryTree caseOperand;

  /** Each reference repeats its expression, so nested ones could grow exponentially. */
  private int expandedLength;

  private int expansionDepth;
  private int nodeDepth;

  ConstantFormatter(EngineCatalog catalog, EngineConnection.Binding binding, QueryScopes scopes) {
    this.scopes = scopes;
    this.catalog = catalog;
    this.binding = binding;
    tokens = Lexer.split(binding.sql()).getFirst().tokens();
    int location = 0;
    for (int i = 0; i < tokens.size(); i++) {
      int start = i == 0 ? 0 : tokens.get(i - 1).start();
      location += Utf8.encodedLength(binding.sql().substring(start, tokens.get(i).start()));
      tokenIndexesByLocation.put(location, i);
    }
  }

  private static void addType(String name, int oid, int arrayOid) {
    TYPE_NAMES_BY_OID.put(oid, name);
    TYPE_NAMES_BY_OID.put(arrayOid, name + "[]");
  }

  /** Returns null if {@code node} is not known to be constant. */
  @Nullable String tryFormat(QueryTree node) {
    return tryFormat(node, false);
  }

  /**
   * Formats a COALESCE or a CASE with NULL in place of each result that is not constant, as in an
   * optional filter {@code currency = COALESCE($1, currency)}.
   */
  @Nullable String tryFormatPartially(QueryTree node) {
    String type = TYPE_NAMES_BY_OID.get(node.getTypeOid());
    String sql =
        switch (node.tag()) {
          case "RELABELTYPE" -> tryFormatPartially(node.get("arg"));
          case "COALESCEEXPR" -> tryFormat(node.getList("args").getFirst());
          case "CASEEXPR" ->
              tryFormatCase(node, result -> requireNonNullElse(tryFormat(result), "NULL"));
          default -> null;
        };
    return sql == null || type == null ? null : sql + "::" + type;
  }

  /** If {@code isTimeInput}, a cast parses the value of {@code node} as a date or a timestamp. */
  private @Nullable String tryFormat(QueryTree node, boolean isTimeInput) {
    if (nodeDepth == MAX_NODE_DEPTH) {
      return null;
    }
    nodeDepth++;
    String sql = tryFormatNode(node, isTimeInput);
    nodeDepth--;
    return sql;
  }

  private @Nullable String tryFormatNode(QueryTree node, boolean isTimeInput) {
    if (node.is("CASETESTEXPR")) {
      return tryExpand(caseOperand, isTimeInput);
    }
    String type =
        BOOLEAN_TAGS.contains(node.tag()) ? "bool" : TYPE_NAMES_BY_OID.get(node.getTypeOid());
    if (type == null) {
      return null;
    }
    boolean isTime = isTimeInput || type.startsWith("date") || type.startsWith("timestamp");
    String sql =
        switch (node.tag()) {
          case "CONST" -> tryFormatLiteral(node, isTime);
          case "PARAM" -> tryFormatParameter(node, isTime);
          case "RELABELTYPE" -> tryFormat(node.get("arg"), isTimeInput);
          case "COERCEVIAIO", "ARRAYCOERCEEXPR" -> tryFormatCast(node, type, isTime);
          case "ARRAYEXPR" -> tryFormatList("ARRAY[", node.getList("elements"), "]", isTimeInput);
          case "COALESCEEXPR" -> tryFormatList("COALESCE(", node.getList("args"), ")", isTimeInput);
          case "NULLIFEXPR" -> tryFormatList("NULLIF(", node.getList("args"), ")", isTimeInput);
          case "MINMAXEXPR" ->
              tryFormatList(
                  node.getInt("op") == 0 ? "GREATEST(" : "LEAST(",
                  node.getList("args"),
                  ")",
                  isTimeInput);
          case "CASEEXPR" -> tryFormatCase(node, result -> tryFormat(result, isTimeInput));
          case "VAR" ->
              node.getInt("varattno") <= 0 || node.isNulledByQuery()
                  ? null
                  : tryExpand(scopes.findDefinition(scopes.getSource(node)), isTimeInput);
          case "NULLTEST" ->
              tryFormatList(
                  "(",
                  List.of(node.get("arg")),
                  node.getInt("nulltesttype") == 0 ? " IS NULL)" : " IS NOT NULL)",
                  false);
          case "BOOLEXPR" ->
              node.get("boolop").is("not")
                  ? tryFormatList("(NOT ", node.getList("args"), ")", false)
                  : tryJoin(
                      new StringJoiner(" " + node.get("boolop").tag() + " ", "(", ")"),
                      node.getList("args"),
                      false);
          case "SCALARARRAYOPEXPR" -> {
            String infix =
                " %s %s("
                    .formatted(
                        catalog.getOperatorName(node),
                        node.get("useOr").is("true") ? "ANY" : "ALL");
            yield catalog.findImmutableFunctionName(node) == null
                ? null
                : tryJoin(new StringJoiner(infix, "(", "))"), node.getList("args"), false);
          }
          case "FUNCEXPR", "OPEXPR" -> {
            String name = catalog.findImmutableFunctionName(node);
            yield name == null
                    || isTimeInput
                    || node.get("funcvariadic").is("true")
                    || node.get("funcretset").is("true")
                ? null
                : tryFormatList("pg_catalog.\"" + name + "\"(", node.getList("args"), ")", false);
          }
          default -> null;
        };
    return sql == null ? null : sql + "::" + type;
  }

  /** The modifier of a text type is its length plus the size of a header. */
  private @Nullable String tryFormatCast(QueryTree cast, String type, boolean isTime) {
    String sql = tryFormat(cast.get("arg"), isTime);
    int modifier = cast.getInt("resulttypmod");
    if (sql == null || modifier < 0) {
      return sql;
    }
    return type.endsWith("char[]")
        ? sql + "::" + type.replace("[]", "(" + (modifier - Integer.BYTES) + ")[]")
        : null;
  }

  private @Nullable String tryFormatList(
      String prefix, List<QueryTree> nodes, String suffix, boolean isTimeInput) {
    return tryJoin(new StringJoiner(",", prefix, suffix), nodes, isTimeInput);
  }

  private @Nullable String tryJoin(StringJoiner list, List<QueryTree> nodes, boolean isTimeInput) {
    for (QueryTree node : nodes) {
      boolean isNamed = node.is("NAMEDARGEXPR");
      String sql = tryFormat(isNamed ? node.get("arg") : node, isTimeInput);
      if (sql == null) {
        return null;
      }
      list.add(isNamed ? '"' + node.get("name").tag() + "\" => " + sql : sql);
    }
    return list.toString();
  }

  /** Formats the expression that a subquery's column, or the operand in a WHEN, refers to. */
  private @Nullable String tryExpand(@Nullable QueryTree expression, boolean isTimeInput) {
    if (expression == null
        || expansionDepth == MAX_EXPANSION_DEPTH
        || expandedLength > MAX_EXPANDED_LENGTH) {
      return null;
    }
    expansionDepth++;
    String sql = tryFormat(expression, isTimeInput);
    expansionDepth--;
    expandedLength += sql == null ? 1 : sql.length();
    return sql;
  }

  private @Nullable String tryFormatCase(
      QueryTree node, Function<QueryTree, @Nullable String> formatResult) {
    List<@Nullable String> words = new ArrayList<>();
    for (QueryTree branch : node.getList("args")) {
      QueryTree outerOperand = caseOperand;
      caseOperand = node.get("arg");
      String test = tryFormat(branch.get("expr"));
      caseOperand = outerOperand;
      Collections.addAll(words, "WHEN", test, "THEN", formatResult.apply(branch.get("result")));
    }
    Collections.addAll(words, "ELSE", formatResult.apply(node.get("defresult")));
    return words.contains(null) ? null : "(CASE " + String.join(" ", words) + " END)";
  }

  private @Nullable String tryFormatParameter(QueryTree parameter, boolean isTime) {
    // The other kinds stand for the columns of a subquery.
    if (parameter.getInt("paramkind") != 0) {
      return null;
    }
    EncodedValue value = binding.values().get(parameter.getInt("paramid") - 1);
    return isTime
            && value != null
            && CLOCK_WORD.matcher(ISO_8859_1.decode(value.bytes().duplicate())).find()
        ? null
        : "$" + parameter.getInt("paramid");
  }

  private @Nullable String tryFormatLiteral(QueryTree literal, boolean isTime) {
    if (literal.get("constisnull").is("true")) {
      return "NULL";
    }
    Integer index = tokenIndexesByLocation.get(literal.getInt("location"));
    String sql = index == null ? null : findLiteralSql(index);
    if (sql == null || (isTime && CLOCK_WORD.matcher(sql).find())) {
      return null;
    }
    int modifier = literal.getInt("consttypmod");
    if (modifier < 0) {
      return sql;
    }
    return literal.getTypeOid() == INTERVAL_OID
        ? "interval_in(%s, 0, %d)".formatted(sql, modifier)
        : null;
  }

  /** A sign is part of a number, and a string may go on in the next line. */
  private @Nullable String findLiteralSql(int index) {
    Token token = tokens.get(index);
    Token next = index + 1 < tokens.size() ? tokens.get(index + 1) : null;
    if (next != null && token.is("-") && next.kind() == Kind.NUMBER) {
      return "'-" + next.text() + "'";
    }
    boolean isContinued = next != null && next.kind() == Kind.STRING;
    if (token.kind() == Kind.ENCODED_STRING && !isContinued) {
      return token.text();
    }
    boolean isComplete =
        token.kind() == Kind.NUMBER
            || token.is("true")
            || token.is("false")
            || (token.kind() == Kind.STRING && !isContinued);
    return isComplete ? "'" + token.text().replace("'", "''") + "'" : null;
  }
}
