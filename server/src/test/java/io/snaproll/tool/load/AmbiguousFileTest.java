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
import io.snaproll.testing.ExpectedFailure;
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

/** A file with one reading passes the loader and the node's parser exactly; others are refused. */
final class AmbiguousFileTest {
  private static final String NOT_REFUSED = "Expecting code to raise a throwable";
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
  private boolean skipsUnknown;
  private @Nullable String requiredColumn;
  private ValueFormat format = ValueFormat.UNSPECIFIED;

  @Test
  void convertsAnEpochVersionButNotACounter() throws IOException {
    renames = List.of(Map.entry("updated", "v"));
    format = new ValueFormat(null, null, ValueFormat.EpochUnit.MILLISECONDS, null);
    assertThat(readText("id,updated,price\na,1800000000123,1\nb,7,1\n"))
        .containsExactly("a 1800000000123000 100", "b 7 100");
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
  @ExpectedFailure(NOT_REFUSED)
  void refusesRowsBeforeAWiderHeader() {
    assertRefused("a-1,1\nid,v,price\nb,1,1\n", "line 1");
  }

  @Test
  @ExpectedFailure(NOT_REFUSED)
  void refusesMixedNotationsInDifferentChunks() {
    assertRefused(
        "id,v,price\n" + "a,1,\"12,50\"\n".repeat(Chunk.MAX_ROW_COUNT) + "b,1,1.500\n",
        "may separate thousands");
  }

  @Test
  @ExpectedFailure(NOT_REFUSED)
  void refusesTheBackslashesOfARenamedSparkFile() {
    assertRefused("id,v,price\n\"a,\\\\b\",1,1\n", "--dialect");
  }

  @Test
  @ExpectedFailure(NOT_REFUSED)
  void refusesQuotesThatJoinCommaSeparatedRows() {
    assertRefused("v,price,id\n1,2,\"Big\n1,3,24\"\n", "spans lines");
  }

  @Test
  @ExpectedFailure(NOT_REFUSED)
  void refusesASubtotal() {
    assertRefused("id,v,price\na,1,2\nb,1,3\nSubtotal,2,5\nc,1,1\n", "may hold totals");
  }

  @Test
  @ExpectedFailure(NOT_REFUSED)
  void refusesARenameOfAnAbsentJsonField() {
    renames = List.of(Map.entry("cost", "price"));
    assertRefused("{\"id\":\"a\",\"v\":1}\n", "--rename names 'cost'");
  }

  @Test
  @ExpectedFailure(NOT_REFUSED)
  void refusesAnUnknownPartitionColumn() throws IOException {
    Path partition = Files.createDirectory(directory.resolve("cost=4"));
    Files.writeString(partition.resolve("a.csv"), "id,v\na,1\n");
    assertThatThrownBy(() -> readFile(directory)).hasMessageContaining("is unknown");
  }

  private void assertRefused(String text, String reason) {
    assertThatThrownBy(() -> readText(text)).hasMessageContaining(reason);
  }

  private List<String> readText(String text) throws IOException {
    return readFile(Files.writeString(directory.resolve("a.csv"), text));
  }

  /** Returns the id, the version and the unscaled price of each row. */
  private List<String> readFile(Path path) throws IOException {
    List<SourceFile> files = new ArrayList<>();
    SourceFile.addFiles(path, files);
    LoadOptions options =
        new LoadOptions(
            new LoadOptions.Columns(
                renames, List.of(), skipsUnknown, constants, Map.of(), minorUnits, requiredColumn),
            new LoadOptions.Layout(names, null, null),
            format,
            null);
    List<String> rows = new ArrayList<>();
    try (ChunkSequence chunks = new ChunkSequence(TABLE, files, options)) {
      for (Chunk chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        for (RowBatch batch :
            new EventParser(SCHEMA)
                .parse(
                    new ByteArrayInputStream(chunk.body()),
                    EventFormat.CSV,
                    SCHEMA.tables().getFirst())) {
          for (int i = 0; i < batch.rowCount(); i++) {
            rows.add(
                "%s %d %d"
                    .formatted(
                        new String(batch.getBytes(0, i), UTF_8),
                        batch.getLong(1, i),
                        batch.getLong(2, i)));
          }
        }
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
