package io.snaproll.api.http;

import com.google.common.base.Ascii;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.cluster.Proposer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.source.SourceStatus;
import io.snaproll.lake.Command;
import io.snaproll.lake.SourceState;
import io.snaproll.lake.SourceState.AbsentRows;
import io.snaproll.lake.SourceStep;
import io.snaproll.node.NodeSourceLake;
import io.snaproll.schema.ValueText;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** {@code /v1/sources}, on any node. A request only marks the source, on which its owner acts. */
record SourceEndpoints(NodeSourceLake lake, Proposer proposer) {
  private static final String ABSENT_ROWS = "absent_rows";

  record SourcesBody(List<SourceStatus> sources) {}

  ApiResponse listSources() {
    List<SourceStatus> sources = new ArrayList<>(lake.listStatuses());
    sources.addAll(lake.listFailedDrops());
    return ApiResponse.ofJson(HttpResponseStatus.OK, new SourcesBody(sources));
  }

  CompletableFuture<ApiResponse> requestResync(ApiRequest request, String name) {
    JsonNode choice = request.readObject(Set.of(ABSENT_ROWS)).path(ABSENT_ROWS);
    AbsentRows absentRows = AbsentRows.DEFAULT;
    if (!choice.isMissingNode()) {
      if (!choice.isString() || !Set.of("delete", "keep").contains(choice.stringValue())) {
        throw RequestException.invalid(ABSENT_ROWS + " must be \"delete\" or \"keep\"");
      }
      absentRows = AbsentRows.valueOf(Ascii.toUpperCase(choice.stringValue()));
    }
    return proposeStep(name, new SourceStep.RequestResync(absentRows));
  }

  CompletableFuture<ApiResponse> requestVerification(String name) {
    return proposeStep(name, new SourceStep.RequestVerification());
  }

  private CompletableFuture<ApiResponse> proposeStep(String name, SourceStep step) {
    List<SourceState> sources = lake.getState().getSources().listDeclared();
    for (SourceState source : sources) {
      if (source.tables().name().equalsIgnoreCase(name)) {
        return Proposals.propose(proposer, new Command.UpdateSource(source.sourceId(), step))
            .thenApply(_ -> ApiResponse.ofNoContent());
      }
    }
    throw new RequestException(
        ErrorCode.NOT_FOUND,
        "source %s does not exist; the sources are %s"
            .formatted(
                ValueText.quote(name),
                sources.stream().map(source -> source.tables().name()).toList()));
  }
}
