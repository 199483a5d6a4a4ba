package io.snaproll.ingest.parse;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each last row has the word "Total", and the sum of the quantities above it. */
final class TotalsRowsTest {
  private static final Schema SCHEMA =
      SchemaDefinition.capture(
              "CREATE TABLE items (id VARCHAR PRIMARY KEY, v BIGINT NOT NULL, store VARCHAR,"
                  + " quantity BIGINT, price BIGINT) WITH (version_column = 'v'); CREATE"
                  + " MATERIALIZED VIEW totals AS SELECT id, SUM(price) AS price FROM items GROUP"
                  + " BY 1;")
          .compile();
  private static final String FIRST_ROWS =
      "id,v,store,quantity,price\na,1,North,100,4\nb,1,North,200,6\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "c,1,Total Wine,300,9",
        "c,1,Total Wine,300,10",
        "c,1,Colgate Total,300,10",
        "Total Wine,1,South,300,9"
      })
  void loadsANameWithTheWordTotal(String lastRow) throws IOException {
    assertThat(countRows(lastRow)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Total Sales,1,,300,5",
        "Total Sales,1,North,300,5",
        "Total Sales,1,(All),300,5",
        "Total Sales,1,Summary,300,10",
        "-,1,North Total,300,5",
        "2,1,North Total,300,5",
        "2,1,NORTH TOTAL,300,5",
        "c,1,,100,2\n3,1,North Total,400,4",
        "c,1,Subtotal,300,5"
      })
  void refusesARowThatMayHoldTotals(String lastRow) {
    assertThatThrownBy(() -> countRows(lastRow)).hasMessageContaining("may hold totals");
  }

  private static long countRows(String lastRow) throws IOException {
    return new EventParser(SCHEMA)
        .parse(
            new ByteArrayInputStream((FIRST_ROWS + lastRow).getBytes(UTF_8)),
            EventFormat.CSV,
            SCHEMA.tables().getFirst())
        .getFirst()
        .rowCount();
  }
}
