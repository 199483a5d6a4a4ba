package io.snaproll.schema;

import io.snaproll.schema.Relation.SortKey;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.RankFunction;
import io.snaproll.schema.ViewPlan.SortOrder;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces the ranks of one SELECT list with columns, which it appends to the rows.
 *
 * <p>SQL lets ROW_NUMBER break a tie in any way, but a recompute must give the same rows. So ties
 * are ordered by the columns that the list reads, until no two rows can be told apart. One thread
 * uses it, once.
 */
final class RankBinder {
  private static final int MAX_RANK_COUNT = 16;
  private static final SortOrder ASCENDING = new SortOrder(false, false);

  private final TermCompiler terms;
  private final BitSet readSlots = new BitSet();
  private final Map<Expression, Slot> slotsByCall = new HashMap<>();
  private Relation relation;

  /** {@code values} is the SELECT list, over the rows that have passed all conditions. */
  RankBinder(Relation rows, List<Expression> values, TermCompiler terms) {
    this.terms = terms;
    relation = rows;
    values.forEach(value -> readSlots.or(Expressions.findSlots(value)));
    terms.markUnportable(); // DuckDB sorts NULL last in a descending order too.
  }

  static boolean hasRank(Expression expression) {
    return expression.contains(RankBinder::isRank);
  }

  Relation getRelation() {
    return relation;
  }

  Expression replaceRanks(Expression value) {
    return value.replace(
        node -> isRank(node) ? slotsByCall.computeIfAbsent(node, _ -> addRank((Call) node)) : null);
  }

  private static boolean isRank(Expression node) {
    return node instanceof Call call && call.operator().isRank();
  }

  private Slot addRank(Call call) {
    if (slotsByCall.size() == MAX_RANK_COUNT) {
      throw new SchemaException(
          "a SELECT exceeds the limit of %d window functions".formatted(MAX_RANK_COUNT));
    }
    List<Field> fields = relation.fields();
    TermCompiler.Row row = terms.openRow(fields);
    List<Term> partition = new ArrayList<>();
    List<SortKey> order = new ArrayList<>();
    List<Expression> orderedValues = new ArrayList<>();
    for (Expression operand : call.operands()) {
      Call key = operand.isCallOf(Operator.SORT_KEY) ? (Call) operand : null;
      Term term = row.compileValue(key == null ? operand : key.getOperand(0));
      if (Expressions.isConstant(term.expression()) || orderedValues.contains(term.expression())) {
        continue;
      }
      orderedValues.add(term.expression());
      if (key == null) {
        partition.add(term);
      } else {
        order.add(new SortKey(term, new SortOrder(isTrue(key, 1), isTrue(key, 2))));
      }
    }
    RankFunction function = RankFunction.valueOf(call.operator().name());
    for (int index = readSlots.nextSetBit(0);
        index >= 0
            && function == RankFunction.ROW_NUMBER
            && !Uniqueness.isUnique(relation, orderedValues, List.of());
        index = readSlots.nextSetBit(index + 1)) {
      if (!orderedValues.contains(new Slot(index))) {
        orderedValues.add(new Slot(index));
        order.add(new SortKey(Term.ofColumn(fields, index), ASCENDING));
      }
    }
    Field rank = new Field(call.getSource().toString(), ColumnType.BIGINT, false, TextType.TEXT, 1);
    relation =
        new Relation.Rank(
            relation,
            function,
            List.copyOf(partition),
            List.copyOf(order),
            Expressions.concat(fields, List.of(rank)));
    readSlots.set(fields.size());
    return new Slot(fields.size());
  }

  private static boolean isTrue(Call key, int operandIndex) {
    return key.getOperand(operandIndex).equals(Expressions.TRUE);
  }
}
