package io.snaproll.ingest.kafka;

import io.snaproll.ingest.kafka.KafkaSettings.Format;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records whose row is not exactly known. */
final class DebeziumRecordsTest extends DebeziumFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          column cents is absent | 'due':null | 'lsn':1 | | null
          in place of NULL | 'cents':250,'due':null | 'lsn':1 | {'field':'cents','optional':true,'default':250} | 250
          in place of NULL | 'cents':7,'due':null | 'version':'3','snapshot':'false' | | 7
          BIGINT UNSIGNED | 'cents':-1,'due':null | 'connector':'mysql' | {'field':'cents','type':'int64'} | -1
          zero date | 'cents':1,'due':0 | 'connector':'mysql' | {'field':'due'} | 1
          """)
  void doubtfulValueStopsOnceAndASkipAcceptsItsKind(
      String reason, String values, String source, String field, String expectedCents) {
    String payload = "{'op':'c','after':{'id':%d," + values + "},'source':{" + source + "}}";
    String format = field == null ? payload : wrapPayload(field, payload);
    assertStopAndSkip(reason, () -> readRecord(1, format.replace("%d", "1")));
    readRecord(2, format.replace("%d", "2"));
    assertRows("1=%s 2=%1$s".formatted(expectedCents));
  }

  @Test
  void truncateStops() {
    readChange("c", 1, 10);
    assertStopAndSkip("truncated", () -> readRecord(1, "{'op':'t'}"));
    assertRows("1=10");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'cents':%d}", "{'id':%d,'cents':1}", "%d"})
  void recordKeyMustBeThePrimaryKey(String otherKeyFormat) {
    keyFormat = otherKeyFormat;
    assertStop("must be the primary key [id]", () -> readChange("c", 1, 10));
  }

  @Test
  void deleteWithAPlaceholderKeyStopsAndItsTombstoneHasNoEffect() {
    readChange("c", 0, 10);
    assertStopAndSkip(
        "key column id is '0'",
        () -> readRecord(0, "{'op':'d','before':{'id':0,'cents':7},'source':{'lsn':1}}"));
    readRecord(0, null);
    assertRows("0=10");
  }

  /** PostgreSQL's default REPLICA IDENTITY makes Debezium send the default 1 as the version. */
  @ParameterizedTest
  @CsvSource({"1, 0, true, true", "1, 9, true, false", "2, 0, true, false", "2, 9, false, true"})
  void deleteStopsIfItsVersionMayBeAPlaceholder(
      int version, int cents, boolean hasSchema, boolean stops) {
    format = Format.DEBEZIUM;
    readRecord(1, "{'op':'c','after':{'id':1,'v':1,'cents':9,'due':null}}");
    String payload =
        "{'op':'d','before':{'id':1,'v':%d,'cents':%d},'source':{'lsn':1}}"
            .formatted(version, cents);
    Runnable read =
        () ->
            readRecord(
                1,
                hasSchema
                    ? wrapPayload("{'field':'v','default':1},{'field':'cents'}", payload)
                    : payload);
    if (stops) {
      assertStop("may lack the value of version column v", read);
    } else {
      read.run();
    }
    assertRows(stops ? "1=9" : "");
  }

  private static String wrapPayload(String fields, String payload) {
    return "{'schema':{'fields':[{'field':'after','fields':[%s]}]},'payload':%s}"
        .formatted(fields, payload);
  }
}
