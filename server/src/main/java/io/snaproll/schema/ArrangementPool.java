package io.snaproll.schema;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.snaproll.schema.ViewPlan.Distribution;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Expression.StringLiteral;
import io.snaproll.schema.syntax.Expression.TypeName;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The arrangements of the views of one schema change. Equal ones are stored once. So are inputs of
 * joins that differ only in columns that cannot overflow: the shared one has the columns of all. If
 * they are a table by its primary key, their filters may differ too: the shared one then has the
 * rows of all, and a <em>guard</em> column with the result of each filter.
 *
 * <p>Since a later view can so widen the left input of a join, an expression names the right
 * input's columns from {@link #RIGHT_OFFSET}, and guards from {@link #GUARD_OFFSET}, until {@link
 * #createPlan}. One thread uses it.
 */
final class ArrangementPool {
  static final int RIGHT_OFFSET = 1 << 24;

  private static final int GUARD_OFFSET = 1 << 20;
  private static final Field GUARD_FIELD =
      new Field("", ColumnType.BOOLEAN, true, TextType.TEXT, 1);

  /** Each stage has operator buckets of its own, and delays a snapshot. */
  private static final int MAX_STAGE = 16;

  private static final Set<Operator> INFALLIBLE_OPERATORS =
      Set.of(Operator.UPPER, Operator.LOWER, Operator.DATE_TRUNC);

  /**
   * An arrangement without an id. The values of each branch are its fields, and then its addends.
   *
   * @param fixedCount the first fields, which every reader needs at those indexes
   */
  record Draft(
      int keyColumnCount,
      List<ViewPlan.SortOrder> sortOrders,
      int fixedCount,
      List<Field> fields,
      boolean isGrouped,
      List<Measure> measures,
      List<Branch> branches,
      Distribution distribution) {
    Draft(
        int keyColumnCount,
        List<ViewPlan.SortOrder> sortOrders,
        int fixedCount,
        List<Field> fields,
        boolean isGrouped,
        List<Measure> measures,
        List<Branch> branches) {
      this(
          keyColumnCount,
          sortOrders,
          fixedCount,
          fields,
          isGrouped,
          measures,
          branches,
          Distribution.BY_KEY);
    }

    Draft withDistribution(Distribution other) {
      return new Draft(
          keyColumnCount, sortOrders, fixedCount, fields, isGrouped, measures, branches, other);
    }
  }

  /**
   * @param columnIndexes the index in the arrangement of each field of the draft
   * @param guardIndex unless it is -1, the reader must skip the rows in which that column is not
   *     true
   */
  record Placement(int id, List<Integer> columnIndexes, int guardIndex) {}

  /** A field, and its value in each branch. */
  private record StoredColumn(Field field, List<Expression> values) {}

  /** What the drafts of one arrangement have in common. */
  private record Identity(
      int stage, Draft fixedPart, boolean hasGuards, Set<StoredColumn> fallibleColumns) {}

  /** {@code filters} has those that the identity lacks, one for each different draft. */
  private record Entry(
      int id, Identity identity, List<StoredColumn> extraColumns, List<Expression> filters) {
    List<Expression> listGuards() {
      return filters.stream()
          .filter(filter -> filters.size() > 1 && !filter.equals(Expressions.TRUE))
          .toList();
    }

    int countColumns() {
      Draft draft = identity.fixedPart();
      return draft.fixedCount()
          + draft.measures().size()
          + extraColumns.size()
          + listGuards().size();
    }

    /** Returns the final form of a column of a {@link Placement}. */
    Expression resolveColumn(int index, int offset) {
      if (index < GUARD_OFFSET) {
        return new Slot(offset + index);
      }
      List<Expression> guards = listGuards();
      int guardIndex = guards.indexOf(filters.get(index - GUARD_OFFSET));
      return guardIndex < 0
          ? Expressions.TRUE
          : new Slot(offset + countColumns() - guards.size() + guardIndex);
    }
  }

  private final Map<Integer, Entry> entriesById = new HashMap<>();
  private final Map<Identity, List<Entry>> entriesByIdentity = new HashMap<>();
  private final Map<ViewPlan.Join, Integer> idsByJoin = new HashMap<>();
  private final int planVersion;
  private int nextId;

  ArrangementPool(int firstId, int planVersion) {
    this.planVersion = planVersion;
    nextId = firstId;
  }

  /** No later view shares an arrangement with an earlier one. */
  void stopSharing() {
    entriesByIdentity.clear();
  }

  /** Returns the first stage at which the rows of {@code draft} are available. */
  int findMinStage(Draft draft) {
    return 1
        + draft.branches().stream()
            .flatMap(branch -> streamInputs(branch.source()))
            .mapToInt(entry -> entry.identity().stage())
            .max()
            .orElse(0);
  }

  int addDraft(Draft draft) {
    return addDraft(draft, findMinStage(draft), 0, false).id();
  }

  /**
   * Returns an arrangement at {@code stage} that has another id than {@code excludedId}.
   *
   * @param acceptsGuard whether the draft is one table by its primary key, and its reader can skip
   *     rows
   */
  Placement addDraft(Draft draft, int stage, int excludedId, boolean acceptsGuard) {
    if (stage > MAX_STAGE) {
      throw new SchemaException(
          "the view exceeds the limit of %d joins and aggregations in sequence"
              .formatted(MAX_STAGE));
    }
    List<StoredColumn> extraColumns =
        IntStream.range(draft.fixedCount(), draft.fields().size())
            .mapToObj(
                i ->
                    new StoredColumn(
                        Fields.withName(draft.fields().get(i), ""),
                        draft.branches().stream().map(branch -> branch.values().get(i)).toList()))
            .toList();
    Branch first = draft.branches().getFirst();
    boolean hasGuard =
        acceptsGuard
            && Stream.concat(first.filters().stream(), first.values().stream())
                .noneMatch(ArrangementPool::canOverflow);
    Identity identity =
        new Identity(
            stage,
            findFixedPart(draft, hasGuard),
            hasGuard,
            extraColumns.stream()
                .filter(column -> column.values().stream().anyMatch(ArrangementPool::canOverflow))
                .collect(Collectors.toSet()));
    List<Entry> entries = entriesByIdentity.computeIfAbsent(identity, _ -> new ArrayList<>());
    if (entries.stream().allMatch(entry -> entry.id() == excludedId)) {
      entries.add(new Entry(nextId++, identity, new ArrayList<>(), new ArrayList<>()));
      entriesById.put(entries.getLast().id(), entries.getLast());
    }
    Entry entry = entries.getFirst().id() == excludedId ? entries.getLast() : entries.getFirst();
    List<Integer> indexes =
        new ArrayList<>(IntStream.range(0, draft.fixedCount()).boxed().toList());
    for (StoredColumn column : extraColumns) {
      indexes.add(draft.fixedCount() + Expressions.addIfAbsent(entry.extraColumns(), column));
    }
    Expression filter = Expressions.combineConditions(first.filters());
    int guardIndex =
        hasGuard ? GUARD_OFFSET + Expressions.addIfAbsent(entry.filters(), filter) : -1;
    return new Placement(entry.id(), indexes, guardIndex);
  }

  /** Returns the plan that ends in {@code output}, with the arrangements as they are now. */
  ViewPlan createPlan(ViewPlan.Output output) {
    Map<Integer, ViewPlan.Arrangement> arrangements = new TreeMap<>();
    List<ViewPlan.Flow> flows = resolveFlows(output.flows(), arrangements);
    return new ViewPlan(
        planVersion,
        List.copyOf(arrangements.values()),
        new ViewPlan.Output(
            output.dimensions(),
            output.declaredDimensionCount(),
            output.measures(),
            flows,
            output.shardDimensionIndex(),
            output.unitDimensionIndex(),
            output.rangeDimensionIndex(),
            output.hasDuplicates(),
            output.isolatingDimensions()));
  }

  /** Adds what the flows read to {@code arrangements}. */
  private List<ViewPlan.Flow> resolveFlows(
      List<ViewPlan.Flow> flows, Map<Integer, ViewPlan.Arrangement> arrangements) {
    List<ViewPlan.Flow> result = new ArrayList<>();
    for (ViewPlan.Flow flow : flows) {
      for (Entry entry : streamInputs(flow.source()).toList()) {
        if (!arrangements.containsKey(entry.id())) {
          arrangements.put(entry.id(), createArrangement(entry, arrangements));
        }
      }
      result.add(flow.source() instanceof ViewPlan.Join join ? resolveJoinFlow(flow, join) : flow);
    }
    return List.copyOf(result);
  }

  private ViewPlan.Flow resolveJoinFlow(ViewPlan.Flow flow, ViewPlan.Join join) {
    List<Entry> inputs = streamInputs(join).toList();
    int leftCount = inputs.getFirst().countColumns();
    UnaryOperator<Scalar> resolver =
        scalar ->
            new Scalar(
                scalar
                    .expression()
                    .replace(
                        node ->
                            !(node instanceof Slot(int index))
                                ? null
                                : index < RIGHT_OFFSET
                                    ? inputs.getFirst().resolveColumn(index, 0)
                                    : inputs
                                        .getLast()
                                        .resolveColumn(index - RIGHT_OFFSET, leftCount)));
    Scalar condition = removeTrueConditions(resolver.apply(join.condition()));
    IntFunction<ViewPlan.Join> joinWithId =
        id ->
            new ViewPlan.Join(
                join.type(), join.leftId(), join.rightId(), condition, id, join.budgets());
    return new ViewPlan.Flow(
        joinWithId.apply(idsByJoin.computeIfAbsent(joinWithId.apply(0), _ -> idsByJoin.size())),
        removeTrueConditions(resolver.apply(flow.filter())),
        flow.columns().stream().map(resolver).toList(),
        flow.addends().stream().map(resolver).toList());
  }

  private static Scalar removeTrueConditions(Scalar condition) {
    return new Scalar(
        Expressions.combineConditions(Expressions.splitConditions(condition.expression())));
  }

  private ViewPlan.Arrangement createArrangement(
      Entry entry, Map<Integer, ViewPlan.Arrangement> arrangements) {
    Draft draft = entry.identity().fixedPart();
    List<StoredColumn> addedColumns = new ArrayList<>(entry.extraColumns());
    entry
        .listGuards()
        .forEach(guard -> addedColumns.add(new StoredColumn(GUARD_FIELD, List.of(guard))));
    List<Field> fields =
        Expressions.concat(draft.fields(), Lists.transform(addedColumns, StoredColumn::field));
    List<Expression> sharedFilters =
        entry.filters().contains(Expressions.TRUE)
            ? List.of()
            : entry.filters().size() <= 1
                ? entry.filters()
                : List.of(
                    new Call(
                        Operator.OR,
                        List.copyOf(entry.filters()),
                        PlanSignature.SHARED_FILTER_SQL));
    List<ViewPlan.Flow> flows = new ArrayList<>();
    for (Branch branch : draft.branches()) {
      List<Expression> values = new ArrayList<>(branch.values());
      addedColumns.forEach(column -> values.add(column.values().get(flows.size())));
      List<Expression> filters = Expressions.concat(branch.filters(), sharedFilters);
      flows.add(new Branch(branch.source(), filters, values).toFlow(fields.size()));
    }
    return new ViewPlan.Arrangement(
        entry.id(),
        entry.identity().stage(),
        draft.keyColumnCount(),
        draft.sortOrders(),
        IntStream.range(0, fields.size())
            .mapToObj(i -> Fields.withName(fields.get(i), Relation.Term.nameColumn(i)))
            .toList(),
        draft.isGrouped(),
        draft.measures(),
        resolveFlows(flows, arrangements),
        draft.distribution());
  }

  private Stream<Entry> streamInputs(ViewPlan.Source source) {
    List<Integer> ids =
        switch (source) {
          case ViewPlan.Scan _ -> List.of();
          case ViewPlan.Read(int id) -> List.of(id);
          case ViewPlan.Join join -> List.of(join.leftId(), join.rightId());
          case ViewPlan.Extreme(int id, _) -> List.of(id);
          case ViewPlan.Lag(int id) -> List.of(id);
          case ViewPlan.Rank rank -> List.of(rank.arrangementId());
        };
    return ids.stream().map(id -> requireNonNull(entriesById.get(id)));
  }

  private static Draft findFixedPart(Draft draft, boolean hasGuard) {
    int count = draft.fixedCount();
    return new Draft(
        draft.keyColumnCount(),
        draft.sortOrders(),
        count,
        draft.fields().stream().limit(count).map(field -> Fields.withName(field, "")).toList(),
        draft.isGrouped(),
        draft.measures(),
        draft.branches().stream()
            .map(
                branch ->
                    new Branch(
                        branch.source(),
                        hasGuard ? List.of() : branch.filters(),
                        draft.isGrouped() ? branch.values() : branch.values().subList(0, count)))
            .toList(),
        draft.distribution());
  }

  static boolean canOverflow(Expression expression) {
    return expression.contains(
        node ->
            node instanceof Call call
                && !call.operator().isCondition()
                && !INFALLIBLE_OPERATORS.contains(call.operator())
                && !(call.operator() == Operator.CAST
                    && call.getOperand(1) instanceof TypeName type
                    && type.name().equals("date"))
                && !(call.operator() == Operator.AT_TIME_ZONE
                    && call.getOperand(1) instanceof StringLiteral));
  }
}
