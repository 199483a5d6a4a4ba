package io.snaproll.common;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class UuidTextTest {
  private static final Pattern LOWERCASE_UUID =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  private final byte[] packed = new byte[UuidText.PACKED_BYTES];

  @Test
  void convertsBetweenTextAndBigEndianBytes() {
    Random random = new Random(1);
    for (int i = 0; i < 1_000; i++) {
      UUID uuid = new UUID(random.nextLong(), random.nextLong());
      byte[] text = uuid.toString().getBytes(ISO_8859_1);

      assertThat(UuidText.pack(text, packed)).isTrue();

      ByteBuffer bytes = ByteBuffer.wrap(packed);
      assertThat(new UUID(bytes.getLong(), bytes.getLong())).isEqualTo(uuid);
      assertThat(UuidText.unpack(packed, 0)).isEqualTo(text);
    }
  }

  @Test
  void acceptsOnlyLowercaseDigitsAndHyphensAtEachOffset() {
    for (int offset = 0; offset < 36; offset++) {
      for (int value = 0; value < 256; value++) {
        byte[] text = "09af09af-09af-ffff-0000-9a9a9af0f0f0".getBytes(ISO_8859_1);
        text[offset] = (byte) value;

        assertThat(UuidText.pack(text, packed))
            .as("byte %d at offset %d", value, offset)
            .isEqualTo(LOWERCASE_UUID.matcher(new String(text, ISO_8859_1)).matches());
      }
    }
  }
}
