package io.snaproll.sql.engine;

import io.snaproll.schema.syntax.Operator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A condition that compares a column of its own query level with a constant, or tests it for NULL.
 * Immutable.
 *
 * @param column a VAR
 * @param operator IN for one value, EQUALS_ANY, a comparison, IS_NULL, or NOT for IS NOT NULL
 * @param constant the other operand, if there is one
 * @param typeOid the type of the constant, or 0 if there is none
 * @param value the engine's text of the constant
 * @param isPartial whether a NULL constant stands for an expression that is not constant
 * @param ignoresPadding whether the column is cast to CHAR, so that its trailing spaces do not
 *     count
 */
public record ColumnCondition(
    QueryTree column,
    Operator operator,
    QueryTree constant,
    int typeOid,
    @Nullable String value,
    boolean isPartial,
    boolean ignoresPadding) {
  static final int CHAR_OID = 1_042;
  static final int TEXT_OID = 25;
  static final int VARCHAR_OID = 1_043;
  private static final int CHAR_ARRAY_OID = 1_014;
  private static final int TEXT_ARRAY_OID = 1_009;
  private static final int CHAR_TO_TEXT_FUNCTION_OID = 401;
  private static final Set<Integer> COLLATION_OIDS = Set.of(0, 100);
  private static final int IMPLICIT_CAST_FORMAT = 2;

  /** An implicit cast to bigint, integer, numeric or a timestamp loses nothing of a dimension. */
  private static final Set<Integer> EXACT_CAST_TARGET_OIDS = Set.of(20, 23, 1_700, 1_114, 1_184);

  private static final Map<String, List<Operator>> OPERATORS_BY_COLUMN_INDEX =
      Map.of(
          "=", List.of(Operator.IN, Operator.IN),
          "<", List.of(Operator.LESS, Operator.GREATER),
          "<=", List.of(Operator.AT_MOST, Operator.AT_LEAST),
          ">", List.of(Operator.GREATER, Operator.LESS),
          ">=", List.of(Operator.AT_LEAST, Operator.AT_MOST));

  /** Returns a condition whose {@code value} is still the SQL of its constant. */
  static @Nullable ColumnCondition match(
      QueryTree node, EngineCatalog catalog, ConstantFormatter formatter) {
    if (node.is("NULLTEST") && isLocalColumn(node.get("arg"))) {
      return new ColumnCondition(
          node.get("arg"),
          node.getInt("nulltesttype") == 0 ? Operator.IS_NULL : Operator.NOT,
          QueryTree.ABSENT,
          0,
          null,
          false,
          false);
    }
    if (node.getInt("subLinkType") == ScanConditions.ANY_SUBLINK_TYPE) {
      return matchSubquery(node, catalog, formatter);
    }
    String name = catalog.getOperatorName(node);
    List<Operator> operators =
        node.is("OPEXPR")
            ? OPERATORS_BY_COLUMN_INDEX.getOrDefault(name, List.of())
            : node.is("SCALARARRAYOPEXPR") && node.get("useOr").is("true") && name.equals("=")
                ? List.of(Operator.EQUALS_ANY)
                : List.of();
    for (int i = 0; i < operators.size(); i++) {
      QueryTree operand = node.getList("args").get(i);
      boolean ignoresPadding = operand.is("RELABELTYPE") && operand.getTypeOid() == CHAR_OID;
      QueryTree column = ignoresPadding ? operand.get("arg") : removeExactCast(operand);
      QueryTree constant = node.getList("args").get(1 - i);
      if (isLocalColumn(column) && COLLATION_OIDS.contains(node.getInt("inputcollid"))) {
        String completeSql = formatter.tryFormat(constant);
        String sql = completeSql == null ? formatter.tryFormatPartially(constant) : completeSql;
        if (sql != null) {
          return create(
              column, operators.get(i), constant, sql, completeSql == null, ignoresPadding);
        }
      }
    }
    return null;
  }

  /** Matches {@code column IN (SELECT constant ...)}, which implies their equality. */
  private static @Nullable ColumnCondition matchSubquery(
      QueryTree link, EngineCatalog catalog, ConstantFormatter formatter) {
    List<QueryTree> sides = listEqualSides(link.get("testexpr"), catalog);
    QueryTree constant = QueryScopes.findOutput(link.get("subselect"), 0);
    if (sides.isEmpty()
        || !isLocalColumn(sides.getFirst())
        || !sides.getLast().is("PARAM")
        || constant == null) {
      return null;
    }
    String sql = formatter.tryFormat(constant);
    return sql == null ? null : create(sides.getFirst(), Operator.IN, constant, sql, false, false);
  }

  /** Returns the two operands of an equality without their exact casts, or else none. */
  static List<QueryTree> listEqualSides(QueryTree node, EngineCatalog catalog) {
    return node.is("OPEXPR") && catalog.getOperatorName(node).equals("=")
        ? node.getList("args").stream().map(ColumnCondition::removeExactCast).toList()
        : List.of();
  }

  /** Two CHARs compare as their conversions to text do, which remove the padding. */
  private static ColumnCondition create(
      QueryTree column,
      Operator operator,
      QueryTree constant,
      String sql,
      boolean isPartial,
      boolean ignoresPadding) {
    int typeOid = constant.getTypeOid();
    return switch (typeOid) {
      case CHAR_OID ->
          new ColumnCondition(
              column, operator, constant, TEXT_OID, sql + "::text", isPartial, ignoresPadding);
      case CHAR_ARRAY_OID ->
          new ColumnCondition(
              column,
              operator,
              constant,
              TEXT_ARRAY_OID,
              sql + "::text[]",
              isPartial,
              ignoresPadding);
      default ->
          new ColumnCondition(column, operator, constant, typeOid, sql, isPartial, ignoresPadding);
    };
  }

  static boolean convertsCharToText(QueryTree node) {
    return node.getInt("funcid") == CHAR_TO_TEXT_FUNCTION_OID;
  }

  static QueryTree removeExactCast(QueryTree node) {
    boolean isExact =
        node.getInt("funcformat") == IMPLICIT_CAST_FORMAT
            && node.getList("args").size() == 1
            && EXACT_CAST_TARGET_OIDS.contains(node.getTypeOid());
    return isExact || convertsCharToText(node)
        ? node.getList("args").getFirst()
        : node.is("RELABELTYPE") && node.getTypeOid() != CHAR_OID ? node.get("arg") : node;
  }

  static boolean isLocalColumn(QueryTree node) {
    return node.is("VAR") && node.getInt("varlevelsup") == 0 && node.getInt("varattno") > 0;
  }

  /** Returns the condition with its constant's value, or null if that is not known. */
  @Nullable ColumnCondition tryAssignValue(@Nullable String text) {
    return isPartial && text == null ? null : withValue(text);
  }

  public ColumnCondition withValue(@Nullable String text) {
    return new ColumnCondition(column, operator, constant, typeOid, text, false, ignoresPadding);
  }

  public boolean hasArray() {
    return operator == Operator.EQUALS_ANY;
  }
}
