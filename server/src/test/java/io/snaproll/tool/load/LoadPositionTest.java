package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.schema.ColumnType.Kind;
import io.snaproll.schema.TableDescription;
import io.snaproll.schema.TableDescription.Field;
import io.snaproll.tool.load.LoadOptions.Columns;
import io.snaproll.tool.load.LoadOptions.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lakes hold these ids and hashes, so with other values an upgrade would repeat every load. */
final class LoadPositionTest {
  private static final TableDescription TABLE =
      new TableDescription(
          "items",
          List.of(
              new Field("id", Kind.BIGINT, 0, false, true),
              new Field("note", Kind.VARCHAR, 0, true, false)),
          "id");

  @TempDir Path directory;

  @Test
  void fitsAFilePositionInto64Characters() {
    for (String hash : List.of("f".repeat(32), "0".repeat(32))) {
      long rowCount = 39_000_000_000L;
      FilePosition position =
          new FilePosition(rowCount, -1, "command." + hash, (1L << 40) - 1, rowCount, true);
      assertThat(position.formatPosition()).hasSizeLessThanOrEqualTo(64);
      assertThat(FilePosition.parsePosition(position.formatPosition())).isEqualTo(position);
    }
  }

  @Test
  void fitsAResendDigestAndAFileLinkInto64Characters() {
    LoadPosition position =
        new LoadPosition(39_000_000_000L, -1, -1, 1L << 45, (1L << 40) - 1, Integer.MAX_VALUE);
    assertThat(position.formatPosition()).hasSizeLessThanOrEqualTo(64);
    assertThat(LoadPosition.parsePosition(position.formatPosition())).isEqualTo(position);

    FileLink link = new FileLink("file." + "f".repeat(32), -1, -1);
    assertThat(link.formatPosition()).hasSizeLessThanOrEqualTo(64);
    assertThat(FileLink.parsePosition(link.formatPosition())).isEqualTo(link);
  }

  @Test
  void keepsTheIdOfACommandAndTheHashOfAFile() {
    Path path = Path.of("/data/a.csv");
    SourceFile file = new SourceFile(path, null, List.of(), 10, 1_000);
    LoadRequest request = createRequest(path, List.of(file), "NA");

    assertThat(request.formatContentPosition())
        .isEqualTo("command.2b0b72d6d6ae07ca5c7359cb28cc0d05-1aru719j5wcn3");
    LoadPosition position = LoadPosition.createStart().withRunId(1).addFile(file);
    assertThat(position.formatPosition()).isEqualTo("0-0-1oqpq4e72ppz0-rs-1");
    assertThat(LoadPosition.parsePosition(position.formatPosition())).isEqualTo(position);
  }

  @ParameterizedTest
  @CsvSource({"'', 3vyuy6t798tz4", "NA, 17ybi8ztaamm7"})
  void keepsTheHashOfRowsWhereverAChunkIsSplit(String nullMarker, String expectedHash)
      throws IOException {
    Path path =
        Files.writeString(directory.resolve("a.csv"), "id,note\n1,\"a\nb\"\n2,\n3,\"c\"\"\"");
    List<SourceFile> files = new ArrayList<>();
    SourceFile.addFiles(path, files);
    try (ChunkSequence chunks = createRequest(path, files, nullMarker).openChunks(TABLE)) {
      chunks.skipRows(1);
      Chunk rest = requireNonNull(chunks.readChunk());

      assertThat(new String(rest.body(), UTF_8).lines()).hasSize(3);
      assertThat(rest.locator().apply(2)).endsWith("line 4");
      assertThat(rest.locateLastRow()).endsWith("line 5");
      assertThat(LoadPosition.formatNumber(chunks.getPosition().rowsHash()))
          .isEqualTo(expectedHash);
    }
  }

  private static LoadRequest createRequest(Path path, List<SourceFile> files, String nullMarker) {
    Layout layout = new Layout(List.of(), null, nullMarker.isEmpty() ? null : nullMarker);
    LoadOptions options = new LoadOptions(Columns.UNCHANGED, layout, ValueFormat.UNSPECIFIED, null);
    return new LoadRequest("items", List.of(path), files, options, LoadRequest.Mode.DETECT);
  }
}
