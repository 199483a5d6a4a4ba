package io.snaproll.sql.engine;

import com.google.common.base.CharMatcher;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the part of a concatenation, such as {@code seller_id || ' ' || currency}, that its text
 * determines. The other parts must be literals, or numbers and dates that are never NULL and that a
 * literal delimits. They can then be removed from both ends in only one way. Immutable.
 */
final class UnitLabels {
  private static final int CONCAT_OID = 3_058;
  private static final int CONCAT_WITH_SEPARATOR_OID = 3_059;
  private static final Set<Integer> DATE_AND_NUMERIC_OIDS = Set.of(1_082, 1_700);
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final CharMatcher NUMBER_CHARACTERS = DIGITS.or(CharMatcher.anyOf("-./"));

  private final EngineCatalog catalog;
  private final QueryScopes scopes;

  UnitLabels(EngineCatalog catalog, QueryScopes scopes) {
    this.catalog = catalog;
    this.scopes = scopes;
  }

  /** Returns null unless {@code call} is a concatenation that determines a column. */
  @Nullable QueryTree findDeterminedColumn(QueryTree call) {
    List<QueryTree> parts = listParts(call);
    int index = countDelimitedParts(parts, true);
    boolean isDetermined =
        parts.size() > 1
            && index + 1 + countDelimitedParts(parts.reversed(), false) == parts.size()
            && parts.get(index).is("VAR");
    return isDetermined ? parts.get(index) : null;
  }

  private List<QueryTree> listParts(QueryTree expression) {
    QueryTree node = ColumnCondition.removeExactCast(expression);
    List<QueryTree> operands = node.getList("args");
    boolean isText = node.getTypeOid() == ColumnCondition.TEXT_OID;
    if (isText && node.is("COERCEVIAIO") && isNumberColumn(node.get("arg"))) {
      return List.of(node.get("arg"));
    }
    List<QueryTree> parts = new ArrayList<>();
    if (node.getInt("funcid") == CONCAT_WITH_SEPARATOR_OID && operands.size() > 1) {
      for (QueryTree operand : operands.subList(1, operands.size())) {
        parts.addAll(listParts(operand));
        parts.add(operands.getFirst());
      }
      parts.removeLast();
    } else if (node.getInt("funcid") == CONCAT_OID
        || (isText && catalog.getOperatorName(node).equals("||"))) {
      operands.forEach(operand -> parts.addAll(listParts(operand)));
    } else {
      parts.add(node);
    }
    return parts;
  }

  private int countDelimitedParts(List<QueryTree> parts, boolean isPrefix) {
    int count = 0;
    while (count < parts.size()
        && (parts.get(count).findLiteralText() != null
            || (count + 1 < parts.size()
                && isDelimited(parts.get(count), parts.get(count + 1), isPrefix)))) {
      count++;
    }
    return count;
  }

  private boolean isDelimited(QueryTree part, QueryTree delimiter, boolean isPrefix) {
    // Only the first character of an integer can be its sign.
    CharMatcher characters =
        isPrefix && QueryTree.INTEGER_OIDS.contains(part.getTypeOid()) ? DIGITS : NUMBER_CHARACTERS;
    String text = delimiter.findLiteralText();
    return text != null && !characters.matchesAllOf(text) && isNumberColumn(part);
  }

  /** Returns whether {@code node} is a number or a date in a dimension, and is never NULL. */
  private boolean isNumberColumn(QueryTree node) {
    QueryScopes.Source source = scopes.findUngroupedSource(node);
    if (source == null
        || scopes.isNulled(node)
        || !(QueryTree.INTEGER_OIDS.contains(node.getTypeOid())
            || DATE_AND_NUMERIC_OIDS.contains(node.getTypeOid()))) {
      return false;
    }
    View view = catalog.findView(source.relation().getEntry());
    if (view != null) {
      int column = view.getDeclaredColumns().getColumn(source.index());
      return column < view.dimensions().size() && !view.dimensions().get(column).nullable();
    }
    QueryTree definition = scopes.findDefinition(source);
    return definition != null && isNumberColumn(definition);
  }
}
