package io.snaproll.api.postgres;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.commit;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.api.http.RawHttpClient;
import io.snaproll.lake.Command;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each view becomes readable at a tag whose snapshot has the view's tables. */
class TaggedViewTest {
  @TempDir private static Path directory;
  @AutoClose private static SqlNode node;

  @BeforeAll
  static void startNode() throws Exception {
    node = new SqlNode(directory, 600_000, 7);
  }

  @Test
  @ExpectedFailure("the answer at the tag.*view_restating")
  void tagWithinARestatementHasTheRestatedView() throws Exception {
    node.changeSchema(
        """
        CREATE TABLE items (id BIGINT PRIMARY KEY, version BIGINT NOT NULL,
          product_id BIGINT NOT NULL, quantity BIGINT NOT NULL) WITH (version_column = 'version');
        CREATE TABLE prices (product_id BIGINT PRIMARY KEY, version BIGINT NOT NULL,
          cents BIGINT NOT NULL) WITH (version_column = 'version');
        CREATE MATERIALIZED VIEW turnover WITH (restatement_budget = '2000') AS
        SELECT SUM(quantity * cents) AS cents FROM items JOIN prices USING (product_id)
        """);
    String price = "{\"product_id\":1,\"version\":%1$d,\"cents\":%1$d}";
    String item = "{\"id\":%1$d,\"version\":1,\"product_id\":1,\"quantity\":%1$d}\n";
    node.commitEvents("prices", price.formatted(1));
    node.commitEvents(
        "items", IntStream.rangeClosed(1, 20_000).mapToObj(item::formatted).collect(joining()));

    long changedId = node.commitEvents("prices", price.formatted(2));
    commit(node.getCluster(), new Command.CreateTag("restated", changedId));

    String expectedRows = "[[400020000]]";
    waitUntil(() -> fetchAnswer("turnover").contains(expectedRows), TIMEOUT);
    assertRowsAtTag("turnover?tag=restated", expectedRows);
  }

  @Test
  @ExpectedFailure("the answer at the tag.*not_found")
  void viewIsBuiltAtAnEarlierTag() throws Exception {
    commit(node.getCluster(), new Command.CreateTag("earlier", null));

    node.changeSchema("CREATE MATERIALIZED VIEW total AS SELECT COUNT(*) AS sale_count FROM sales");

    waitUntil(() -> fetchAnswer("total").contains("[[7]]"), TIMEOUT);
    assertRowsAtTag("total?tag=earlier", "[[7]]");
  }

  private static void assertRowsAtTag(String query, String expectedRows) throws Exception {
    waitUntil(() -> !fetchAnswer(query).contains("\"unavailable\""), TIMEOUT);
    assertThat(fetchAnswer(query)).as("the answer at the tag").contains(expectedRows);
  }

  private static String fetchAnswer(String query) {
    try (RawHttpClient client = new RawHttpClient(node.httpPort)) {
      client.send(RawHttpClient.formatGet("/v1/rollups/" + query));
      return client.readResponse().body();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
