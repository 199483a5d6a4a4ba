package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.NOON;
import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.allocateSellerId;
import static io.snaproll.acceptance.Fixtures.assertTotal;
import static io.snaproll.acceptance.Fixtures.commitOrders;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.snaproll.acceptance.harness.ApiClient;
import io.snaproll.acceptance.harness.Cluster;
import io.snaproll.acceptance.harness.Launcher;
import io.snaproll.acceptance.harness.Response;
import io.snaproll.acceptance.harness.Waiting;
import io.snaproll.acceptance.upgrade.Release2Lake;
import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A rerun of {@code load} sends no row twice, and a new load is never skipped. All rows have one
 * version, so a row that is sent again reverts its correction. The lake is one of release 2.
 */
class LoadRerunTest {
  private static final String HEADER =
      "order_id,version,seller_id,order_time,currency,status,amount_cents,refund_cents\n";
  private static final FileTime BEFORE_UPGRADE = FileTime.fromMillis(1_000_000_000_000L);

  @AutoClose private static Cluster cluster;
  private static ApiClient client;

  @TempDir private Path directory;
  private final long sellerId = allocateSellerId() + 1_000_000;

  @BeforeAll
  static void startCluster() {
    cluster = Release2Lake.createBuilder("load-rerun").addNodes(1).startCluster();
    client = cluster.getClient(0);
  }

  @Test
  void loadsAFileThatReturnsToAnEarlierContent() throws IOException {
    for (int cents : List.of(10, 99, 10)) {
      assertLoaded(writeOrder("stock.csv", "a", cents));
      assertSellerTotal(1, cents);
    }
  }

  @Test
  void needsAnOptionForTheSameRowsInAnotherFile() throws IOException {
    assertLoaded(writeOrder("monday.csv", "a", 10));
    Path copy = writeOrder("tuesday.csv", "a", 10);
    assertThat(assertLoaded(copy)).startsWith("an earlier run");

    correctOrder("a", 99);
    assertRefused("pass --resume to skip those rows as a rerun, or --reload", copy);
    assertLoaded("--resume", copy);
    assertSellerTotal(1, 99);
    assertLoaded("--reload", copy);
    assertSellerTotal(1, 10);
  }

  @Test
  void sendsOnlyAppendedRowsAndFiles() throws IOException {
    Path file = directory.resolve("a.csv");
    assertLoaded(Files.writeString(file, HEADER + formatRow("a", 10).strip()));
    correctOrder("a", 99);

    Files.writeString(file, "\n" + formatRow("b", 100), APPEND);
    assertThat(assertLoaded(file))
        .isEqualTo(
            "loaded all rows up to %s: line 3 (an earlier run, up to %1$s: line 2)\n"
                .formatted(file));
    assertLoaded(file, writeOrder("b.csv", "c", 1_000));
    assertSellerTotal(3, 1_199);

    Files.writeString(file, formatRow("d", 5).replace(",5,", ",x,"), APPEND);
    assertRefused(file + ": line 4: column amount_cents", file);
  }

  @Test
  void sendsARowThatIsRemovedAndAppendedAgain() throws IOException {
    for (int cents : List.of(99, 10, 99)) {
      String lastRow = cents == 99 ? formatRow("a", 99) : "";
      assertLoaded(Files.writeString(writeOrder("a.csv", "a", 10), lastRow, APPEND));
      assertSellerTotal(1, cents);
    }
  }

  @Test
  void sendsAFileThatIsRemovedAndWrittenAgain() throws IOException {
    Path input = loadWithoutLastFile();
    writeOrder("in/2.csv", "a", 99);
    assertLoaded(input);
    assertSellerTotal(1, 99);
  }

  @Test
  void sendsAFileThatIsRemovedAndRestored() throws IOException {
    Path input = loadWithoutLastFile();
    Files.move(directory.resolve("2.csv"), input.resolve("2.csv"));
    assertLoaded(input);
    assertSellerTotal(1, 99);
  }

  @Test
  void refusesACorrectedFileThatIsRemovedAndRestored() throws IOException {
    Path input = writeOrder("in/1.csv", "a", 1).getParent();
    Path last = writeOrder("in/2.csv", "b", 10);
    assertLoaded(input);
    correctOrder("b", 90);
    Path moved = Files.move(last, directory.resolve("2.csv"));
    writeOrder("in/1.csv", "a", 2);
    assertLoaded(input);

    Files.move(moved, last);
    assertRefused("a later run without that file", input);
    assertLoaded("--resume", input);
    assertSellerTotal(2, 92);
  }

  @Test
  void resumeSendsNoRewrittenFileBesideANewOne() throws IOException {
    writeOrder("1.csv", "a", 1);
    writeOrder("2.csv", "b", 10);
    assertLoaded(directory);
    correctOrder("b", 90);

    Path rewritten = writeOrder("2.csv", "b", 10);
    Path added = writeOrder("3.csv", "c", 100);
    assertRefused("name only the new files", "--resume", added, rewritten);
    assertRefused("name only the new files", "--resume", rewritten, added);
    assertLoaded("--resume", added);
    assertSellerTotal(3, 191);
  }

  @Test
  void resumeSkipsNoFileThatReturnsToAnEarlierContentUnderAnotherList() throws IOException {
    assertLoaded("--resume", writeOrder("current.csv", "a", 10), writeOrder("1.csv", "b", 100));
    assertLoaded("--resume", writeOrder("current.csv", "a", 99), writeOrder("2.csv", "b", 200));

    assertRefused(
        "--reload", "--resume", writeOrder("current.csv", "a", 10), writeOrder("3.csv", "b", 300));
    assertSellerTotal(2, 299);
  }

  @Test
  void resumeLoadsANewExportOfTheOnlyWriterUnderALongerList() throws IOException {
    assertLoaded("--resume", writeOrder("1.csv", "a", 10), writeOrder("2.csv", "a", 99));

    assertLoaded(
        "--resume",
        writeOrder("1.csv", "a", 10),
        writeOrder("2.csv", "b", 100),
        writeOrder("3.csv", "c", 200));
    assertSellerTotal(3, 310);
  }

  @Test
  void resumeLoadsAFileThatReturnsToAnEarlierContent() throws IOException {
    for (int cents : List.of(10, 99, 10)) {
      assertLoaded("--resume", writeOrder("stock.csv", "a", cents));
      assertSellerTotal(1, cents);
      correctOrder("a", 5);
    }
  }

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
  void separatesDataSetsWithTheSameFirstParts() throws IOException {
    for (Map.Entry<String, Integer> set : List.of(Map.entry("old", 10), Map.entry("new", 99))) {
      Path part = writeOrder(set.getKey() + "/1.csv", "a", 100);
      Files.writeString(part.resolveSibling("0.csv"), HEADER);
      writeOrder(set.getKey() + "/2.csv", "b", set.getValue());
      assertLoaded(directory.resolve(set.getKey()));
    }
    assertThat(assertLoaded(directory.resolve("old"))).startsWith("an earlier run");
    assertSellerTotal(2, 199);
  }

  @Test
  void refusesADataSetOfWhichOnlyAPartChanged() throws IOException {
    writeOrder("1.csv", "a", 10);
    writeOrder("2.csv", "b", 100);
    assertLoaded(directory);
    correctOrder("a", 99);

    Path changed = writeOrder("2.csv", "b", 200);
    assertRefused("name only the new and changed files", directory);
    assertLoaded(changed);
    assertSellerTotal(2, 299);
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
  void continuesAnInterruptedResendOfADirectory() throws IOException {
    interruptResend();
    assertLoaded(directory);
    assertSellerTotal(2, 299);

    correctOrder("a", 50);
    assertThat(assertLoaded(directory)).startsWith("an earlier run");
  }

  @Test
  void continuesAnInterruptedResendWhoseInvalidFileIsRestored() throws IOException {
    writeOrder("1.csv", "a", 10);
    writeOrder("2.csv", "b", 200);
    writeOrder("3.csv", "a", 99);
    assertLoaded(directory);
    writeInvalidFile("2.csv");
    writeOrder("1.csv", "a", 20);
    writeOrder("0.csv", "c", 1_000);
    writeOrder("00.csv", "c", 1_000);
    assertRefused("continues from there", directory);
    assertSellerTotal(3, 1_220);

    writeOrder("2.csv", "b", 200);
    assertLoaded(directory);
    assertSellerTotal(3, 1_299);
  }

  @Test
  void refusesToContinueAnInterruptedResendAfterACorrection() throws IOException {
    interruptResend();
    correctOrder("a", 50);
    assertRefused("an interrupted load", directory);
    assertRefused("an interrupted load", "--resume", directory);
    assertSellerTotal(1, 50);
  }

  @Test
  void skipsNoFileOfAnInterruptedResendUnderAnotherCommand() throws IOException {
    interruptResend();
    Files.delete(directory.resolve("2.csv"));
    assertRefused("an interrupted load", "--resume", "--time-zone=UTC", directory);
    assertLoaded(directory);
    assertSellerTotal(1, 99);
  }

  @Test
  void continuesAnInterruptedReloadOfFilesThatOtherCommandsLoaded() throws IOException {
    Path first = writeOrder("1.csv", "a", 10);
    Path last = writeOrder("3.csv", "a", 99);
    assertLoaded(first);
    assertLoaded(last);
    Path invalid = writeInvalidFile("2.csv");
    assertRefused("without --reload continues", "--reload", directory);
    Files.delete(invalid);
    correctOrder("b", 100);

    assertLoaded(directory);
    assertSellerTotal(2, 199);
  }

  @Test
  void refusesToContinueAReloadWhoseRemainingFileWasLoadedSince() throws IOException {
    writeOrder("1.csv", "a", 10);
    Path last = writeOrder("3.csv", "a", 99);
    assertLoaded(directory);
    writeInvalidFile("2.csv");
    assertRefused("without --reload continues", "--reload", directory);
    assertLoaded("--reload", last);
    correctOrder("a", 50);

    writeOrder("2.csv", "b", 200);
    assertRefused("an interrupted load", directory);
    assertSellerTotal(1, 50);
  }

  @Test
  void continuesALoadThatNamesAFileTwice() throws IOException {
    Path repeated = writeOrder("last.csv", "a", 99);
    Path others = writeOrder("others/1.csv", "a", 10).getParent();
    Path invalid = writeInvalidFile("others/2.csv");
    assertRefused("continues from there", repeated, others, repeated);
    Files.delete(invalid);

    assertLoaded(repeated, others, repeated);
    assertSellerTotal(1, 99);
  }

  @Test
  void needsAnOptionForAMovedCopiedOrRewrittenFileOfADirectory() throws IOException {
    writeOrder("in/1.csv", "a", 1);
    Path file = writeOrder("in/2.csv", "b", 10);
    assertLoaded(file.getParent());
    correctOrder("b", 90);

    Path moved = Files.move(file, directory.resolve("moved.csv"));
    Path copy = writeOrder("copy.csv", "b", 10);
    for (Path path : List.of(moved, copy, writeOrder("in/2.csv", "b", 10))) {
      assertRefused("pass --resume", path);
    }
    Path added = writeOrder("added.csv", "c", 100);
    assertRefused("name only the new files", added, copy);
    assertLoaded("--resume", moved, added);
    assertSellerTotal(3, 191);
    assertLoaded("--reload", moved);
    assertSellerTotal(3, 111);
  }

  @Test
  void needsAnOptionForAConvertedFileOfADirectory() throws Exception {
    writeOrder("in/1.csv", "a", 1);
    Path file = writeOrder("in/2.csv", "b", 10);
    assertLoaded(file.getParent());
    correctOrder("b", 90);

    Path converted =
        Files.writeString(
            directory.resolve("converted.csv"), Files.readString(file).replace("\n", "\r\n"));
    assertThat(runLoad(converted).getOutput())
        .as("the load of the converted file")
        .contains("pass --resume");

    for (String name : List.of("converted.csv.gz", "converted.json", "converted.parquet")) {
      converted = directory.resolve(name);
      queryDuckDb(
          "COPY (SELECT status, * EXCLUDE (status) FROM '%s') TO '%s'".formatted(file, converted),
          "SELECT 1");
      assertRefused("pass --resume", converted);
    }
    assertLoaded("--resume", converted);
    assertSellerTotal(2, 91);
    assertLoaded("--reload", converted);
    assertSellerTotal(2, 11);
  }

  @Test
  void refusesALoadedFileThatMovesIntoALoadedDirectory() throws IOException {
    Path archive = writeOrder("archive/1.csv", "a", 1).getParent();
    Path file = writeOrder("2.csv", "b", 10);
    assertLoaded(archive);
    assertLoaded(file);
    correctOrder("b", 90);

    Files.move(file, archive.resolve("2.csv"));
    assertRefused("pass --resume", archive);
    assertSellerTotal(2, 91);
  }

  @Test
  void loadsARewrittenDataSetOfWhichAPartIsEqual() throws IOException {
    for (int cents : List.of(10, 90, 10)) {
      writeOrder("1.csv", "a", cents);
      writeOrder("2.csv", "b", 1);
      assertLoaded(directory);
      assertSellerTotal(2, cents + 1);
      correctOrder("b", 5);
    }
  }

  @Test
  void loadsEqualBytesInAnotherPartition() throws IOException {
    String rows = HEADER.replace("order_id,", "") + formatRow("", 10).replace(sellerId + "-,", "");
    for (String key : List.of("a", "b")) {
      Path partition = Files.createDirectory(directory.resolve("order_id=" + sellerId + key));
      assertLoaded(Files.writeString(partition.resolve("1.csv"), rows));
      correctOrder("c", 1);
    }
    assertSellerTotal(3, 21);
  }

  @Test
  void resumeLoadsARepeatedFileOfAMovedDirectory() throws IOException {
    Path input = writeOrder("in/1.csv", "a", 10).getParent();
    writeOrder("in/2.csv", "a", 99);
    Path invalid = writeInvalidFile("in/3.csv");
    writeOrder("in/4.csv", "a", 10);
    assertRefused("continues from there", input);
    Files.delete(invalid);

    assertLoaded("--resume", Files.move(input, directory.resolve("moved")));
    assertSellerTotal(1, 10);
  }

  @Test
  void sendsNoLoadedRowOfFilesThatHaveAllGrown() throws IOException {
    Path first = writeOrder("1.csv", "a", 1);
    Path second = writeOrder("2.csv", "b", 2);
    assertLoaded(directory);
    Files.writeString(first, formatRow("c", 10), APPEND);
    Files.writeString(second, formatRow("d", 20), APPEND);
    assertLoaded(directory);
    correctOrder("a", 3);
    correctOrder("b", 4);
    Files.writeString(first, formatRow("e", 100), APPEND);
    Files.writeString(second, formatRow("f", 200), APPEND);
    writeOrder("3.csv", "g", 1_000);

    assertRefused("load that file alone with --resume", directory);
    assertRefused("load that file alone with --resume", "--resume", directory);
    assertLoaded("--resume", first);
    assertLoaded("--resume", second);
    assertSellerTotal(6, 337);
  }

  @Test
  void continuesAFileThatGrowsBeforeItsBlankRows() throws IOException {
    Path file = Files.writeString(writeOrder("orders.csv", "a", 1), ",,,,,,,\n\n", APPEND);
    assertLoaded(file);
    correctOrder("a", 2);
    Files.writeString(writeOrder("orders.csv", "a", 1), formatRow("b", 10) + "\n", APPEND);

    assertLoaded(file);
    assertSellerTotal(2, 12);
  }

  @Test
  void refusesAGrownFileWhoseLoadedRowsHaveOtherValues() throws IOException {
    Path file = writeOrder("orders.csv", "a", 1);
    assertLoaded(file);
    correctOrder("a", 2);
    Files.writeString(file, formatRow("b", 10), APPEND);

    assertRefused("which has grown since", "--minor-units=amount_cents=2", file);
    assertRefused("with other options", "--resume", "--minor-units=amount_cents=2", file);
    assertSellerTotal(1, 2);
  }

  @Test
  void refusesARewrittenFileBehindAnInsertedOne() throws IOException {
    writeOrder("2.csv", "a", 1);
    assertLoaded(directory);
    correctOrder("a", 2);
    writeOrder("1.csv", "b", 10);
    writeOrder("2.csv", "a", 1);

    assertRefused("name only the new files", directory);
    assertSellerTotal(1, 2);
  }

  @Test
  void loadsAnExportWithAChangedAndAGrownFile() throws IOException {
    writeOrder("1.csv", "a", 1);
    Path second = writeOrder("2.csv", "b", 2);
    assertLoaded(directory);
    correctOrder("c", 100);
    writeOrder("1.csv", "b", 5);
    Files.writeString(second, formatRow("d", 20), APPEND);

    assertLoaded(directory);
    assertSellerTotal(4, 123);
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
  void commitsNothingAfterAnotherRunHasOutdatedItsPlan() throws IOException {
    Path file = writeOrder("orders.csv", "a", 10);
    Runnable otherWrites =
        () -> {
          assertLoaded(file);
          correctOrder("a", 99);
        };
    assertThat(loadWithOutdatedPlan(file, otherWrites)).isTrue();
    assertSellerTotal(1, 99);
  }

  @Test
  @ExpectedFailure("(?s).*a conflict with the correction.*")
  void noticesACorrectionDuringAResend() throws IOException {
    Path first = writeOrder("in/1.csv", "a", 1);
    writeOrder("in/2.csv", "b", 2);
    assertLoaded(first.getParent());
    Files.writeString(first, formatRow("c", 10), APPEND);

    assertThat(loadWithOutdatedPlan(first.getParent(), () -> correctOrder("b", 3)))
        .as("a conflict with the correction")
        .isTrue();
  }

  @Test
  @ExpectedFailure("(?s).*the load of the rotated file.*")
  void recognizesAFileThatHasGrownAndMoved() throws IOException {
    Path file = writeOrder("orders.csv", "a", 1);
    assertLoaded(directory);
    correctOrder("a", 2);
    Files.move(
        Files.writeString(file, formatRow("b", 10), APPEND), directory.resolve("orders.csv.1"));

    assertThat(runLoad(directory.resolve("orders.csv.1")).getOutput())
        .as("the load of the rotated file")
        .contains("an earlier");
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
  void resumeRefusesAnInterruptedResendOfGrownFilesAfterACorrection() throws IOException {
    Path first = writeOrder("1.csv", "a", 1);
    Path last = writeOrder("3.csv", "c", 2);
    assertLoaded(directory);
    Files.writeString(first, formatRow("d", 10), APPEND);
    Files.writeString(last, formatRow("e", 20), APPEND);
    Path invalid = writeInvalidFile("2.csv");
    assertRefused("continues from there", directory);
    Files.delete(invalid);
    correctOrder("c", 3);

    assertRefused("an interrupted load", "--resume", directory);
    assertSellerTotal(3, 14);
  }

  @Test
  void resumeSkipsNoRowOfAGrownPartOfANewExport() throws IOException {
    Path first = writeOrder("1.csv", "a", 10);
    writeOrder("2.csv", "a", 99);
    assertLoaded(directory);
    Files.writeString(first, formatRow("b", 100), APPEND);
    writeOrder("2.csv", "c", 1);

    assertLoaded("--resume", directory);
    assertSellerTotal(3, 111);
  }

  @Test
  void resumeSendsNoRepeatedFileThatMayBeLoaded() throws IOException {
    assertLoaded(writeOrder("in/1.csv", "a", 10));
    assertLoaded(writeOrder("in/2.csv", "a", 99));
    assertLoaded("--reload", writeOrder("in/3.csv", "a", 10));
    correctOrder("a", 7);

    Path moved = Files.move(directory.resolve("in"), directory.resolve("moved"));
    assertRefused("name only the new files", "--resume", moved);
    assertSellerTotal(1, 7);
  }

  @Test
  void resumeRecordsAMovedFileThatGrowsLater() throws IOException {
    Path file = writeOrder("1.csv", "a", 10);
    assertLoaded(file);
    correctOrder("a", 7);
    Path moved = Files.move(file, directory.resolve("2.csv"));
    assertLoaded("--resume", moved);

    assertLoaded("--resume", Files.writeString(moved, formatRow("b", 100), APPEND));
    assertSellerTotal(2, 107);
  }

  @Test
  void resumeSkipsTheLoadedValuesOfAGrownFileInAnotherNotation() throws IOException {
    Path file = writeOrder("1.csv", "a", 10);
    assertLoaded(file);
    correctOrder("a", 7);
    Files.writeString(file, Files.readString(file).replace("USD", "\"USD\"") + formatRow("b", 100));

    assertLoaded("--resume", "--null=NA", file);
    assertSellerTotal(2, 107);
  }

  @Test
  void resumeLoadsAFileWhoseLastValueGainsADigit() throws IOException {
    Path file = Files.writeString(directory.resolve("1.csv"), HEADER + formatRow("a", 10).strip());
    assertLoaded(file);
    correctOrder("b", 7);

    assertThat(assertLoaded("--resume", Files.writeString(file, "5", APPEND))).startsWith("loaded");
  }

  @Test
  void resumeWithoutRowsLeavesALaterRerunARerun() throws IOException {
    Path file = writeOrder("1.csv", "a", 10);
    assertLoaded(directory);
    correctOrder("a", 7);
    assertLoaded("--resume", file);

    assertLoaded(
        "--resume", Files.writeString(file, Files.readString(file).replace("USD", "\"USD\"")));
    assertSellerTotal(1, 7);
  }

  @Test
  void resumeRecordsEveryFileOfAMovedDirectory() throws IOException {
    writeOrder("in/1.csv", "a", 1);
    assertLoaded(writeOrder("in/2.csv", "b", 2).getParent());
    correctOrder("b", 7);
    Path moved = Files.move(directory.resolve("in"), directory.resolve("moved"));
    assertLoaded("--resume", moved);
    Files.writeString(moved.resolve("1.csv"), formatRow("c", 10), APPEND);
    Files.writeString(moved.resolve("2.csv"), formatRow("d", 20), APPEND);

    assertRefused("which has grown since", "--resume", moved);
  }

  @Test
  void recognizesTheBytesOfAGrownUtf16File() throws IOException {
    Path file = directory.resolve("1.csv");
    assertLoaded(Files.writeString(file, "\uFEFF" + HEADER + formatRow("a", 1), UTF_16LE));
    correctOrder("a", 2);
    Files.writeString(file, formatRow("b", 10), UTF_16LE, APPEND);

    assertRefused("which has grown since", "--minor-units=amount_cents=2", file);
  }

  @Test
  void loadsARepeatedFileBehindRewrittenOnes() throws IOException {
    writeOrder("1.csv", "a", 10);
    writeOrder("2.csv", "a", 99);
    assertLoaded(directory);
    correctOrder("b", 1);
    writeOrder("1.csv", "a", 10);
    writeOrder("3.csv", "a", 10);

    assertLoaded(directory);
    assertSellerTotal(2, 11);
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

  /** A second run sends 1.csv again after 2.csv, which corrects its row, has moved out. */
  private Path loadWithoutLastFile() throws IOException {
    Path input = writeOrder("in/1.csv", "a", 10).getParent();
    Path last = writeOrder("in/2.csv", "a", 99);
    assertLoaded(input);
    Files.move(last, directory.resolve("2.csv"));
    assertLoaded(input);
    assertSellerTotal(1, 10);
    return input;
  }

  /** A second run sends 1.csv again, and stops before 3.csv, which corrects its row. */
  private void interruptResend() throws IOException {
    writeOrder("1.csv", "a", 10);
    writeOrder("3.csv", "a", 99);
    assertLoaded(directory);
    writeInvalidFile("2.csv");
    assertRefused("continues from there", directory);
    assertSellerTotal(1, 10);
    writeOrder("2.csv", "b", 200);
  }

  /**
   * Runs {@code otherWrites} after the lookups that end a plan; returns whether the load got 409
   * before any of its writes committed.
   */
  private boolean loadWithOutdatedPlan(Path path, Runnable otherWrites) throws IOException {
    AtomicBoolean hasLookedUpFiles = new AtomicBoolean();
    AtomicBoolean hasOtherWrites = new AtomicBoolean();
    AtomicBoolean hasConflict = new AtomicBoolean();
    AtomicBoolean hasEarlierCommit = new AtomicBoolean();
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          if (exchange.getRequestURI().getPath().startsWith("/v1/loads/file.")) {
            hasLookedUpFiles.set(true);
          } else if (hasLookedUpFiles.get() && !hasOtherWrites.getAndSet(true)) {
            otherWrites.run();
          }
          int status = forwardRequest(exchange);
          if (exchange.getRequestMethod().equals("POST") && !hasConflict.get()) {
            hasEarlierCommit.compareAndSet(false, status == 200);
            hasConflict.set(status == 409);
          }
        });
    proxy.start();
    String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
    Process load =
        Launcher.startCommand(
            Launcher.SMALL_JVM_OPTIONS,
            directory.resolve("load.log"),
            List.of("load", "--url", url, "--table", "orders", path));
    try {
      Waiting.waitUntil("a conflict or the load's end", () -> hasConflict.get() || !load.isAlive());
      return hasConflict.get() && !hasEarlierCommit.get();
    } finally {
      Launcher.killProcessTree(load);
      proxy.stop(0);
    }
  }

  private static int forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response =
          client.sendRequest(
              exchange.getRequestMethod(),
              exchange.getRequestURI().toString(),
              BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()),
              Maps.transformValues(
                  Maps.filterKeys(
                      exchange.getRequestHeaders(), name -> name.matches("Load-.*|Content-type")),
                  List::getFirst),
              Waiting.DEFAULT_TIMEOUT);
      byte[] body = response.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
      return response.status();
    }
  }

  private Path writeInvalidFile(String name) throws IOException {
    return Files.writeString(
        directory.resolve(name), HEADER + formatRow("b", 5).replace(",5,", ",x,"));
  }

  private String formatRow(String key, long cents) {
    return "%d-%s,1,%1$d,%s,USD,placed,%d,0\n".formatted(sellerId, key, NOON, cents);
  }

  private Path writeOrder(String name, String key, long cents) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, HEADER + formatRow(key, cents));
  }

  private void correctOrder(String key, long cents) {
    commitOrders(client, formatOrder(sellerId + "-" + key, 1, sellerId, cents));
  }

  private void addColumn(String name) throws IOException {
    Path ddl = directory.resolve(name + ".sql");
    Files.writeString(ddl, "ALTER TABLE orders ADD COLUMN " + name + " VARCHAR;");
    Launcher.Result result =
        Launcher.runCommand("schema", "--url", client.getUrl(), "--apply", ddl);
    assertThat(result.exitCode()).as("%s", result.getOutput()).isZero();
  }

  private void assertSellerTotal(int orderCount, long cents) {
    long snapshotId = client.getPath("/v1/status").getField("committed_snapshot_id").longValue();
    assertTotal(
        querySellerTotal(client, sellerId, "min_snapshot=" + snapshotId), orderCount, cents);
  }

  private static String assertLoaded(Object... arguments) {
    Launcher.Result result = runLoad(arguments);
    assertThat(result.exitCode()).as("%s", result.getOutput()).isZero();
    return result.getOutput();
  }

  private static void assertRefused(String message, Object... arguments) {
    Launcher.Result result = runLoad(arguments);
    assertThat(result.getOutput()).contains(message);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  private static Launcher.Result runLoad(Object... arguments) {
    List<Object> all =
        new ArrayList<>(List.of("load", "--url", client.getUrl(), "--table", "orders"));
    all.addAll(List.of(arguments));
    return Launcher.runCommand(all.toArray());
  }
}
