package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.push.PageVersion;

/** Formats server-sent events. JSON has no raw line break, so each has one {@code data} line. */
final class EventEncoder {
  private static final Hasher128 HASHER = Hashing.xxh3_128();
  private static final int EVENT_END_BYTES = 2;

  private EventEncoder() {}

  /** Throws UNPROCESSABLE for an answer that a response would have to stream. */
  static PageVersion encodeVersion(Answer answer) {
    if (AnswerEncoder.needsStream(answer)) {
      throw new RequestException(
          ErrorCode.UNPROCESSABLE,
          "the answer at snapshot=%d may exceed the 1 MiB of a subscription, by its row count and its longest row; narrow its filters or add a limit"
              .formatted(answer.snapshotId()));
    }
    byte[] prefix = ("id: " + answer.snapshotId() + "\ndata: ").getBytes(ISO_8859_1);
    ByteBuf body = AnswerEncoder.encodePage(answer, ByteBufAllocator.DEFAULT).body();
    byte[] event = new byte[prefix.length + body.readableBytes() + EVENT_END_BYTES];
    System.arraycopy(prefix, 0, event, 0, prefix.length);
    body.readBytes(event, prefix.length, body.readableBytes()).release();
    event[event.length - 2] = '\n';
    event[event.length - 1] = '\n';
    int resultsOffset = prefix.length + AnswerEncoder.formatEnvelope(answer).length();
    return new PageVersion(
        answer.snapshotId(),
        HASHER.hashBytesTo128Bits(event, resultsOffset, event.length - resultsOffset),
        event);
  }

  /** A comment, which a client that knows only events ignores. */
  static byte[] encodeHeartbeat(long snapshotId, long stalenessMillis) {
    return (": snapshot_id=" + snapshotId + " staleness_ms=" + stalenessMillis + "\n\n")
        .getBytes(ISO_8859_1);
  }

  static byte[] encodeError(RequestException error) {
    String problem = ApiResponse.ofRefusal(error).body().toString(UTF_8);
    return ("event: error\ndata: " + problem + "\n\n").getBytes(UTF_8);
  }
}
