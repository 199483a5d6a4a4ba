package io.snaproll.acceptance.harness;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A cluster that something else starts, stops and disturbs. Closing it leaves it running. */
public final class RunningCluster implements Deployment {
  private record RemoteNode(String id, Set<String> roles, ApiClient client) implements Endpoint {
    @Override
    public String getId() {
      return id;
    }

    @Override
    public boolean hasRole(String role) {
      return roles.contains(role);
    }

    @Override
    public ApiClient getClient() {
      return client;
    }
  }

  private final List<Endpoint> nodes;
  private final @Nullable String lakeUri;
  private final Duration retention;

  /** Waits until every node is ready, and reads its id and roles from its status. */
  public RunningCluster(
      List<String> urls, @Nullable String token, @Nullable String lakeUri, Duration retention) {
    this.lakeUri = lakeUri;
    this.retention = retention;
    nodes = urls.stream().map(url -> identifyNode(new ApiClient(url, token))).toList();
    for (String role : List.of("ingest", "serve")) {
      checkArgument(!getNodes(role).isEmpty(), "no node of urls=%s has role=%s", urls, role);
    }
  }

  @Override
  public List<Endpoint> getNodes() {
    return nodes;
  }

  @Override
  public List<Endpoint> getNodes(String role) {
    return nodes.stream().filter(node -> node.hasRole(role)).toList();
  }

  @Override
  public Duration getRetention() {
    return retention;
  }

  @Override
  public void waitUntilReady() {
    nodes.forEach(node -> waitUntilReady(node.getClient()));
  }

  /** An exit is not observable from here; it shows as refused reads. */
  @Override
  public void requireRunning() {}

  @Override
  public Optional<Launcher.Result> verifyLake() {
    ApiClient client = getNodes("serve").getFirst().getClient();
    return Optional.ofNullable(lakeUri)
        .map(uri -> Launcher.runVerify(Launcher.SCRIPT, uri, client, List.of()));
  }

  @Override
  public void close() {
    nodes.forEach(node -> node.getClient().close());
  }

  @Override
  public String toString() {
    return "urls=" + nodes.stream().map(node -> node.getClient().getUrl()).toList();
  }

  private static Endpoint identifyNode(ApiClient client) {
    waitUntilReady(client);
    JsonNode status = client.getPath("/v1/status").requireStatus(200).parseJson();
    String id = status.required("node_id").stringValue();
    Set<String> roles =
        status
            .required("nodes")
            .valueStream()
            .filter(node -> node.required("node_id").stringValue().equals(id))
            .flatMap(node -> node.required("roles").valueStream())
            .map(JsonNode::stringValue)
            .collect(toSet());
    return new RemoteNode(id, roles, client);
  }

  private static void waitUntilReady(ApiClient client) {
    Waiting.waitUntil("url=" + client.getUrl() + " is ready", client::isReady, READY_TIMEOUT);
  }
}
