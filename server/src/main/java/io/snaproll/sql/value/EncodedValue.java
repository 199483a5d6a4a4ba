package io.snaproll.sql.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/** A parameter in PostgreSQL's text or binary format, which the engine decodes. */
public record EncodedValue(ByteBuffer bytes, boolean isBinary) {
  public static EncodedValue ofText(String text) {
    return new EncodedValue(ByteBuffer.wrap(text.getBytes(UTF_8)), false);
  }
}
