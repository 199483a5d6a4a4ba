package io.snaproll.lake.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class Level1DdlTest {
  @Test
  void findsStatementsAfterUnicodeWhiteSpace() {
    List<String> scripts =
        List.of(
            "\u3000CREATE MATERIALIZED VIEW a AS SELECT 1; CREATE MATERIALIZED VIEW b AS SELECT 1",
            "\u2003 DROP MATERIALIZED VIEW a");

    assertThat(Level1Ddl.listViewNames(scripts)).isEqualTo(Map.of(1, "b"));
  }
}
