package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SimpleRequestParserTest {
  private static final int SEED_COUNT = 30_000;
  private static final String INNER_REQUEST = "GET / HTTP/1.1\r\n\r\n";
  private static final List<String> HEADER_LINES =
      List.of(
          "Host: node:8400",
          "authorization:  Bearer a.b-c_d ",
          "Accept:*/*",
          "Empty:",
          "Connection: close",
          "Expect: 100-continue",
          "Upgrade: h2c",
          "Content-Length: 0",
          "content-length: +18",
          "Transfer-Encoding: chunked",
          "Sec-WebSocket-Key1: 1\r\nSec-WebSocket-Key2: 2");

  @Test
  void decodesEveryInputAsNettyDoesByItself() {
    int acceptedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<String> reads = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        String request = mutateText(generateRequest(random), random);
        int splitIndex =
            switch (random.nextInt(6)) {
              case 0 -> random.nextInt(request.length());
              case 1 -> Math.max(0, request.indexOf(INNER_REQUEST));
              default -> 0;
            };
        String prefix = !reads.isEmpty() && random.nextInt(4) == 0 ? reads.removeLast() : "";
        reads.addAll(
            List.of(prefix + request.substring(0, splitIndex), request.substring(splitIndex)));
        acceptedCount += SimpleRequestParser.tryParse(encodeText(request)) == null ? 0 : 1;
      }
      reads.removeIf(String::isEmpty);

      assertThat(describeMessages(new MeteredRequestDecoder(), reads))
          .as("seed=%d", seed)
          .isEqualTo(describeMessages(new HttpRequestDecoder(), reads));
    }
    assertThat(acceptedCount).isBetween(SEED_COUNT, 2 * SEED_COUNT);
  }

  private static String generateRequest(SplittableRandom random) {
    StringBuilder text = new StringBuilder(random.nextBoolean() ? "GET" : "POST");
    text.append(" /").append("v1/rollups/a?b=%20,c", 0, random.nextInt(20)).append(" HTTP/1.1\r\n");
    for (int count = random.nextInt(4); count > 0; count--) {
      text.append(HEADER_LINES.get(random.nextInt(HEADER_LINES.size()))).append("\r\n");
    }
    return text + (random.nextBoolean() ? "\r\n" : "Content-Length: 18\r\n\r\n" + INNER_REQUEST);
  }

  private static String mutateText(String text, SplittableRandom random) {
    String delimiters = " \t\r\n:\0";
    StringBuilder mutated = new StringBuilder(text);
    while (random.nextInt(3) == 0) {
      int index = random.nextInt(mutated.length());
      char character =
          random.nextBoolean()
              ? delimiters.charAt(random.nextInt(delimiters.length()))
              : (char) random.nextInt(256);
      switch (random.nextInt(3)) {
        case 0 -> mutated.insert(index, character);
        case 1 -> mutated.setCharAt(index, character);
        default -> mutated.deleteCharAt(index);
      }
    }
    return mutated.toString();
  }

  private static String describeMessages(HttpRequestDecoder decoder, List<String> reads) {
    EmbeddedChannel channel = new EmbeddedChannel(decoder);
    reads.forEach(read -> channel.writeInbound(encodeText(read)));
    StringBuilder description = new StringBuilder();
    for (HttpObject message = channel.readInbound();
        message != null;
        message = channel.readInbound()) {
      if (message instanceof HttpRequest head) {
        description.append(
            List.of(head.method(), head.uri(), head.protocolVersion(), head.headers().entries()));
      }
      if (message instanceof HttpContent chunk) {
        description.append(chunk.content().toString(ISO_8859_1));
      }
      description.append(message instanceof LastHttpContent ? "<end>" : "");
      description.append(message.decoderResult().isFailure() ? "<failure>" : "");
      ReferenceCountUtil.release(message);
    }
    channel.finishAndReleaseAll();
    return description.toString();
  }

  private static ByteBuf encodeText(String text) {
    return Unpooled.wrappedBuffer(text.getBytes(ISO_8859_1));
  }
}
