package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.schema.ColumnType.Kind;
import io.snaproll.schema.TableDescription;
import io.snaproll.schema.TableDescription.Field;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ChunkReaderTest {
  private static final TableDescription TABLE =
      new TableDescription(
          "items",
          Stream.of("a b c d e f g h i k l m n o p placed".split(" "))
              .map(
                  name ->
                      new Field(
                          name,
                          name.equals("d") ? Kind.DECIMAL : Kind.VARCHAR,
                          name.equals("d") ? 2 : 0,
                          true,
                          false))
              .toList(),
          "b");

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void splitsCsvOnlyBetweenRows(String lineBreak) throws IOException {
    List<String> notes =
        List.of("5\" disk", "\"a\"\";%s\"\"b\"", "\"%s\"", "\"\"", "x".repeat(2_000));
    Random random = new Random(1);
    StringBuilder rows = new StringBuilder();
    for (int i = 0; i < 50_000; i++) {
      rows.append("row;")
          .append(notes.get(random.nextInt(notes.size())).formatted(lineBreak))
          .append(lineBreak);
    }
    Path file = directory.resolve("a.csv");
    Files.writeString(file, "Title" + lineBreak + "id;note" + lineBreak + rows);

    StringBuilder sent = new StringBuilder();
    int chunkCount = 0;
    try (ChunkReader reader = openReader(file, null)) {
      for (Chunk chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
        String body = new String(chunk.body(), UTF_8);
        assertThat(body.startsWith("id;note\nrow;")).isTrue();
        assertThat(chunk.locator().apply(1)).isEqualTo(file + ": line 2");
        assertThat(chunk.locator().apply(2))
            .isEqualTo(file + ": line " + (sent.toString().lines().count() + 3));
        sent.append(body, "id;note\n".length(), body.length());
        assertThat(chunk.locateLastRow())
            .isEqualTo(file + ": line " + (sent.toString().lines().count() + 2));
        chunkCount++;
      }
    }
    assertThat(chunkCount).isEqualTo(3);
    assertThat(sent.compareTo(rows)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4", "brotli"})
  void convertsParquetValuesExactly(String codec) throws Exception {
    Path file =
        writeParquet(
            """
            SELECT 9223372036854775807 AS a, 4294967295::UINTEGER AS b, -0.05::DECIMAL(38,2) AS c, 19.99::DOUBLE AS d, true AS e,
              DATE '2027-01-05' AS f, TIMESTAMPTZ '2027-01-05 10:15:00.000001+01' AS g, TIMESTAMP '2027-07-05 10:15:00' AS h,
              TIMESTAMP_NS '2027-01-05 10:15:00.000000001' AS i, NULL::TIMESTAMPTZ AS k,
              '' AS l, NULL::VARCHAR AS m, 'é"' || chr(10) AS n, 'ab'::BLOB AS o, '00000000-0000-0000-0000-000000000001'::UUID AS p
            FROM range(2)\
            """,
            codec);
    Chunk chunk = readFirstChunk(file, "Europe/Berlin");
    String row =
        "9223372036854775807,4294967295,-0.05,19.99,true,2027-01-05,2027-01-05"
            + "T09:15:00.000001Z,2027-07-05T08:15:00Z,2027-01-05"
            + "T09:15:00.000000001Z,,\"\",,\"é\"\"\n"
            + "\",\"ab\",00000000-0000-0000-0000-000000000001,false\n";
    assertThat(new String(chunk.body(), UTF_8)).endsWith("\"_deleted\"\n" + row + row);
    assertThat(chunk.locator().apply(4)).isEqualTo(file + ": row 2");
  }

  /** The file has pandas' metadata without Arrow's, and 10:00 in a zoned and in a local column. */
  @Test
  void shiftsNoInt96TimestampThatPandasMarksAsZoned() throws IOException {
    byte[] content =
        Resources.toByteArray(Resources.getResource(ChunkReaderTest.class, "pandas-int96.parquet"));
    Chunk chunk = readFirstChunk(Files.write(directory.resolve("a"), content), "Europe/Berlin");
    assertThat(chunk.body()).asString(UTF_8).contains("2027-01-05T10:00:00Z,2027-01-05T09:00:00Z");
  }

  @Test
  void refusesAmbiguousAndNestedParquetColumns() throws Exception {
    Path local = writeParquet("SELECT TIMESTAMP '2027-01-05 10:15:00' AS placed", "zstd");
    assertThatThrownBy(() -> readFirstChunk(local, null))
        .hasMessageContainingAll("'placed'", "--parquet-time-zone");
    Path nested = writeParquet("SELECT [1] AS a", "zstd");
    assertThatThrownBy(() -> readFirstChunk(nested, null)).hasMessageContainingAll("'a'", "nested");
  }

  @Test
  void refusesADoubledBackslashOnlyInAFileOfSpark() throws IOException {
    String text = "a,b\n\"x,\\\\y\",1\n";
    Path sparkFile = directory.resolve("part-00000-0f8fad5b-d9cb-469f-a165-70867728950e-c000.csv");
    Path otherFile = Files.writeString(directory.resolve("a.csv"), text);

    assertThatThrownBy(() -> readFirstChunk(Files.writeString(sparkFile, text), null))
        .hasMessageContaining("--dialect spark");
    assertThat(readFirstChunk(otherFile, null).body()).asString(UTF_8).isEqualTo(text);
  }

  private static Chunk readFirstChunk(Path file, @Nullable String timeZone) throws IOException {
    try (ChunkReader reader = openReader(file, timeZone)) {
      return requireNonNull(reader.readChunk());
    }
  }

  private static ChunkReader openReader(Path file, @Nullable String timeZone) throws IOException {
    return ChunkReader.open(
        new SourceFile(file, null, List.of(), Files.size(file), 0),
        TABLE,
        new LoadOptions(
            LoadOptions.Columns.UNCHANGED,
            LoadOptions.Layout.CSV,
            ValueFormat.UNSPECIFIED,
            timeZone == null ? null : ZoneId.of(timeZone)));
  }

  private Path writeParquet(String query, String codec) throws SQLException {
    Path file = directory.resolve("a[1].parquet");
    Properties properties = new Properties();
    properties.put("autoinstall_known_extensions", "false");
    properties.put("autoload_known_extensions", "false");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s' (COMPRESSION %s)".formatted(query, file, codec));
    }
    return file;
  }
}
