package io.snaproll.lake;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.schema.Schema;
import io.snaproll.testing.ExpectedFailure;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

class FailedReplacementTest {
  @Test
  @ExpectedFailure("an event that needs the wider type.*maximums")
  void ingestionTakesAWiderTypeAlthoughTheFirstReplacementOfItsViewFails() {
    SchemaLog log =
        new SchemaLog(
            """
            CREATE TABLE sales (id INT PRIMARY KEY, v INT NOT NULL, day DATE, cents INT NOT NULL)
              WITH (version_column = 'v');
            CREATE VIEW maximums AS SELECT day, MAX(cents) AS cents FROM sales GROUP BY 1;
            """);
    int replacementId = log.getSchema().nextViewId();
    log.changeSchema("ALTER TABLE sales ALTER cents TYPE BIGINT");

    log.applyCommand(new Command.ReportBackfill(replacementId, 0, "a disk was short of space"));
    log.expireSnapshots();
    log.finishBackfills();
    log.expireSnapshots();

    Schema schema = log.getSchema();
    InputStream event =
        new ByteArrayInputStream("{\"id\":1,\"v\":1,\"cents\":5000000000}".getBytes(UTF_8));
    assertThatCode(
            () ->
                new EventParser(schema)
                    .parse(event, EventFormat.JSON_LINES, schema.tables().getFirst()))
        .as("an event that needs the wider type")
        .doesNotThrowAnyException();
  }
}
