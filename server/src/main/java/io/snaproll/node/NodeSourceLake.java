package io.snaproll.node;

import io.snaproll.cluster.Cluster;
import io.snaproll.ingest.source.SourceLake;
import io.snaproll.ingest.source.SourceStatus;
import io.snaproll.lake.Command;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Member;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.lake.SourceCommit;
import io.snaproll.lake.datafile.EventReader.BatchConsumer;
import io.snaproll.lake.datafile.TableScan;
import io.snaproll.merge.RowLookups.FoundRow;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Connects sources to the roles of a node. */
public final class NodeSourceLake implements SourceLake {
  private final Node node;
  private final Cluster cluster;

  public NodeSourceLake(Node node) {
    this.node = node;
    cluster = node.getCluster();
  }

  public List<SourceStatus> listStatuses() {
    return getState().getSources().states().isEmpty()
        ? List.of()
        : SourceStatus.listSources(
            this, cluster.lake().config().lakeId(), node.getShardLocator().getVisibleSnapshotId());
  }

  public List<SourceStatus> listFailedDrops() {
    return SourceStatus.listFailedDrops(this, cluster.lake().config().lakeId());
  }

  @Override
  public Member getSelf() {
    return cluster.self();
  }

  @Override
  public boolean canOwnSources() {
    return node.isCurrent();
  }

  @Override
  public boolean isLive(Member member) {
    return cluster.peers().isLive(member);
  }

  @Override
  public LakeState getState() {
    return cluster.state();
  }

  @Override
  public SchemaCatalog.Versions getSchemas() {
    return cluster.lake().catalog().getVersions();
  }

  @Override
  public long getLogTimeMillis() {
    return cluster.log().toLogTimeMillis(cluster.environment().monotonicMillis());
  }

  @Override
  public CompletableFuture<Outcome> propose(Command command) {
    CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    cluster.proposer().propose(command, outcome::complete);
    return outcome;
  }

  @Override
  public CompletableFuture<Long> commitRows(List<RowBatch> batches, SourceCommit commit) {
    return IngestPath.submitFromSource(node, batches, commit);
  }

  @Override
  public CompletableFuture<List<@Nullable String>> lookUpRow(RowBatch key, long minSnapshotId) {
    return node.getRowLookups().lookUpRow(key, minSnapshotId).thenApply(FoundRow::values);
  }

  @Override
  public void scanTables(List<Integer> tableIds, long snapshotId, BatchConsumer consumer)
      throws IOException {
    new TableScan(cluster.lake(), cluster::state, tableIds).readEvents(snapshotId, consumer);
  }
}
