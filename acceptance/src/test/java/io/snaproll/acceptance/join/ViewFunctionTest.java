package io.snaproll.acceptance.join;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.join.Table.Column;
import io.snaproll.acceptance.s3.SparkSubmit;
import io.snaproll.acceptance.source.PostgresDatabase;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The functions of text and time in views equal PostgreSQL's, and both recomputes agree. */
class ViewFunctionTest {
  private static final Column ID =
      new Column(
          "id",
          ColumnType.INTEGER,
          false,
          LongStream.range(0, 300).<Object>mapToObj(i -> i).toList());
  private static final Table TABLE =
      new Table(
          "t",
          new Table.Key(List.of(ID), ID.values().stream().map(List::<Object>of).toList()),
          List.of(
              ID,
              new Column(
                  "n", ColumnType.INTEGER, true, List.of(-9L, -2L, -1L, 0L, 1L, 2L, 3L, 40L)),
              new Column("code", ColumnType.CHAR, true, List.of("a", "ab", "")),
              new Column(
                  "label",
                  ColumnType.TEXT,
                  true,
                  List.of("", " ", " ab ", "a@b@c", "@", "é😀a😀", "aaa", "😀")),
              new Column("part", ColumnType.TEXT, true, List.of("", "@", "a", "aa", "😀")),
              new Column(
                  "price",
                  ColumnType.CENTS,
                  true,
                  List.of(BigDecimal.ONE, new BigDecimal("-0.01"))),
              new Column(
                  "day",
                  ColumnType.DATE,
                  true,
                  List.of("2027-01-01", "2027-01-03", "2024-12-30", "1969-12-31", "2024-02-29")),
              new Column(
                  "seen_at",
                  ColumnType.TIMESTAMPTZ,
                  true,
                  List.of(
                      "2027-01-01T00:00:00Z",
                      "2027-01-03T23:59:59.25Z",
                      "1969-12-31T23:14:01.000001Z",
                      "2024-12-30T03:07:00Z"))),
          List.of());

  /** Each line has the dimensions of one view. */
  private static final String EXPRESSIONS =
      """
      label || part; code || '|' || n; concat(label, n, part); length(label); char_length(code); n::text
      substring(label FROM n); substring(label FROM n FOR 2); substring(label FOR 2); substr(label, 2, abs(n))
      left(label, n); right(label, n); position(part IN label); strpos(code, part)
      trim(label); trim(LEADING 'a😀' FROM label); rtrim(label, '😀c'); btrim(label, ' @'); ltrim(label)
      replace(label, part, 'xy'); replace(label, '@', part); split_part(label, part, NULLIF(n, 0))
      EXTRACT(year FROM day); EXTRACT(isoyear FROM day); EXTRACT(week FROM day); EXTRACT(QUARTER FROM day)
      EXTRACT(month FROM seen_at); EXTRACT(day FROM seen_at); EXTRACT(doy FROM day); EXTRACT(dow FROM day)
      EXTRACT(isodow FROM day); EXTRACT(hour FROM seen_at AT TIME ZONE 'Asia/Kolkata'); EXTRACT(minute FROM seen_at)
      EXTRACT(second FROM seen_at); EXTRACT(epoch FROM seen_at); EXTRACT(epoch FROM day) / 8; n % EXTRACT(day FROM day)
      date_bin('15 minutes', seen_at, '2001-01-01T00:05:00Z'); date_bin(INTERVAL '10 days', seen_at, DATE '2030-01-01')
      day + n; n + day; day - n; day - CAST(seen_at AS DATE); day < seen_at; day >= DATE '2027-01-02' - INTERVAL '1' DAY
      GREATEST(n, price, 0); LEAST(n, price); LEAST(day, CAST(seen_at AS DATE)); GREATEST(n)
      label IS DISTINCT FROM part; n IS NOT DISTINCT FROM price; code IS DISTINCT FROM 'a '
      FLOOR(price); CEIL(price); CEILING(n / 8.0); FLOOR(n::numeric / 4); (n > 0)::int; (price * 0.125)::numeric
      DATE(seen_at); seen_at >= '2027-01-01'; EXTRACT(epoch FROM seen_at - date_trunc('week', seen_at)); EXTRACT(epoch FROM day - n)
      """;

  @TempDir Path sparkDirectory;

  @Test
  void functionsEqualPostgresAndBothRecomputes() throws SQLException, IOException {
    List<View> views = new ArrayList<>();
    for (String line : EXPRESSIONS.lines().toList()) {
      List<String> names = new ArrayList<>(List.of("id"));
      StringBuilder select = new StringBuilder("SELECT id");
      for (String expression : Splitter.on("; ").split(line)) {
        names.add("d" + names.size());
        select.append(", %s AS %s".formatted(expression, names.getLast()));
      }
      select.append(", COUNT(*) AS m FROM t GROUP BY ").append(String.join(", ", names));
      views.add(new View("v" + views.size(), "", select.toString(), names, List.of("m")));
    }
    try (Cluster cluster =
            Cluster.builder("view-function")
                .setSchema(JoinClient.writeSchemaFile(List.of(TABLE), views))
                .setRetention(Duration.ofMinutes(10))
                .addInitArguments("--shards", 2, "--buckets", 2)
                .addNodes(1)
                .startCluster();
        PostgresDatabase postgres = ReferenceServer.startServer()) {
      JoinHistory history = new JoinHistory(List.of(TABLE));
      JoinClient client = new JoinClient(cluster, history);
      RandomEvents events = new RandomEvents(new Random(1), List.of(TABLE), 0);
      for (int index = 0; index < 3; index++) {
        long snapshotId = client.commitEvents(events.drawAllRows(TABLE));
        views.forEach(view -> client.readSnapshot(view.selectAllGroups(), snapshotId));
      }

      assertThat(history.assertAnswers(postgres).nonEmptyAnswerCount()).isEqualTo(3 * views.size());
      Launcher.Result duckDb = cluster.runVerify();
      assertThat(duckDb.exitCode()).as("%s", duckDb).isZero();
      String lake = cluster.getLakeDirectory().toString();
      Launcher.Result spark =
          Launcher.runToCompletion(
              SparkSubmit.buildCommand(sparkDirectory, lake, cluster.getClient(0)));
      assertThat(spark.exitCode()).as("%s", spark).isZero();
    }
  }
}
