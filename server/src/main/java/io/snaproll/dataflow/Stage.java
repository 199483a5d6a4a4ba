package io.snaproll.dataflow;

import io.snaproll.change.Changes;
import io.snaproll.change.EncodedRow;
import io.snaproll.common.ByteReader;
import io.snaproll.schema.Arrangement;
import io.snaproll.schema.BoundOperator;
import io.snaproll.schema.SharedFlow;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewPlan;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs the operators of one stage on one bucket's state. It collects row changes into a batch, and
 * applies them arrangement by arrangement. The output, and its order, is a function of the sequence
 * of calls to {@link #beginSnapshot}, {@link #addChanges} and {@link #endSnapshot}. One thread at a
 * time uses it.
 */
public final class Stage {
  private static final int CHANGE_OVERHEAD_BYTES = 80;

  /**
   * The thresholds of a stage.
   *
   * @param pageBytes the mean size of a leaf, on which the stored bytes depend
   * @param batchBytes the heap of a batch, on which the order of the output depends
   * @param cacheBytes the heap of the pages that a slice of changes holds, on which nothing depends
   */
  public record Sizes(int pageBytes, long batchBytes, long cacheBytes) {}

  private final Sizes sizes;
  private final PageCache pages;
  private final TreeEditor editor;
  private final Int2ObjectMap<ArrangementUpdater> updatersById = new Int2ObjectOpenHashMap<>();
  private final List<ArrangementUpdater> updaters = new ArrayList<>();
  private final Map<PairBudget.Id, PairBudget> budgets = new HashMap<>();
  private final List<Restatement> restatements = new ArrayList<>();
  private final StoredSizes storedSizes;
  private final PendingGroups pendingGroups = new PendingGroups();

  /** The bytes of the batch. */
  private final List<byte[]> arrays = new ArrayList<>();

  private long batchBytes;

  /** The size of {@link #updaters} while the batch is open. */
  private int nextUpdaterIndex;

  /** The size of {@link #restatements} until the end of a snapshot. */
  private int nextRestatementIndex;

  /** Set from {@link #endSnapshot} until the restatements start. */
  private @Nullable RestatementSchedule schedule;

  /** The changes of an arrangement that none of {@code views} reads are dropped. */
  public Stage(List<View> views, int stage, PageStore store, Sizes sizes) {
    this.sizes = sizes;
    pages = new PageCache(store, sizes.cacheBytes());
    editor = new TreeEditor(pages);
    storedSizes = new StoredSizes(store, updaters);
    Map<ViewPlan.Source, Map<View, BoundOperator>> operatorsBySource = new LinkedHashMap<>();
    for (View view : views) {
      for (BoundOperator operator : view.operators()) {
        if (operator.stage() == stage) {
          operatorsBySource
              .computeIfAbsent(operator.source(), _ -> new LinkedHashMap<>())
              .put(view, operator);
        }
      }
    }
    operatorsBySource.values().forEach(this::addOperator);
    nextUpdaterIndex = updaters.size();
    nextRestatementIndex = restatements.size();
  }

  public void beginSnapshot(RestatementSchedule snapshotSchedule) throws IOException {
    storedSizes.loadSizes();
    for (Restatement restatement : restatements) {
      restatement.beginSnapshot();
    }
    updaters.forEach(ArrangementUpdater::beginSnapshot);
    budgets.values().forEach(budget -> budget.beginSnapshot(snapshotSchedule));
  }

  /** Adds the records of {@code destinationId}. {@link #resume} must have returned true. */
  public void addChanges(byte[] changes, int destinationId) {
    Changes.forEachRowRecord(changes, destinationId, record -> addRecord(record, true));
    if (pendingGroups.getHeapBytes() >= sizes.batchBytes()) {
      addPendingGroups();
    }
    if (batchBytes >= sizes.batchBytes()) {
      closeBatch();
    }
  }

  /** Hands all remaining changes to {@link #resume}, which must have returned true. */
  public void endSnapshot(RestatementSchedule snapshotSchedule) {
    schedule = snapshotSchedule;
    addPendingGroups();
    closeBatch();
  }

  /**
   * Continues the closed batch until {@link OperatorOutput#shouldYield}, and returns whether it has
   * finished. The store then has every change.
   */
  public boolean resume(OperatorOutput output) throws IOException {
    while (nextUpdaterIndex < updaters.size()) {
      if (!updaters.get(nextUpdaterIndex).resume(output)) {
        return false;
      }
      if (++nextUpdaterIndex == updaters.size()) {
        arrays.clear();
      }
    }
    if (schedule != null) {
      storedSizes.saveSizes();
      for (Restatement restatement : restatements) {
        restatement.endSnapshot(schedule);
      }
      schedule = null;
      nextRestatementIndex = 0;
    }
    for (; nextRestatementIndex < restatements.size(); nextRestatementIndex++) {
      if (!restatements.get(nextRestatementIndex).resume(output)) {
        return false;
      }
    }
    return true;
  }

  /** Returns those of the finished snapshot, for {@link ArrangementSize#decodeAll}. */
  public byte[] getEncodedSizes() {
    return storedSizes.getValue();
  }

  /** Returns the ascending ids of the views that the finished snapshot has left unrestated. */
  public List<Integer> listRestatingViewIds() throws IOException {
    Set<Integer> ids = new TreeSet<>();
    for (Restatement restatement : restatements) {
      if (restatement.isUnfinished()) {
        restatement.views.forEach(view -> ids.add(view.id()));
      }
    }
    return List.copyOf(ids);
  }

  /** Returns the ascending ids of the views that have exceeded a {@link PairBudget}. */
  public List<Integer> listFailedViewIds() throws IOException {
    Set<Integer> ids = new TreeSet<>();
    for (PairBudget budget : budgets.values()) {
      if (budget.isExceeded()) {
        budget.getViews().forEach(view -> ids.add(view.id()));
      }
    }
    return List.copyOf(ids);
  }

  /** Each view has compiled the operator with its own flows. */
  private void addOperator(Map<View, BoundOperator> operatorsByView) {
    List<View> views = List.copyOf(operatorsByView.keySet());
    BoundOperator operator = operatorsByView.values().iterator().next();
    OperatorRows rows =
        new OperatorRows(
            operator,
            views,
            SharedFlow.listDistinct(
                views, view -> operatorsByView.getOrDefault(view, operator).flows()));
    ArrangementUpdater first = getUpdater(operator.inputs().getFirst());
    if (operator.limitsOnlyDelay() && !(operator.source() instanceof ViewPlan.Join)) {
      addBudget(PairBudget.Id.ofArrangement(first.getArrangementId()), rows);
    }
    if (operator.source() instanceof ViewPlan.Join join) {
      addJoin(join, rows, first, getUpdater(operator.inputs().getLast()));
    } else if (operator.source() instanceof ViewPlan.Rank rank) {
      first.addRank(new RankOperator(rank, rows, operatorsByView));
    } else {
      first.addUnaryOperator(rows);
    }
  }

  private void addJoin(
      ViewPlan.Join join, OperatorRows rows, ArrangementUpdater left, ArrangementUpdater right) {
    boolean limitsPairs = join.budgets().maxPairCount() > 0;
    PairBudget.Id budgetId = PairBudget.Id.ofJoin(join, rows.operator.limitsOnlyDelay());
    if (limitsPairs || rows.operator.limitsOnlyDelay()) {
      addBudget(budgetId, rows);
    }
    PairBudget budget = limitsPairs ? budgets.get(budgetId) : null;
    List<DeferredKeys> deferredKeys =
        List.of(createDeferredKeys(join, left, right), createDeferredKeys(join, right, left));
    for (int i = 0; i < 2; i++) {
      JoinSide side = new JoinSide(rows, i, deferredKeys, budget);
      (i == 0 ? left : right).addJoin(side, join.budgets().sumsGroups());
      restatements.add(
          new Restatement(
              deferredKeys.get(1 - i),
              side,
              rows.views,
              join.budgets(),
              rows.operator.limitsOnlyDelay()));
    }
  }

  private DeferredKeys createDeferredKeys(
      ViewPlan.Join join, ArrangementUpdater smallSide, ArrangementUpdater largeSide) {
    return new DeferredKeys(
        new DeferredKeyStore(
            pages,
            editor,
            sizes.pageBytes(),
            join.id(),
            smallSide.getArrangementId(),
            largeSide.getArrangementId()),
        smallSide,
        largeSide);
  }

  private ArrangementUpdater getUpdater(Arrangement arrangement) {
    return updatersById.computeIfAbsent(
        arrangement.id(),
        _ -> {
          updaters.add(new ArrangementUpdater(arrangement, pages, editor, sizes.pageBytes()));
          return updaters.getLast();
        });
  }

  private void addBudget(PairBudget.Id id, OperatorRows rows) {
    PairBudget budget = budgets.computeIfAbsent(id, _ -> new PairBudget(pages.store, id));
    budget.addViews(rows.views);
    rows.setBudget(budget);
  }

  private void closeBatch() {
    nextUpdaterIndex = 0;
    batchBytes = 0;
  }

  private void addPendingGroups() {
    if (pendingGroups.getHeapBytes() > 0) {
      addRecord(pendingGroups.takeRecord(), false);
    }
  }

  private void addRecord(byte[] record, boolean defersGroups) {
    long previousBytes = batchBytes;
    for (ByteReader reader = new ByteReader(record); reader.hasRemaining(); ) {
      int rowOffset = reader.readUnsignedInt() + reader.position();
      int keyOffset = reader.position();
      ArrangementUpdater updater = updatersById.get(reader.readUnsignedInt());
      reader.seek(EncodedRow.findEnd(record, rowOffset));
      if (updater == null) {
        continue;
      }
      if (defersGroups && updater.sumsGroups()) {
        pendingGroups.addChange(record, keyOffset, rowOffset, updater.getSums());
      } else {
        updater.getBatch(arrays).addChange(arrays.size(), keyOffset, rowOffset);
        batchBytes += CHANGE_OVERHEAD_BYTES;
      }
    }
    if (batchBytes > previousBytes) {
      arrays.add(record);
      batchBytes += record.length;
    }
  }
}
