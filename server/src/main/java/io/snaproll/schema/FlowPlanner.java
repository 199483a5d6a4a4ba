package io.snaproll.schema;

import io.snaproll.schema.ArrangementPool.Draft;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Slot;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Plans the rows of a relation as branches, and adds the arrangements that they read to the pool.
 * Callers name the conditions and the values that they need, which are evaluated as early as
 * possible, so an arrangement has no other rows or columns. One thread uses it.
 */
final class FlowPlanner {
  final ArrangementPool pool;
  final TermCompiler terms;
  final JoinOptions joinOptions;

  FlowPlanner(ArrangementPool pool, TermCompiler terms, JoinOptions joinOptions) {
    this.joinOptions = joinOptions;
    this.pool = pool;
    this.terms = terms;
  }

  /** {@code filters} and {@code values} are over the row of {@code relation}. */
  List<Branch> planRows(Relation relation, List<Expression> filters, List<Expression> values) {
    return FlatSelect.flatten(relation, filters, values).splitUnion().stream()
        .flatMap(select -> planSelect(select).stream())
        .toList();
  }

  private List<Branch> planSelect(FlatSelect select) {
    return switch (select.base()) {
      case Relation.TableRows(Table table, _) ->
          List.of(new Branch(new ViewPlan.Scan(table.id()), select.filters(), select.values()));
      case Relation.Join join ->
          JoinPlanner.planJoin(this, join, select.filters(), select.values());
      case Relation.Group group -> List.of(planGroup(group, select));
      case Relation.Rank rank -> RankPlanner.planRank(this, rank, select);
      case Relation.Select _, Relation.Union _ -> throw new IllegalStateException("not flattened");
    };
  }

  private Branch planGroup(Relation.Group group, FlatSelect select) {
    if (group.keys().isEmpty()) {
      throw new SchemaException(
          "a subquery or view with an aggregate but no GROUP BY is supported only in an inner join"
              + " with a table");
    }
    List<Integer> keyIndexes = IntStream.range(0, group.keys().size()).boxed().toList();
    List<Integer> columnIndexes =
        listGroupColumns(group, keyIndexes, Expressions.concat(select.filters(), select.values()));
    int id = pool.addDraft(draftGroups(group, columnIndexes, keyIndexes.size()));
    List<Expression> columns =
        IntStream.range(0, group.fields().size())
            .<Expression>mapToObj(index -> new Slot(columnIndexes.indexOf(index)))
            .toList();
    return new Branch(new ViewPlan.Read(id), List.of(), columns)
        .select(select.filters(), select.values());
  }

  /** Returns {@code firstIndexes}, the other keys, and the aggregates that {@code readers} read. */
  static List<Integer> listGroupColumns(
      Relation.Group group, List<Integer> firstIndexes, List<Expression> readers) {
    BitSet slots = new BitSet();
    slots.set(0, group.keys().size());
    readers.forEach(reader -> slots.or(Expressions.findSlots(reader)));
    firstIndexes.forEach(slots::clear);
    return Expressions.concat(firstIndexes, slots.stream().boxed().toList());
  }

  /** Returns the arrangement whose row has those columns of {@link #listGroupColumns}. */
  Draft draftGroups(Relation.Group group, List<Integer> columnIndexes, int keyColumnCount) {
    int keyCount = group.keys().size();
    List<Relation.Term> keys =
        columnIndexes.stream().limit(keyCount).map(group.keys()::get).toList();
    GroupPlanner planner =
        new GroupPlanner(
            this,
            new Relation.Group(
                group.input(),
                keys,
                columnIndexes.stream()
                    .skip(keyCount)
                    .map(index -> group.aggregates().get(index - keyCount))
                    .toList()),
            -1);
    return new Draft(
        keyColumnCount,
        List.of(),
        keyCount,
        Relation.Term.listFields(keys),
        true,
        planner.listMeasures(),
        planner.planBranches());
  }
}
