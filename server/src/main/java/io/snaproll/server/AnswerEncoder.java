package io.snaproll.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.query.QueryResult;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import io.snaproll.serve.Answer;
import java.util.concurrent.TimeUnit;

/** Turns an {@link Answer} into a response that names its snapshot. */
final class AnswerEncoder {
  private static final long ESTIMATED_ROW_BYTES = 64;

  private AnswerEncoder() {}

  static String formatTime(long timeMillis) {
    return ValueText.format(ColumnType.TIMESTAMPTZ, TimeUnit.MILLISECONDS.toMicros(timeMillis));
  }

  static ApiResponse encodeSingle(Answer answer, ByteBufAllocator allocator) {
    ByteBuf body = beginJson(answer, allocator);
    answer.results().getFirst().writeJson(body);
    return finishJson(answer, body);
  }

  static ApiResponse encodePage(Answer answer, ByteBufAllocator allocator) {
    ByteBuf body = beginJson(answer, allocator);
    body.writeCharSequence("\"results\":[", ISO_8859_1);
    for (int i = 0; i < answer.results().size(); i++) {
      body.writeCharSequence(i == 0 ? "{" : ",{", ISO_8859_1);
      answer.results().get(i).writeJson(body);
      body.writeByte('}');
    }
    return finishJson(answer, body.writeByte(']'));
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

  private static ByteBuf beginJson(Answer answer, ByteBufAllocator allocator) {
    String envelope =
        "{\"snapshot_id\":"
            + answer.snapshotId()
            + ",\"committed_at\":\""
            + formatTime(answer.commitTimeMillis())
            + "\",\"staleness_ms\":"
            + answer.stalenessMillis()
            + ",";
    return ResponseSender.allocateBody(allocator).writeBytes(envelope.getBytes(ISO_8859_1));
  }

  private static ApiResponse finishJson(Answer answer, ByteBuf body) {
    return nameSnapshot(
        answer, ApiResponse.of(HttpResponseStatus.OK, ApiResponse.JSON_TYPE, body.writeByte('}')));
  }

  private static ApiResponse nameSnapshot(Answer answer, ApiResponse response) {
    return response.withHeader("Snapshot-Id", Long.toString(answer.snapshotId()));
  }
}
