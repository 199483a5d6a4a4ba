package io.snaproll.ingest.kafka;

import static io.snaproll.ingest.kafka.RowFixture.alterTable;
import static io.snaproll.ingest.kafka.RowFixture.createSchema;
import static io.snaproll.ingest.kafka.RowFixture.formatRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.snaproll.common.RequestException;
import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.Schema;
import io.snaproll.tool.load.LoadFixture;
import io.snaproll.tool.load.LoadOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A random row gives the same stored row, or a refusal, as an HTTP body, as a file and as a Kafka
 * record, with and without mappings, while the table changes.
 */
final class IngestPathsTest {
  private static final int SEED_COUNT = Integer.getInteger("snaproll.ingest.seeds", 600);
  private static final List<String> REFUSED = List.of("refused");
  private static final Schema SCHEMA =
      createSchema(
          """
          region VARCHAR NOT NULL DEFAULT 'us', id BIGINT NOT NULL, v BIGINT NOT NULL DEFAULT 1,
          note VARCHAR DEFAULT 'none', fee INT NOT NULL DEFAULT 10, price DECIMAL(12,2),
          paid BOOLEAN DEFAULT true, placed TIMESTAMPTZ, PRIMARY KEY (region, id)
          """);
  private static final List<Schema> CHANGED_SCHEMAS =
      List.of(
              "ALTER fee SET DEFAULT 20",
              "ALTER fee DROP DEFAULT",
              "ALTER note DROP DEFAULT",
              "ALTER price SET DEFAULT 1.5",
              "ALTER fee TYPE BIGINT",
              "ADD channel VARCHAR DEFAULT 'web'",
              "DROP price",
              "RENAME note TO remark")
          .stream()
          .map(change -> alterTable(SCHEMA, change))
          .toList();

  /** JSON values that each column holds. */
  private static final Map<String, String> VALID_VALUES =
      Map.of(
          "region", "'eu'",
          "id", "7",
          "v", "2",
          "note", "'text'",
          "fee", "5",
          "price", "19.99",
          "paid", "false",
          "placed", "'2027-01-05T10:00:00Z'",
          "_deleted", "true");

  private static final List<String> ODD_VALUES =
      List.of(
          ("null|null|null|''|'"
               + " '|0|-0|0.0|-0.0|1.0|1.50|1e2|1E+2|1.23457E+15|1e99999|0e5|true|false|'yes'|'1'|'1,234.5'|'(5)'|'"
               + " 5 '|'1.2E+15'|3000000000|1234567890123456789|12345678901234567890123|'\\\\N'|'a,\\'b\\n"
               + "'|'é😀'|'\\ud83d\\ude00'|'\\ud800x'|'Total'|'2027-01-05 10:15"
               + " -0500'|'2027-01-05'|[1]|{'a':1}|{}")
              .split("\\|", -1));

  private interface RowSource {
    List<RowBatch> readRows() throws IOException;
  }

  @TempDir Path directory;

  @Test
  void jsonRowsAgreeOnEveryPath() throws IOException {
    int storedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Schema schema = drawSchema(random);
      Map<String, String> row = drawRow(random);
      String json = formatJson(row);
      List<String> expected = readOutcome(() -> postBody(json, EventFormat.JSON_LINES, schema));
      String mappedName = new ArrayList<>(row.keySet()).get(random.nextInt(row.size()));
      String renamedJson = json.replace('"' + mappedName + "\":", "\"other\":");
      Map<String, String> nestedRow = new LinkedHashMap<>(row);
      nestedRow.put("outer", "{'inner':" + nestedRow.remove(mappedName) + "}");
      Map<String, List<String>> paths = Map.of(mappedName, List.of("outer", "inner"));

      Map<String, RowSource> sources = listLoads(json, renamedJson, mappedName, schema);
      sources.put("Kafka", () -> readRecord(json, Map.of(), schema));
      sources.put("mapped Kafka", () -> readRecord(formatJson(nestedRow), paths, schema));
      assertOutcomes(sources, expected, "seed=" + seed + " " + json);
      storedCount += expected.equals(REFUSED) ? 0 : 1;
    }
    assertThat(storedCount).isBetween(SEED_COUNT / 5, SEED_COUNT * 4 / 5);
  }

  @Test
  void csvRowsAgreeOnEveryPath() throws IOException {
    int storedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Schema schema = drawSchema(random);
      Map<String, String> row = drawRow(random);
      String header = row.keySet().stream().collect(joining("\",\"", "\"", "\"\n"));
      String line = row.values().stream().map(IngestPathsTest::formatField).collect(joining(","));
      List<String> expected = readOutcome(() -> postBody(header + line, EventFormat.CSV, schema));
      String mappedName = new ArrayList<>(row.keySet()).get(random.nextInt(row.size()));
      String renamedHeader = header.replace('"' + mappedName + '"', "\"other\"");

      assertOutcomes(
          listLoads(header + line, renamedHeader + line, mappedName, schema),
          expected,
          "seed=" + seed + " " + header + line);
      storedCount += expected.equals(REFUSED) ? 0 : 1;
    }
    assertThat(storedCount).isBetween(SEED_COUNT / 5, SEED_COUNT * 4 / 5);
  }

  /** Each load has read the table's description before the schema change. */
  private Map<String, RowSource> listLoads(
      String text, String renamedText, String mappedName, Schema schema) throws IOException {
    Path file = Files.writeString(directory.resolve("rows"), text);
    Path renamedFile = Files.writeString(directory.resolve("renamed"), renamedText);
    LoadOptions.Columns renames = createColumns(List.of(Map.entry("other", mappedName)), false);
    Map<String, RowSource> sources = new LinkedHashMap<>();
    for (boolean skipsUnknown : List.of(false, true)) {
      sources.put(
          "load with skipsUnknown=" + skipsUnknown,
          () -> LoadFixture.loadFile(file, createColumns(List.of(), skipsUnknown), SCHEMA, schema));
    }
    // A rename to the version also turns a time into a number.
    if (!mappedName.equals("v")) {
      sources.put(
          "load --rename", () -> LoadFixture.loadFile(renamedFile, renames, SCHEMA, schema));
    }
    return sources;
  }

  private static void assertOutcomes(
      Map<String, RowSource> sources, List<String> expected, String description) {
    assertThat(Maps.transformValues(sources, IngestPathsTest::readOutcome))
        .as("%s", description)
        .isEqualTo(Maps.toMap(sources.keySet(), _ -> expected));
  }

  private static Schema drawSchema(Random random) {
    return random.nextInt(3) == 0
        ? SCHEMA
        : CHANGED_SCHEMAS.get(random.nextInt(CHANGED_SCHEMAS.size()));
  }

  private static Map<String, String> drawRow(Random random) {
    List<String> names = new ArrayList<>(VALID_VALUES.keySet());
    Collections.sort(names);
    Collections.shuffle(names, random);
    Map<String, String> row = new LinkedHashMap<>();
    for (String name : names) {
      if (name.equals("id") || random.nextInt(name.equals("_deleted") ? 4 : 2) == 0) {
        row.put(
            name,
            random.nextInt(4) == 0
                ? ODD_VALUES.get(random.nextInt(ODD_VALUES.size()))
                : VALID_VALUES.get(name));
      }
    }
    // A CSV row without values is skipped, and a text with one column has no separator.
    row.putIfAbsent("paid", "true");
    return row;
  }

  private static String formatJson(Map<String, String> row) {
    return row.entrySet().stream()
        .map(field -> "'" + field.getKey() + "':" + field.getValue())
        .collect(joining(",", "{", "}"))
        .replace('\'', '"');
  }

  private static String formatField(String json) {
    return json.equals("null") ? "" : json.replace("\\'", "''").replace('\'', '"');
  }

  private static LoadOptions.Columns createColumns(
      List<Map.Entry<String, String>> renames, boolean skipsUnknown) {
    return new LoadOptions.Columns(
        renames, List.of(), skipsUnknown, Map.of(), Map.of(), Map.of(), null, null);
  }

  private static List<RowBatch> postBody(String body, EventFormat format, Schema schema)
      throws IOException {
    return new EventParser(schema)
        .parse(new ByteArrayInputStream(body.getBytes(UTF_8)), format, schema.tables().getFirst());
  }

  private static List<RowBatch> readRecord(
      String json, Map<String, List<String>> paths, Schema schema) {
    RowDecoder decoder = new RowDecoder(null, paths, Set.of(), false);
    return RowFixture.readRecord(decoder, ValueFormat.UNSPECIFIED, schema, json.getBytes(UTF_8));
  }

  private static List<String> readOutcome(RowSource source) {
    try {
      return formatRows(source.readRows());
    } catch (IOException | RequestException | PartitionStoppedException _) {
      return REFUSED;
    }
  }
}
