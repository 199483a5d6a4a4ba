package io.snaproll.ingest.kafka;

import static io.snaproll.ingest.kafka.RowFixture.createSchema;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.snaproll.ingest.kafka.FakeRegistry.Reference;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.schema.Schema;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A record's field reaches its column, or the partition stops. */
final class RecordMappingTest {
  private static final String COLUMNS = "id INT PRIMARY KEY, v BIGINT NOT NULL, a BIGINT, b BIGINT";
  private static final String ID_PATH = "/schemas/ids/1";

  @AutoClose private final FakeRegistry registry = new FakeRegistry();
  private Schema schema = createSchema(COLUMNS);
  private Map<String, List<String>> paths = Map.of();
  private ValueFormat format = ValueFormat.UNSPECIFIED;

  RecordMappingTest() throws IOException {}

  @Test
  void skipsAFormerNameOnlyBesideTheCurrentOne() {
    schema = createSchema(COLUMNS, "RENAME a TO d", "RENAME d TO e");
    for (boolean isMapped : List.of(false, true)) {
      paths = isMapped ? Map.of("e", List.of("d")) : Map.of();
      assertThatThrownBy(() -> readJson("'a':1")).hasMessageContaining("former name of column e");
      assertThat(readJson("'a':1,'e':2")).isEqualTo("id=1 v=1 e=2");
    }
    assertThat(readJson("'d':1")).isEqualTo("id=1 v=1 e=1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"RENAME a TO c", "DROP a"})
  void stopsAtAFormerNameBesideOneThatAnotherColumnHad(String change) {
    schema = createSchema(COLUMNS, change, "RENAME b TO a");

    assertThatThrownBy(() -> readJson("'a':25,'b':2500"))
        .hasMessageContainingAll("'b' is a former name of column a", "--kafka-optional-field");
    assertThat(readJson("'a':2500")).isEqualTo("id=1 v=1 a=2500");
  }

  @Test
  void mapsBothFormerNamesOfAnExchange() {
    schema = createSchema(COLUMNS, "RENAME a TO c", "RENAME b TO a");
    paths = Map.of("c", List.of("a"), "a", List.of("b"));
    assertThat(readJson("'a':25,'b':2500")).isEqualTo("id=1 v=1 c=25 a=2500");
    paths = Map.of("c", List.of("a"));
    assertThat(readJson("'a':25")).isEqualTo("id=1 v=1 c=25");
  }

  @Test
  void mapsAFormerNameBesideTheFieldOfADroppedColumn() {
    schema = createSchema(COLUMNS, "DROP a", "RENAME b TO a");
    paths = Map.of("a", List.of("b"));

    assertThat(readJson("'a':25,'b':2500")).isEqualTo("id=1 v=1 a=2500");
  }

  @Test
  void skipsAFormerNameOfADroppedColumn() {
    schema = createSchema(COLUMNS, "RENAME a TO c", "DROP c");

    assertThat(readJson("'a':1,'b':2")).isEqualTo("id=1 v=1 b=2");
  }

  @Test
  void mappedFieldAlsoFillsItsOwnColumnAndStopsAfterItsRename() {
    paths = Map.of("b", List.of("a"));
    assertThat(readJson("'a':5")).isEqualTo("id=1 v=1 a=5 b=5");

    schema = createSchema(COLUMNS, "RENAME a TO c");
    assertThatThrownBy(() -> readJson("'a':5")).hasMessageContaining("former name of column c");
    assertThat(readJson("'a':5,'c':6")).isEqualTo("id=1 v=1 c=6 b=5");
  }

  @Test
  void followsAnAliasByItsLevel() throws IOException {
    paths = Map.of("b", List.of("tax", "amount"));
    putRecord("{'name':'amount','aliases':['a'],'type':'long'}," + formatTax("'name':'amount'"));
    assertThat(readAvro(1000, 80)).isEqualTo("id=1 v=1 a=1000 b=80");

    putRecord(formatTax("'name':'a','aliases':['amount']"));
    assertThat(readAvro(80)).isEqualTo("id=1 v=1 b=80");
  }

  @Test
  void mappedFieldAlsoFillsTheColumnOfItsAlias() throws IOException {
    paths = Map.of("b", List.of("total"));
    putRecord("{'name':'total','aliases':['a'],'type':'long'}");

    assertThat(readAvro(5)).isEqualTo("id=1 v=1 a=5 b=5");
  }

  @Test
  void stopsAtAnAliasThatIsAFormerNameUntilItIsMapped() throws IOException {
    schema = createSchema(COLUMNS, "RENAME a TO gross");
    putRecord("{'name':'total','aliases':['a'],'type':'long'}");

    assertThatThrownBy(() -> readAvro(5)).hasMessageContaining("former name of column gross");
    for (String name : List.of("a", "total")) {
      paths = Map.of("gross", List.of(name));
      assertThat(readAvro(5)).isEqualTo("id=1 v=1 gross=5");
    }
  }

  @Test
  void readsARenamedFieldWhoseAliasIsMappedToItsColumn() throws IOException {
    schema = createSchema(COLUMNS, "RENAME a TO gross");
    paths = Map.of("gross", List.of("a"));
    putRecord("{'name':'gross','aliases':['a'],'type':'long'}");

    assertThat(readAvro(5)).isEqualTo("id=1 v=1 gross=5");
  }

  @Test
  void mappedDeletedFieldDeletesNothing() {
    schema = createSchema(COLUMNS + ", archived BOOLEAN");
    paths = Map.of("archived", List.of("_deleted"));

    assertThat(readJson("'_deleted':true")).isEqualTo("id=1 v=1 archived=true");
  }

  @Test
  void stopsAtTwoFieldsWithOneAlias() {
    putRecord(
        "{'name':'x','aliases':['a'],'type':'long'},{'name':'y','aliases':['a'],'type':'long'}");

    assertThatThrownBy(() -> readAvro(1, 2)).hasMessageContaining("two fields have the alias a");
  }

  @ParameterizedTest
  @CsvSource({
    "io.debezium.time.Timestamp, 1799143200000, TIMESTAMPTZ, 2027-01-05T10:00:00Z",
    "io.debezium.time.MicroTimestamp, 1799143200000000, TIMESTAMPTZ, 2027-01-05T10:00:00Z",
    "io.debezium.time.NanoTimestamp, 1799143200000000000, TIMESTAMPTZ, 2027-01-05T10:00:00Z",
    "org.apache.kafka.connect.data.Timestamp, 1799143200000, TIMESTAMPTZ, 2027-01-05T10:00:00Z",
    "io.debezium.time.Date, 20823, DATE, 2027-01-05",
    "io.debezium.time.Timestamp, 1799143200000, BIGINT, 1799143200000"
  })
  void readsATimeInTheUnitOfItsConnectName(String name, long count, String type, String expected)
      throws IOException {
    schema = createSchema(COLUMNS + ", c " + type);
    format = new ValueFormat(null, null, ValueFormat.EpochUnit.MICROSECONDS, null);
    putRecord("{'name':'c','type':{'type':'long','connect.name':'%s'}}".formatted(name));

    assertThat(readAvro(count)).isEqualTo("id=1 v=1 c=" + expected);
  }

  @Test
  void looksUpAnIdAndItsReferencesInTheContextOfTheTopic() throws IOException {
    putRecord("{'name':'b','type':'long'},{'name':'a','type':'long'}");
    registry.putSchema("/subjects/tax/versions/1", "tax", formatRecord("Tax", "x", "y"));
    registry.putSchema("/subjects/:.eu:tax/versions/1", ":.eu:tax", formatRecord("Tax", "y", "x"));
    registry.putSchema(
        ID_PATH + "?subject=topic-value",
        ":.eu:topic-value",
        formatRow("{'name':'tax','type':'Tax'}"),
        new Reference("Tax", "tax", 1));
    paths = Map.of("a", List.of("tax", "y"), "b", List.of("tax", "x"));

    assertThat(readAvro(1000, 50)).isEqualTo("id=1 v=1 a=1000 b=50");
  }

  @Test
  void readsSoftDeletedReferencesAndTheFirstVersionOfEachName() throws IOException {
    registry.putSchema("/subjects/money/versions/1", "money", formatRecord("Money", "x"));
    registry.putSchema(
        "/subjects/money/versions/2?deleted=true", "money", formatRecord("Money", "x", "y"));
    registry.putSchema(
        "/subjects/tax/versions/1",
        "tax",
        "{'type':'record','name':'Tax','fields':[{'name':'due','type':'Money'}]}",
        new Reference("Money", "money", 1));
    registry.putSchema(
        ID_PATH,
        "topic-value",
        formatRow("{'name':'total','type':'Money'},{'name':'tax','type':'Tax'}"),
        new Reference("Money", "money", 2),
        new Reference("Tax", "tax", 1));
    paths = Map.of("a", List.of("total", "y"), "b", List.of("tax", "due", "y"));

    assertThat(readAvro(1, 2, 3, 4)).isEqualTo("id=1 v=1 a=2 b=4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          404 | {"error_code":40403} | true
          404 | {"error_code":404}   | false
          404 | <html>               | false
          200 | <html>               | false
          200 | {}                   | false
          """)
  void onlyTheRegistrysOwnAnswerMakesAStopSkippable(int status, String body, boolean expected) {
    registry.putAnswer(ID_PATH, status, body);

    assertThatThrownBy(this::readAvro)
        .isInstanceOfSatisfying(
            PartitionStoppedException.class, e -> assertThat(e.isSkippable()).isEqualTo(expected));
  }

  @Test
  void trustsTheRegistrysCertificateOnlyWithItsTruststore(@TempDir Path directory)
      throws Exception {
    Path store = directory.resolve("store.p12");
    String options =
        "-genkeypair -keyalg EC -dname CN=registry -ext san=ip:127.0.0.1 -storepass secret"
            + " -keystore store.p12";
    ProcessBuilder keytool = new ProcessBuilder(options.split(" ", -1));
    keytool.command().addFirst(System.getProperty("java.home") + "/bin/keytool");
    assertThat(keytool.directory(directory.toFile()).start().waitFor()).isZero();
    char[] password = "secret".toCharArray();
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(store.toFile(), password), password);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(context));
    try (FakeRegistry secured = new FakeRegistry(server)) {
      secured.putSchema(ID_PATH, "topic-value", formatRecord("Row", "id", "v"));
      Map<String, String> properties =
          Map.of(
              "schema.registry.url", secured.getUrl(),
              "schema.registry.ssl.truststore.location", store.toString(),
              "schema.registry.ssl.truststore.password", "secret");

      assertThat(readRecord(new SchemaRegistry(properties), encodeLongs())).isEqualTo("id=1 v=1");
      assertThatThrownBy(() -> readRecord(secured.createClient(), encodeLongs()))
          .hasMessageContaining("certification path");
    }
  }

  private void putRecord(String fields) {
    registry.putSchema(ID_PATH, "topic-value", formatRow(fields));
  }

  private static String formatRow(String fields) {
    return formatRecord("Row", "id", "v").replace("]}", "," + fields + "]}");
  }

  private static String formatRecord(String name, String... longNames) {
    return "{'type':'record','name':'%s','fields':[{'type':'long','name':'%s'}]}"
        .formatted(name, String.join("'},{'type':'long','name':'", longNames));
  }

  private static String formatTax(String names) {
    return "{'name':'tax','type':{'type':'record','name':'Tax','fields':[{%s,'type':'long'}]}}"
        .formatted(names);
  }

  /** The schema's id, the key and the version are 1. */
  private static byte[] encodeLongs(long... values) throws IOException {
    ByteArrayOutputStream record = new ByteArrayOutputStream();
    record.writeBytes(new byte[] {0, 0, 0, 0, 1, 2, 2});
    Encoder encoder = EncoderFactory.get().directBinaryEncoder(record, null);
    for (long value : values) {
      encoder.writeLong(value);
    }
    return record.toByteArray();
  }

  private String readAvro(long... values) throws IOException {
    return readRecord(registry.createClient(), encodeLongs(values));
  }

  private String readJson(String fields) {
    return readRecord(null, ("{'id':1,'v':1," + fields + "}").replace('\'', '"').getBytes(UTF_8));
  }

  private String readRecord(@Nullable SchemaRegistry client, byte[] value) {
    RowDecoder decoder = new RowDecoder(client, paths, paths.keySet(), true);
    return RowFixture.formatRows(RowFixture.readRecord(decoder, format, schema, value)).getFirst();
  }
}
