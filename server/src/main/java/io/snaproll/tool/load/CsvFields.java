package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.snaproll.common.ByteWriter;
import java.nio.ByteBuffer;

/** Quotes CSV fields without decoding them, so that the node reports invalid UTF-8. Stateless. */
final class CsvFields {
  private CsvFields() {}

  static void writeQuoted(String text, ByteWriter csv) {
    // It throws for an unpaired surrogate, which getBytes would replace.
    var _ = Utf8.encodedLength(text);
    writeQuoted(ByteBuffer.wrap(text.getBytes(UTF_8)), csv);
  }

  static void writeQuoted(ByteBuffer text, ByteWriter csv) {
    csv.writeByte('"');
    while (text.hasRemaining()) {
      byte character = text.get();
      if (character == '"') {
        csv.writeByte('"');
      }
      csv.writeByte(character);
    }
    csv.writeByte('"');
  }
}
