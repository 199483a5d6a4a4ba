package io.snaproll.schema;

import io.snaproll.schema.ArrangementPool.Draft;
import io.snaproll.schema.ArrangementPool.Placement;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Distribution;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans one join of two inputs. It divides the conditions into keys, filters of one side and the
 * rest, and evaluates each largest subexpression of one side before the join, unless the join pads
 * that side with NULLs. One thread uses it, once.
 */
final class JoinPlanner {
  private static final long LEFT_MASK = 1;
  private static final long RIGHT_MASK = 2;

  private final FlowPlanner planner;
  private final Relation.Join join;
  private final JoinGraph graph;
  private final Side left;
  private final Side right;
  private final List<Expression> residualConditions = new ArrayList<>();
  private final List<Expression> outputFilters = new ArrayList<>();

  /** The joins of this chain that are in their final order. */
  private final int orderedJoinCount;

  private JoinPlanner(FlowPlanner planner, Relation.Join join, int orderedJoinCount) {
    this.planner = planner;
    this.join = join;
    this.orderedJoinCount = orderedJoinCount;
    graph = JoinGraph.ofSides(join);
    left = new Side(0, join.type() == JoinType.FULL);
    right = new Side(1, join.type() != JoinType.INNER);
  }

  /** Like {@link FlowPlanner#planRows}. */
  static List<Branch> planJoin(
      FlowPlanner planner, Relation.Join join, List<Expression> filters, List<Expression> values) {
    if (join.type() != JoinType.INNER) {
      return new JoinPlanner(planner, removePadding(join, filters), 1)
          .planBranches(filters, values);
    }
    JoinGraph graph = new JoinGraph(join);
    List<Expression> conditions =
        ImpliedConditions.addInputFilters(graph, Expressions.concat(graph.conditions, filters));
    FilteredLookup lookup = FilteredLookup.findLookup(graph, join.fields(), conditions);
    if (lookup != null) {
      FlatSelect rest = lookup.rewriteJoin(planner.terms, conditions, values);
      return planJoin(planner, (Relation.Join) rest.base(), rest.filters(), rest.values());
    }
    JoinChain chain = new JoinChain(graph, join.fields(), conditions);
    return new JoinPlanner(planner, chain.getJoin(), graph.inputs.size() - 1)
        .planBranches(chain.rewriteConditions(conditions), chain.rewriteValues(values));
  }

  /**
   * Makes a left join an inner one if no padded row passes {@code filters}, so that they can be
   * keys or filters of its right side. It keeps its position, which for a subquery is the last.
   */
  private static Relation.Join removePadding(Relation.Join join, List<Expression> filters) {
    JoinGraph graph = JoinGraph.ofSides(join);
    return join.type() == JoinType.LEFT
            && filters.stream()
                .anyMatch(filter -> ImpliedConditions.rejectsNulls(graph, filter, RIGHT_MASK))
        ? new Relation.Join(JoinType.INNER, join.left(), join.right(), join.condition())
        : join;
  }

  /** Returns the left and the right value, if {@code condition} equates values of the two sides. */
  static @Nullable List<Expression> findKeyPair(
      JoinGraph graph, Expression condition, long leftMask, long rightMask) {
    if (condition instanceof Call call && call.operator() == Operator.EQUAL) {
      for (List<Expression> pair : List.of(call.operands(), call.operands().reversed())) {
        if (graph.readsOnly(pair.getFirst(), leftMask)
            && graph.readsOnly(pair.getLast(), rightMask)) {
          return pair;
        }
      }
    }
    return null;
  }

  private List<Branch> planBranches(List<Expression> filters, List<Expression> values) {
    graph.conditions.forEach(this::addJoinCondition);
    filters.forEach(join.type() == JoinType.INNER ? this::addJoinCondition : this::addFilter);
    ViewPlan.Budgets budgets = chooseBudgets();
    List<Expression> readers =
        Stream.of(values, outputFilters, residualConditions).flatMap(List::stream).toList();
    Draft leftDraft = left.createDraft(readers);
    Draft rightDraft = right.createDraft(readers);
    if (right.tryReplicate(rightDraft, left)) {
      leftDraft = leftDraft.withDistribution(Distribution.SPREAD);
      rightDraft = rightDraft.withDistribution(Distribution.REPLICATED);
    } else if (left.tryReplicate(leftDraft, right)) {
      leftDraft = leftDraft.withDistribution(Distribution.REPLICATED);
      rightDraft = rightDraft.withDistribution(Distribution.SPREAD);
    }
    ArrangementPool pool = planner.pool;
    int stage = Math.max(pool.findMinStage(leftDraft), pool.findMinStage(rightDraft));
    Placement leftPlacement = pool.addDraft(leftDraft, stage, 0, left.acceptsGuard());
    Placement rightPlacement =
        pool.addDraft(rightDraft, stage, leftPlacement.id(), right.acceptsGuard());
    UnaryOperator<Expression> rewriter =
        expression ->
            expression.replace(
                node ->
                    left.isColumn(node)
                        ? left.findSlot(node, leftPlacement, 0)
                        : right.isColumn(node)
                            ? right.findSlot(node, rightPlacement, ArrangementPool.RIGHT_OFFSET)
                            : null);
    outputFilters.replaceAll(rewriter);
    residualConditions.replaceAll(rewriter);
    if (leftPlacement.guardIndex() >= 0) {
      outputFilters.add(new Slot(leftPlacement.guardIndex()));
    }
    if (rightPlacement.guardIndex() >= 0) {
      (right.isPadded ? residualConditions : outputFilters)
          .add(new Slot(ArrangementPool.RIGHT_OFFSET + rightPlacement.guardIndex()));
    }
    Scalar condition = new Scalar(Expressions.combineConditions(residualConditions));
    return List.of(
        new Branch(
            new ViewPlan.Join(
                join.type(), leftPlacement.id(), rightPlacement.id(), condition, 0, budgets),
            outputFilters,
            values.stream().map(rewriter).toList()));
  }

  private void addJoinCondition(Expression condition) {
    List<Expression> pair = findKeyPair(graph, condition, LEFT_MASK, RIGHT_MASK);
    if (pair != null) {
      Term leftKey = left.compileValue(pair.getFirst());
      Term rightKey = right.compileValue(pair.getLast());
      left.addKey(leftKey, rightKey.field());
      right.addKey(rightKey, leftKey.field());
    } else if (join.type() != JoinType.FULL && graph.readsOnly(condition, RIGHT_MASK)) {
      right.filters.add(right.localize(condition));
    } else if (join.type() == JoinType.INNER) {
      addFilter(condition);
    } else {
      residualConditions.add(condition);
    }
  }

  private void addFilter(Expression filter) {
    boolean isPushed = !left.isPadded && graph.findMask(filter) <= LEFT_MASK;
    (isPushed ? left.filters : outputFilters).add(filter);
  }

  private ViewPlan.Budgets chooseBudgets() {
    boolean isLeftUnique = left.isUnique();
    boolean isRightUnique = right.isUnique();
    if (isLeftUnique != isRightUnique) {
      return new ViewPlan.Budgets(
          planner.joinOptions.restatementBudget,
          0,
          hasGroups(isLeftUnique ? join.left() : join.right()));
    }
    if (!isLeftUnique && left.keys.isEmpty()) {
      throw new SchemaException(
          "a cross join is not supported; a join or a correlated subquery needs an = between values"
              + " of its two sides");
    }
    return new ViewPlan.Budgets(
        planner.joinOptions.restatementBudget,
        isLeftUnique ? 0 : ViewPlan.Budgets.DEFAULT_MAX_PAIR_COUNT,
        !isLeftUnique);
  }

  static boolean hasGroups(Relation relation) {
    return relation instanceof Relation.Group
        || relation.inputs().stream().anyMatch(JoinPlanner::hasGroups);
  }

  /** One input. Its lists have expressions over that input's own row. */
  private final class Side {
    final List<Expression> filters = new ArrayList<>();
    final List<Expression> keys = new ArrayList<>();
    final boolean isPadded;
    private final int index;
    private final Relation relation;
    private final TermCompiler.Row row;

    /** The keys before their conversion, which is injective unless it removes spaces. */
    private final List<Expression> exactKeys = new ArrayList<>();

    /** The columns of the draft, and then its measures. */
    private final List<Expression> columns = new ArrayList<>();

    /** Set if the input's own grouped arrangement serves the join. */
    private @Nullable FlatSelect groups;

    Side(int index, boolean isPadded) {
      this.index = index;
      this.isPadded = isPadded;
      relation = graph.inputs.get(index);
      row = planner.terms.openRow(relation.fields());
    }

    Expression localize(Expression expression) {
      return Expressions.shiftSlots(expression, -graph.getOffset(index));
    }

    Term compileValue(Expression expression) {
      return row.compileValue(localize(expression));
    }

    /** Adds a key that has equal bytes exactly if the comparison with {@code other} is true. */
    void addKey(Term key, Field other) {
      Expression value = key.expression();
      if (other.textType().isChar() && key.field().textType().kind() == TextType.Kind.VARCHAR) {
        keys.add(Expressions.createCall(Operator.TRIM_PADDING, value));
        return;
      }
      exactKeys.add(value);
      if (key.field().type().equals(ColumnType.DATE) && !other.type().equals(ColumnType.DATE)) {
        keys.add(Expressions.createCast(value, other.type()));
        return;
      }
      int scale = key.field().type().scale();
      int otherScale = other.type().scale();
      if (scale >= otherScale) {
        keys.add(value);
        return;
      }
      long factor = Math.powExact(10L, otherScale - scale);
      Expression limit =
          new NumberLiteral(BigDecimal.valueOf(Long.MAX_VALUE / factor, scale).toPlainString());
      Expression canConvert =
          Expressions.createCall(
              Operator.AND,
              Expressions.createCall(Operator.AT_MOST, value, limit),
              Expressions.createCall(
                  Operator.AT_LEAST, value, Expressions.createCall(Operator.NEGATE, limit)));
      Expression converted = Expressions.createCast(value, TypeRules.createWideDecimal(otherScale));
      keys.add(Expressions.createCall(Operator.CASE, canConvert, converted, new NullLiteral()));
    }

    boolean isUnique() {
      return Uniqueness.isUnique(relation, exactKeys, filters);
    }

    /** No bucket would know that a replicated row has no match, so it must not be padded. */
    boolean tryReplicate(Draft draft, Side other) {
      if (other.isPadded || draft.isGrouped()) {
        return false;
      }
      boolean isLookup = isUnique() && !other.isUnique();
      return (isLookup && keys.isEmpty())
          || (FlatSelect.flatten(relation).base() instanceof Relation.TableRows(Table table, _)
              && planner.joinOptions.tryReplicateTable(
                  table, draft.fields().subList(0, keys.size()), isLookup));
    }

    /**
     * Rows that a guard excludes still reach the join's other conditions, so there must be none
     * that could fail on them.
     */
    boolean acceptsGuard() {
      FlatSelect select = FlatSelect.flatten(relation, List.of(), keys);
      return join.type() != JoinType.FULL
          && outputFilters.isEmpty()
          && residualConditions.isEmpty()
          && select.base() instanceof Relation.TableRows
          && Uniqueness.isUnique(select.base(), select.values(), List.of());
    }

    /** Returns whether the arrangement stores the value of {@code node}, of the join's row. */
    boolean isColumn(Expression node) {
      return (node instanceof Slot || (!isPadded && groups == null))
          && graph.readsOnly(node, 1L << index);
    }

    Slot findSlot(Expression node, Placement placement, int offset) {
      Expression value = localize(node);
      return new Slot(
          offset
              + (groups == null
                  ? placement.columnIndexes().get(columns.indexOf(value))
                  : columns.indexOf(groups.expand(value))));
    }

    Draft createDraft(List<Expression> readers) {
      Draft groupDraft = tryDraftGroups(readers);
      if (groupDraft != null) {
        return groupDraft;
      }
      columns.addAll(keys);
      for (Expression reader : readers) {
        var _ =
            reader.replace(
                node ->
                    isColumn(node)
                        ? new Slot(Expressions.addIfAbsent(columns, localize(node)))
                        : null);
      }
      List<Field> fields = columns.stream().map(value -> row.compileValue(value).field()).toList();
      boolean isPreserved = join.type() == JoinType.FULL || (index == 0 && right.isPadded);
      for (int i = 0; i < keys.size() && !isPreserved; i++) {
        if (fields.get(i).nullable()) {
          filters.add(Expressions.createNotNull(keys.get(i)));
        }
      }
      List<Branch> branches =
          index == 0 && orderedJoinCount > 1
              ? new JoinPlanner(planner, (Relation.Join) relation, orderedJoinCount - 1)
                  .planBranches(filters, columns)
              : planner.planRows(relation, filters, columns);
      return new Draft(keys.size(), List.of(), keys.size(), fields, false, List.of(), branches);
    }

    /** Succeeds if the join reads plain columns of all groups, and its keys are keys of theirs. */
    private @Nullable Draft tryDraftGroups(List<Expression> readers) {
      FlatSelect select = FlatSelect.flatten(relation);
      if (!(select.base() instanceof Relation.Group group)
          || group.keys().isEmpty()
          || !filters.isEmpty()
          || !select.filters().isEmpty()) {
        return null;
      }
      List<Expression> readSlots =
          readers.stream()
              .flatMap(
                  reader -> Expressions.findSlots(reader).stream().<Expression>mapToObj(Slot::new))
              .toList();
      List<Expression> readValues =
          graph.localize(readSlots, index).stream().map(select::expand).toList();
      List<Integer> keyIndexes =
          keys.stream()
              .map(key -> select.expand(key) instanceof Slot(int i) ? i : Integer.MAX_VALUE)
              .filter(i -> i < group.keys().size())
              .distinct()
              .toList();
      if (keyIndexes.size() < keys.size()
          || !readValues.stream().allMatch(Slot.class::isInstance)) {
        return null;
      }
      groups = select;
      List<Integer> columnIndexes = FlowPlanner.listGroupColumns(group, keyIndexes, readValues);
      columnIndexes.forEach(columnIndex -> columns.add(new Slot(columnIndex)));
      return planner.draftGroups(group, columnIndexes, keys.size());
    }
  }
}
