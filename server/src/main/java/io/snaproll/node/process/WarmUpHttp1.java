package io.snaproll.node.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import java.util.List;

/** Netty's response decoder would add its types to the JIT's profile of the request decoder. */
final class WarmUpHttp1 extends WarmUpConnection {
  private static final String LENGTH_PREFIX = "content-length: ";
  private static final String HEAD_END = "\r\n\r\n";
  private static final String LAST_CHUNK = "\r\n0\r\n\r\n";
  private static final int MAX_HEAD_BYTES = 1_024;

  @Override
  void writeRequest(ChannelHandlerContext context, Request request) {
    String body = request.body();
    StringBuilder text = new StringBuilder(body == null ? "GET " : "POST ");
    text.append(request.target()).append(" HTTP/1.1\r\nhost: localhost");
    if (request.token() != null) {
      text.append("\r\nauthorization: Bearer ").append(request.token());
    }
    if (body != null) {
      text.append("\r\ncontent-type: application/json\r\n" + LENGTH_PREFIX).append(body.length());
    }
    text.append(HEAD_END).append(body == null ? "" : body);
    var _ = context.write(ByteBufUtil.writeAscii(context.alloc(), text));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    String head =
        input.toString(
            input.readerIndex(), Math.min(input.readableBytes(), MAX_HEAD_BYTES), ISO_8859_1);
    int endIndex = head.indexOf(HEAD_END);
    if (endIndex < 0) {
      return;
    }
    int lengthIndex = head.indexOf(LENGTH_PREFIX);
    if (lengthIndex < 0) {
      int tailIndex = input.writerIndex() - LAST_CHUNK.length();
      if (input.toString(tailIndex, LAST_CHUNK.length(), ISO_8859_1).equals(LAST_CHUNK)) {
        input.skipBytes(input.readableBytes());
        finishResponse(head.startsWith("HTTP/1.1 200") ? Unpooled.EMPTY_BUFFER : null);
      }
      return;
    }
    int bodyLength =
        Integer.parseInt(
            head, lengthIndex + LENGTH_PREFIX.length(), head.indexOf('\r', lengthIndex), 10);
    if (input.isReadable(endIndex + HEAD_END.length() + bodyLength)) {
      ByteBuf body = input.skipBytes(endIndex + HEAD_END.length()).readSlice(bodyLength);
      finishResponse(head.startsWith("HTTP/1.1 200") ? body : null);
    }
  }
}
