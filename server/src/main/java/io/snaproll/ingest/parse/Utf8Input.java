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

/** Removes a byte order mark, and converts to UTF-8 what that mark declares as UTF-16. */
public final class Utf8Input {
  private static final int MAX_MARK_BYTES = 3;

  private Utf8Input() {}

  /** Reading invalid UTF-16 throws CharacterCodingException; UTF-8 is not checked. */
  public static InputStream open(InputStream input) throws IOException {
    PushbackInputStream text = new PushbackInputStream(input, MAX_MARK_BYTES);
    byte[] prefix = text.readNBytes(MAX_MARK_BYTES);
    String mark = HexFormat.of().formatHex(prefix);
    if (!mark.equals("efbbbf")) {
      text.unread(prefix);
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
