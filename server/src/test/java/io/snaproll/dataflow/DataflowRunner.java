package io.snaproll.dataflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.snaproll.change.DimensionValue;
import io.snaproll.change.RowChangeWriter;
import io.snaproll.change.ViewError;
import io.snaproll.dataflow.PlanModel.Special;
import io.snaproll.schema.Arrangement;
import io.snaproll.schema.Contribution;
import io.snaproll.schema.Projection;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SharedFlow;
import io.snaproll.schema.View;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Runs all stages of a schema in memory, and sums what they send to the shards. */
final class DataflowRunner implements OperatorOutput, RestatementSchedule {
  private static final int PARTITION_COUNT = 2;

  /** The values are those of {@link PlanModel}. */
  record RowChange(int tableId, List<Object> row, int weight) {}

  final List<MemoryPages> stores = new ArrayList<>();

  /** Every call of the output, in order. */
  final List<String> calls = new ArrayList<>();

  int maxCallCountPerResume;
  boolean isScanning;
  boolean hasBackfillStep;
  long stepPairCount;
  long maxPartWeight = Long.MAX_VALUE;
  private final Schema schema;
  private final Stage.Sizes sizes;
  private final int chunkBytes;
  private final BooleanSupplier yields;
  private final List<Stage> stages = new ArrayList<>();
  private final RowChangeWriter writer = new RowChangeWriter(0, PARTITION_COUNT);
  private final List<byte[]> chunks = new ArrayList<>();
  private final Map<Integer, Map<List<Object>, List<BigInteger>>> cellsByViewId = new HashMap<>();
  private final Map<List<Object>, Long> errorCounts = new HashMap<>();
  private boolean hasYielded;

  DataflowRunner(
      Schema schema, Stage.Sizes sizes, int chunkBytes, int maxShortBytes, BooleanSupplier yields) {
    this.schema = schema;
    this.sizes = sizes;
    this.chunkBytes = chunkBytes;
    this.yields = yields;
    for (int i = 0; i < schema.dataflow().stageCount() * PARTITION_COUNT; i++) {
      stores.add(new MemoryPages(maxShortBytes));
    }
    restartStages();
  }

  /** Discards everything but the stores. */
  void restartStages() {
    stages.clear();
    for (int i = 0; i < stores.size(); i++) {
      stages.add(new Stage(schema.views(), 1 + i / PARTITION_COUNT, stores.get(i), sizes));
    }
  }

  void applySnapshot(List<RowChange> changes) throws IOException {
    chunks.clear();
    changes.forEach(this::scanRow);
    for (int destinationId = 0; destinationId < stages.size(); destinationId++) {
      chunks.add(writer.finish(new byte[0]));
      Stage stage = stages.get(destinationId);
      stage.beginSnapshot(this);
      for (byte[] chunk : List.copyOf(chunks)) {
        stage.addChanges(chunk, destinationId);
        finishBatch(stage);
      }
      stage.endSnapshot(this);
      finishBatch(stage);
    }
  }

  PlanModel.Result getResult(int viewId) {
    return new PlanModel.Result(
        cellsByViewId.getOrDefault(viewId, Map.of()),
        countErrors(viewId, ViewError.OVERFLOW)
            + countErrors(viewId, ViewError.RANK_LIMIT)
            + countErrors(viewId, ViewError.RANK_LIMIT_OF_SHARD_VALUE));
  }

  long countErrors(int viewId, ViewError error) {
    return errorCounts.getOrDefault(List.of(viewId, error), 0L);
  }

  boolean isRestating(int viewId) throws IOException {
    boolean isReported = false;
    for (Stage stage : stages) {
      isReported |= stage.listRestatingViewIds().contains(viewId);
    }
    assertThat(countErrors(viewId, ViewError.RESTATING) != 0).isEqualTo(isReported);
    return isReported;
  }

  boolean hasRestatement() throws IOException {
    for (View view : schema.views()) {
      if (isRestating(view.id())) {
        return true;
      }
    }
    return false;
  }

  /** Applies snapshots without changes until no view is restating. */
  void finishRestatements() throws IOException {
    isScanning = false;
    stepPairCount = Long.MAX_VALUE;
    while (hasRestatement()) {
      applySnapshot(List.of());
    }
  }

  @Override
  public boolean isScanning(View view) {
    return isScanning;
  }

  @Override
  public boolean hasBackfillStep(View view) {
    return hasBackfillStep;
  }

  @Override
  public long readStepPairCount(View view) {
    return stepPairCount;
  }

  ArrangementSize sumSizes(int arrangementId) {
    return stages.stream()
        .map(stage -> ArrangementSize.decodeAll(stage.getEncodedSizes()))
        .map(sizesById -> sizesById.getOrDefault(arrangementId, ArrangementSize.ZERO))
        .reduce(ArrangementSize.ZERO, ArrangementSize::add);
  }

  long countReads() {
    return stores.stream().mapToLong(store -> store.readCount).sum();
  }

  /** Takes only a part of a large weight, as the shards' format may. */
  @Override
  public long append(View view, Projection projection, Contribution contribution, long weight) {
    List<Object> key = new ArrayList<>();
    for (int i = 0; i < contribution.dimensionCount(); i++) {
      key.add(
          contribution.isNull(i)
              ? Special.NULL
              : contribution.isVarchar(i)
                  ? new String(contribution.getBytes(i), UTF_8)
                  : (Object) contribution.getLong(i));
    }
    calls.add(view.name() + key + Arrays.toString(contribution.accumulators()) + weight);
    assertThat(weight).isNotZero();
    Arrangement target = projection.findTarget();
    if (target != null) {
      var _ = writer.append(target, contribution, weight);
      if (writer.getSizeBytes() >= chunkBytes) {
        chunks.add(writer.finish(new byte[0]));
      }
      return weight;
    }
    long part =
        Math.abs(weight) == 3 ? weight / 3 : Math.clamp(weight, -maxPartWeight, maxPartWeight);
    PlanModel.addSums(
        cellsByViewId.computeIfAbsent(view.id(), _ -> new HashMap<>()),
        key,
        contribution.accumulators(),
        part);
    return part;
  }

  @Override
  public void appendViewError(View view, ViewError error, long weight) {
    calls.add(view.name() + error + weight);
    errorCounts.merge(List.of(view.id(), error), weight, Long::sum);
  }

  @Override
  public void appendShardValueError(View view, DimensionValue shardValue, long weight) {
    calls.add(view.name() + shardValue.hashCode());
    appendViewError(view, ViewError.RANK_LIMIT_OF_SHARD_VALUE, weight);
    errorCounts.merge(List.of(view.id(), shardValue), weight, Long::sum);
  }

  /** Returns the cells whose shard value, their first dimension, has no error. */
  Map<List<Object>, List<BigInteger>> filterReadableCells(int viewId, PlanModel.Result result) {
    return Maps.filterKeys(
        result.cells(),
        key ->
            errorCounts.getOrDefault(
                    List.of(
                        viewId,
                        switch (key.getFirst()) {
                          case Long number -> DimensionValue.ofNumber(number);
                          case String text -> DimensionValue.ofText(text.getBytes(UTF_8));
                          default -> DimensionValue.NULL;
                        }),
                    0L)
                == 0);
  }

  @Override
  public void recordInput(int sizeBytes) {}

  @Override
  public boolean shouldYield() {
    hasYielded |= yields.getAsBoolean();
    return hasYielded;
  }

  private void finishBatch(Stage stage) throws IOException {
    for (boolean isFinished = false; !isFinished; hasYielded = false) {
      int callCount = calls.size();
      isFinished = stage.resume(this);
      maxCallCountPerResume = Math.max(maxCallCountPerResume, calls.size() - callCount);
    }
  }

  private void scanRow(RowChange change) {
    RowBatch rows = new RowBatch(schema.tables().get(change.tableId()));
    int rowIndex = rows.addRow();
    for (int i = 0; i < change.row().size(); i++) {
      if (change.row().get(i) instanceof Long number) {
        rows.setLong(i, rowIndex, number);
      } else if (change.row().get(i) instanceof String text) {
        rows.setBytes(i, rowIndex, text.getBytes(UTF_8));
      }
    }
    for (SharedFlow flow :
        SharedFlow.listDistinct(schema.views(), view -> view.listScans(change.tableId()))) {
      Contribution contribution = new Contribution(flow.projection());
      if (flow.projection().evaluate(rows, rowIndex, contribution)) {
        var _ = append(flow.views().getFirst(), flow.projection(), contribution, change.weight());
      }
    }
  }
}
