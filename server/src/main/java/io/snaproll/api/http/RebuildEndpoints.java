package io.snaproll.api.http;

import com.google.common.base.Ascii;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.FullRebuild;
import io.snaproll.lake.SchemaCatalog;
import io.snaproll.merge.RebuildDriver;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@code POST}, {@code GET} and {@code DELETE /v1/rebuild}. Any node serves them. */
final class RebuildEndpoints {
  /**
   * @param endSnapshotId from this one on, the views of a complete rebuild are the new ones
   */
  record RebuildBody(
      String phase,
      int percent,
      long startSnapshotId,
      @Nullable Long endSnapshotId,
      @Nullable String failure) {}

  private final SchemaCatalog catalog;
  private final LogFollower log;
  private final Proposer proposer;
  private final RebuildDriver driver;

  RebuildEndpoints(
      SchemaCatalog catalog, LogFollower log, Proposer proposer, RebuildDriver driver) {
    this.catalog = catalog;
    this.log = log;
    this.proposer = proposer;
    this.driver = driver;
  }

  /** A rebuild whose views could not be replaced is refused before its hours of work. */
  CompletableFuture<ApiResponse> startRebuild() {
    return log.syncOrFail()
        .thenCompose(_ -> driver.findRefreshRefusal())
        .thenCompose(
            refusal -> {
              if (refusal != null && !catalog.getRebuild().hasTwoGenerations()) {
                throw new RequestException(
                    ErrorCode.CONFLICT, "a rebuild gives every view a replacement: " + refusal);
              }
              return Proposals.propose(proposer, new Command.StartRebuild());
            })
        .thenApply(_ -> describeRebuild());
  }

  CompletableFuture<ApiResponse> getRebuild() {
    return log.syncOrFail().thenApply(_ -> describeRebuild());
  }

  CompletableFuture<ApiResponse> cancelRebuild() {
    return log.syncOrFail()
        .thenCompose(
            _ ->
                Proposals.propose(
                    proposer,
                    new Command.FinishRebuild(
                        catalog.getRebuild().generationId(), "it was cancelled")))
        .thenApply(_ -> describeRebuild());
  }

  private ApiResponse describeRebuild() {
    FullRebuild rebuild = catalog.getRebuild();
    return ApiResponse.ofJson(
        HttpResponseStatus.OK,
        new RebuildBody(
            Ascii.toLowerCase(rebuild.phase().name()),
            driver.computePercent(rebuild),
            rebuild.generationId(),
            rebuild.phase() == FullRebuild.Phase.COMPLETE ? rebuild.updateSnapshotId() : null,
            rebuild.failure()));
  }
}
