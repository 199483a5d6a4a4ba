package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Reruns after an upgrade, or with other columns, paths or options. */
@Order(3)
class Release2LoadTest extends LoadRerunFixture {
  @Test
  void skipsARerunAfterAColumnIsAdded() throws IOException {
    String rows = HEADER.strip() + ",origin\n" + formatRow("a", 10).strip() + ",web\n";
    Path file = Files.writeString(directory.resolve("a.csv"), rows);
    assertLoaded("--skip-unknown", file);
    correctOrder("a", 99);

    addColumn("unrelated");
    assertThat(assertLoaded("--skip-unknown", file)).startsWith("an earlier run");
    addColumn("origin");
    assertRefused("before a column was added", "--skip-unknown", file);
    assertSellerTotal(1, 99);
  }

  @Test
  void sendsNoFileAgainUnderAnotherListOfPaths() throws IOException {
    Path first = writeOrder("a.csv", "a", 1);
    Path second = writeOrder("b.csv", "b", 10);
    assertLoaded(first);
    assertLoaded(second);
    correctOrder("b", 90);
    Path third = writeOrder("c.csv", "c", 100);
    assertLoaded(first, second, third);
    assertSellerTotal(3, 191);

    Path fourth = writeOrder("d.csv", "d", 1_000);
    assertRefused("name only the new files", fourth, second);
    assertRefused("pass --resume", third, fourth);
    assertLoaded("--resume", third, fourth);
    assertSellerTotal(4, 1_191);
  }

  @Test
  void sendsNoFileAgainAfterAnOptionIsAdded() throws IOException {
    Files.writeString(writeOrder("a.csv", "a", 10), "\n\n", APPEND);
    assertLoaded(directory);
    correctOrder("a", 99);

    writeOrder("b.csv", "b", 100);
    assertRefused("pass --resume", "--time-zone=UTC", directory);
    assertLoaded("--resume", "--time-zone=UTC", directory);
    assertSellerTotal(2, 199);
  }

  @Test
  void recognizesALoadOfRelease2BehindAnotherFile() throws IOException {
    Path first = writeOrder("1.csv", "a", 10);
    Path second = directory.resolve("2.csv");
    Files.writeString(second, HEADER + "loaded,1,3,2027-01-05T12:00:00Z,USD,placed,1000,0\n");
    Files.setLastModifiedTime(second, BEFORE_UPGRADE);
    assertRefused("an earlier release", directory);
    assertRefused("an earlier release", "--resume", directory);

    assertLoaded(first);
    assertRefused("pass --resume", directory);
    assertThat(assertLoaded("--resume", directory)).startsWith("an earlier run").contains("2.csv");
  }

  @Test
  void resumeContinuesAReloadOfRelease2Files() throws IOException {
    writeOrder("1.csv", "a", 10);
    Path invalid = writeInvalidFile("2.csv");
    Path last = directory.resolve("3.csv");
    Files.writeString(last, HEADER + "loaded,1,3,2027-01-05T12:00:00Z,USD,placed,1000,0\n");
    Files.setLastModifiedTime(last, BEFORE_UPGRADE);
    assertRefused("continues from there", "--reload", directory);

    // The rerun goes on to the invalid row; other tests need 3.csv to stay without a cursor.
    assertRefused(invalid + ": line 2", "--resume", directory);
    assertRefused("an earlier release", "--resume", directory.resolve("1.csv"), invalid, last);
  }

  @Test
  void continuesALoadOfRelease2() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("orders.csv"),
            HEADER + "loaded,1,3,2027-01-05T12:00:00Z,USD,placed,1000,0\n");
    assertRefused("written after the upgrade", file);
    assertThat(assertLoaded(Files.setLastModifiedTime(file, BEFORE_UPGRADE)))
        .startsWith("an earlier run");
  }

  @Test
  void recordsASkippedFileOfRelease2ThatGrowsLater() throws IOException {
    Path file = directory.resolve("orders.csv");
    Files.writeString(file, HEADER + "loaded,1,3,2027-01-05T12:00:00Z,USD,placed,1000,0\n");
    assertLoaded(Files.setLastModifiedTime(file, BEFORE_UPGRADE));
    Files.writeString(file, formatRow("a", 10), APPEND);

    assertRefused("which has grown since", file);
    assertThat(assertLoaded("--resume", file))
        .contains("an earlier run, up to " + file + ": line 2");
    assertSellerTotal(1, 10);
  }

  @Test
  void recognizesAFileOfRelease2ThatGrowsBeforeAnyRerun() throws IOException {
    Path file = directory.resolve("orders.csv");
    Files.writeString(
        file, HEADER + "loaded,1,3,2027-01-05T12:00:00Z,USD,placed,1000,0\n" + formatRow("a", 10));

    assertRefused("an earlier release", file);
    assertRefused("an earlier release", writeOrder("new.csv", "b", 1), file);
    assertThat(assertLoaded("--resume", file))
        .contains("an earlier run, up to " + file + ": line 2");
    assertSellerTotal(1, 10);
  }

  @Test
  @ExpectedFailure("(?s).*the load of the new export.*")
  void resumeSkipsNoRowOfAnExportThatStartsWithAFileOfRelease2() throws IOException {
    String rows = HEADER + "loaded,1,3,2027-01-05T12:00:00Z,USD,placed,1000,0\n";
    Files.setLastModifiedTime(Files.writeString(directory.resolve("1.csv"), rows), BEFORE_UPGRADE);
    Path export = Files.writeString(directory.resolve("2.csv"), rows + formatRow("a", 10));

    assertThat(runLoad("--resume", export).getOutput())
        .as("the load of the new export")
        .doesNotContain("an earlier run");
  }

  @Test
  void recognizesALoadOfRelease2ThatNowNeedsAnOption() throws IOException {
    Path file = Files.createDirectory(directory.resolve("dt=1")).resolve("orders.csv");
    Files.writeString(file, HEADER + "loaded,1,3,2027-01-05T12:00:00Z,USD,placed,1000,0\n");
    assertRefused(
        "may have committed the rows",
        "--skip=dt",
        "--dialect=csv",
        Files.setLastModifiedTime(file, BEFORE_UPGRADE));
  }

  /**
   * Each position is the one that the release sent for this file, when the table had fewer columns.
   */
  @Test
  void recognizesTheParquetLoadsOfBothReleases() throws Exception {
    for (Map.Entry<String, String> load :
        Map.of(
                "release-1",
                "1-ce3cfa68f81926b38416882b8dd4ea56",
                "release-2",
                "1-45d45cb15217b0292212c512560f7e33")
            .entrySet()) {
      Path file = directory.resolve(load.getKey() + ".parquet");
      queryDuckDb(
          "COPY (SELECT '%s' AS order_id, 1 AS version, 5000 AS seller_id, TIMESTAMPTZ '2027-01-05 12:00:00Z' AS order_time, 'USD' AS currency, 'placed' AS status, 300 AS amount_cents, 0 AS refund_cents) TO '%s'"
              .formatted(load.getKey(), file),
          "SELECT 1");
      client
          .sendRequest(
              "POST",
              ORDERS_PATH,
              BodyPublishers.noBody(),
              Map.of("Load-Id", load.getValue(), "Load-Position", load.getValue()),
              Waiting.DEFAULT_TIMEOUT)
          .requireStatus(200);
      assertThat(assertLoaded(Files.setLastModifiedTime(file, BEFORE_UPGRADE)))
          .startsWith("an earlier run");
    }
  }
}
