package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.primitives.Bytes;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.schema.ColumnType.Kind;
import io.snaproll.schema.TableDescription;
import io.snaproll.schema.TableDescription.Field;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A compressed file yields all of its rows, or an error before the first damaged row. */
final class DamagedFileTest {
  private static final TableDescription TABLE =
      new TableDescription("items", List.of(new Field("id", Kind.BIGINT, 0, false, true)), "id");
  private static final LoadOptions OPTIONS =
      new LoadOptions(
          LoadOptions.Columns.UNCHANGED, LoadOptions.Layout.CSV, ValueFormat.UNSPECIFIED, null);
  private static final String FIRST_ROWS = "{\"id\":1}\n";
  private static final String SECOND_ROWS = "{\"id\":2}\n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd"})
  void refusesEveryTruncationAndBitFlipOfASecondMember(String format) throws IOException {
    byte[] first = compressText(format, FIRST_ROWS);
    byte[] content = Bytes.concat(first, compressText(format, SECOND_ROWS));
    assertThat(readRows(content)).isEqualTo(FIRST_ROWS + SECOND_ROWS);

    for (int index = first.length; index < content.length; index++) {
      if (index > first.length) {
        byte[] truncated = Arrays.copyOf(content, index);
        assertThatIOException().as("length %d", index).isThrownBy(() -> readRows(truncated));
      }
      assertCompleteOrRefused(flipBit(content, index), index);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "zip"})
  void refusesDataBehindTheCompressedData(String format) throws IOException {
    byte[] first = compressText(format, FIRST_ROWS);
    assertThatIOException()
        .isThrownBy(() -> readRows(Bytes.concat(first, SECOND_ROWS.getBytes(UTF_8))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 512, 2 << 20})
  void ignoresPaddingOnlyAtTheEndOfGzip(int paddingBytes) throws IOException {
    byte[] first = compressText("gzip", FIRST_ROWS);
    byte[] second = compressText("gzip", SECOND_ROWS);
    byte[] padding = new byte[paddingBytes];
    assertThat(readRows(Bytes.concat(first, second, padding))).isEqualTo(FIRST_ROWS + SECOND_ROWS);
    assertThat(readRows(Bytes.concat(first, "\r\n".getBytes(UTF_8)))).isEqualTo(FIRST_ROWS);
    assertThatIOException()
        .isThrownBy(() -> readRows(Bytes.concat(first, padding, second)))
        .withMessageContaining("other data follows");
  }

  @Test
  void refusesConcatenatedZipArchives() throws IOException {
    byte[] content = Bytes.concat(createZip(FIRST_ROWS), createZip(SECOND_ROWS));
    assertThatIOException().isThrownBy(() -> readRows(content)).withMessageContaining("outside");
  }

  @Test
  void refusesEveryTruncationAndBitFlipOfAZipArchive() throws IOException {
    byte[] content = createZip(FIRST_ROWS, SECOND_ROWS);
    assertThat(readRows(Arrays.copyOf(content, 10_240))).isEqualTo(FIRST_ROWS + SECOND_ROWS);

    for (int index = 4; index < content.length; index++) {
      byte[] truncated = Arrays.copyOf(content, index);
      assertThatIOException().as("length %d", index).isThrownBy(() -> readRows(truncated));
      assertCompleteOrRefused(flipBit(content, index), index);
    }
  }

  @Test
  void refusesZipEntriesOfOneName() throws IOException {
    String content = new String(createZip(FIRST_ROWS, SECOND_ROWS), ISO_8859_1);
    assertThatThrownBy(() -> readRows(content.replace("part1", "part0").getBytes(ISO_8859_1)))
        .hasMessageContaining("several entries named 'part0'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd", "zip"})
  void comparesTheChecksumBeforeTheFirstChunk(String format) throws IOException {
    byte[] content = compressText(format, FIRST_ROWS.repeat(1_000_000));
    int checksumIndex =
        switch (format) {
          case "gzip" -> content.length - 8;
          case "zstd" -> content.length - 4;
          default -> new String(content, ISO_8859_1).lastIndexOf("PK\1\2") + 16;
        };
    try (ChunkSequence chunks = openChunks(flipBit(content, checksumIndex))) {
      assertThatIOException().isThrownBy(chunks::readChunk);
    }
  }

  @Test
  void boundsAGzipHeaderButNotTheMemberCount() throws IOException {
    byte[] empty = compressText("gzip", "");
    byte[] emptyMembers = new String(empty, ISO_8859_1).repeat(100_000).getBytes(ISO_8859_1);
    assertThat(readRows(Bytes.concat(emptyMembers, compressText("gzip", FIRST_ROWS))))
        .isEqualTo(FIRST_ROWS);

    byte[] headerWithName = {0x1f, (byte) 0x8b, 8, 8, 0, 0, 0, 0, 0, 0};
    assertThatIOException()
        .isThrownBy(
            () -> readRows(Bytes.concat(headerWithName, "x".repeat(2 << 20).getBytes(UTF_8))))
        .withMessageContaining("a gzip header has over");
  }

  /** Some bits, such as those of a modification time, do not affect the rows. */
  private void assertCompleteOrRefused(byte[] content, int index) {
    String rows;
    try {
      rows = readRows(content);
    } catch (IOException _) {
      return;
    }
    assertThat(rows.lines().sorted())
        .as("index %d", index)
        .containsExactly(FIRST_ROWS.strip(), SECOND_ROWS.strip());
  }

  private static byte[] flipBit(byte[] content, int index) {
    byte[] damaged = content.clone();
    damaged[index] ^= 1;
    return damaged;
  }

  private String readRows(byte[] content) throws IOException {
    StringBuilder rows = new StringBuilder();
    try (ChunkSequence chunks = openChunks(content)) {
      for (Chunk chunk = chunks.readChunk(); chunk != null; chunk = chunks.readChunk()) {
        rows.append(new String(chunk.body(), UTF_8));
      }
    }
    return rows.toString();
  }

  private ChunkSequence openChunks(byte[] content) throws IOException {
    List<SourceFile> files = new ArrayList<>();
    SourceFile.addFiles(Files.write(Files.createTempFile(directory, "", ""), content), files);
    return new ChunkSequence(TABLE, files, OPTIONS);
  }

  private static byte[] compressText(String format, String text) throws IOException {
    if (format.equals("zip")) {
      return createZip(text);
    }
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (OutputStream output =
        format.equals("gzip")
            ? new GZIPOutputStream(content)
            : new ZstdOutputStream(content).setChecksum(true)) {
      output.write(text.getBytes(UTF_8));
    }
    return content.toByteArray();
  }

  private static byte[] createZip(String... texts) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (ZipOutputStream output = new ZipOutputStream(content)) {
      for (int i = 0; i < texts.length; i++) {
        output.putNextEntry(new ZipEntry("part" + i));
        output.write(texts[i].getBytes(UTF_8));
      }
    }
    return content.toByteArray();
  }
}
