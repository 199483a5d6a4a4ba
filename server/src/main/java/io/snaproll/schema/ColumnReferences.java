package io.snaproll.schema;

import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.SortKey;
import io.snaproll.schema.Relation.Term;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds whether a column of a table reaches an output, a condition or an aggregate of a query,
 * under any name. A plan need not read such a column: it counts rows for the COUNT of one that is
 * NOT NULL. Immutable; it needs the stack of a {@link CompilerThread}.
 */
record ColumnReferences(int tableId, int columnIndex) {
  boolean existIn(Relation query) {
    BitSet outputs = new BitSet();
    outputs.set(0, query.fields().size());
    return existIn(query, outputs);
  }

  /** {@code usedSlots} are the fields of {@code relation} that the enclosing query refers to. */
  private boolean existIn(Relation relation, BitSet usedSlots) {
    return switch (relation) {
      case Relation.TableRows(Table table, _) ->
          table.id() == tableId && usedSlots.get(columnIndex);
      case Relation.Select(Relation input, Term filter, List<Term> values) -> {
        Stream<Term> usedValues =
            IntStream.range(0, values.size()).filter(usedSlots::get).mapToObj(values::get);
        yield existIn(input, findSlots(Stream.concat(Stream.of(filter), usedValues)));
      }
      case Relation.Join join -> {
        BitSet slots = findSlots(Stream.of(join.condition()));
        slots.or(usedSlots);
        int leftCount = join.left().fields().size();
        yield existIn(join.left(), slots.get(0, leftCount))
            || existIn(join.right(), slots.get(leftCount, join.fields().size()));
      }
      case Relation.Group(Relation input, List<Term> keys, List<Aggregate> aggregates) ->
          existIn(
              input,
              findSlots(
                  Stream.concat(keys.stream(), aggregates.stream().map(Aggregate::argument))));
      case Relation.Rank rank -> {
        BitSet slots =
            findSlots(
                Stream.concat(rank.partition().stream(), rank.order().stream().map(SortKey::term)));
        slots.or(usedSlots.get(0, rank.input().fields().size()));
        yield existIn(rank.input(), slots);
      }
      case Relation.Union union ->
          union.inputs().stream().anyMatch(input -> existIn(input, usedSlots));
    };
  }

  private static BitSet findSlots(Stream<Term> terms) {
    BitSet slots = new BitSet();
    terms.forEach(term -> slots.or(Expressions.findSlots(term.expression())));
    return slots;
  }
}
