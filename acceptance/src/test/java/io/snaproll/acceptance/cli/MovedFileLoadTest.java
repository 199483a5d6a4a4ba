package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Reruns of files that were moved, copied or converted. */
@Order(3)
class MovedFileLoadTest extends LoadRerunFixture {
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
  void skipsARewrittenFileAfterANoOpResume() throws IOException {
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
}
