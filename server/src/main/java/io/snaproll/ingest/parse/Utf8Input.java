package io.snaproll.ingest.parse;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CharSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.util.HexFormat;
import java.util.Map;

/** Removes a byte order mark, and converts to UTF-8 what that mark declares as UTF-16. */
public final class Utf8Input {
  private static final int MAX_MARK_BYTES = 4;

  /** The first four bytes of files that users mistake for text. */
  private static final Map<String, String> FORMATS_BY_SIGNATURE =
      Map.of(
          "504b0304", "a zip archive or a workbook",
          "d0cf11e0", "a workbook",
          "1f8b....", "compressed with gzip",
          "28b52ffd", "compressed with zstd",
          "425a683.", "compressed with bzip2",
          "fd377a58", "compressed with xz",
          "04224d18", "compressed with LZ4",
          "4f626a01", "an Avro file",
          "4f5243[01].", "an ORC file");

  private Utf8Input() {}

  /**
   * Throws IllegalArgumentException for a known binary format. Reading invalid UTF-16 throws
   * CharacterCodingException; UTF-8 is not checked.
   */
  public static InputStream open(InputStream input) throws IOException {
    PushbackInputStream text = new PushbackInputStream(input, MAX_MARK_BYTES);
    byte[] prefix = text.readNBytes(MAX_MARK_BYTES);
    String mark = HexFormat.of().formatHex(prefix);
    int markLength = mark.startsWith("efbbbf") ? 3 : 0;
    text.unread(prefix, markLength, prefix.length - markLength);
    if (prefix.length > 0 && prefix[0] != '{') {
      FORMATS_BY_SIGNATURE.forEach(
          (signature, format) -> {
            if (mark.matches(signature)) {
              throw new IllegalArgumentException("line 1: the input is " + format + ", not text");
            }
          });
    }
    if (!mark.startsWith("fffe") && !mark.startsWith("feff")) {
      return text;
    }
    CharSource characters =
        new CharSource() {
          @Override
          public Reader openStream() {
            return new InputStreamReader(text, UTF_16.newDecoder());
          }
        };
    return characters.asByteSource(UTF_8).openStream();
  }
}
