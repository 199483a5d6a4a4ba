package io.snaproll.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.common.Json;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DebeziumDecoderTest {
  private static final Table TABLE =
      SchemaDefinition.capture(
              """
              CREATE TABLE t (id INTEGER NOT NULL PRIMARY KEY, v BIGINT NOT NULL, price DECIMAL(18,2), due DATE,
                placed TIMESTAMPTZ, paid BOOLEAN, note VARCHAR) WITH (version_column = 'v');
              CREATE MATERIALIZED VIEW c AS SELECT due, COUNT(*) AS n FROM t GROUP BY 1;
              """)
          .compile()
          .tables()
          .getFirst();

  private final DebeziumDecoder decoder = new DebeziumDecoder();
  private SourceVersions versions = SourceVersions.INITIAL;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          price | 'B88=' | 'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'} | 19.99
          price | '+DE=' | 'type':'bytes','name':'org.apache.kafka.connect.data.Decimal','parameters':{'scale':'2'} | -19.99
          price | {'scale':1,'value':'B88='} | | 199.9
          price | '1234' | 'type':'string' | 1234
          price | '12.50' | | 12.50
          price | 9999999999999999.99 | | 9999999999999999.99
          due | 20823 | 'name':'io.debezium.time.Date' | '2027-01-05'
          due | -1 | | '1969-12-31'
          due | '2027-01-05Z' | | '2027-01-05'
          placed | 1799144100001 | 'name':'io.debezium.time.Timestamp' | '2027-01-05T10:15:00.001Z'
          placed | -1 | 'name':'io.debezium.time.MicroTimestamp' | '1969-12-31T23:59:59.999999Z'
          placed | 1000 | 'name':'io.debezium.time.NanoTimestamp' | '1970-01-01T00:00:00.000001Z'
          placed | '2027-01-05T10:15:00+01:00' | | '2027-01-05T10:15:00+01:00'
          placed | null | | null
          paid | 1 | | true
          """)
  void convertsValue(String column, String value, @Nullable String schema, String expected) {
    // The second record reuses the first one's schema.
    for (int i = 0; i < 2; i++) {
      assertThat(decode(null, formatCreate(column, value, schema)))
          .isEqualTo("{'id':1,'%s':%s,'v':7}".formatted(column, expected));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          price | '1234' | | Base64
          placed | 1799144100001 | | unit is unknown
          placed | 5 | 'name':'io.debezium.time.MicroTime' | is not a TIMESTAMPTZ
          note | '__debezium_unavailable_value' | | REPLICA IDENTITY FULL
          note | 'B88=' | 'type':'bytes' | not text
          """)
  void refusesValue(String column, String value, @Nullable String schema, String expected) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decode(null, formatCreate(column, value, schema)))
        .withMessageContainingAll("column " + column, expected);
  }

  @Test
  void changesOutrankASnapshotAndRepeatedChangesLose() {
    assertThat(
            List.of(
                decodeVersion("r", "'lsn':500"),
                decodeVersion("d", "'lsn':480"),
                decodeVersion("c", "'lsn':490"),
                decodeVersion("u", "'lsn':700"),
                decodeVersion("u", "'lsn':600"),
                decodeVersion("r", "'lsn':null"),
                decodeVersion("u", "'lsn':650")))
        .containsExactly(500L, 501L, 502L, 700L, 600L, 701L, 702L);
  }

  @Test
  void ordersMySqlChangesByFileOffsetAndRow() {
    assertThat(
            List.of(
                decodeVersion("d", "'file':'db.bin.000009','pos':5000000000,'row':0"),
                decodeVersion("c", "'file':'db.bin.000009','pos':5000000000,'row':1"),
                decodeVersion("u", "'file':'db.bin.000010','pos':4,'row':0")))
        .containsExactly((9L << 40) + 5_000_000_000L, (9L << 40) + 5_000_000_001L, (10L << 40) + 4);
  }

  @Test
  void tombstoneDeletesOnlyIfItsDeleteIsGone() {
    assertThat(decode(null, "{'op':'d','before':{'id':1,'note':''},'source':{'lsn':7}}"))
        .isEqualTo("{'_deleted':true,'id':1,'v':7}");
    assertThat(decode("{'id':1}", null)).isNull();
    assertThat(decode("{'schema':{'fields':[]},'payload':{'id':2}}", null))
        .isEqualTo("{'_deleted':true,'id':2,'v':8}");
  }

  @Test
  void refusesOtherRecords() {
    for (String value :
        List.of("", "[]", "{", "{'id':1}", "{'op':'c'}", "{'op':'c','source':{'lsn':'x'}}")) {
      assertThatIllegalArgumentException().as(value).isThrownBy(() -> decode(null, value));
    }
    assertThatThrownBy(() -> decode(null, "{'op':'t'}"))
        .isInstanceOf(PartitionStoppedException.class);
  }

  private static String formatCreate(String column, String value, @Nullable String schema) {
    String payload =
        "{'after':{'id':1,'%s':%s},'source':{'lsn':7},'op':'c'}".formatted(column, value);
    return schema == null
        ? payload
        : "{'schema':{'fields':[{'field':'after','fields':[{%s,'field':'%s'}]}]},'payload':%s}"
            .formatted(schema, column, payload);
  }

  private long decodeVersion(String operation, String source) {
    String row =
        decode(
            null,
            "{'op':'%s','before':{'id':1},'after':{'id':1},'source':{%s}}"
                .formatted(operation, source));
    return Json.MAPPER.readTree(encode(row)).path("v").longValue();
  }

  private @Nullable String decode(@Nullable String key, @Nullable String value) {
    DebeziumDecoder.Event event = decoder.decode(TABLE, encode(key), encode(value), versions);
    versions = event.versions();
    return event.row() == null ? null : new String(event.row(), UTF_8).replace('"', '\'');
  }

  private static byte @Nullable [] encode(@Nullable String json) {
    return json == null ? null : json.replace('\'', '"').getBytes(UTF_8);
  }
}
