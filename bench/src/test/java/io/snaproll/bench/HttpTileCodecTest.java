package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class HttpTileCodecTest {
  private static final Tile TILE = new Tile(TileType.SELLER_TOTAL, new int[] {42}, 0, 30, 0);
  private static final String BODY = "{\r\n\r\n" + " ".repeat(1500) + "}";
  private static final String RESPONSE =
      "HTTP/1.1 200 OK\r\nSNAPSHOT-ID:9812\r\ncontent-length: 1506\r\n\r\n" + BODY;

  private final HttpTileCodec codec =
      new HttpTileCodec(URI.create("http://127.0.0.1:1"), _ -> null);

  @Test
  void framesAResponseThatIsSplitAtAnyByte() {
    for (int splitIndex = 1; splitIndex < RESPONSE.length(); splitIndex++) {
      assertThat(appendText(RESPONSE.substring(0, splitIndex))).isFalse();
      assertThat(appendText(RESPONSE.substring(splitIndex))).isTrue();
      assertThat(codec.getStatus()).isEqualTo(200);
      assertThat(codec.getSnapshotId()).isEqualTo(9812);
      assertThat(codec.copyBody()).asString(US_ASCII).isEqualTo(BODY);
      codec.writeRequest(new TileQuery(List.of(TILE), 0, true), Unpooled.buffer());
    }
  }

  @Test
  void rejectsBytesAfterTheBody() {
    assertThatThrownBy(() -> appendText(RESPONSE + "H")).hasMessageContaining("1507 bytes");
  }

  private boolean appendText(String text) {
    return codec.readResponse(Unpooled.copiedBuffer(text, US_ASCII));
  }
}
