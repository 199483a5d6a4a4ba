package io.snaproll.acceptance.cli;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.snaproll.testing.ExpectedFailure;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Reruns of files that have gained rows. */
@Order(3)
class GrownFileLoadTest extends LoadRerunFixture {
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
  void needsAnOptionForAGrownFileBesideAChangedOne() throws IOException {
    writeOrder("1.csv", "a", 1);
    Path second = writeOrder("2.csv", "b", 2);
    assertLoaded(directory);
    correctOrder("c", 100);
    writeOrder("1.csv", "b", 5);
    Files.writeString(second, formatRow("d", 20), APPEND);

    assertRefused(second + ", which has grown since", directory);
    assertSellerTotal(3, 103);
    assertLoaded("--reload", directory);
    assertSellerTotal(4, 123);
  }

  @Test
  void resumeSkipsTheRowsOfAMirrorThatWereLoadedFromItsOriginal() throws IOException {
    Path original = writeOrder("orders.csv", "a", 1);
    assertLoaded(original);
    Path mirror = Files.copy(original, directory.resolve("mirror.csv"));
    assertLoaded("--resume", mirror);
    assertLoaded(Files.writeString(original, formatRow("b", 10), APPEND));
    correctOrder("b", 20);

    assertLoaded(
        "--resume", Files.writeString(mirror, formatRow("b", 10) + formatRow("c", 100), APPEND));
    assertSellerTotal(3, 121);
  }

  @Test
  void resumeContinuesAConvertedFileThatGrowsInAReusedPath() throws IOException {
    Path current = writeOrder("current.csv", "a", 1);
    Path incoming = writeOrder("incoming.csv", "b", 10);
    assertLoaded(directory);
    correctOrder("b", 20);
    Files.writeString(current, Files.readString(incoming).replace("USD", "\"USD\""));
    assertLoaded("--resume", current);

    assertLoaded("--resume", Files.writeString(current, formatRow("c", 100), APPEND));
    assertSellerTotal(3, 121);
  }

  @Test
  void loadsChangedExportsAfterASampleOfTheirFirstRows() throws IOException {
    assertLoaded(writeOrder("sample.csv", "a", 1));
    for (int cents : List.of(10, 20)) {
      assertLoaded(
          Files.writeString(writeOrder(cents + ".csv", "a", 1), formatRow("b", cents), APPEND));
      assertSellerTotal(2, 1 + cents);
      correctOrder("a", 5);
    }
  }

  @Test
  void resumeSkipsNoRowOfAnExportThatStartsWithASupersededOne() throws IOException {
    assertLoaded("--resume", writeOrder("1.csv", "a", 10));
    assertLoaded("--resume", writeOrder("2.csv", "a", 20));
    Path export = Files.writeString(writeOrder("3.csv", "a", 10), formatRow("b", 1), APPEND);

    assertRefused("from another file, or pass --reload", "--resume", export);
    assertLoaded("--reload", export);
    assertLoaded(
        "--resume",
        Files.writeString(
            directory.resolve("4.csv"), Files.readString(export) + formatRow("c", 100)));
    assertSellerTotal(3, 111);
  }

  @Test
  void resumeContinuesADirectoryWhoseGrownFileWasLoadedAlone() throws IOException {
    Path file = writeOrder("1.csv", "a", 1);
    writeOrder("2.csv", "b", 10);
    assertLoaded(directory);
    correctOrder("b", 20);
    assertLoaded("--resume", Files.writeString(file, formatRow("c", 100), APPEND));
    writeOrder("3.csv", "d", 1_000);

    assertLoaded("--resume", directory);
    assertThat(assertLoaded(directory)).startsWith("an earlier run");
    assertSellerTotal(4, 1_121);
  }

  @Test
  void resumeRefusesAnExportThatStartsWithAnEarlierStateOfAFile() throws IOException {
    Path file = writeOrder("1.csv", "a", 10);
    assertLoaded(file);
    assertLoaded(Files.writeString(file, formatRow("a", 20), APPEND));

    assertExportNeedsReload("2.csv");
  }

  @Test
  void resumeRefusesAnExportThatStartsWithAFileOfAnotherDirectory() throws IOException {
    Path first = writeOrder("monday/1.csv", "a", 10);
    assertLoaded(first);
    assertLoaded(writeOrder("tuesday/1.csv", "a", 20));
    Files.delete(first);

    assertExportNeedsReload("wednesday/1.csv");
  }

  @Test
  void resumeRefusesAnExportThatStartsWithAnotherFileInAReusedPath() throws IOException {
    assertLoaded(writeOrder("1.csv", "a", 10));
    assertLoaded(writeOrder("2.csv", "a", 20));

    assertExportNeedsReload("2.csv");
  }

  private void assertExportNeedsReload(String name) throws IOException {
    Path export = Files.writeString(writeOrder(name, "a", 10), formatRow("b", 1), APPEND);
    assertRefused("after row 1 from another file, or pass --reload", "--resume", export);
    assertSellerTotal(1, 20);
    assertLoaded("--reload", export);
    assertSellerTotal(2, 11);
  }

  @Test
  void resumeRefusesAnExportThatStartsWithALoadedChunk() throws IOException {
    String rows = HEADER + formatRow("a", 10).repeat(40_001);
    assertLoaded(Files.writeString(directory.resolve("1.csv"), rows));
    correctOrder("a", 20);
    Path export = Files.writeString(directory.resolve("2.csv"), rows + formatRow("b", 1));

    assertRefused("after row 40001 from another file, or pass --reload", "--resume", export);
    assertSellerTotal(1, 20);
  }

  @Test
  void resumeContinuesALogThatWasCopiedAndTruncated() throws IOException {
    Path log = writeOrder("orders.csv", "a", 1);
    assertLoaded(log);
    correctOrder("a", 2);
    Files.writeString(log, formatRow("b", 10), APPEND);
    Path rotated = Files.copy(log, directory.resolve("orders.csv.1"));
    Files.writeString(log, "");

    assertLoaded("--resume", rotated);
    assertSellerTotal(2, 12);
  }

  @Test
  void loadsCumulativeExportsOfSeveralChunks() throws IOException {
    String rows = HEADER + formatRow("a", 1).repeat(40_000);
    assertLoaded(Files.writeString(directory.resolve("1.csv"), rows));
    rows += formatRow("b", 1);
    assertLoaded(Files.writeString(directory.resolve("2.csv"), rows));
    rows += formatRow("c", 1);

    assertThat(runLoad(Files.writeString(directory.resolve("3.csv"), rows)).exitCode())
        .as("the load of the third export")
        .isZero();
  }

  @Test
  @ExpectedFailure("(?s).*the load of the second export.*")
  void loadsAnExportWithAGrownPartInANewDirectory() throws IOException {
    writeOrder("monday/1.csv", "a", 1);
    assertLoaded(writeOrder("monday/2.csv", "b", 1).getParent());
    Files.writeString(writeOrder("tuesday/1.csv", "a", 1), formatRow("c", 1), APPEND);

    assertThat(runLoad(writeOrder("tuesday/2.csv", "b", 2).getParent()).exitCode())
        .as("the load of the second export")
        .isZero();
  }

  @Test
  void resumeRefusesAConcatenationOfLoadedFiles() throws IOException {
    writeOrder("1.csv", "a", 1);
    Files.writeString(writeOrder("2.csv", "b", 1), formatRow("c", 1).repeat(40_000), APPEND);
    writeOrder("3.csv", "d", 1);
    assertLoaded(directory);
    correctOrder("b", 2);
    String rows = formatRow("b", 1) + formatRow("c", 1).repeat(40_000) + formatRow("d", 1);
    Path file =
        Files.writeString(writeOrder("all/1.csv", "a", 1), rows + formatRow("e", 1), APPEND);

    assertRefused("after row 40003 from another file, or pass --reload", "--resume", file);
    assertSellerTotal(4, 5);
  }

  @Test
  void refusesALoadedFileThatIsAppendedToAnotherAfterACorrection() throws IOException {
    Path file = appendLoadedFile();
    correctOrder("b", 20);

    assertRefused("whose rows 2 to 2 equal a loaded file", file);
    assertRefused("remove those rows from the file, or pass --reload", "--resume", file);
    assertLoaded(Files.writeString(writeOrder("1.csv", "a", 1), formatRow("c", 100), APPEND));
    assertSellerTotal(3, 121);
  }

  @Test
  void sendsAnAppendedFileOfTheOnlyWriter() throws IOException {
    Path file = appendLoadedFile();

    assertLoaded(file);
    correctOrder("b", 20);
    assertThat(assertLoaded(file)).startsWith("an earlier run");
    assertSellerTotal(3, 121);
  }

  private Path appendLoadedFile() throws IOException {
    Path file = writeOrder("1.csv", "a", 1);
    assertLoaded(file);
    assertLoaded(writeOrder("2.csv", "b", 10));
    return Files.writeString(file, formatRow("b", 10) + formatRow("c", 100), APPEND);
  }

  @Test
  @ExpectedFailure("(?s).*the load of the concatenation.*")
  void recognizesALoadedFileBehindNewRows() throws IOException {
    assertLoaded(writeOrder("1.csv", "a", 1));
    correctOrder("a", 2);
    Path file = Files.writeString(writeOrder("2.csv", "b", 1), formatRow("a", 1), APPEND);

    assertThat(runLoad(file).getOutput())
        .as("the load of the concatenation")
        .contains("an earlier");
  }

  @Test
  void recognizesARotatedFileWhoseFirstRowsALaterFileShares() throws IOException {
    Path file = growFileWithSharedHead();
    assumeThat(Files.getAttribute(file, "creationTime"))
        .as("a file system that records creation times")
        .isNotEqualTo(Files.getLastModifiedTime(file));

    assertRotatedFileRecognized(Files.move(file, directory.resolve("1.csv.1")));
  }

  @Test
  void recognizesARotatedCopyWhoseFirstRowsALaterFileShares() throws IOException {
    assertRotatedFileRecognized(Files.copy(growFileWithSharedHead(), directory.resolve("1.csv.1")));
  }

  @Test
  void resumeContinuesARotatedCopyWhoseFirstRowsSeveralLoadsShare() throws IOException {
    Path log = growFileWithSharedHead();
    Path other = directory.resolve("3.csv");
    for (int cents : List.of(10, 20)) {
      assertLoaded(
          Files.writeString(
              other, HEADER + formatRow("a", 1) + formatRow("b", 1) + formatRow("f", cents)));
    }
    Path rotated = Files.copy(log, directory.resolve("1.csv.1"));
    Files.writeString(log, "");

    assertLoaded("--resume", rotated);
    assertSellerTotal(6, 26);
  }

  @Test
  @ExpectedFailure("(?s).*the load of the rotated file.*")
  void recognizesARotatedCopyWhoseLoadedRowsAllStartALaterFile() throws IOException {
    Path log = writeOrder("1.csv", "a", 1);
    assertLoaded(log);
    assertLoaded(Files.writeString(writeOrder("2.csv", "a", 1), formatRow("b", 1), APPEND));
    correctOrder("a", 2);
    Files.writeString(log, formatRow("c", 1), APPEND);

    assertRotatedFileRecognized(Files.copy(log, directory.resolve("1.csv.1")));
  }

  private Path growFileWithSharedHead() throws IOException {
    Path first =
        Files.writeString(
            writeOrder("1.csv", "a", 1), formatRow("b", 1) + formatRow("c", 1), APPEND);
    Files.writeString(writeOrder("2.csv", "a", 1), formatRow("b", 1) + formatRow("d", 1), APPEND);
    assertLoaded(directory);
    correctOrder("c", 2);
    return Files.writeString(first, formatRow("e", 1), APPEND);
  }

  private void assertRotatedFileRecognized(Path rotated) {
    assertThat(runLoad(rotated).getOutput())
        .as("the load of the rotated file")
        .contains("an earlier");
  }

  @Test
  void recognizesAFileThatHasGrownAndMoved() throws IOException {
    Path file = writeOrder("orders.csv", "a", 1);
    assertLoaded(directory);
    correctOrder("a", 2);
    Files.move(
        Files.writeString(file, formatRow("b", 10), APPEND), directory.resolve("orders.csv.1"));

    assertThat(runLoad(directory.resolve("orders.csv.1")).getOutput())
        .as("the load of the rotated file")
        .contains("an earlier");
    assertSellerTotal(1, 2);
  }

  @Test
  void resumeSendsOnlyTheNewRowsOfARotatedLog() throws IOException {
    Path log =
        Files.writeString(
            writeOrder("orders.csv", "a", 1), formatRow("b", 1) + formatRow("c", 1), APPEND);
    assertLoaded(directory);
    correctOrder("c", 2);
    Path rotated =
        Files.move(
            Files.writeString(log, formatRow("d", 10), APPEND), directory.resolve("orders.csv.1"));
    writeOrder("orders.csv", "e", 100);

    assertRefused(rotated + ", which starts with a loaded file", directory);
    assertLoaded("--resume", rotated, log);
    assertSellerTotal(5, 114);
  }

  @Test
  void loadsANewFileThatStartsLikeAListedOrReplacedOne() throws IOException {
    assertLoaded(writeOrder("in/1.csv", "a", 10).getParent());
    correctOrder("a", 99);
    writeOrder("in/1.csv", "a", 10);
    assertLoaded(
        Files.writeString(writeOrder("in/2.csv", "a", 10), formatRow("b", 1), APPEND).getParent());
    assertSellerTotal(2, 11);

    assertLoaded(writeOrder("stock.csv", "c", 100));
    assertLoaded(writeOrder("stock.csv", "c", 900));
    assertLoaded(
        "--resume",
        Files.writeString(writeOrder("stock.csv", "c", 100), formatRow("d", 1), APPEND));
    assertSellerTotal(4, 112);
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
  void refusesToResumeBehindAnIncompleteRow() throws IOException {
    Path file = Files.writeString(writeOrder("1.csv", "a", 1), formatRow("b", 10).strip(), APPEND);
    assertLoaded(file);
    correctOrder("a", 2);
    Files.writeString(file, "5\n" + formatRow("c", 100), APPEND);

    assertRefused("with --resume to skip its first 1 rows", file);
    assertRefused("an incomplete last row", "--resume", file);
    assertSellerTotal(2, 12);
  }

  @Test
  void loadsACompletedRowWithoutAnOptionAsTheOnlyWriter() throws IOException {
    Path file = Files.writeString(writeOrder("1.csv", "a", 1), formatRow("b", 10).strip(), APPEND);
    assertLoaded(file);
    Files.writeString(file, "0\n" + formatRow("c", 100), APPEND);

    assertLoaded(file);
    assertSellerTotal(3, 111);
  }

  @Test
  @ExpectedFailure("(?s).*the load of the incomplete row.*")
  void sendsNoIncompleteRowOfAnIdleWriter() throws IOException {
    Path file = directory.resolve("1.csv");
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.append(HEADER).append(formatRow("a", 1).strip()).flush();
      String output = runLoad(file).getOutput();
      writer.append("5\n");

      assertThat(output)
          .as("the load of the incomplete row")
          .doesNotContain("up to " + file + ": line 2");
    }
  }

  @Test
  void recognizesTheBytesOfAGrownUtf16File() throws IOException {
    Path file = directory.resolve("1.csv");
    assertLoaded(Files.writeString(file, "\uFEFF" + HEADER + formatRow("a", 1), UTF_16LE));
    correctOrder("a", 2);
    Files.writeString(file, formatRow("b", 10), UTF_16LE, APPEND);

    assertRefused("which has grown since", "--minor-units=amount_cents=2", file);
  }
}
