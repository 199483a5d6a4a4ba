package io.snaproll.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.query.QueryResult;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import io.snaproll.serve.Answer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns an {@link Answer} into a response that names its snapshot. */
final class AnswerEncoder {
  private static final long ESTIMATED_ROW_BYTES = 64;

  /** The text that precedes the rows of a JSON answer. */
  private record Envelope(
      long snapshotId,
      long commitTimeMillis,
      long stalenessMillis,
      String headerLines,
      byte[] jsonPrefix) {
    static Envelope format(Answer answer) {
      String jsonPrefix =
          "{\"snapshot_id\":"
              + answer.snapshotId()
              + ",\"committed_at\":\""
              + formatTime(answer.commitTimeMillis())
              + "\",\"staleness_ms\":"
              + answer.stalenessMillis()
              + ",";
      ApiResponse head =
          ApiResponse.of(HttpResponseStatus.OK, ApiResponse.JSON_TYPE, Unpooled.EMPTY_BUFFER);
      return new Envelope(
          answer.snapshotId(),
          answer.commitTimeMillis(),
          answer.stalenessMillis(),
          nameSnapshot(answer, head).headerLines(),
          jsonPrefix.getBytes(ISO_8859_1));
    }

    boolean describes(Answer answer) {
      return snapshotId == answer.snapshotId()
          && commitTimeMillis == answer.commitTimeMillis()
          && stalenessMillis == answer.stalenessMillis();
    }
  }

  /** Most answers of one millisecond share it. Immutable, so threads need no synchronization. */
  private static @Nullable Envelope lastEnvelope;

  private AnswerEncoder() {}

  static String formatTime(long timeMillis) {
    return ValueText.format(ColumnType.TIMESTAMPTZ, TimeUnit.MILLISECONDS.toMicros(timeMillis));
  }

  static ApiResponse encodeSingle(Answer answer, ByteBufAllocator allocator) {
    Envelope envelope = getEnvelope(answer);
    ByteBuf body = beginJson(envelope, allocator);
    answer.results().getFirst().writeJson(body);
    return finishJson(envelope, body);
  }

  static ApiResponse encodePage(Answer answer, ByteBufAllocator allocator) {
    Envelope envelope = getEnvelope(answer);
    ByteBuf body = beginJson(envelope, allocator);
    body.writeCharSequence("\"results\":[", ISO_8859_1);
    for (int i = 0; i < answer.results().size(); i++) {
      body.writeCharSequence(i == 0 ? "{" : ",{", ISO_8859_1);
      answer.results().get(i).writeJson(body);
      body.writeByte('}');
    }
    return finishJson(envelope, body.writeByte(']'));
  }

  static ApiResponse encodeCsv(Answer answer) {
    QueryResult result = answer.results().getFirst();
    return nameSnapshot(
        answer,
        ApiResponse.ofStream(
            "text/csv; charset=utf-8",
            result.createCsvWriter()::writeChunk,
            result.rowCount() * ESTIMATED_ROW_BYTES));
  }

  /** Returns the start of a JSON answer, up to the comma before its results. */
  static String formatEnvelope(Answer answer) {
    return new String(getEnvelope(answer).jsonPrefix(), ISO_8859_1);
  }

  private static Envelope getEnvelope(Answer answer) {
    Envelope envelope = lastEnvelope;
    if (envelope == null || !envelope.describes(answer)) {
      envelope = Envelope.format(answer);
      lastEnvelope = envelope;
    }
    return envelope;
  }

  private static ByteBuf beginJson(Envelope envelope, ByteBufAllocator allocator) {
    return ResponseSender.allocateBody(allocator).writeBytes(envelope.jsonPrefix());
  }

  private static ApiResponse finishJson(Envelope envelope, ByteBuf body) {
    body.writeByte('}');
    return new ApiResponse(
        HttpResponseStatus.OK, envelope.headerLines(), body, null, body.readableBytes());
  }

  static ApiResponse nameSnapshot(Answer answer, ApiResponse response) {
    return response.withHeader("Snapshot-Id", Long.toString(answer.snapshotId()));
  }
}
