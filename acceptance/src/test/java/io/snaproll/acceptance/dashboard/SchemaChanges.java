package io.snaproll.acceptance.dashboard;

import static io.snaproll.acceptance.Fixtures.fetchSchemaVersion;
import static io.snaproll.acceptance.harness.Waiting.waitUntil;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import java.util.function.UnaryOperator;
import tools.jackson.databind.json.JsonMapper;

/** Changes of the marketplace schema, each of which returns once every view has its new form. */
final class SchemaChanges {
  static final String KEEP_CURRENT_ORDERS =
      "ALTER TABLE orders SET (time_column = 'order_time', sort_columns = 'seller_id')";

  private SchemaChanges() {}

  static void applyDdl(ApiClient admin, String ddl) {
    // The lake adds versions of its own after a replacement.
    waitUntil(
        "the schema change is accepted",
        () -> {
          String body =
              JsonMapper.shared()
                  .writeValueAsString(
                      Map.of("base_version", fetchSchemaVersion(admin), "ddl", ddl));
          Response response = admin.sendWithRetries("POST", "/v1/schema", body);
          if (response.status() != 409) {
            response.requireStatus(200);
          }
          return response.status() == 200;
        });
    waitUntil(
        "every view is ready",
        () ->
            admin
                .getPath("/v1/schema")
                .getField("views")
                .valueStream()
                .allMatch(
                    view ->
                        view.path("state").asString().equals("ready")
                            && !view.hasNonNull("replacement")));
  }

  /** Creates or replaces {@code viewName} with an edit of its definition in marketplace.sql. */
  static void replaceView(ApiClient admin, String viewName, UnaryOperator<String> edit)
      throws IOException {
    String script = Files.readString(Launcher.MARKETPLACE_SCHEMA);
    int startIndex = script.indexOf("MATERIALIZED VIEW " + viewName);
    String definition = script.substring(startIndex, script.indexOf(';', startIndex));
    applyDdl(admin, "CREATE OR REPLACE " + edit.apply(definition));
  }
}
