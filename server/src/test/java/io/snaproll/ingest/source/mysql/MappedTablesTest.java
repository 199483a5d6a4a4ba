package io.snaproll.ingest.source.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.ingest.source.TableMapping;
import io.snaproll.schema.SchemaDefinition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MappedTablesTest {
  private static final String DDL =
      "CREATE TABLE t (id BIGINT PRIMARY KEY, version BIGINT NOT NULL) WITH (version_column ="
          + " 'version');";

  /** MySQL 9.6 with lower_case_table_names=1 resolves both names to one table. */
  @ParameterizedTest
  @CsvSource({"orders, ORDERS", "items, İTEMS", "οδοσ, ΟΔΟΣ"})
  void foldsCaseLikeServer(String mappedName, String loggedName) {
    TableMapping mapping =
        new TableMapping(
            "", mappedName, SchemaDefinition.capture(DDL).compile().tables().getFirst());
    assertThat(new MappedTables(List.of(mapping), "shop", true).findTable("SHOP", loggedName))
        .isSameAs(mapping);
    assertThat(new MappedTables(List.of(mapping), "shop", false).findTable("shop", loggedName))
        .isNull();
  }
}
