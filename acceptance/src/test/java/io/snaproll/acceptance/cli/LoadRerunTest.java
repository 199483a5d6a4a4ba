package io.snaproll.acceptance.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Reruns of files that were changed, removed or restored. */
@Order(3)
class LoadRerunTest extends LoadRerunFixture {
  @Test
  void needsAnOptionToRestoreAnEarlierConstant() throws IOException {
    String rows = HEADER.replace("amount_cents,", "") + formatRow("a", 5).replace(",5,", ",");
    Path file = Files.writeString(directory.resolve("1.csv"), rows);
    assertLoaded("--set=amount_cents=10", file);
    assertLoaded("--set=amount_cents=99", directory);

    assertRefused("with other values of --set", "--set=amount_cents=10", file);
    assertLoaded("--resume", "--set=amount_cents=10", file);
    assertSellerTotal(1, 99);
    assertLoaded("--reload", "--set=amount_cents=10", file);
    assertThat(assertLoaded("--set=amount_cents=10", file)).startsWith("an earlier run");
    assertSellerTotal(1, 10);
  }

  @Test
  void needsAnOptionToRestoreAnEarlierReplacement() throws IOException {
    Path file = writeOrder("1.csv", "a", 5);
    String option = "--replace=amount_cents:5=";
    assertLoaded(option + 10, file);
    assertLoaded(option + 99, file);

    assertRefused("since loaded with other options", option + 10, file);
    assertLoaded("--resume", option + 10, file);
    assertSellerTotal(1, 99);
    assertLoaded("--reload", option + 10, file);
    assertThat(assertLoaded(option + 10, file)).startsWith("an earlier run");
    assertSellerTotal(1, 10);
  }

  @Test
  void needsAnOptionToRestoreAnEarlierConstantOfAGrownFile() throws IOException {
    String rows = HEADER.replace("amount_cents,", "") + formatRow("a", 5).replace(",5,", ",");
    Path file = Files.writeString(directory.resolve("1.csv"), rows);
    assertLoaded("--set=amount_cents=10", file);
    assertLoaded("--set=amount_cents=99", file);
    Files.writeString(file, rows + formatRow("b", 5).replace(",5,", ","));

    assertRefused("with other values of --set", "--set=amount_cents=10", file);
  }

  @Test
  void needsAnOptionForARestoredFileWhosePathAnotherCommandLoaded() throws IOException {
    Path file = writeOrder("in/1.csv", "a", 10);
    assertLoaded(file.getParent());
    Path backup = Files.move(file, directory.resolve("1.csv"));
    assertLoaded(writeOrder("in/1.csv", "a", 999));
    Files.move(backup, file, StandardCopyOption.REPLACE_EXISTING);

    assertRefused("since loaded with other options or content", file.getParent());
    assertLoaded("--resume", file.getParent());
    assertThat(assertLoaded(file.getParent())).startsWith("an earlier run");
    assertSellerTotal(1, 999);
  }

  @Test
  void refusesARerunAfterAnInterruptedReloadByAnotherCommand() throws IOException {
    Path first = writeOrder("in/1.csv", "a", 10);
    Path last = writeOrder("in/2.csv", "a", 99);
    assertLoaded(first.getParent());
    assertRefused("continues from there", "--reload", first, writeInvalidFile("3.csv"), last);

    assertRefused("an interrupted load", first.getParent());
    assertLoaded("--reload", first.getParent());
    assertSellerTotal(1, 99);
  }

  @Test
  void advisesTheSameReloadAfterAnErrorBeforeItsFirstCommit() throws IOException {
    assertRefused(
        "the same command continues", "--reload", "--time-zone=UTC", writeInvalidFile("1.csv"));
  }

  @Test
  void skipsARerunAfterALoadWithAnotherKeyConstant() throws IOException {
    String rows = HEADER.replace("order_id,", "") + formatRow("", 10).replace(sellerId + "-,", "");
    Path file = Files.writeString(directory.resolve("1.csv"), rows);
    String option = "--set=order_id=" + sellerId;
    assertLoaded(option + "-a", file);
    assertLoaded(option + "-b", file);

    assertThat(assertLoaded(option + "-a", file)).startsWith("an earlier run");
    assertSellerTotal(2, 20);
  }

  @Test
  void loadsAFileThatReturnsToAnEarlierContent() throws IOException {
    for (int cents : List.of(10, 99, 10)) {
      assertLoaded(writeOrder("stock.csv", "a", cents));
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
  void loadsARewrittenDataSetOfWhichAPartIsEqual() throws IOException {
    for (int cents : List.of(10, 90, 10)) {
      writeOrder("1.csv", "a", cents);
      writeOrder("2.csv", "b", 1);
      assertLoaded(directory);
      assertSellerTotal(2, cents + 1);
      correctOrder("b", 5);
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
}
