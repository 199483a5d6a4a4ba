package io.snaproll.acceptance.rows;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads an Iceberg table with pyiceberg, whose Python {@code .ci/run} names in PYICEBERG_PYTHON.
 */
record IcebergScan(Path tableDirectory) {
  static final String PYTHON = System.getenv("PYICEBERG_PYTHON");

  private static final String SCAN_PROGRAM =
      """
      import datetime, sys
      from pyiceberg.table import StaticTable
      table = StaticTable.from_metadata(sys.argv[1])
      scan = table.scan(sys.argv[4], snapshot_id=table.snapshot_by_name(sys.argv[2]).snapshot_id)
      """;

  private static final String PRINT_ROWS =
      """
      for row in scan.to_arrow().to_pylist():
          values = [row[name] for name in sys.argv[3].split(",")]
          print(*[v.strftime("%FT%TZ") if isinstance(v, datetime.datetime) else v for v in values], sep=",")
      """;

  /** Returns one line for each row of a branch or tag, in any order. */
  List<String> readLines(String reference, String columnNames, String filter) {
    return runScan(PRINT_ROWS, reference, columnNames, filter);
  }

  List<String> listColumnNames(String reference) {
    return runScan("print(*scan.to_arrow().column_names, sep='\\n')", reference, "", "true");
  }

  private List<String> runScan(
      String program, String reference, String columnNames, String filter) {
    Launcher.Result result =
        Launcher.runToCompletion(
            new ProcessBuilder(
                PYTHON,
                "-X",
                "utf8",
                "-c",
                SCAN_PROGRAM + program,
                tableDirectory.toString(),
                reference,
                columnNames,
                filter));
    assertThat(result.exitCode()).as(result.getOutput()).isZero();
    return result.standardOutput().lines().toList();
  }

  void waitUntilPublished(long snapshotId) {
    waitForMetadata(
        "snapshot " + snapshotId,
        metadata -> metadata.path("current-snapshot-id").longValue() >= snapshotId);
  }

  void waitForMetadata(String description, Predicate<JsonNode> condition) {
    Path directory = tableDirectory.resolve("metadata");
    waitUntil(
        "the Iceberg table has " + description,
        () -> {
          try {
            String version = Files.readString(directory.resolve("version-hint.text"));
            return condition.test(
                JsonMapper.shared()
                    .readTree(
                        Files.readString(directory.resolve("v" + version + ".metadata.json"))));
          } catch (IOException _) {
            return false;
          }
        });
  }
}
