package io.snaproll.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Columns whose names resemble a query parameter or a field of an event. */
class ColumnNamesTest {
  private static final String DDL =
      """
      CREATE TABLE cards (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, day DATE,
        "limit" BIGINT, "offset" BIGINT, deleted BOOLEAN)
      WITH (version_column = 'version', time_column = 'day', sort_columns = 'id');
      CREATE MATERIALIZED VIEW offsets AS SELECT "offset", COUNT(*) AS n FROM cards GROUP BY 1;
      """;

  record Card(long id, long version, LocalDate day, long limit, long offset) {}

  record Deletion(String _table, long id, long version, boolean _deleted) {}

  static final class DeletionBean {
    public final long id = 2;
    public final long version = 2;
    private final boolean _deleted = true;

    public boolean is_deleted() {
      return _deleted;
    }
  }

  @Test
  void filtersAndDeletesSelectTheirRows(@TempDir Path directory) throws IOException {
    Path schemaFile = Files.writeString(directory.resolve("schema.sql"), DDL);
    try (Cluster cluster =
        Cluster.builder("client-names").setSchema(schemaFile).addNodes(1).startCluster()) {
      SnaprollClient client = SnaprollClient.builder(cluster.getClient(0).getUrl()).build();
      LocalDate day = LocalDate.of(2027, 1, 5);
      client.write("cards", List.of(new Card(1, 1, day, 500, 1), new Card(2, 1, day, 900, 7)));

      assertThat(listIds(client, Query.from("cards").where("limit", 500))).containsExactly(1L);
      assertThat(listIds(client, Query.from("cards").where("offset", 1))).containsExactly(1L);
      assertThat(client.query(Query.from("offsets").where("offset", 7)).rows()).hasSize(1);

      client.writeTables(List.of(new Deletion("cards", 1, 2, true)), "delete");
      assertThat(listIds(client, Query.from("cards"))).containsExactly(2L);
      client.write("cards", List.of(new DeletionBean()));
      assertThat(listIds(client, Query.from("cards"))).isEmpty();
    }
  }

  private static List<Long> listIds(SnaprollClient client, Query query) {
    return client.query(query).rows().stream().map(row -> row.getLong("id")).toList();
  }
}
