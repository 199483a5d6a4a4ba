package io.snaproll.tool.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.snaproll.change.DimensionValue;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import io.snaproll.tool.client.NodeClient.UnprocessableException;
import io.snaproll.tool.verify.AnswerComparator.Comparison;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AnswerPartsTest {
  private static final String DDL =
      """
      CREATE TABLE t (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, label VARCHAR,
        moment TIMESTAMPTZ, price DECIMAL(9,2)) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW v AS
        SELECT label, moment, price, COUNT(*) AS n FROM t GROUP BY 1, 2, 3;
      """;

  @TempDir Path directory;
  private final List<String> clusterLines = new ArrayList<>();
  private LakeBuilder builder;
  private View view;
  private int refusalCount;

  @BeforeEach
  void createLake() throws IOException {
    builder = new LakeBuilder(directory.resolve("lake"), DDL);
    view = builder.lake.schema().views().getFirst();
    StringBuilder events = new StringBuilder();
    for (String label : List.of("b", "c&d=+% '", "e\0", "é", "")) {
      for (String moment : List.of("2027-01-05T10:00:00Z", "2027-01-06T10:00:00Z", "")) {
        for (String price : List.of("-0.50", "2.00", "")) {
          clusterLines.add(String.join(",", label, moment, price, "1"));
          events.append(
              "{\"id\":%d,\"version\":1,\"label\":%s,\"moment\":%s,\"price\":%s}\n"
                  .formatted(
                      clusterLines.size(),
                      formatJson(label),
                      formatJson(moment),
                      price.isEmpty() ? "null" : price));
        }
      }
    }
    builder.commitEvents(events.toString());
  }

  @ParameterizedTest
  @CsvSource({"45, 45, false", "20, 20, false", "1, 1, false", "45, 4, true"})
  void partsConcatenateToTheWholeAnswer(int maxPartGroupCount, int nodeRowLimit, boolean isRefused)
      throws Exception {
    assertThat(compareAnswer(3, maxPartGroupCount, nodeRowLimit))
        .isEqualTo(new Comparison(45, 0, List.of()));
    assertThat(directory.resolve("answer.csv"))
        .hasContent("label,moment,price,n\n" + String.join("\n", clusterLines));
    assertThat(refusalCount > 0).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource({"4, 45", "45, 4"})
  void reportsExtraMissingAndWrongGroupsOfEveryPart(int maxPartGroupCount, int nodeRowLimit)
      throws Exception {
    clusterLines.addAll(
        List.of("a,,,7", "bb,,,7", "ü,,,7", "b,2020-01-01T00:00:00Z,,7", ",,9.99,7"));
    clusterLines.removeAll(
        List.of("b,2027-01-06T10:00:00Z,2.00,1", ",,,1", "é,,2.00,1", ",,2.00,1"));
    clusterLines.addAll(List.of("é,,2.00,7", ",,2.00,7"));

    List<String> differences = compareAnswer(3, maxPartGroupCount, nodeRowLimit).differences();

    assertThat(differences).hasSize(9);
    assertThat(differences).filteredOn(line -> line.contains("lake: -;")).hasSize(5);
    assertThat(differences).filteredOn(line -> line.endsWith("cluster: -")).hasSize(2);
    assertThat(differences)
        .filteredOn(line -> line.endsWith("{'n': 1}; only in the cluster: {'n': 7}"))
        .hasSize(2);
    assertThat(differences).filteredOn(line -> line.contains("'label': NULL")).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"0 | 45", "1 | b,9;c&d=+% ',9;e\0,9;é,9;,9"})
  void downloadsASummedAnswer(int dimensionCount, String lines) throws Exception {
    clusterLines.clear();
    clusterLines.addAll(List.of(lines.split(";")));
    assertThat(compareAnswer(dimensionCount, 2, 2))
        .isEqualTo(new Comparison(clusterLines.size(), 0, List.of()));
  }

  @Test
  void failsIfASingleGroupIsRefused() {
    assertThatThrownBy(() -> compareAnswer(3, 45, 0)).isInstanceOf(UnprocessableException.class);
  }

  @ParameterizedTest
  @CsvSource({"limit", "offset", "tag", "measures"})
  void filtersCurrentRowsByAColumnWithTheNameOfAParameter(String name) throws Exception {
    String ddl =
        """
        CREATE TABLE r ("%s" INT PRIMARY KEY, v INT NOT NULL, day DATE NOT NULL)
          WITH (version_column = 'v', time_column = 'day', sort_columns = 'v')
        """
            .formatted(name);
    View rows = SchemaDefinition.capture(ddl).compile().findView("r").orElseThrow();
    List<String> parts = new ArrayList<>();
    AnswerParts.Exporter exporter =
        (filters, target) -> {
          parts.add(filters);
          Files.writeString(target, name + "\n");
        };
    try (DuckDb database = new DuckDb()) {
      database.execute("CREATE TABLE _groups AS FROM range(2) AS ids(\"%s\")".formatted(name));
      var dimensions = List.of(rows.dimensions().get(rows.findDimensionIndex(name)));
      new AnswerParts(database, rows, dimensions, 1, exporter, directory.resolve("rows.csv"))
          .downloadAnswer();
    }

    assertThat(parts).contains("&" + name + ".eq=1");
  }

  private Comparison compareAnswer(int dimensionCount, int maxPartGroupCount, int nodeRowLimit)
      throws IOException, InterruptedException {
    var dimensions = view.dimensions().subList(0, dimensionCount);
    String header = dimensions.stream().map(c -> c.name() + ",").collect(joining("", "", "n\n"));
    AnswerParts.Exporter exporter =
        (filters, target) -> {
          Map<String, List<String>> parameters = new QueryStringDecoder("?" + filters).parameters();
          List<String> lines =
              clusterLines.stream().filter(line -> matchesLine(parameters, line)).toList();
          if (lines.size() > nodeRowLimit) {
            refusalCount++;
            throw new UnprocessableException("the query needs " + lines.size() + " rows");
          }
          Files.writeString(
              target, lines.stream().map(line -> line + "\n").collect(joining("", header, "")));
        };
    try (DuckDb database = new DuckDb()) {
      TableSql table =
          SnapshotSql.load(builder.lake, 1L)
              .selectTable(view.tables().getFirst(), builder.lake.store()::locate);
      new Recompute(database, table, 1).evaluateView(view);
      Path file =
          new AnswerParts(
                  database,
                  view,
                  dimensions,
                  maxPartGroupCount,
                  exporter,
                  directory.resolve("answer.csv"))
              .downloadAnswer();
      return new AnswerComparator(database)
          .compareAnswer(view, new Grouping(dimensions, view.measures(), null), file, 100);
    }
  }

  private boolean matchesLine(Map<String, List<String>> parameters, String line) {
    return parameters.entrySet().stream()
        .allMatch(
            entry ->
                entry.getValue().stream()
                    .allMatch(operand -> matchesFilter(entry.getKey(), operand, line)));
  }

  private boolean matchesFilter(String parameter, String operand, String line) {
    String[] nameAndOperator = (parameter + ".eq").split("\\.", -1);
    int index = view.findDimensionIndex(nameAndOperator[0]);
    String field = line.split(",", -1)[index];
    if (nameAndOperator[1].equals("is_null")) {
      return field.isEmpty() == Boolean.parseBoolean(operand);
    }
    ColumnType type = view.dimensions().get(index).type();
    return !field.isEmpty()
        && Integer.signum(parseField(type, field).compareTo(parseField(type, operand)))
            == List.of("lt", "eq", "gt").indexOf(nameAndOperator[1]) - 1;
  }

  private static DimensionValue parseField(ColumnType type, String field) {
    return type.isVarchar()
        ? DimensionValue.ofText(field.getBytes(UTF_8))
        : DimensionValue.ofNumber(ValueText.parse(type, field));
  }

  private static String formatJson(String text) {
    return text.isEmpty() ? "null" : '"' + text.replace("\0", "\\u0000") + '"';
  }
}
