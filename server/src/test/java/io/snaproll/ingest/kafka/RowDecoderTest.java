package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.snaproll.common.Json;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.Table;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowDecoderTest {
  private static final Table TABLE =
      SchemaDefinition.capture(
              "CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL, c VARCHAR)"
                  + " WITH (version_column = 'v')")
          .compile()
          .tables()
          .getFirst();
  private static final Map<String, List<String>> PATHS = Map.of("c", List.of("a", "b"));

  private final Map<String, String> answersByPath = new ConcurrentHashMap<>();
  private HttpServer server;
  private SchemaRegistry registry;

  @BeforeEach
  void startRegistry() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String answer = answersByPath.get(exchange.getRequestURI().getPath());
            exchange.sendResponseHeaders(answer == null ? 404 : answer.isEmpty() ? 503 : 200, 0);
            exchange
                .getResponseBody()
                .write(
                    Objects.requireNonNullElse(answer, "{\"error_code\":40403}").getBytes(UTF_8));
          }
        });
    server.start();
    String url = "http://127.0.0.1:%d/".formatted(server.getAddress().getPort());
    registry = new SchemaRegistry(Map.of(SchemaRegistry.URL_PROPERTY, url));
  }

  @AfterEach
  void stopRegistry() {
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'long'                                                 | -9223372036854775808 | -9223372036854775808
          ['null','string']                                      | {'string':'é\\n'}    | 'é\\n'
          ['null','string']                                      | null                 | null
          'double'                                               | 19.99                | 19.99
          'double'                                               | 1e14                 | 100000000000000
          'float'                                                | 0.1                  | 0.1
          {'type':'enum','name':'e','symbols':['x','y']}         | 'y'                  | 'y'
          {'type':'int','logicalType':'date'}                    | -1                   | '1969-12-31'
          {'type':'int','logicalType':'time-millis'}             | 60000                | '00:01:00'
          {'type':'long','logicalType':'timestamp-millis'}       | -1                   | '1969-12-31T23:59:59.999Z'
          {'type':'long','logicalType':'timestamp-micros'}       | 1                    | '1970-01-01T00:00:00.000001Z'
          {'type':'long','logicalType':'local-timestamp-millis'} | 0                    | '1970-01-01T00:00:00'
          {'type':'bytes','logicalType':'decimal','precision':9,'scale':8} | 'ÿ'        | -0.00000001
          {'type':'bytes','logicalType':'big-decimal'}           | '\\u0002d\\u0004'    | 1.00
          {'type':'fixed','name':'u','size':16,'logicalType':'uuid'} | 'aaaaaaaaaaaaaaaz' | '61616161-6161-6161-6161-61616161617a'
          """)
  void givesAvroValuesTheirExactText(String type, String datum, String expected)
      throws IOException {
    byte[] record = encodeRecord("{'name':'c','type':" + type + "}", "{'c':" + datum + "}");

    assertThat(decodeRow(createDecoder(registry, Map.of()), record))
        .isEqualTo("{'c':" + expected + "}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'double'                        | 0.30000000000000004 | not exact in 15 digits
          'double'                        | 1e16                | not exact in 15 digits
          'float'                         | 16777216            | not exact in 6 digits
          {'type':'bytes','logicalType':'decimal','precision':999,'scale':999} | 'a' | has the scale 999
          'bytes'                         | 'a'                 | is binary
          {'type':'array','items':'long'} | [1,2]               | is an array
          {'type':'map','values':'long'}  | {'k':1}             | is nested
          """)
  void refusesAValueOnlyIfAColumnNeedsIt(String type, String datum, String expected)
      throws IOException {
    RowDecoder decoder = createDecoder(registry, Map.of());
    byte[] record = encodeRecord("{'name':'c','type':" + type + "}", "{'c':" + datum + "}");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeRow(decoder, record))
        .withMessageContaining(expected);
    byte[] other = encodeRecord("{'name':'d','type':" + type + "}", "{'d':" + datum + "}");
    assertThat(decodeRow(decoder, other)).matches("\\{'d(\\.k)?':null}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'id':1,'a':{'b':12345678901234567.10}} | {'c':12345678901234567.10,'id':1}
          {'id':1e9999,'a':{'b':-0}}              | {'c':-0,'id':1e9999}
          {'a':null}                              | {'c':null}
          {'id':1}                                | {'id':1}
          {'a':{'b':1,'other':2}}                 | {'c':1,'a.other':null}
          {'a':{'B':1}}                           | {'a.B':null}
          """)
  void mapsNestedJsonAndLeavesUnmappedFieldsUnknown(String json, String expected) {
    for (String frame : List.of("", "\0\0\0\0\7")) {
      byte[] record = (frame + json).replace('\'', '"').getBytes(UTF_8);
      assertThat(decodeRow(createDecoder(null, PATHS), record)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "{'a':{'b':1,'b':2}}",
        "{'a':{'b':1},'c':2}",
        "{'id':1} {'id':2}",
        "[1]",
        "{'a':[{'b':1}]}",
        "{'a':7}",
        "{'id':1,'_deleted':{'boolean':true}}"
      })
  void refusesAmbiguousJson(String json) {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> decodeRow(createDecoder(null, PATHS), json.replace('\'', '"').getBytes(UTF_8)));
  }

  @Test
  void skippingUnknownFieldsRequiresEachPathThatIsNotOptional() throws IOException {
    RowDecoder required = new RowDecoder(null, PATHS, Set.of(), true);
    RowDecoder optional = new RowDecoder(null, PATHS, Set.of("c"), true);
    byte[] mistyped = "{\"a\":{\"bb\":1}}".getBytes(UTF_8);
    byte[] avro = encodeRecord("{'name':'aa','type':'long'}", "{'aa':1}");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeRow(required, mistyped))
        .withMessageContaining("lacks the path a.b");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeRow(new RowDecoder(registry, PATHS, Set.of(), true), avro))
        .withMessageContaining("lacks the path a.b");
    assertThat(decodeRow(required, "{\"a\":null}".getBytes(UTF_8))).isEqualTo("{'c':null}");
    assertThat(decodeRow(optional, mistyped)).isEqualTo("{'a.bb':null}");
  }

  @Test
  void followsAnAliasAndIgnoresAnInvalidDefault() throws IOException {
    byte[] record =
        encodeRecord(
            "{'name':'renamed','aliases':['c'],'type':'string','default':null}", "{'renamed':'x'}");

    assertThat(decodeRow(createDecoder(registry, Map.of()), record)).isEqualTo("{'c':'x'}");
  }

  @Test
  void mappingToAMissingColumnStopsWithoutDroppingRecords() {
    RowDecoder decoder = createDecoder(null, Map.of("absent", List.of("a")));

    assertThatThrownBy(() -> decodeRow(decoder, "{}".getBytes(UTF_8)))
        .isInstanceOfSatisfying(
            PartitionStoppedException.class, e -> assertThat(e.isSkippable()).isFalse());
  }

  @Test
  void corruptDatumIsAnInvalidRecordAndNothingElse() throws IOException {
    byte[] record =
        encodeRecord(
            "{'name':'next','type':['null','r']},{'name':'x','type':{'type':'array','items':'null'}},"
                + "{'name':'d','type':{'type':'bytes','logicalType':'decimal','precision':9}},"
                + "{'name':'t','type':{'type':'long','logicalType':'timestamp-millis'}},"
                + "{'name':'a','type':{'type':'map','values':'string'}}",
            "{'next':null,'x':[null],'d':'1','t':5,'a':{'b':'text'}}");
    RowDecoder decoder = createDecoder(registry, PATHS);
    assertThat(decodeRow(decoder, record)).startsWith("{'c':'text',");
    Random random = new Random(1);
    int refusedCount = 0;
    for (int i = 0; i < 2_000; i++) {
      byte[] corrupt = Arrays.copyOf(record, random.nextInt(6, record.length + 12));
      int index = random.nextInt(5, corrupt.length);
      Arrays.fill(
          corrupt, index, random.nextInt(index, corrupt.length) + 1, (byte) random.nextInt());
      try {
        assertThat(decodeRow(decoder, corrupt)).startsWith("{");
      } catch (IllegalArgumentException _) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isGreaterThan(1_000);
  }

  @Test
  void followsReferencesAndMakesOnlyAnUnknownIdSkippable() {
    answersByPath.put(
        "/subjects/a b/versions/2", formatAnswer("{'type':'enum','name':'e','symbols':['x']}"));
    answersByPath.put(
        "/schemas/ids/1",
        formatAnswer("{'type':'record','name':'r','fields':[{'name':'c','type':'e'}]}")
            .replaceFirst("^\\{", "{\"references\":[{\"subject\":\"a b\",\"version\":2}],"));
    answersByPath.put("/schemas/ids/3", "");
    RowDecoder decoder = createDecoder(registry, Map.of());

    assertThat(decodeRow(decoder, new byte[] {0, 0, 0, 0, 1, 0})).isEqualTo("{'c':'x'}");
    for (byte id : new byte[] {2, 3}) {
      assertThatThrownBy(() -> decodeRow(decoder, new byte[] {0, 0, 0, 0, id, 0}))
          .isInstanceOfSatisfying(
              PartitionStoppedException.class, e -> assertThat(e.isSkippable()).isEqualTo(id == 2))
          .hasMessageContaining("id=" + id);
    }
  }

  /** Registers the schema under a new id. {@code datum} is in Avro's JSON encoding. */
  private byte[] encodeRecord(String fields, String datum) throws IOException {
    String text = "{'type':'record','name':'r','fields':[" + fields + "]}";
    byte id = (byte) (answersByPath.size() + 1);
    answersByPath.put("/schemas/ids/" + id, formatAnswer(text));
    Schema schema = new Schema.Parser().setValidateDefaults(false).parse(text.replace('\'', '"'));
    Object value =
        new GenericDatumReader<>(schema)
            .read(null, DecoderFactory.get().jsonDecoder(schema, datum.replace('\'', '"')));
    ByteArrayOutputStream record = new ByteArrayOutputStream();
    record.write(new byte[] {0, 0, 0, 0, id});
    new GenericDatumWriter<>(schema)
        .write(value, EncoderFactory.get().directBinaryEncoder(record, null));
    return record.toByteArray();
  }

  private static String formatAnswer(String schema) {
    return Json.MAPPER.writeValueAsString(Map.of("schema", schema.replace('\'', '"')));
  }

  /** Repeats the call while the schema is on its way, as a stopped partition does. */
  private static RowDecoder createDecoder(
      @Nullable SchemaRegistry registry, Map<String, List<String>> pathsByColumn) {
    return new RowDecoder(registry, pathsByColumn, Set.of(), false);
  }

  private static String decodeRow(RowDecoder decoder, byte[] record) {
    while (true) {
      try {
        return new String(decoder.decodeRow("topic", record, TABLE), UTF_8).replace('"', '\'');
      } catch (PartitionStoppedException e) {
        if (!e.getReason().contains("not yet")) {
          throw e;
        }
      }
    }
  }
}
