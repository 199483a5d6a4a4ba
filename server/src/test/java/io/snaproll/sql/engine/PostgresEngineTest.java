package io.snaproll.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.runtime.WorkLimits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bundled PostgreSQL, which other tests do not use if one is installed. */
class PostgresEngineTest {
  @Test
  void runsUnprivilegedWithoutAPortAndRecoversFromAnAbandonedStatement(@TempDir Path directory)
      throws Exception {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.delete(PostgresBinaries.extractBundle(directory).resolve("initdb"));
    PostgresEngine engine =
        PostgresEngine.start(PostgresBinaries.extractBundle(directory), 128 << 20);
    try {
      EngineConnection abandoned = engine.connect(List.of());
      assertThatThrownBy(
              () ->
                  abandoned.execute(
                      bindQuery("SELECT generate_series(1, 1e12)"),
                      new boolean[0],
                      WorkLimits.NONE,
                      (_, _) -> {
                        throw new IllegalStateException("cancelled");
                      }))
          .hasMessage("cancelled");
      assertThat(engine.tryReset()).isTrue();
      StringBuilder rows = new StringBuilder();
      engine
          .connect(List.of())
          .execute(
              bindQuery(
                  "SELECT current_setting('is_superuser') || '/' ||"
                      + " current_setting('listen_addresses') || '/' || count(DISTINCT n) FROM"
                      + " generate_series(1, 1000000) n"),
              new boolean[0],
              WorkLimits.NONE,
              (type, body) -> rows.append(type == 'D' ? body.toString(UTF_8) : ""));
      assertThat(rows).endsWith("off//1000000");
    } finally {
      engine.stop();
    }
  }

  private static EngineConnection.Binding bindQuery(String sql) {
    return new EngineConnection.Binding(sql, List.of(), List.of());
  }
}
