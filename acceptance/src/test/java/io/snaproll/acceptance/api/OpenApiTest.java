package io.snaproll.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Sends the examples of every operation in docs/openapi.yaml, in the document's order, with and
 * without a token, and checks each response against the document. A path parameter without an
 * example is the field of that name in an earlier response.
 */
class OpenApiTest {
  private static final JsonNode DOCUMENT =
      new YAMLMapper().readTree(Launcher.ROOT_DIRECTORY.resolve("docs/openapi.yaml"));
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  private final Map<String, String> fieldsByName = new HashMap<>(Map.of("node_id", "node-1"));

  @Test
  void serverAnswersEveryExampleAsDocumented(@TempDir Path directory) throws IOException {
    Path secretFile = Files.writeString(directory.resolve("secret"), "0123456789abcdef".repeat(4));
    try (Cluster cluster =
            Cluster.builder("openapi").setSecretFile(secretFile).addNodes(2).startCluster();
        ApiClient anonymous = new ApiClient(cluster.getClient(0).getUrl(), null)) {
      for (var path : DOCUMENT.get("paths").properties()) {
        for (var method : path.getValue().properties()) {
          if (!method.getKey().equals("parameters")) {
            JsonNode operation = method.getValue();
            String url = formatUrl(path.getKey(), path.getValue(), operation);
            String methodName = method.getKey().toUpperCase(Locale.ROOT);
            sendExamples(anonymous, methodName, url, operation, operation.has("security") ? 2 : 4);
            sendExamples(
                cluster.getClient(0),
                methodName,
                url,
                operation,
                operation.has("x-example-refused") ? 4 : 2);
          }
        }
      }
    }
  }

  private String formatUrl(String template, JsonNode path, JsonNode operation) {
    String url = template;
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    for (JsonNode parameter :
        Stream.of(path, operation)
            .flatMap(owner -> owner.path("parameters").valueStream())
            .toList()) {
      String name = resolve(parameter).get("name").asString();
      JsonNode example = parameter.path("example");
      if (parameter.path("in").asString("").equals("path")) {
        url =
            url.replace(
                "{" + name + "}",
                example.isMissingNode() ? fieldsByName.get(name) : example.asString());
      } else if (!example.isMissingNode()) {
        (example.isObject() ? example.properties() : Map.of(name, example).entrySet())
            .forEach(
                entry ->
                    query.add(
                        entry.getKey()
                            + "="
                            + URLEncoder.encode(entry.getValue().asString(), UTF_8)));
      }
    }
    return url + query;
  }

  private void sendExamples(
      ApiClient client, String method, String url, JsonNode operation, int expectedStatusClass) {
    Map<String, String> bodiesByType = new HashMap<>();
    for (var content : operation.at("/requestBody/content").properties()) {
      JsonNode example = content.getValue().required("example");
      assertValid(content.getValue().get("schema"), example);
      bodiesByType.put(
          content.getKey(), example.isString() ? example.asString() : example.toString());
    }
    (bodiesByType.isEmpty() ? Map.of("application/json", "") : bodiesByType)
        .forEach(
            (type, body) -> {
              Response response =
                  ApiClient.retryRequest(
                      () ->
                          client.sendRequest(
                              method,
                              url,
                              BodyPublishers.ofString(body),
                              Map.of("Content-Type", type),
                              Duration.ofMinutes(1)));
              assertThat(response.status() / 100)
                  .as("%s %s: %s", method, url, response)
                  .isEqualTo(expectedStatusClass);
              String status =
                  expectedStatusClass == 2 ? String.valueOf(response.status()) : "default";
              assertMatches(resolve(operation.get("responses").required(status)), response);
            });
  }

  private void assertMatches(JsonNode documented, Response response) {
    for (var header : documented.path("headers").properties()) {
      if (resolve(header.getValue()).path("required").asBoolean(false)) {
        assertThat(response.headers().firstValue(header.getKey())).isPresent();
      }
    }
    if (!documented.has("content")) {
      assertThat(response.body()).isEmpty();
      return;
    }
    String type = response.getHeader("Content-Type").replaceFirst(";.*", "");
    JsonNode schema = documented.get("content").required(type).get("schema");
    if (type.endsWith("json")) {
      JsonNode body = response.parseJson();
      assertValid(schema, body);
      assertFieldsAreDocumented(schema, body);
      body.properties().stream()
          .filter(field -> field.getValue().isString())
          .forEach(field -> fieldsByName.putIfAbsent(field.getKey(), field.getValue().asString()));
    }
  }

  private static void assertValid(JsonNode schema, JsonNode value) {
    ObjectNode root = schema.asObject().deepCopy().set("components", DOCUMENT.get("components"));
    assertThat(SCHEMAS.getSchema(root).validate(value)).as("%s", value).isEmpty();
  }

  /** The schemas admit further fields, so that clients tolerate later versions. */
  private static void assertFieldsAreDocumented(JsonNode schema, JsonNode value) {
    if (value.isArray()) {
      value.forEach(element -> assertFieldsAreDocumented(resolve(schema).path("items"), element));
    }
    for (var field : value.properties()) {
      List<JsonNode> fieldSchemas =
          listParts(schema)
              .map(part -> part.path("properties").path(field.getKey()))
              .filter(JsonNode::isObject)
              .toList();
      assertThat(fieldSchemas).as("the schema of field %s", field.getKey()).hasSize(1);
      assertFieldsAreDocumented(fieldSchemas.getFirst(), field.getValue());
    }
  }

  private static Stream<JsonNode> listParts(JsonNode schema) {
    JsonNode resolved = resolve(schema);
    return Stream.concat(
        Stream.of(resolved), resolved.path("allOf").valueStream().flatMap(OpenApiTest::listParts));
  }

  private static JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? DOCUMENT.requiredAt(node.get("$ref").asString().substring(1)) : node;
  }
}
