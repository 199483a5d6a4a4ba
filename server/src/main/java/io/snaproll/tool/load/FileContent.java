package io.snaproll.tool.load;

import static io.snaproll.tool.load.Compression.peekText;

import com.google.common.io.CountingInputStream;
import io.snaproll.ingest.parse.Utf8Input;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;

/**
 * An open file, whose compression and format are recognized by the content, whatever its name.
 *
 * @param input decompressed, and for text in UTF-8
 * @param prefix the start of a text
 */
record FileContent(
    SourceFile file,
    Format format,
    boolean seekable,
    InputStream input,
    String prefix,
    CountingInputStream stored)
    implements Closeable {
  enum Format {
    PARQUET,
    CSV,
    JSON_LINES,
    /** An array, an indented object, or an object of columns. */
    JSON_DOCUMENT
  }

  static FileContent openFile(SourceFile file, LoadOptions options) throws IOException {
    CountingInputStream stored = new CountingInputStream(file.openStream());
    try {
      BufferedInputStream buffered = new BufferedInputStream(stored);
      Compression compression = Compression.detectCompression(buffered);
      BufferedInputStream content = compression.openContent(buffered);
      boolean seekable = compression == Compression.NONE && file.entryName() == null;
      if (peekText(content, 4).equals("PAR1")) {
        return new FileContent(file, Format.PARQUET, seekable, content, "", stored);
      }
      BufferedInputStream utf8 = new BufferedInputStream(Utf8Input.open(content));
      String prefix = peekText(utf8, ChunkReader.BUFFER_BYTES);
      Format format = detectTextFormat(prefix);
      boolean mayBeSpark =
          format == Format.CSV
              && options.layout().declaredDialect() == null
              && SparkCsvInput.hasSparkName(file);
      InputStream text = format == Format.CSV ? new GrowingCsvInput(file, utf8) : utf8;
      return new FileContent(
          file, format, seekable, mayBeSpark ? new SparkCsvInput(text) : text, prefix, stored);
    } catch (IOException | RuntimeException e) {
      stored.close();
      throw e;
    }
  }

  private static Format detectTextFormat(String prefix) {
    // After a comment or a Markdown fence, the JSON parser has the clearer error.
    if (!prefix.matches("(?s)((//|#|```)[^\n,]*\n)?\\s*(\\[\\s*)?\\{.*|\\s*\\[\\s*\\]\\s*")) {
      return Format.CSV;
    }
    return prefix.matches("(?s)\\s*(\\[|\\{ *[\r\n]|\\{\\s*\"[^\"]*\"\\s*:\\s*\\{).*")
        ? Format.JSON_DOCUMENT
        : Format.JSON_LINES;
  }

  boolean isJson() {
    return format == Format.JSON_LINES || format == Format.JSON_DOCUMENT;
  }

  /** Closing the rows closes this. */
  SourceRows openRows(ColumnMapping mapping, LoadOptions options) throws IOException {
    if (format == Format.PARQUET) {
      try (InputStream parquet = input) {
        return ParquetRows.open(file, seekable ? null : parquet, mapping, options);
      }
    }
    return isJson()
        ? new JsonRows(input, prefix, mapping, stored::getCount)
        : new DelimitedRows(input, mapping, options, stored::getCount);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
