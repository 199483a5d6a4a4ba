package io.snaproll.tool.load;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.snaproll.ingest.parse.ValueFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GrowingCsvInputTest {
  @Test
  void refusesAnIncompleteRowThatIsAppendedAfterTheListing(@TempDir Path directory)
      throws IOException {
    Path path = Files.writeString(directory.resolve("a.csv"), "id,amount\n1,123456\n");
    List<SourceFile> files = new ArrayList<>();
    SourceFile.addFiles(path, files);
    Files.writeString(path, "2,123", APPEND);
    LoadOptions options =
        new LoadOptions(
            LoadOptions.Columns.UNCHANGED, LoadOptions.Layout.CSV, ValueFormat.UNSPECIFIED, null);

    try (FileContent content = FileContent.openFile(files.getFirst(), options)) {
      assertThatThrownBy(content.input()::readAllBytes).hasMessageContaining("may be incomplete");
    }
  }
}
