package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DebeziumValuesTest {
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

  private final ConnectJsonReader reader = new ConnectJsonReader();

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
          price | 99999999999999.98 | | 99999999999999.98
          price | 19.99 | 'type':'double' | 19.99
          price | 9.99999999999999E12 | | 9999999999999.99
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
      assertThat(convertValue(column, value, schema)).isEqualTo(expected);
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
          price | 1.2345678901234568E15 | 'type':'double' | decimal.handling.mode
          price | 1.0E15 | 'type':'double' | decimal.handling.mode
          price | 1.2345678901234568E15 | | decimal.handling.mode
          price | 1234567890123456.8 | | decimal.handling.mode
          price | 9.999999999999998E13 | | decimal.handling.mode
          price | 167772.17 | 'type':'float' | decimal.handling.mode
          id | 1.2345679E8 | 'type':'float' | decimal.handling.mode
          placed | 1799144100001 | 'name':'org.apache.kafka.connect.data.Timestamp' | time.precision.mode
          note | '[__debezium_unavailable_value]' | | REPLICA IDENTITY FULL
          placed | 5 | 'name':'io.debezium.time.MicroTime' | is not a TIMESTAMPTZ
          note | '__debezium_unavailable_value' | | REPLICA IDENTITY FULL
          note | 'B88=' | 'type':'bytes' | not text
          """)
  void refusesValue(String column, String value, @Nullable String schema, String expected) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> convertValue(column, value, schema))
        .withMessageContainingAll("column " + column, expected);
  }

  private String convertValue(String column, String value, @Nullable String schema) {
    String payload = "{'%s':%s}".formatted(column, value);
    String json =
        schema == null
            ? payload
            : "{'schema':{'fields':[{%s,'field':'%s'}]},'payload':%s}"
                .formatted(schema, column, payload);
    ConnectJsonReader.Message message = reader.readMessage(json.replace('\'', '"').getBytes(UTF_8));
    return DebeziumValues.convert(
            TABLE.columns().get(TABLE.findColumnIndex(column)),
            message.payload().path(column),
            message)
        .toString()
        .replace('"', '\'');
  }
}
