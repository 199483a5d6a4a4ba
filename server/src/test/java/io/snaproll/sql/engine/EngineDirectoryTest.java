package io.snaproll.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.runtime.WorkLimits;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineDirectoryTest {
  /** Callers of two roles have different catalogs, as do two versions of the schema. */
  @Test
  @ExpectedFailure("the growth of the engine's database in bytes")
  void alternatingCatalogsDoNotGrowTheDatabase(@TempDir Path directory) throws Exception {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    PostgresEngine engine =
        PostgresEngine.start(PostgresBinaries.extractBundle(directory), 128 << 20);
    try {
      alternateCatalogs(engine, 2);
      long initialBytes = queryDatabaseBytes(engine);

      alternateCatalogs(engine, 15);

      assertThat(queryDatabaseBytes(engine) - initialBytes)
          .as("the growth of the engine's database in bytes")
          .isLessThan(1 << 20);
    } finally {
      engine.stop();
    }
  }

  private static void alternateCatalogs(PostgresEngine engine, int roundCount) throws IOException {
    for (int i = 0; i < 2 * roundCount; i++) {
      engine.connect(List.of(formatCatalog(10 + i % 2)));
      assertThat(engine.tryReset()).isTrue();
    }
  }

  private static String formatCatalog(int viewCount) {
    String columns =
        IntStream.range(0, 30).mapToObj("NULL::bigint AS c%d"::formatted).collect(joining(", "));
    return IntStream.range(0, viewCount)
        .mapToObj(i -> "CREATE VIEW catalog.v%d AS SELECT %s;".formatted(i, columns))
        .collect(joining("", "DROP SCHEMA IF EXISTS catalog CASCADE; CREATE SCHEMA catalog;", ""));
  }

  private static long queryDatabaseBytes(PostgresEngine engine) throws IOException {
    String sql = "SELECT 'bytes=' || pg_database_size(current_database())";
    StringBuilder row = new StringBuilder();
    engine
        .connectWithAnyViews()
        .execute(
            new EngineConnection.Binding(sql, List.of(), List.of()),
            new boolean[0],
            WorkLimits.NONE,
            (type, body) -> row.append(type == 'D' ? body.toString(UTF_8) : ""));
    return Long.parseLong(row.substring(row.indexOf("=") + 1));
  }
}
