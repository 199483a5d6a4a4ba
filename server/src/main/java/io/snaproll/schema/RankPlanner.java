package io.snaproll.schema;

import io.snaproll.schema.ArrangementPool.Draft;
import io.snaproll.schema.Relation.SortKey;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Plans a rank as an arrangement by its partition, in its order. A condition that bounds the rank
 * becomes the operator's limit, and one on the partition alone precedes the arrangement.
 */
final class RankPlanner {
  private RankPlanner() {}

  static List<Branch> planRank(FlowPlanner planner, Relation.Rank rank, FlatSelect select) {
    Slot rankSlot = new Slot(rank.input().fields().size());
    List<Expression> readers = Expressions.concat(select.filters(), select.values());
    if (readers.stream().noneMatch(reader -> reader.contains(rankSlot::equals))) {
      return planner.planRows(rank.input(), select.filters(), select.values());
    }
    List<Expression> inputFilters =
        select.filters().stream().filter(rank::isFixedByPartition).toList();
    List<Expression> filters =
        select.filters().stream().filter(filter -> !inputFilters.contains(filter)).toList();
    BitSet slots = new BitSet();
    Expressions.concat(filters, select.values())
        .forEach(reader -> slots.or(Expressions.findSlots(reader)));
    slots.clear(rankSlot.index());

    List<Term> stored = new ArrayList<>(rank.partition());
    rank.order().forEach(key -> stored.add(key.term()));
    List<Expression> keys = Term.listExpressions(rank.partition());
    List<Expression> columns = new ArrayList<>();
    for (int i = 0; i < rankSlot.index(); i++) {
      int keyIndex = keys.indexOf(new Slot(i));
      columns.add(new Slot(keyIndex >= 0 ? keyIndex : stored.size()));
      if (keyIndex < 0 && slots.get(i)) {
        stored.add(Term.ofColumn(rank.input().fields(), i));
      }
    }
    columns.add(new Slot(stored.size()));
    int id =
        planner.pool.addDraft(
            new Draft(
                keys.size(),
                rank.order().stream().map(SortKey::order).toList(),
                stored.size(),
                Term.listFields(stored),
                false,
                List.of(),
                planner.planRows(rank.input(), inputFilters, Term.listExpressions(stored))));
    TermCompiler.Row row = planner.terms.openRow(rank.fields());
    long maxRank =
        filters.stream()
            .mapToLong(filter -> findMaxRank(filter, rankSlot, row))
            .reduce(Long.MAX_VALUE, Math::min);
    ViewPlan.Rank source =
        new ViewPlan.Rank(id, rank.function(), maxRank, ViewPlan.Rank.DEFAULT_MAX_ROW_COUNT);
    return List.of(new Branch(source, List.of(), columns).select(filters, select.values()));
  }

  /** Returns a rank above which no row passes {@code filter}. */
  private static long findMaxRank(Expression filter, Slot rank, TermCompiler.Row row) {
    if (!(filter instanceof Call call) || call.operands().size() < 2) {
      return Long.MAX_VALUE;
    }
    List<Expression> operands = call.operands();
    boolean isRankFirst = operands.getFirst().equals(rank);
    if (!isRankFirst && !(operands.size() == 2 && operands.getLast().equals(rank))) {
      return Long.MAX_VALUE;
    }
    long bound = 0;
    for (Expression other :
        isRankFirst ? operands.subList(1, operands.size()) : List.of(operands.getFirst())) {
      if (!Expressions.isConstant(other) || !row.compileValue(other).field().type().isInteger()) {
        return Long.MAX_VALUE;
      }
      Long value = row.evaluateConstant(other);
      bound = Math.max(bound, value == null ? 0 : value);
    }
    return switch (call.operator()) {
      case EQUAL, IN -> bound;
      case AT_MOST -> isRankFirst ? bound : Long.MAX_VALUE;
      case AT_LEAST -> isRankFirst ? Long.MAX_VALUE : bound;
      case LESS -> isRankFirst ? bound - 1 : Long.MAX_VALUE;
      case GREATER -> isRankFirst ? Long.MAX_VALUE : bound - 1;
      default -> Long.MAX_VALUE;
    };
  }
}
