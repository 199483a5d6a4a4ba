package io.snaproll.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.snaproll.common.Json;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.util.RawValue;

class RecordJsonStreamTest {
  record Pair(@Nullable Object secondValue, @Nullable Object firstValue) {}

  private final Random random = new Random(1);

  @Test
  void writesJacksonsOutputInBoundedChunks() {
    for (int i = 0; i < 300; i++) {
      Pair root = new Pair(createValue(3), createValue(3));
      RecordJsonStream stream = new RecordJsonStream(root);
      ByteBuf json = Unpooled.buffer();
      for (boolean hasMore = true; hasMore; ) {
        ByteBuf chunk = Unpooled.buffer();
        hasMore = stream.writeChunk(chunk);
        assertThat(chunk.readableBytes()).isLessThan(2 * ApiResponse.CHUNK_BYTES);
        json.writeBytes(chunk);
      }
      assertThat(ByteBufUtil.getBytes(json)).isEqualTo(Json.MAPPER.writeValueAsBytes(root));
    }
  }

  private @Nullable Object createValue(int depth) {
    return switch (random.nextInt(depth == 0 ? 6 : 10)) {
      case 0 -> null;
      case 1 -> random.nextLong();
      case 2 -> new RawValue("1.50");
      case 3 -> new int[] {1, 2};
      case 4 -> "";
      case 5 -> "a\"\\\1é😀".repeat(random.nextInt(10_000));
      case 6, 7 -> new Pair(createValue(depth - 1), createValue(depth - 1));
      default ->
          Stream.generate(() -> new Pair(createValue(depth - 1), true))
              .limit(random.nextInt(4))
              .toList();
    };
  }
}
