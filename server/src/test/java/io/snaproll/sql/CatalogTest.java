package io.snaproll.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.SystemEnvironment;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.sql.engine.EnginePool;
import io.snaproll.sql.engine.StatementTimer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The views that an engine gets. */
class CatalogTest {
  private static final long HEAP_BYTES = 512L << 20;

  @Test
  void theSmallestEngineTakesAThousandWideViews() {
    String sums = IntStream.range(0, 30).mapToObj(i -> "SUM(a) AS m" + i).collect(joining(","));
    StringBuilder ddl =
        new StringBuilder(
            "CREATE TABLE t (id BIGINT NOT NULL PRIMARY KEY, v BIGINT NOT NULL, a BIGINT)"
                + " WITH (version_column = 'v');");
    for (int i = 0; i < 999; i++) {
      ddl.append(
          "CREATE MATERIALIZED VIEW w%d AS SELECT id, %s FROM t GROUP BY 1;".formatted(i, sums));
    }
    Schema schema = SchemaDefinition.capture(ddl.toString()).compile();
    Catalog catalog = new Catalog(schema, schema.views());
    String query = "TABLE w998";
    try (SystemEnvironment system = new SystemEnvironment(Throwable::printStackTrace);
        RequestContext context =
            new RequestContext(system, new MemoryAccount(HEAP_BYTES), MemoryPool.QUERIES, "test")) {
      Environment smallHeap =
          Reflection.newProxy(
              Environment.class,
              (_, method, arguments) ->
                  method.getName().equals("heapBytes")
                      ? HEAP_BYTES
                      : method.invoke(system, arguments));

      var description =
          new EnginePool(smallHeap, "engine", 1)
              .submit(
                  context,
                  new StatementTimer(system, 600_000),
                  engine ->
                      engine
                          .connect(catalog.getEngineSql(query))
                          .describe(query, List.of(), context));

      assertThat(description.join().fields()).hasSize(31);
    }
  }
}
