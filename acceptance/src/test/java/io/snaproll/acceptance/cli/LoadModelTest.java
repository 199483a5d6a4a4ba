package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.changeSchema;
import static io.snaproll.acceptance.Fixtures.formatJson;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Node;
import io.snaproll.acceptance.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Random loads of overlapping, renamed, grown and interrupted files between corrections, against a
 * model. The ingest nodes have no key index, a load's requests alternate between them, replies are
 * lost, buckets split, and merge nodes are killed.
 */
class LoadModelTest {
  private static final long SEED = Long.getLong("snaproll.load.seed", 1);
  private static final int STEP_COUNT = Integer.getInteger("snaproll.load.steps", 18);
  private static final String SCHEMA =
      """
      CREATE TABLE items (id BIGINT NOT NULL PRIMARY KEY, v BIGINT NOT NULL, amount BIGINT) WITH (version_column = 'v');
      CREATE MATERIALIZED VIEW totals AS SELECT id, SUM(v) AS v, SUM(amount) AS amount FROM items GROUP BY id;
      """;

  private enum Outcome {
    WRITTEN,
    UNCHANGED,
    KEPT
  }

  /** A delete has no amount. */
  private record Row(int id, int version, @Nullable Integer amount) {
    String formatJsonLine() {
      return amount == null
          ? formatJson("{'id':%d,'v':%d,'_deleted':true}\n", id, version)
          : formatJson("{'id':%d,'v':%d,'amount':%d}\n", id, version, amount);
    }

    String formatCsvLine() {
      return id + "," + version + (amount == null ? ",,true" : "," + amount + ",false");
    }
  }

  private final Random random = new Random(SEED);
  private final List<List<Row>> exports = new ArrayList<>();
  private Map<Integer, Row> model = new TreeMap<>();
  private int keyCount;
  private int fileCount;

  @TempDir Path directory;
  @AutoClose private Cluster cluster;

  @Test
  void tableEqualsTheModelAfterEveryStep() throws Exception {
    cluster =
        Cluster.builder("load-model")
            .setSchema(Files.writeString(directory.resolve("schema.sql"), SCHEMA))
            .addInitArguments("--shards", 2, "--buckets", 2)
            .enableFrequentMaintenance()
            .addJavaOptions(List.of("-Dsnaproll.bucket.max.bytes=80"))
            .addNode("ingest,serve")
            .addNode("ingest")
            .addNode("merge")
            .addNode("merge")
            .startCluster();
    for (int step = 0; step < STEP_COUNT; step++) {
      String context = "seed " + SEED + ", step " + step;
      if (step == STEP_COUNT / 2) {
        changeSchema(cluster.getClient(0), "ALTER TABLE items ADD COLUMN note VARCHAR");
      }
      if (step % 6 == 5) {
        cluster.waitUntilReady();
        Node node = cluster.getNodes("merge").get(random.nextInt(2));
        node.killProcess();
        node.startProcess();
      }
      loadExports(
          Stream.generate(this::createExport).limit(1 + random.nextInt(4)).toList(), context);
      assertTableEqualsModel(context);
      correctRows();
    }
    cluster.waitUntilReady();
    assertThat(readMetric(cluster.getClient(2), "snaproll_key_buckets")).isGreaterThan(2);
  }

  /** Returns an earlier export, one that has grown at either end, or rows of any origin. */
  private List<Row> createExport() {
    List<Row> rows = new ArrayList<>();
    if (!exports.isEmpty()) {
      rows.addAll(exports.get(random.nextInt(exports.size())));
    }
    int kind = rows.isEmpty() ? 1 : random.nextInt(4);
    if (kind == 1 || kind == 2) {
      rows.addAll(kind == 1 ? 0 : rows.size(), Stream.generate(this::createRow).limit(12).toList());
    } else if (kind == 3) {
      rows.addAll(exports.get(random.nextInt(exports.size())));
      Collections.shuffle(rows, random);
      rows.subList(1 + random.nextInt(rows.size()), rows.size()).clear();
    }
    exports.add(rows);
    return rows;
  }

  private Row createRow() {
    int id = keyCount == 0 || random.nextInt(3) > 0 ? keyCount++ : random.nextInt(keyCount);
    return new Row(id, random.nextInt(3), random.nextInt(10) == 0 ? null : random.nextInt(3));
  }

  private void correctRows() {
    StringBuilder lines = new StringBuilder();
    for (Row row : List.copyOf(model.values())) {
      if (row.amount != null && random.nextInt(20) == 0) {
        Row correction = new Row(row.id, row.version, 100 + random.nextInt(900));
        model.put(row.id, correction);
        lines.append(correction.formatJsonLine());
      }
    }
    cluster.getClient(0).postEvents("/v1/tables/items/events", lines.toString()).requireStatus(200);
  }

  /** Each file is one request, which commits whole or not at all. */
  private void loadExports(List<List<Row>> files, String context) throws Exception {
    String policy = List.of("fail", "keep", "keep", "replace").get(random.nextInt(4));
    int sentCount = random.nextInt(4) == 0 ? random.nextInt(files.size()) : files.size();
    int lostReplyIndex = random.nextInt(2 * files.size());
    List<Path> paths = new ArrayList<>();
    for (List<Row> rows : files) {
      paths.add(writeFile(rows));
    }
    Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
    String conflict = null;
    for (int i = 0; i < sentCount && conflict == null; i++) {
      int rowIndex =
          applyFile(files.get(i), policy, i == lostReplyIndex ? new TreeMap<>() : counts);
      int headerLineCount = paths.get(i).toString().endsWith(".csv") ? 1 : 0;
      conflict =
          rowIndex < 0 ? null : paths.get(i) + ": line " + (rowIndex + 1 + headerLineCount) + ":";
    }

    List<ApiClient> nodes = List.of(cluster.getClient(0), cluster.getClient(1));
    Path log = directory.resolve("load-" + fileCount + ".log");
    try (LoadProxy proxy = new LoadProxy(nodes, sentCount, lostReplyIndex + 1)) {
      List<Object> arguments =
          new ArrayList<>(List.of("load", "--url", proxy.getUrl(), "--table", "items"));
      arguments.addAll(policy.equals("fail") ? List.of() : List.of("--on-conflict", policy));
      arguments.addAll(paths);
      Process load = Launcher.startCommand(Launcher.SMALL_JVM_OPTIONS, log, arguments);
      if (conflict == null && sentCount < files.size()) {
        Waiting.waitUntil(context + ": the commits", proxy::hasCommittedLastPosition);
        Launcher.killProcessTree(load);
        return;
      }
      int exitCode = load.waitFor();
      assertThat(log)
          .content()
          .as(context)
          .contains(conflict != null ? conflict : formatCounts(counts));
      assertThat(exitCode).as(context).isEqualTo(conflict == null ? 0 : 2);
    }
  }

  /** Returns the index of the row that fails the file, or -1. */
  private int applyFile(List<Row> rows, String policy, Map<Outcome, Integer> counts) {
    Map<Integer, Row> next = new TreeMap<>(model);
    for (int i = 0; i < rows.size(); i++) {
      Row row = rows.get(i);
      Row old = next.get(row.id);
      Outcome outcome = Outcome.WRITTEN;
      if (old != null && old.version >= row.version) {
        if (old.version > row.version || old.amount == null || old.equals(row)) {
          outcome = Outcome.UNCHANGED;
        } else if (row.amount != null && policy.equals("fail")) {
          return i;
        } else if (row.amount != null && policy.equals("keep")) {
          outcome = Outcome.KEPT;
        }
      }
      if (outcome == Outcome.WRITTEN) {
        next.put(row.id, row);
      }
      counts.merge(outcome, 1, Integer::sum);
    }
    model = next;
    return -1;
  }

  private static String formatCounts(Map<Outcome, Integer> counts) {
    return "(%d written, %d unchanged, %d kept"
        .formatted(
            counts.getOrDefault(Outcome.WRITTEN, 0),
            counts.getOrDefault(Outcome.UNCHANGED, 0),
            counts.getOrDefault(Outcome.KEPT, 0));
  }

  /** A CSV ends without a line break. */
  private Path writeFile(List<Row> rows) throws IOException {
    return random.nextBoolean()
        ? Files.writeString(
            directory.resolve(fileCount++ + ".csv"),
            rows.stream()
                .map(Row::formatCsvLine)
                .collect(joining("\n", "id,v,amount,_deleted\n", "")))
        : Files.writeString(
            directory.resolve(fileCount++ + ".jsonl"),
            rows.stream().map(Row::formatJsonLine).collect(joining()));
  }

  private void assertTableEqualsModel(String context) {
    ApiClient client = cluster.getClient(0);
    long snapshotId = client.postEvents("/v1/tables/items/events", "").getSnapshotId();
    assertThat(client.queryRollup("totals?format=csv&min_snapshot=" + snapshotId).body().lines())
        .as(context)
        .filteredOn(line -> !line.startsWith("id,"))
        .containsExactlyInAnyOrderElementsOf(
            model.values().stream()
                .filter(row -> row.amount != null)
                .map(row -> row.id + "," + row.version + "," + row.amount)
                .toList());
  }
}
