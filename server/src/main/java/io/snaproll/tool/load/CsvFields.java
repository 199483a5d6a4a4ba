package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.snaproll.common.ByteWriter;

/** Quotes CSV fields without decoding them, so that the node reports invalid UTF-8. Stateless. */
final class CsvFields {
  private CsvFields() {}

  static void writeQuoted(String text, ByteWriter csv) {
    // It throws for an unpaired surrogate, which getBytes would replace.
    var _ = Utf8.encodedLength(text);
    byte[] bytes = text.getBytes(UTF_8);
    writeQuoted(bytes, 0, bytes.length, csv);
  }

  static void writeQuoted(byte[] text, int start, int end, ByteWriter csv) {
    csv.writeByte('"');
    int partStart = start;
    for (int i = start; i < end; i++) {
      if (text[i] == '"') {
        // The quote ends one part and starts the next, which doubles it.
        csv.writeRaw(text, partStart, i + 1 - partStart);
        partStart = i;
      }
    }
    csv.writeRaw(text, partStart, end - partStart);
    csv.writeByte('"');
  }
}
