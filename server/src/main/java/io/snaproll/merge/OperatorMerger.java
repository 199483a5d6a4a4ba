package io.snaproll.merge;

import io.snaproll.dataflow.Stage;
import io.snaproll.lake.BackfillSteps;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Command;
import io.snaproll.lake.Lake;
import io.snaproll.lake.OperatorReport;
import io.snaproll.merge.index.KeyIndex;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.Schema;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns the row changes that an operator bucket receives into its own changes. A snapshot's input
 * may come in several parts, and its pages move to the disk as they grow, so neither has to fit the
 * heap. One thread at a time uses it.
 */
final class OperatorMerger implements Merger {
  /** The next change arrays of one snapshot, in the order that every replica sees. */
  record Input(long snapshotId, List<byte[]> changes, boolean endsSnapshot) {}

  private static final long MAX_SLICE_PAGE_BYTES = 512 << 10;

  private final Lake lake;
  private final Environment environment;
  private final Supplier<BufferLimits> limits;
  private final int bucketId;
  private final int stageNumber;
  private final int destinationId;
  private final BucketEntries entries;
  private final BucketBackfills backfills;
  private final BackfillReports backfillReports;
  private ErasedViews erasedViews;
  private final Deque<Input> inputs = new ArrayDeque<>();
  private int changeIndex;
  private @Nullable Stage stage;
  private int schemaVersion = -1;

  /** Null between two merges, so that an idle bucket holds no buffer. */
  private @Nullable ChunkWriter chunks;

  private boolean isWithinSnapshot;
  private OperatorReport report = OperatorReport.NONE;
  private volatile OperatorSizes.@Nullable BucketSizes sizes;

  OperatorMerger(
      Lake lake,
      Environment environment,
      Supplier<BufferLimits> limits,
      BackfillSteps steps,
      int bucketId,
      KeyIndex index) {
    this.lake = lake;
    this.environment = environment;
    this.limits = limits;
    this.bucketId = bucketId;
    stageNumber = lake.getBucketLayout().getStage(bucketId);
    destinationId = BucketLayout.toDestinationId(bucketId, lake.config().shardCount());
    entries = new BucketEntries(index);
    backfills = new BucketBackfills(lake, steps, entries, bucketId);
    backfillReports = new BackfillReports(lake, steps::getFeatureLevel, bucketId);
    erasedViews = ErasedViews.fromCatalog(lake.catalog());
  }

  void addInput(Input input) {
    inputs.add(input);
  }

  @Override
  public BucketEntries getEntries() {
    return entries;
  }

  @Override
  public boolean hasInput() {
    return !inputs.isEmpty();
  }

  @Override
  public boolean isFinished() {
    return inputs.isEmpty() && !isWithinSnapshot;
  }

  @Override
  public ChangeRange resume() throws IOException {
    ChunkWriter writer =
        chunks != null
            ? chunks
            : new ChunkWriter(
                lake,
                bucketId,
                inputs.getFirst().snapshotId(),
                estimateGroupCount(inputs.getFirst()),
                backfills::deferChanges);
    while (!inputs.isEmpty() && resumeInput(inputs.getFirst(), writer)) {
      inputs.removeFirst();
      changeIndex = 0;
    }
    chunks = isFinished() ? null : writer;
    if (chunks != null && entries.getOverlay().estimateHeapBytes() > limits.get().replicaBytes()) {
      entries.getOverlay().moveToRun(environment.temporaryDirectory());
    }
    return writer.takeRange();
  }

  @Override
  public List<Command> listReports(long snapshotId) {
    List<Command> reports = new ArrayList<>(backfillReports.listOperatorReports(report));
    if (report.updates(lake.catalog().getVersions().history().getOperatorReport(bucketId))) {
      reports.add(new Command.ReportOperators(bucketId, report));
    }
    return reports;
  }

  /** Returns null until it has finished a snapshot. Thread-safe. */
  OperatorSizes.@Nullable BucketSizes findSizes() {
    return sizes;
  }

  /** The input has the row changes of all buckets of the stage that this node has. */
  private int estimateGroupCount(Input input) {
    long sizeBytes = input.changes().stream().mapToLong(changes -> changes.length).sum();
    return Math.clamp(sizeBytes / lake.config().bucketCount() / 16, 1, 2048);
  }

  private boolean resumeInput(Input input, ChunkWriter writer) throws IOException {
    Stage operators = prepareStage(input.snapshotId());
    if (!isWithinSnapshot) {
      isWithinSnapshot = true;
      backfills.beginSnapshot(input.snapshotId());
      operators.beginSnapshot(backfills);
      writer.beginSnapshot(
          (stageNumber + 1) * lake.config().bucketCount(),
          true,
          lake.config().findSuccessorId(input.snapshotId()),
          erasedViews.getSecondChunkIndex(input.snapshotId()));
    }
    int stepCount = input.changes().size() + (input.endsSnapshot() ? 1 : 0);
    for (; operators.resume(writer); changeIndex++) {
      if (changeIndex < input.changes().size()) {
        operators.addChanges(input.changes().get(changeIndex), destinationId);
      } else if (changeIndex < stepCount) {
        operators.endSnapshot(backfills);
      } else {
        if (input.endsSnapshot()) {
          if (!backfills.finishSnapshot(writer)) {
            return false;
          }
          isWithinSnapshot = false;
          sizes =
              new OperatorSizes.BucketSizes(
                  bucketId, input.snapshotId(), operators.getEncodedSizes());
          report =
              new OperatorReport(
                  input.snapshotId(),
                  operators.listRestatingViewIds(),
                  operators.listFailedViewIds());
        }
        return true;
      }
    }
    return false;
  }

  /** A dropped view that read an erased column gets no state, since old change logs have it. */
  private Stage prepareStage(long snapshotId) {
    Schema schema = lake.catalog().getVersions().findSchema(snapshotId);
    ErasedViews previous = erasedViews;
    erasedViews = isWithinSnapshot ? previous : previous.withCurrentPurges();
    if (stage == null || schema.version() != schemaVersion || !erasedViews.equals(previous)) {
      schemaVersion = schema.version();
      long cacheBytes = limits.get().cacheBytes();
      long sliceBytes = Math.min(MAX_SLICE_PAGE_BYTES, cacheBytes / 4);
      stage =
          new Stage(
              schema.views().stream().filter(view -> !erasedViews.contains(schema, view)).toList(),
              stageNumber,
              new OperatorPages(entries, cacheBytes - sliceBytes),
              new Stage.Sizes(
                  lake.thresholds().pageBytes(), lake.thresholds().batchBytes(), sliceBytes));
    }
    return stage;
  }
}
