package io.snaproll.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.snaproll.node.Node;
import io.snaproll.node.TestNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

class ApiRouterTest {
  @Test
  void openApiDocumentListsEveryRoute(@TempDir Path directory) throws Exception {
    JsonNode paths = new YAMLMapper().readTree(Path.of("../docs/openapi.yaml")).get("paths");
    List<String> operations = new ArrayList<>();
    for (var path : paths.properties()) {
      for (String method : path.getValue().propertyNames()) {
        operations.add(
            method.toUpperCase(Locale.ROOT) + " " + path.getKey().replaceAll("\\{\\w+}", "*"));
      }
    }

    try (TestNode testNode = new TestNode(directory, 60_000)) {
      Node node = testNode.getNode();
      ApiRouter router =
          new ApiRouter(
              node,
              new NodeMetrics(node, directory, new PrometheusRegistry()),
              new SameOriginAuthenticator("localhost"));
      assertThat(router.listRoutes()).isNotEmpty().isSubsetOf(operations);
    }
  }
}
