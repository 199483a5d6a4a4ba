package io.snaproll.schema;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a dimension <em>isolates</em> a view: the groups of one seller depend on no row of
 * another. Every use of a table must be one of these, and all uses of one table the same:
 *
 * <ul>
 *   <li><em>Owned:</em> the conditions equate one of its values with the dimension. A column that
 *       has the dimension's name claims its row for that value, so it must be such a value.
 *   <li>A <em>child:</em> its row names a unique key of an owned table or of another child, as a
 *       refund names its order. If it names only a part, which a constant completes, the row may be
 *       any seller's, so a {@link ViewGrant} must share it.
 *   <li><em>Reference data:</em> other rows name its unique key, as an order names an exchange
 *       rate; nothing aggregates it before that; and it is none of the {@link SellerTables}. No
 *       proof shows that its rows are public, so a {@link ViewGrant} must share it.
 * </ul>
 *
 * <p>An aggregate must group, and a rank partition, by the value that owns its rows, or by the key
 * of their parent. One thread uses it.
 */
final class SellerIsolation {
  /**
   * What divides rows among the sellers.
   *
   * @param values for each column of that key, the expressions that equal it
   * @param parentIds the tables whose key it is; empty for the dimension itself
   */
  private record Key(List<Set<Expression>> values, List<Integer> parentIds) {
    Key transform(Function<Set<Expression>, Collection<Expression>> function) {
      return new Key(
          values.stream().<Set<Expression>>map(set -> Set.copyOf(function.apply(set))).toList(),
          parentIds);
    }

    boolean isComplete() {
      return values.stream().noneMatch(set -> set.stream().allMatch(Expressions::isConstant));
    }
  }

  private static final Key REFERENCE = new Key(List.of(), List.of(-1));

  private final String dimensionName;

  /** Whether a row can reach the result through the rows of another value. */
  private final boolean checksClaims;

  private final List<Table> tables;
  private final Supplier<Set<Integer>> sellerTableIds;
  private final Map<Integer, Key> keysByTableId = new HashMap<>();
  private final Set<Integer> sharedChildIds = new HashSet<>();

  private SellerIsolation(
      String dimensionName,
      boolean checksClaims,
      List<Table> tables,
      Set<Integer> otherSellerTableIds) {
    sellerTableIds =
        Suppliers.memoize(
            () ->
                Sets.union(SellerTables.findTableIds(tables, dimensionName), otherSellerTableIds));
    this.tables = tables;
    this.dimensionName = dimensionName;
    this.checksClaims = checksClaims;
  }

  /** {@code tables} are all of the schema. */
  static boolean isIsolating(
      Relation view, String dimensionName, Expression dimension, List<Table> tables) {
    return findReferenceTableIds(view, dimensionName, dimension, tables, Set.of()) != null;
  }

  /**
   * Returns the tables that a grant must share, or null if there is no proof.
   *
   * @param otherSellerTableIds no reference data, whatever follows from {@code tables}
   */
  static @Nullable Set<Integer> findReferenceTableIds(
      Relation view,
      String dimensionName,
      Expression dimension,
      List<Table> tables,
      Set<Integer> otherSellerTableIds) {
    boolean checksClaims = view.streamTables().count() > 1 || hasRank(view);
    var proof = new SellerIsolation(dimensionName, checksClaims, tables, otherSellerTableIds);
    return proof.isDivided(view, new Key(List.of(Set.of(dimension)), List.of()), List.of())
        ? Sets.union(
            Maps.filterValues(proof.keysByTableId, REFERENCE::equals).keySet(),
            proof.sharedChildIds)
        : null;
  }

  private static boolean hasRank(Relation relation) {
    return relation instanceof Relation.Rank
        || relation.inputs().stream().anyMatch(SellerIsolation::hasRank);
  }

  /** Returns whether the rows with one value of the key depend on no rows that have another. */
  private boolean isDivided(Relation relation, Key givenKey, List<Expression> conditions) {
    Key key = givenKey.transform(new Equalities(relation.fields(), conditions)::findEqualValues);
    if (!key.isComplete()) {
      return false;
    }
    return switch (relation) {
      case Relation.TableRows(Table table, _) -> tryAddUse(table, key);
      case Relation.Select select ->
          isDivided(
              select.input(),
              key.transform(
                  set -> Expressions.substituteSlots(set, Term.listExpressions(select.values()))),
              FlatSelect.combineFilters(select, conditions));
      case Relation.Union union ->
          union.inputs().stream().allMatch(input -> isDivided(input, key, conditions));
      case Relation.Group group -> {
        List<Expression> keys = Term.listExpressions(group.keys());
        yield isDivided(
            group.input(),
            key.transform(
                set ->
                    set.stream()
                        .filter(value -> Expressions.findSlots(value).length() <= keys.size())
                        .map(value -> Expressions.substituteSlots(value, keys))
                        .toList()),
            List.of());
      }
      // A row that fails the conditions still counts in the ranks of the others.
      case Relation.Rank rank ->
          isDivided(
              rank.input(),
              key.transform(set -> set.stream().filter(rank::isFixedByPartition).toList()),
              List.of());
      case Relation.Join join ->
          join.type() == JoinType.FULL
              ? isDividedFullJoin(join, key)
              : isDividedJoin(join, key, conditions);
    };
  }

  private boolean isDividedFullJoin(Relation.Join join, Key key) {
    JoinGraph graph = new JoinGraph(join);
    List<List<Expression>> pairs = new Equalities(join.fields(), graph.conditions).listPairs();
    Key sideKey =
        key.transform(
            set ->
                pairs.stream()
                    .filter(pair -> pair.stream().allMatch(Slot.class::isInstance))
                    .filter(
                        pair ->
                            set.contains(pair.getFirst())
                                || set.contains(new Call(Operator.COALESCE, pair, "")))
                    .flatMap(List::stream)
                    .toList());
    return IntStream.range(0, 2)
        .allMatch(
            i ->
                isDivided(
                    graph.inputs.get(i),
                    sideKey.transform(set -> graph.localize(set, i)),
                    List.of()));
  }

  private boolean isDividedJoin(Relation.Join join, Key givenKey, List<Expression> filters) {
    JoinGraph graph = new JoinGraph(join);
    List<Expression> conditions = Expressions.concat(filters, graph.conditions);
    boolean isLeftJoin = join.type() == JoinType.LEFT;
    // ON holds only for matched rows. A right column that is not NULL shows a match.
    Key rowKey =
        givenKey.transform(
            set ->
                set.stream()
                    .filter(v -> !isLeftJoin || v instanceof Slot || graph.readsOnly(v, 1))
                    .toList());
    boolean isMatched =
        !isLeftJoin || !rowKey.transform(set -> graph.localize(set, 0)).isComplete();
    Key matchedKey = rowKey.transform(new Equalities(join.fields(), conditions)::findEqualValues);
    long dividedMask = 0;
    for (int i = 0; i < graph.inputs.size(); i++) {
      int index = i;
      boolean followsOn = isMatched || i > 0;
      Key key = (followsOn ? matchedKey : rowKey).transform(set -> graph.localize(set, index));
      if (key.isComplete()) {
        List<Expression> inputConditions = graph.localize(followsOn ? conditions : filters, i);
        if (!isDivided(graph.inputs.get(i), key, inputConditions)) {
          return false;
        }
        dividedMask |= 1L << i;
      }
    }
    return dividedMask != 0 && tryAddRemainingInputs(graph, join.fields(), conditions, dividedMask);
  }

  /** Adds children first, since a table that is both has rows of one seller each. */
  private boolean tryAddRemainingInputs(
      JoinGraph graph, List<Field> fields, List<Expression> conditions, long ownedMask) {
    Equalities equalities = new Equalities(fields, conditions);
    long dividedMask = ownedMask;
    for (long previousMask = 0; previousMask != dividedMask; ) {
      previousMask = dividedMask;
      for (int i = 0; i < graph.inputs.size(); i++) {
        Key key =
            (dividedMask & (1L << i)) == 0
                ? findParentKey(graph, equalities, conditions, dividedMask, i, false)
                : null;
        if (key != null) {
          if (!isDivided(graph.inputs.get(i), key, graph.localize(conditions, i))) {
            return false;
          }
          dividedMask |= 1L << i;
        }
      }
    }
    addSharedChildren(graph, equalities, conditions, ownedMask, dividedMask & ~ownedMask);
    long knownMask = dividedMask;
    for (long previousMask = 0; previousMask != knownMask; ) {
      long mask = knownMask;
      previousMask = mask;
      Set<Expression> known =
          equalities.findDeterminedValues(List.of(), value -> (graph.findMask(value) & ~mask) == 0);
      for (int i = 0; i < graph.inputs.size(); i++) {
        Relation input = graph.inputs.get(i);
        if ((mask & (1L << i)) == 0
            && Uniqueness.isUnique(
                input, graph.localize(known, i), graph.localize(conditions, i))) {
          if (!tryAddReference(input)) {
            return false;
          }
          knownMask |= 1L << i;
        }
      }
    }
    return knownMask == graph.getFullMask();
  }

  /** Records the inputs of {@code childMask} that no chain of whole keys ties to an owned input. */
  private void addSharedChildren(
      JoinGraph graph,
      Equalities equalities,
      List<Expression> conditions,
      long ownedMask,
      long childMask) {
    long tiedMask = ownedMask;
    for (long previousMask = 0; previousMask != tiedMask; ) {
      previousMask = tiedMask;
      for (int i = 0; i < graph.inputs.size(); i++) {
        if ((childMask & ~tiedMask & (1L << i)) != 0
            && findParentKey(graph, equalities, conditions, tiedMask, i, true) != null) {
          tiedMask |= 1L << i;
        }
      }
    }
    for (int i = 0; i < graph.inputs.size(); i++) {
      if ((childMask & ~tiedMask & (1L << i)) != 0) {
        graph.inputs.get(i).streamTables().map(Table::id).forEach(sharedChildIds::add);
      }
    }
  }

  /** Returns the values by which an input names a unique key of one of {@code dividedMask}. */
  private static @Nullable Key findParentKey(
      JoinGraph graph,
      Equalities equalities,
      List<Expression> conditions,
      long dividedMask,
      int childIndex,
      boolean requiresWholeKey) {
    List<Set<Expression>> classes =
        equalities.listPairs().stream()
            .map(List::getFirst)
            .filter(value -> graph.readsOnly(value, 1L << childIndex))
            .map(value -> equalities.findEqualValues(List.of(value)))
            .distinct()
            .toList();
    for (int i = 0; i < graph.inputs.size(); i++) {
      int parentIndex = i;
      Relation parent = graph.inputs.get(i);
      List<Set<Expression>> shared =
          classes.stream().filter(set -> !graph.localize(set, parentIndex).isEmpty()).toList();
      List<Expression> parentValues =
          shared.stream().flatMap(set -> graph.localize(set, parentIndex).stream()).toList();
      if ((dividedMask & (1L << i)) != 0
          && !shared.isEmpty()
          && (requiresWholeKey
              ? Uniqueness.isWholeKey(parent, parentValues, graph.localize(conditions, i))
              : Uniqueness.isUnique(parent, parentValues, graph.localize(conditions, i)))) {
        return new Key(shared, parent.streamTables().limit(1).map(Table::id).toList())
            .transform(set -> graph.localize(set, childIndex));
      }
    }
    return null;
  }

  private boolean tryAddReference(Relation relation) {
    return relation instanceof Relation.TableRows(Table table, _)
        ? !sellerTableIds.get().contains(table.id()) && tryAddUse(table, REFERENCE)
        : !(relation instanceof Relation.Group || relation instanceof Relation.Rank)
            && relation.inputs().stream().allMatch(this::tryAddReference);
  }

  private boolean tryAddUse(Table table, Key key) {
    // The table may have got the column since the view was declared.
    if (checksClaims
        && Stream.concat(Stream.of(table), tables.stream().filter(t -> t.id() == table.id()))
            .map(version -> Column.findIndexInAnyCase(version.columns(), dimensionName))
            .filter(index -> index >= 0)
            .anyMatch(
                index ->
                    !key.parentIds().isEmpty()
                        || !key.values().getFirst().contains(new Slot(index)))) {
      return false;
    }
    Key other = keysByTableId.getOrDefault(table.id(), key);
    if (!other.parentIds().equals(key.parentIds())
        || other.values().size() != key.values().size()) {
      return false;
    }
    Key common =
        new Key(
            IntStream.range(0, key.values().size())
                .<Set<Expression>>mapToObj(
                    i -> Set.copyOf(Sets.intersection(key.values().get(i), other.values().get(i))))
                .toList(),
            key.parentIds());
    keysByTableId.put(table.id(), common);
    return common.isComplete();
  }
}
