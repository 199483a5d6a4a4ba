package io.snaproll.acceptance.cli;

import static io.snaproll.acceptance.Fixtures.queryDuckDb;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import io.snaproll.acceptance.harness.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Searches the files of a lake or a node for a value, also in their compressed parts. */
public final class ValueSearch {
  private ValueSearch() {}

  /** Lists {@code directory} again if a file is deleted, because another may have replaced it. */
  public static List<Path> listFilesWithText(Path directory, String text) {
    Set<Path> searchedFiles = new HashSet<>();
    List<Path> matchingFiles = new ArrayList<>();
    List<Path> newFiles;
    do {
      newFiles = Directories.listFiles(directory).stream().filter(searchedFiles::add).toList();
      newFiles.stream().filter(file -> decodeFile(file).contains(text)).forEach(matchingFiles::add);
    } while (!newFiles.stream().allMatch(Files::exists));
    return matchingFiles;
  }

  private static String decodeFile(Path file) {
    try {
      byte[] content = Files.readAllBytes(file);
      String text = new String(content, ISO_8859_1);
      if (file.toString().endsWith(".parquet")) {
        return text + queryDuckDb("SET threads = 1", "FROM read_parquet('" + file + "')");
      }
      if (text.startsWith("snaproll change-log") && file.toString().contains("/changelog/")) {
        byte[] payload =
            Arrays.copyOfRange(content, text.indexOf('\n') + 1, content.length - Integer.BYTES);
        return new String(Zstd.decompress(payload), ISO_8859_1);
      }
      return text;
    } catch (IOException | SQLException e) {
      assertThat(file).as("%s", e).doesNotExist();
      return "";
    }
  }
}
