package io.snaproll.tool.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.schema.Column;
import io.snaproll.schema.View;
import io.snaproll.tool.verify.AnswerComparator.Comparison;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AnswerComparatorTest {
  private static final String DDL =
      """
      CREATE TABLE t (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, label VARCHAR,
        moment TIMESTAMPTZ, cents BIGINT, kwh DECIMAL(9,3)) WITH (version_column = 'version');
      CREATE MATERIALIZED VIEW by_label AS
        SELECT label, COUNT(*) AS n, SUM(cents) AS cents, SUM(kwh) AS kwh FROM t GROUP BY 1;
      CREATE MATERIALIZED VIEW by_day AS
        SELECT CAST(moment AT TIME ZONE 'Asia/Tokyo' AS DATE) AS day, moment, SUM(kwh) AS kwh
        FROM t GROUP BY 1, 2;
      """;
  private static final String EVENTS =
      """
      {"id":1,"version":1,"label":"max","cents":9223372036854775807}
      {"id":2,"version":1,"label":"max","cents":9223372036854775807}
      {"id":3,"version":1,"label":"","cents":1,"moment":"9999-12-31T23:00:00.5Z"}
      {"id":4,"version":1,"cents":2,"kwh":0.5}
      {"id":5,"version":1,"label":"=1"}
      {"id":6,"version":1,"label":"'=1"}
      {"id":7,"version":1,"label":" a,\\"b\\"\\r\\nc\\u0000\\\\"}
      {"id":8,"version":1,"label":"\\rx"}
      {"id":9,"version":1,"label":" #NULL "}
      """;
  private static final String ANSWER =
      """
      label,n,cents,kwh
      max,2,18446744073709551614,
      "",1,1,
      ,1,2,0.500
      '=1,1,,
      ''=1,1,,
      " a,""b""\r\nc\0\\",1,,
      "'\rx",1,,
       #NULL ,1,,
      """;

  @TempDir Path directory;
  private LakeBuilder builder;

  @BeforeEach
  void createLake() throws IOException {
    builder = new LakeBuilder(directory.resolve("lake"), DDL);
    builder.commitEvents(EVENTS);
  }

  @Test
  void acceptsTheExactAnswer() throws IOException {
    assertThat(compareAnswer(0, 1, 1, ANSWER)).isEqualTo(new Comparison(8, 0, List.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          18446744073709551614 | 18446744073709551615 | 1
          18446744073709551614 | -2                   | 1
          0.500                | 0.501                | 1
          ''=1,1,,             | ''=1,1,0,            | 1
          ''=1,1,,             | '=1,1,,              | 2
          "",1,1,              | ,1,1,                | 2
          max                  | Max                  | 2
          """)
  void detectsAChangedValue(String original, String replacement, int differenceCount)
      throws IOException {
    Comparison result = compareAnswer(0, 1, 1, ANSWER.replace(original, replacement));
    assertThat(result.differenceCount()).isEqualTo(differenceCount);
    assertThat(result.differences()).hasSize(differenceCount);
  }

  @Test
  void describesMissingExtraAndRepeatedGroups() throws IOException {
    String answer = ANSWER.replace(",1,2,0.500\n", "") + "extra,0,0,\n\"\",1,1,\n";
    assertThat(compareAnswer(0, 1, 1, answer).differences())
        .containsExactly(
            "by_label {'label': ''}: only in the lake: -; only in the cluster: {'n': 1, 'cents': 1,"
                + " 'kwh': NULL} (sent 2 times)",
            "by_label {'label': extra}: only in the lake: -; only in the cluster: {'n': 0, 'cents':"
                + " 0, 'kwh': NULL}",
            "by_label {'label': NULL}: only in the lake: {'n': 1, 'cents': 2, 'kwh': 0.500}; only"
                + " in the cluster: -");
  }

  @Test
  void countsEveryDifferenceButListsTheFirst() throws IOException {
    String extraRows =
        IntStream.range(0, 250).mapToObj(i -> "x" + i + ",1,,\n").collect(Collectors.joining());
    Comparison result = compareAnswer(0, 1, 1, ANSWER + extraRows);
    assertThat(result.differenceCount()).isEqualTo(250);
    assertThat(result.differences()).hasSize(100);
  }

  @Test
  void sortedAnswerIsEqualOnlyIfEveryValueIs() throws IOException {
    String answer = "day,moment,kwh\n2027-01-05,2027-01-05T10:00:00Z,0.500\n,,\n";
    long snapshotId =
        builder.commitEvents(
            """
            {"id":3,"version":2,"moment":"2027-01-05T10:00:00Z","kwh":0.5}
            {"id":4,"version":2}
            """);
    assertThat(compareAnswer(1, 2, snapshotId, answer)).isEqualTo(new Comparison(2, 0, List.of()));
    for (String changed :
        List.of(answer.replace("0.500", "0.501"), answer.replace(",,\n", ""), answer + ",,\n")) {
      assertThat(compareAnswer(1, 2, snapshotId, changed).differenceCount()).isEqualTo(1);
    }
  }

  @Test
  void doesNotRoundAnAnswer() {
    assertThatThrownBy(() -> compareAnswer(0, 1, 1, ANSWER.replace("0.500", "0.5001")))
        .hasMessageContaining("malformed number 0.5001");
  }

  @Test
  void readsTimesUpToYear10000() throws IOException {
    String answer = "day,moment,kwh\n+10000-01-01,9999-12-31T23:00:00.500Z,\n,,0.500\n";
    assertThat(compareAnswer(1, 2, 1, answer).differences()).isEmpty();
    assertThat(compareAnswer(1, 2, 1, answer.replace(".500Z", ".500001Z")).differences())
        .hasSize(2);
  }

  @Test
  void comparesTheGrandTotal() throws IOException {
    String total = "n,cents,kwh\n9,18446744073709551617,0.500\n";
    assertThat(compareAnswer(0, 0, 1, total).differences()).isEmpty();
    assertThat(compareAnswer(0, 0, 1, "n,cents,kwh\n0,,\n").differences()).hasSize(1);
    assertThat(compareAnswer(0, 0, 0, "n,cents,kwh\n0,,\n").differences()).isEmpty();
    assertThat(compareAnswer(0, 0, 0, total).differences()).hasSize(1);
  }

  @Test
  void readsAnEmptyLineAsANullTotal() throws IOException {
    long snapshotId = builder.commitEvents("{\"id\":4,\"version\":2}");
    assertThat(compareAnswer(1, 0, snapshotId, "kwh\n\n").differences()).isEmpty();
    assertThat(compareAnswer(1, 0, snapshotId, "kwh\n0.000\n").differences()).hasSize(1);
  }

  private Comparison compareAnswer(int viewId, int dimensionCount, long snapshotId, String csv)
      throws IOException {
    View view = builder.lake.schema().views().get(viewId);
    List<Column> dimensions = view.dimensions().subList(0, dimensionCount);
    try (DuckDb database = new DuckDb()) {
      TableSql table =
          SnapshotSql.load(builder.lake, snapshotId)
              .selectTable(view.tables().getFirst(), builder.lake.store()::locate);
      new Recompute(database, table, 1).evaluateView(view);
      Path file = Files.writeString(directory.resolve("answer.csv"), csv);
      return new AnswerComparator(database)
          .compareAnswer(view, new Grouping(dimensions, view.measures(), null), file, 100);
    }
  }
}
