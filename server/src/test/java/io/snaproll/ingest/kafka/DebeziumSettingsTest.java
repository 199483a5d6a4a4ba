package io.snaproll.ingest.kafka;

import io.snaproll.schema.SchemaDefinition;
import io.snaproll.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records in which a setting of the connector or the source may have replaced a value. */
final class DebeziumSettingsTest extends DebeziumFixture {
  private static final String INT64 = "'field':'cents','type':'int64'";
  private static final String DECIMAL_FORMAT =
      "'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'%d'}";

  /** With bigint.unsigned.handling.mode=long, the connector sends 2^64 - 1 as -1. */
  @ParameterizedTest
  @ValueSource(strings = {"", INT64})
  void stopsAtANegativeMySqlIntegerOfAnUnknownType(String field) {
    readMySqlRow(1, "'cents':5", field);
    assertStopAndSkip("BIGINT UNSIGNED", () -> readMySqlRow(2, "'cents':-1", field));
    readMySqlRow(3, "'cents':-2", field);
    assertRows("1=5 2=-1 3=-2");
  }

  @Test
  void refusesAWrappedValueAndAcceptsASignedOne() {
    String field = INT64 + ",'parameters':{'__debezium.source.column.type':'%s'}";
    readMySqlRow(1, "'cents':-1", field.formatted("BIGINT"));
    readMySqlRow(2, "'cents':-2", "'field':'cents','type':'int32'");
    headers.put("replace.null.with.default", "false");
    readMySqlRow(3, "'cents':-3", INT64);
    assertStopAndSkip(
        "wrapped", () -> readMySqlRow(4, "'cents':-4", field.formatted("BIGINT UNSIGNED")));
    assertRows("1=-1 2=-2 3=-3");
  }

  @Test
  void stopsAtTheEpochInAMySqlColumnThatIsNotNull() {
    schema =
        SchemaDefinition.capture(schema, "ALTER TABLE t ADD COLUMN due DATE;")
            .compileChange(schema);
    String field = "'field':'due','name':'io.debezium.time.Date','optional':%b";
    readMySqlRow(1, "'cents':1,'due':0", field.formatted(true));
    readMySqlRow(2, "'cents':2,'due':1", field.formatted(false));
    assertStopAndSkip(
        "zero date", () -> readMySqlRow(3, "'cents':3,'due':0", field.formatted(false)));
    readMySqlRow(4, "'cents':4,'due':0", field.formatted(false));
    assertRows("1=1 2=2 3=3 4=4");
  }

  @Test
  void stopsAtANullableValueWithoutASchemaIfTheConverterReplacesNulls() {
    String source = "'version':'3.7.1.Final','snapshot':%s,'lsn':%d";
    readChange("c", 1, 250, source.formatted("null", 100));
    assertStopAndSkip(
        "replace.null.with.default",
        () -> readChange("c", 2, 250, source.formatted("'false'", 200)));
    readChange("c", 3, 250, source.formatted("'false'", 300));
    assertRows("1=250 2=250 3=250");
  }

  @Test
  void stopsAtAnUpdateWithoutAnOldRowAfterOneWithIt() {
    readRecord(
        1,
        "{'op':'u','before':{'id':1,'cents':9},'after':{'id':1,'cents':10},'source':{'lsn':100}}");
    readChange("u", 1, 10, "'lsn':150,'table':'other_partition'");
    assertStopAndSkip("REPLICA IDENTITY", () -> readChange("u", 2, 10, "'lsn':200"));
    readChange("u", 2, 11, "'lsn':300");
    assertRows("1=10 2=11");
  }

  /** Under REPLICA IDENTITY USING INDEX, SET id = 9 is one update without an old row. */
  @Test
  void stopsAtAnUpdateOfAKeyOutsideAllSinceTheSnapshot() {
    readChange("r", 1, 10, formatWal(1, 0, 100));
    readChange("c", 2, 20, formatWal(2, 150, 200));
    readChange("u", 1, 11, formatWal(3, 250, 300));
    gapOffsetCount = 1;
    readChange("u", 2, 21, formatWal(4, 350, 400));
    assertStopAndSkip("REPLICA IDENTITY", () -> readChange("u", 9, 21, formatWal(5, 450, 500)));
    readChange("u", 10, 11, formatWal(6, 550, 600));
    assertRows("1=11 2=21 9=21 10=11");
  }

  @ParameterizedTest
  @ValueSource(strings = {"retention", "compaction", "skip", "partitions", "early", "table"})
  void appliesAnUpdateOfAKeyWhoseEarlierRecordsMayBeMissing(String cause) {
    gapOffsetCount = cause.equals("retention") ? 1 : 0;
    readChange("r", 1, 10, formatWal(cause.equals("early") ? 9 : 1, 0, 100));
    if (cause.equals("compaction")) {
      deleteRetention = Duration.ofDays(1);
      gapOffsetCount = 1;
    } else if (cause.equals("skip")) {
      assertStopAndSkip("invalid Debezium JSON", () -> readRecord(9, "{"));
    } else if (cause.equals("partitions")) {
      partitionCount = 2;
    }
    readChange("u", 9, 90, formatWal(5, 450, 500) + (cause.equals("table") ? ",'table':'b'" : ""));
    recordIdle();
    assertRows("1=10 9=90");
  }

  /** ALTER id TYPE bigint, from numeric: Base64 of 5 at the scales 0 and 2, and text. */
  @ParameterizedTest
  @ValueSource(strings = {"{'scale':0,'value':'BQ=='}", "{'scale':2,'value':'AfQ='}", "'5'"})
  void comparesKeysByValueAfterAChangeOfTheirType(String id) {
    readRecord(5, formatChange("r", 5, 10, formatWal(1, 0, 100)).replace("'id':5", "'id':" + id));
    readChange("u", 5, 11, formatWal(2, 150, 200));
    readRecord(5, formatChange("u", 5, 12, formatWal(3, 250, 300)).replace("'id':5", "'id':" + id));
    assertRows("5=12");
    assertStop("REPLICA IDENTITY", () -> readChange("u", 9, 12, formatWal(4, 350, 400)));
  }

  @Test
  void comparesKeysWithoutThePaddingOfAChar() {
    schema =
        SchemaDefinition.capture(
                """
                CREATE TABLE t (id INTEGER, v BIGINT NOT NULL, cents BIGINT, code CHAR(8),
                  PRIMARY KEY (id, code)) WITH (version_column = 'v');
                CREATE MATERIALIZED VIEW c AS SELECT cents, COUNT(*) AS n FROM t GROUP BY 1;
                """)
            .compile();
    readChangeWithCode("a  ", formatChange("r", 5, 10, formatWal(1, 0, 100)));
    readChangeWithCode("a", formatChange("u", 5, 11, formatWal(2, 150, 200)));
    assertRows("5=11");
  }

  private void readChangeWithCode(String code, String change) {
    String key = "'id':5,'code':'" + code + "'";
    keyFormat = "{" + key + "}";
    readRecord(5, change.replace("'id':5", key));
  }

  /** Under REPLICA IDENTITY USING INDEX, SET id = 5 WHERE id = 1. */
  @Test
  @ExpectedFailure("1=10 5=10 9=90")
  void removesTheOldKeyOfAnUpdateToAKeyBetweenEarlierOnes() {
    readChange("r", 1, 10, formatWal(1, 0, 100));
    readChange("c", 9, 90, formatWal(2, 150, 200));
    readChange("u", 5, 10, formatWal(3, 250, 300));
    assertRows("5=10 9=90");
  }

  /** Nothing is sent for ALTER id TYPE bigint USING id + 1. */
  @Test
  @ExpectedFailure("1=10 2=11")
  void followsAnAlterTableThatRewritesTheKeys() {
    readChange("c", 1, 10, formatWal(1, 50, 100));
    readChange("u", 2, 11, formatWal(3, 250, 300));
    assertRows("2=11");
  }

  /** With skipped.operations=t, nothing is sent for a TRUNCATE between the two inserts. */
  @Test
  @ExpectedFailure("1=10 2=20")
  void removesTheRowsOfATruncateThatTheConnectorSkips() {
    readChange("c", 1, 10, formatWal(1, 50, 100));
    readChange("c", 2, 20, formatWal(3, 250, 300));
    assertRows("2=20");
  }

  /** MySQL logs the insert at XA PREPARE, and nothing is sent for XA ROLLBACK. */
  @Test
  @ExpectedFailure("1=10 3=30")
  void removesTheRowOfAnXaTransactionThatIsRolledBack() {
    readRowsAroundAnUnsentTransaction();
    assertRows("3=30");
  }

  /** InnoDB logs only the delete of the parent of row 1. */
  @Test
  @ExpectedFailure("1=10 3=30")
  void removesTheRowOfACascadedDelete() {
    readRowsAroundAnUnsentTransaction();
    assertRows("3=30");
  }

  /** Nothing is sent to the table's topic for TRUNCATE PARTITION. */
  @Test
  @ExpectedFailure("1=10 3=30")
  void removesTheRowsOfATruncatedSourcePartition() {
    readRowsAroundAnUnsentTransaction();
    assertRows("3=30");
  }

  /** Under PARTIAL_JSON, nothing is sent for SET cents = 11, notes = JSON_SET(notes, ...). */
  @Test
  @ExpectedFailure("1=10 3=30")
  void appliesAnUpdateThatIsLoggedWithPartialJson() {
    readRowsAroundAnUnsentTransaction();
    assertRows("1=11 3=30");
  }

  /** With event.converting.failure.handling.mode=warn, NULL is sent for the value 10. */
  @Test
  @ExpectedFailure("1=null")
  void storesNoNullForAFailedConversion() {
    readMySqlRow(1, "'cents':null", INT64 + ",'optional':true");
    assertRows("1=10");
  }

  private void readRowsAroundAnUnsentTransaction() {
    readMySqlRow(1, "'cents':10", INT64);
    readMySqlRow(3, "'cents':30", INT64);
  }

  @ParameterizedTest
  @ValueSource(strings = {DECIMAL_FORMAT, "'type':'int64'"})
  void stopsAtATypeThatCannotHoldAnEarlierDecimal(String typeFormat) {
    addFeeColumn();
    String type = typeFormat.formatted(2);
    readFee("c", 1, "1.234", DECIMAL_FORMAT.formatted(3));
    assertStopAndSkip("ALTER TABLE", () -> readFee("c", 2, "5", type));
    // After a gap, the values of a replay are converted again.
    gapOffsetCount = 1;
    readFee("c", 3, "5", type);
    readFee("c", 1, "1.234", DECIMAL_FORMAT.formatted(3));
    readFee("c", 4, "5", type);
    assertRows("1=1 2=2 3=3 4=4");
  }

  @Test
  void acceptsALowerScaleThatHoldsEveryEarlierValueOrPrecedesASnapshot() {
    addFeeColumn();
    readFee("c", 1, "1.230", DECIMAL_FORMAT.formatted(3));
    readFee("c", 2, "1.23", DECIMAL_FORMAT.formatted(2));
    readFee("r", 9, "1.2345", DECIMAL_FORMAT.formatted(4));
    readFee("c", 3, "1.23", DECIMAL_FORMAT.formatted(2));
    recordIdle();
    assertRows("1=1 2=2 3=3 9=9");
  }

  /** The parameters are those of column.propagate.source.type in Debezium 3.7.1. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          true  | Timestamp      | ""
          false | MicroTimestamp | ""
          false | ZonedTimestamp | ""
          true  | ZonedTimestamp | '_type':'TIMESTAMP'
          true  | MicroTimestamp | '_type':'DATETIME','_length':'4'
          false | MicroTimestamp | '_type':'DATETIME','_length':'5'
          true  | ZonedTimestamp | '_type':'TIMESTAMPTZ','_length':'31','_scale':'2'
          false | ZonedTimestamp | '_type':'TIMESTAMPTZ','_length':'34','_scale':'5'
          """)
  void stopsAtATypeThatCannotHoldAnEarlierTimestamp(boolean stops, String name, String parameters) {
    schema =
        SchemaDefinition.capture(schema, "ALTER TABLE t ADD COLUMN fee TIMESTAMPTZ;")
            .compileChange(schema);
    String typeFormat = "'type':'%s','name':'io.debezium.time.%s','parameters':{%s}";
    readFee("c", 1, "1577840461123450", typeFormat.formatted("int64", "MicroTimestamp", ""));
    boolean zoned = name.startsWith("Zoned");
    String value = zoned ? "'2020-01-01T01:01:01Z'" : "1577840000000";
    String type =
        typeFormat.formatted(
            zoned ? "string" : "int64", name, parameters.replace("_", "__debezium.source.column."));
    if (stops) {
      assertStopAndSkip("ALTER TABLE", () -> readFee("c", 2, value, type));
    } else {
      readFee("c", 2, value, type);
    }
    readFee("c", 3, value, type);
    assertRows("1=1 2=2 3=3");
  }

  /** A MySQL snapshot's source time includes the offset of the server's time zone. */
  @Test
  void stopsAtANarrowedTypeAfterAMySqlSnapshotEastOfUtc() {
    addFeeColumn();
    String read = formatChange("r", 1, 1, formatBinlog("", 6, 100, 28_800_001));
    readFee(1, read.replace("'op'", "'ts_ms':1,'op'"), "1.234", DECIMAL_FORMAT.formatted(3));
    String change = formatChange("c", 2, 2, formatPosition("gtid", 5_000));
    assertStop("ALTER TABLE", () -> readFee(2, change, "5", DECIMAL_FORMAT.formatted(2)));
  }

  private void addFeeColumn() {
    schema =
        SchemaDefinition.capture(schema, "ALTER TABLE t ADD COLUMN fee DECIMAL(9,4);")
            .compileChange(schema);
  }

  private void readFee(String operation, int id, String fee, String type) {
    readFee(id, formatChange(operation, id, id, formatPosition("sequence", id)), fee, type);
  }

  private void readFee(int id, String change, String fee, String type) {
    readRecord(
        id,
        "{'schema':{'fields':[{'field':'after','fields':[{'field':'fee',%s}]}]},'payload':%s}"
            .formatted(type, change.replace("'cents'", "'fee':" + fee + ",'cents'")));
  }

  private void readMySqlRow(int id, String values, String field) {
    String payload =
        "{'op':'c','after':{'id':%d,%s},'source':{'connector':'mysql',%s}}"
            .formatted(id, values, formatPosition("gtid", id));
    readRecord(
        id,
        field.isEmpty()
            ? payload
            : "{'schema':{'fields':[{'field':'after','fields':[{%s}]}]},'payload':%s}"
                .formatted(field, payload));
  }
}
