package io.snaproll.node;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import io.snaproll.access.Caller;
import io.snaproll.cluster.Cluster;
import io.snaproll.cluster.LocalCluster;
import io.snaproll.cluster.StoreGate;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.IngestService;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.lake.Command;
import io.snaproll.query.plan.QueryParser;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.SmallHeapJvm;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node keeps for each view, column or expression of a large schema fits a small heap. */
class NodeHeapTest {
  @TempDir private Path directory;

  @Test
  void boundsTheResultShapesOfAllViews() throws Exception {
    SmallHeapJvm.assertSucceeds(96, ManyShapes.class);
  }

  @Test
  void sharesTheOffsetsOfAZone() throws Exception {
    SmallHeapJvm.assertSucceeds(64, ManyZoneConversions.class);
  }

  @Test
  void refusesAnOversizedEventBeforeItsEnd() throws Exception {
    SmallHeapJvm.assertSucceeds(96, OversizedEvent.class);
  }

  @Test
  void reservesTheColumnsOfSmallBatches() throws Exception {
    SmallHeapJvm.assertSucceeds(224, SmallBatches.class, directory);
  }

  @Test
  void freesDroppedViewsThatWereReadAtTags() throws Exception {
    SmallHeapJvm.assertSucceeds(128, TaggedViews.class, directory);
  }

  private static String repeatTemplate(String template, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> template.replace("#", Integer.toString(i)))
        .collect(joining());
  }

  private static String formatTable(String name, String elements) {
    return "CREATE TABLE %s (id BIGINT PRIMARY KEY, version BIGINT NOT NULL%s) WITH (version_column = 'version');"
        .formatted(name, elements);
  }

  static final class ManyShapes {
    private ManyShapes() {}

    public static void main(String[] arguments) {
      String view =
          "CREATE MATERIALIZED VIEW v# AS SELECT id%s FROM t GROUP BY 1;"
              .formatted(repeatTemplate(", SUM(version + #) AS m#", 50));
      QueryParser parser =
          new QueryParser(
              SchemaDefinition.capture(formatTable("t", "") + repeatTemplate(view, 80)).compile());
      for (int i = 0; i < 80_000; i++) {
        String text = "v%d?order_by=m%d,m%d,-m49".formatted(i / 1_000, i % 24, 24 + i % 25);
        String query = i % 1_000 < 600 ? text : text.replace("-m49", "m49");
        assertThat(query).endsWith(parser.parse(query).shape().parameterText().split("&", 2)[1]);
      }
    }
  }

  static final class ManyZoneConversions {
    private ManyZoneConversions() {}

    public static void main(String[] arguments) {
      String check = ", CHECK ((t AT TIME ZONE 'Europe/Berlin') IS NOT NULL)";
      String table = formatTable("t#", ", t TIMESTAMPTZ" + check.repeat(500));
      Schema schema = SchemaDefinition.capture(table.replace("#", "")).compile();
      for (int i = 0; i < 10; i++) {
        schema =
            SchemaDefinition.capture(schema, table.replace("#", Integer.toString(i)))
                .compileChange(schema);
      }
      assertThat(schema.tables()).hasSize(11);
    }
  }

  static final class OversizedEvent {
    private static final int COLUMN_COUNT = 2_000;

    private OversizedEvent() {}

    public static void main(String[] arguments) throws IOException {
      String ddl = formatTable("t", repeatTemplate(", c# VARCHAR", COLUMN_COUNT));
      EventParser parser = new EventParser(SchemaDefinition.capture(ddl).compile());
      assertThatThrownBy(() -> parser.parse(openEvent(), EventFormat.JSON_LINES, null))
          .hasMessageContaining("an event has at most");
      assertThat(parser.countRows(openEvent(), EventFormat.JSON_LINES, null)).isOne();
    }

    private static InputStream openEvent() {
      return new SequenceInputStream(
          Iterators.asEnumeration(
              IntStream.range(0, COLUMN_COUNT)
                  .mapToObj(
                      i ->
                          (i == 0 ? "{\"_table\":\"t\",\"id\":1,\"version\":1" : "")
                              + ",\"c%d\":\"%s\"".formatted(i, "x".repeat(65_000))
                              + (i == COLUMN_COUNT - 1 ? "}" : ""))
                  .map(text -> new ByteArrayInputStream(text.getBytes(UTF_8)))
                  .iterator()));
    }
  }

  /** Each loop ends only with a refusal, or with the heap. */
  static final class SmallBatches {
    private static final byte[] BODY =
        repeatTemplate("{\"_table\":\"t#\",\"id\":1,\"version\":1}\n", 80).getBytes(UTF_8);

    private SmallBatches() {}

    public static void main(String[] arguments) throws Exception {
      String ddl = repeatTemplate(formatTable("t#", repeatTemplate(", c# BIGINT", 100)), 80);
      try (TestNode node = startNode(arguments[0], ddl)) {
        Cluster cluster = node.getNode().getCluster();
        Schema schema = cluster.lake().schema();
        try (RequestContext context =
            new RequestContext(
                cluster.environment(), cluster.memory(), MemoryPool.WRITES, "test")) {
          assertThatThrownBy(() -> retainBatches(new EventParser(schema, context)))
              .isInstanceOf(RequestException.class);
        }

        IngestService ingest = node.getNode().getIngest();
        node.setInterceptor(new StoreGate("putIfAbsent", "log/"));
        CompletableFuture<Long> result;
        do {
          result = ingest.submit(parseBody(new EventParser(schema)), null, 0);
        } while (!result.isCompletedExceptionally());
        assertThat(result.exceptionNow()).hasMessageContaining("the ingest queue holds");
      }
    }

    private static void retainBatches(EventParser parser) throws IOException {
      List<RowBatch> batches = new ArrayList<>();
      while (batches.size() < Integer.MAX_VALUE) {
        batches.addAll(parseBody(parser));
      }
    }

    private static List<RowBatch> parseBody(EventParser parser) throws IOException {
      return parser.parse(new ByteArrayInputStream(BODY), EventFormat.JSON_LINES, null);
    }
  }

  static final class TaggedViews {
    private static final int TAG_COUNT = 30;

    private TaggedViews() {}

    public static void main(String[] arguments) throws Exception {
      String view =
          "CREATE MATERIALIZED VIEW NAME AS SELECT id, COUNT(*) AS n FROM t WHERE id IN (LIST NULL)"
              + " GROUP BY 1;";
      String smallView = view.replace("LIST", "1,");
      String ddl =
          formatTable("t", "") + smallView.replace("NAME", "v") + smallView.replace("NAME", "w");
      SchemaDefinition change =
          new SchemaDefinition(
              "DROP MATERIALIZED VIEW v;"
                  + view.replace("NAME", "v").replace("LIST", repeatTemplate("#,", 38_000)),
              Map.of());
      try (TestNode node = startNode(arguments[0], ddl)) {
        Cluster cluster = node.getNode().getCluster();
        for (int i = 0; i < TAG_COUNT; i++) {
          LocalCluster.commit(cluster, new Command.CreateTag("tag" + i, null));
          LocalCluster.commit(
              cluster, Command.ChangeSchema.create(cluster.lake().schema(), change, 2));
        }
        assertThat(cluster.lake().schema().version()).isEqualTo(TAG_COUNT);
        for (int i = 0; i < TAG_COUNT; i++) {
          assertThat(node.getNode().getServe().parse(Caller.LOCAL, "w?tag=tag" + i).view().name())
              .isEqualTo("w");
        }
      }
    }
  }

  private static TestNode startNode(String directory, String ddl) throws Exception {
    TestNode node =
        new TestNode(Path.of(directory), SchemaDefinition.capture(ddl), 60_000, (_, _) -> {});
    waitUntil(node.getNode()::isReady, TIMEOUT);
    return node;
  }
}
