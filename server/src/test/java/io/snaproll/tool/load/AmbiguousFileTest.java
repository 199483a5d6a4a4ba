package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.schema.ColumnType.Kind;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.TableDescription;
import io.snaproll.schema.TableDescription.Field;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.commons.compress.archivers.zip.Zip64Mode;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file with one reading passes the loader and the node's parser exactly; others are refused. */
final class AmbiguousFileTest {
  private static final Schema SCHEMA =
      SchemaDefinition.capture(
              "CREATE TABLE items (id VARCHAR PRIMARY KEY, v BIGINT NOT NULL, price DECIMAL(18,2))"
                  + " WITH (version_column = 'v'); CREATE MATERIALIZED VIEW totals AS SELECT id,"
                  + " SUM(price) AS price FROM items GROUP BY 1;")
          .compile();
  private static final TableDescription TABLE =
      new TableDescription(
          "items",
          List.of(
              new Field("id", Kind.VARCHAR, 0, false, true),
              new Field("v", Kind.BIGINT, 0, false, false),
              new Field("price", Kind.DECIMAL, 2, true, false)),
          "v");

  @TempDir Path directory;
  private List<Map.Entry<String, String>> renames = List.of();
  private Map<String, String> constants = Map.of();
  private Map<String, String> minorUnits = Map.of();
  private List<String> names = List.of();
  private LoadOptions.@Nullable Dialect dialect;
  private List<String> skippedNames = List.of();
  private LoadOptions.@Nullable VersionType versionType;
  private boolean skipsUnknown;
  private @Nullable String requiredColumn;
  private ValueFormat format = ValueFormat.UNSPECIFIED;

  @Test
  void needsTheTypeOfAVersionThatMayBeATime() throws IOException {
    renames = List.of(Map.entry("updated", "v"));
    format = new ValueFormat(null, null, ValueFormat.EpochUnit.MILLISECONDS, null);
    assertThat(readText("id,updated,price\na,7,1\n")).containsExactly("a 7 100");
    String text = "id,updated,price\na,1800000000123,1\nb,900000000000,1\n";
    assertRefused(text, "line 2: column v, value '1800000000123': the version may be a time");
    versionType = LoadOptions.VersionType.COUNTER;
    assertThat(readText(text)).containsExactly("a 1800000000123 100", "b 900000000000 100");
    versionType = LoadOptions.VersionType.TIME;
    assertThat(readText(text)).containsExactly("a 1800000000123000 100", "b 900000000000000 100");
  }

  @Test
  void refusesAnExponentOfThreeDigits() {
    assertRefused("id,v,price\na,1.23456789012346E+017,1\n", "drops digits");
  }

  @Test
  void refusesARoundedTextIdUnlessQuotedOrSkipped() throws IOException {
    assertRefused("id,v,price\n1.23457E+15,1,1\n", "drops digits");
    skipsUnknown = true;
    assertRefused("id;v;price\n1,23457E+015;1;1\n", "drops digits");
    assertThat(readText("id,v,price,other\n\"1.2E+15\",1,1,1.2E+15\n"))
        .containsExactly("1.2E+15 1 100");
  }

  @Test
  void selectsADelimiterOnlyIfNoOtherFits() throws IOException {
    names = List.of("id", "price");
    constants = Map.of("v", "1");
    assertRefused("a;12,50\nb;3,20\n", "may separate the fields");
    assertThat(readText("a;12,50\nb;3\n")).containsExactly("a 1 1250", "b 1 300");
  }

  @Test
  void refusesMixedNotationsInAScaledColumn() {
    minorUnits = Map.of("price", "2");
    assertRefused("id,v,price\na,1,\"12,50\"\nb,1,1.500\n", "may separate thousands");
  }

  @Test
  void refusesADecimalCommaIfAPointIsDeclared() {
    format = new ValueFormat(null, null, null, ValueFormat.DecimalSeparator.POINT);
    assertRefused("id,v,price\na,1,\"12,50\"\n", "with a decimal point");
  }

  @Test
  void refusesAFilledRowOfTotals() throws IOException {
    assertRefused("id,v,price\na,1,2\nb,1,3\nGrand Total,2,5\n", "may hold totals");
    assertThat(readText("id,v,price\na,1,2\n\"Total\",1,5\n")).hasSize(2);
  }

  @Test
  void refusesOptionsThatNameAnAbsentColumn() {
    requiredColumn = "price";
    assertRefused("id,v\na,1\n", "--skip-rows-without names 'price'");
    renames = List.of(Map.entry("cost", "price"));
    assertRefused("id,v\na,1\n", "--rename names 'cost'");
  }

  @Test
  void decodesThePartitionName() throws IOException {
    renames = List.of(Map.entry("Unit Price", "price"));
    Path partition = Files.createDirectories(directory.resolve("5%=x/Unit%20Price=4"));
    assertThat(readFile(Files.writeString(partition.resolve("a.csv"), "id,v\na,1\n")))
        .containsExactly("a 1 400");
  }

  @Test
  void loadsTheRangeIndexOfPandas() throws Exception {
    String metadata =
        "{\"index_columns\":[{\"kind\":\"range\",\"name\":\"price\",\"start\":7,\"stop\":11,\"step\":2}]}";
    assertThat(readFile(writeParquet("'k' || range AS id, 1 AS v FROM range(2)", metadata)))
        .containsExactly("k0 1 700", "k1 1 900");
    Path part = writeParquet("'a' AS id, 1 AS v", metadata);
    assertThatThrownBy(() -> readFile(part)).hasMessageContaining("reset_index");
  }

  @Test
  void refusesThePeriodsOfPandas() throws Exception {
    Path file =
        writeParquet(
            "684 AS id, 1 AS v, 1 AS price",
            "{\"columns\":[{\"field_name\":\"id\",\"numpy_type\":\"period[M]\"}]}");
    assertThatThrownBy(() -> readFile(file)).hasMessageContaining("period[M]");
  }

  @Test
  void loadsPeriodsThatWereConvertedToStrings() throws Exception {
    Path file =
        writeParquet(
            "'2027-01' AS id, 1 AS v, 1 AS price",
            "{\"columns\":[{\"field_name\":\"id\",\"numpy_type\":\"period[M]\"}]}");
    assertThat(readFile(file)).containsExactly("2027-01 1 100");
  }

  @Test
  void refusesConcatenatedZip64Archives() throws IOException {
    Path file = directory.resolve("a.zip");
    try (ZipArchiveOutputStream archive = new ZipArchiveOutputStream(file)) {
      archive.setUseZip64(Zip64Mode.AlwaysWithCompatibility);
      archive.putArchiveEntry(new ZipArchiveEntry("a.csv"));
      archive.write("id,v,price\na,1,1\n".getBytes(UTF_8));
      archive.closeArchiveEntry();
    }
    assertThat(readFile(file)).containsExactly("a 1 100");
    Files.write(file, Files.readAllBytes(file), StandardOpenOption.APPEND);
    assertThatThrownBy(() -> readFile(file)).hasMessageContaining("a second archive");
  }

  @Test
  void refusesRowsBeforeAWiderHeader() {
    assertRefusedOnEveryPath("a-1,1\nid,v,price\nb,1,1\n", "line 1: it precedes the header");
    assertRefusedOnEveryPath("Items,,\n\"1 a\",1,\nid,v,price\n", "line 2: it precedes the header");
    dialect = LoadOptions.Dialect.RAW;
    assertRefused("a-1,1\nid,v,price\nb,1,1\n", "line 1: it precedes the header");
  }

  @Test
  void skipsTitlesThatCannotBeRows() throws IOException {
    assertThat(readText("Items, January 2027\nCreated:,2027-01-05,\n2027\n\nid,v,price\nb,1,1\n"))
        .containsExactly("b 1 100");
  }

  @Test
  void refusesMixedNotationsInDifferentChunks() {
    assertRefused(
        "id,v,price\n" + "a,1,\"12,50\"\n".repeat(Chunk.MAX_ROW_COUNT) + "b,1,1.500\n",
        "may separate thousands");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,1,\"%s\"\n", "{\"id\":\"a\",\"v\":1,\"price\":\"%s\"}\n"})
  void sendsNoChunkOfAFileWithMixedNotations(String row) throws IOException {
    String header = row.startsWith("{") ? "" : "id,v,price\n";
    String firstChunk = header + row.replace("%s", "-1.500").repeat(Chunk.MAX_ROW_COUNT);
    Path file = Files.writeString(directory.resolve("a"), firstChunk + row.replace("%s", "12,50"));
    for (boolean isMapped : new boolean[] {false, true}) {
      skipsUnknown = isMapped;
      try (ChunkSequence chunks = openChunks(file)) {
        assertThatThrownBy(chunks::readChunk).hasMessageContaining("may separate thousands");
      }
    }
    assertThat(readText(firstChunk + row.replace("%s", "1,012.50"))).endsWith("a 1 101250");
  }

  @Test
  void refusesMixedNotationsInParquetStrings() throws SQLException {
    Path file =
        writeParquet(
            "'a' AS id, 1 AS v, IF(range < 40000, '12,50', '1.500') AS price FROM range(40001)",
            "{}");
    assertThatThrownBy(() -> readFile(file)).hasMessageContaining("may separate thousands");
  }

  @Test
  void refusesTheBackslashesOfARenamedSparkFile() throws IOException {
    String text = "id,v,price\n\"a,\\\\b\",1,1\n";
    assertRefused(text, "--dialect");
    dialect = LoadOptions.Dialect.SPARK;
    assertThat(readText(text)).containsExactly("a,\\b 1 100");
    dialect = LoadOptions.Dialect.CSV;
    assertThat(readText(text)).containsExactly("a,\\\\b 1 100");
  }

  @Test
  void loadsBackslashesThatSparkCannotHaveDoubled() throws IOException {
    assertThat(readText("id,v,price\n\\\\a,1,1\n\"\\\\b\",1,1\n"))
        .containsExactly("\\\\a 1 100", "\\\\b 1 100");
    assertThat(readText("id,v,price\n\"a,\\\\b\\c\",1,1\n")).containsExactly("a,\\\\b\\c 1 100");
    assertThat(readText("id,v,price\n\"a,\\\\b\",1,1\n\"24\"\"\",1,1\n"))
        .containsExactly("a,\\\\b 1 100", "24\" 1 100");
  }

  @Test
  void refusesQuotesThatJoinCommaSeparatedRows() throws IOException {
    String text = "v,price,id\n1,2,\"Big\n1,3,24\"\n";
    assertRefusedOnEveryPath(text, "spans lines");
    assertRefusedOnEveryPath("id,v,price\r\n\"Big,1,2\r\nb,1,\r\n24\",1,3\r\n", "spans lines");
    assertThat(readText(text.replace("v,", "\"v\","))).containsExactly("Big\n1,3,24 1 200");
    dialect = LoadOptions.Dialect.CSV;
    assertThat(readText(text)).containsExactly("Big\n1,3,24 1 200");
    dialect = LoadOptions.Dialect.RAW;
    assertThat(readText(text)).containsExactly("\"Big 1 200", "24\" 1 300");
  }

  @Test
  void refusesTextBehindASpaceThatTheHeaderHasToo() throws IOException {
    assertRefusedOnEveryPath(
        "v, id, price\n1, a, 2\n", "line 2: field 2 starts or ends with a space");
    assertRefusedOnEveryPath("id | v | price\na | 1 | 2\n", "line 2: field 1 starts or ends");
    assertThat(readText("id, v, price\na, 1, 2\n")).containsExactly("a 1 200");
    assertThat(readText("v,id,price\n1, a,2\n")).containsExactly(" a 1 200");
  }

  @Test
  void refusesTextThatIsPaddedLikeItsName() throws IOException {
    assertRefusedOnEveryPath("v,\tid,\tprice\n1,\ta,\t2\n", "line 2: field 2 starts or ends");
    assertRefusedOnEveryPath("  id,v,price\n   a,1,    2\n", "line 2: field 1 starts or ends");
    assertRefusedOnEveryPath("v,id  ,price\n1,a   ,2\n", "line 2: field 2 starts or ends");
    assertRefusedOnEveryPath("v,price,id \n1,2,a \n", "line 2: field 3 starts or ends");
    assertThat(readText("v,id ,price\n1, a,2\n")).containsExactly(" a 1 200");
    assertThat(readText("v,id ,price\n1,\"a \",2\n")).containsExactly("a  1 200");
  }

  @Test
  void loadsAnAddressOfSeveralLines() throws IOException {
    assertThat(readText("v,price,id\n1,2,\"12 Main St\nSpringfield, IL, 62701\"\n")).hasSize(1);
  }

  @Test
  void refusesASubtotal() {
    assertRefusedOnEveryPath("id,v,price\na,1,2\nb,1,3\nSubtotal,2,5\nc,1,1\n", "may hold totals");
    assertRefusedOnEveryPath("id;v;price\na;1;2,50\nb;1;3\ntotal;1;5,50\n", "may hold totals");
    String groups = "id,v,price\na,1,7\nEast Total,1,7\nb,1,-2\nc,1,3\nWest Total,1,1\n";
    assertRefusedOnEveryPath(groups, "line 6: the row may hold totals");
    assertRefused(
        "id,v,price\n" + "a,1,0.10\n".repeat(Chunk.MAX_ROW_COUNT + 10) + "Subtotal,1,4001\nc,1,1\n",
        "may hold totals");
    dialect = LoadOptions.Dialect.RAW;
    assertRefused(groups, "may hold totals");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Soap,1,1\nTea,1,2\nColgate Total,1,4\nMug,1,1\ntotal,1,8\n",
        "Total,1,4\nMug,1,1\nTotal,1,5\n",
        "Soap,1,4\nTotal,1,4\n",
        "Soap,1,1.33\nTea,1,1.33\nTotal,1,2.67\n"
      })
  void refusesALastRowOfTotalsWhateverPrecedesIt(String rows) {
    assertRefusedOnEveryPath("id,v,price\n" + rows, "may hold totals");
  }

  @Test
  void loadsABrandThatIsNamedTotal() throws IOException {
    assertThat(readText("id,v,price\nShell,1,2\nBP,1,3\nTotal,1,4\nEsso,1,1\nTotal,1,9\n"))
        .hasSize(5);
  }

  @Test
  void loadsANumberWithATrailingSignBetweenSemicolons() throws IOException {
    assertThat(readText("id;v;price\na;1;(12.50)\nb;1;12.50-\n"))
        .containsExactly("a 1 -1250", "b 1 -1250");
    for (String number : List.of("(1.250)", "1.250-", "-1.250")) {
      assertRefusedOnEveryPath("id;v;price\na;1;" + number, "may separate thousands");
    }
  }

  @Test
  void refusesARenameOfAnAbsentJsonField() throws IOException {
    renames = List.of(Map.entry("cost", "price"));
    skipsUnknown = true;
    assertRefused("{\"id\":\"a\",\"v\":1,\"costs\":2}\n", "--rename names 'cost'");
    // Writers omit NULLs, and this file has no other field that the option could mean.
    assertThat(readText("{\"id\":\"a\",\"v\":1}\n")).hasSize(1);
    requiredColumn = "price";
    assertRefused("{\"id\":\"a\",\"v\":1}\n", "--skip-rows-without names 'price'");
  }

  @Test
  void findsARenamedJsonFieldInALaterFile() throws IOException {
    renames = List.of(Map.entry("cost", "price"));
    skipsUnknown = true;
    String row = "{\"id\":\"a\",\"v\":1,\"other\":2}\n";
    Files.writeString(directory.resolve("1.json"), row);
    Files.writeString(directory.resolve("2.json"), row + row.replace("other", "cost"));
    assertThat(readFile(directory)).hasSize(3).endsWith("a 1 200");
  }

  @Test
  void refusesAnUnknownPartitionColumn() throws IOException, SQLException {
    Path partition = Files.createDirectory(directory.resolve("cost=4"));
    Path file = partition.resolve("a");
    Files.move(writeParquet("'a' AS id, 1 AS v", "{}"), file);
    assertThatThrownBy(() -> readFile(directory)).hasMessageContaining("is unknown");
    for (String text : List.of("id,v\na,1\n", "{\"id\":\"a\",\"v\":1}\n")) {
      Files.writeString(file, text);
      assertThatThrownBy(() -> readFile(directory)).hasMessageContaining("is unknown");
    }
    skippedNames = List.of("cost");
    assertThat(readFile(directory)).hasSize(1);
  }

  @Test
  void ignoresADirectoryThatCannotSupplyAColumn() throws IOException {
    Path partition = Files.createDirectories(directory.resolve("dt=2027-01-05/export")).getParent();
    Files.writeString(partition.resolve("a.csv"), "id,v,price\na,1,1\n");
    Files.writeString(partition.resolve("export/a.csv"), "id,v\na,1\n");
    assertThat(readFile(directory)).hasSize(2);
  }

  /** As a request body, as a file that is sent unchanged, and as a file that is converted. */
  private void assertRefusedOnEveryPath(String text, String reason) {
    assertThatThrownBy(() -> parseBody(text.getBytes(UTF_8), Chunk.CSV))
        .hasMessageContaining(reason);
    assertRefused(text, reason);
    skipsUnknown = true;
    assertRefused(text, reason);
    skipsUnknown = false;
  }

  private void assertRefused(String text, String reason) {
    assertThatThrownBy(() -> readText(text)).hasMessageContaining(reason);
  }

  private List<String> readText(String text) throws IOException {
    return readFile(Files.writeString(directory.resolve("a.csv"), text));
  }

  private ChunkSequence openChunks(Path path) throws IOException {
    List<SourceFile> files = new ArrayList<>();
    SourceFile.addFiles(path, files);
    LoadOptions options =
        new LoadOptions(
            new LoadOptions.Columns(
                renames,
                skippedNames,
                skipsUnknown,
                constants,
                Map.of(),
                minorUnits,
                requiredColumn,
                versionType),
            new LoadOptions.Layout(names, dialect, null),
            format,
            null);
    return new ChunkSequence(TABLE, files, options);
  }

  private List<String> readFile(Path path) throws IOException {
    List<String> rows = new ArrayList<>();
    try (ChunkSequence chunks = openChunks(path)) {
      for (Chunk chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        rows.addAll(parseBody(chunk.body(), chunk.contentType()));
      }
    }
    return rows;
  }

  /** Returns the id, the version and the unscaled price of each row. */
  private static List<String> parseBody(byte[] body, String contentType) throws IOException {
    EventFormat bodyFormat =
        contentType.equals(Chunk.CSV) ? EventFormat.CSV : EventFormat.JSON_LINES;
    List<String> rows = new ArrayList<>();
    for (RowBatch batch :
        new EventParser(SCHEMA)
            .parse(new ByteArrayInputStream(body), bodyFormat, SCHEMA.tables().getFirst())) {
      for (int i = 0; i < batch.rowCount(); i++) {
        rows.add(
            "%s %d %d"
                .formatted(
                    new String(batch.getBytes(0, i), UTF_8),
                    batch.getLong(1, i),
                    batch.getLong(2, i)));
      }
    }
    return rows;
  }

  private Path writeParquet(String selectList, String pandasMetadata) throws SQLException {
    Path file = directory.resolve("a.parquet");
    Properties properties = new Properties();
    properties.put("autoinstall_known_extensions", "false");
    properties.put("autoload_known_extensions", "false");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT %s) TO '%s' (KV_METADATA {pandas: '%s'})"
              .formatted(selectList, file, pandasMetadata));
    }
    return file;
  }
}
