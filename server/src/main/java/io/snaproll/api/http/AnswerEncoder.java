package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.format.QueryResult;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.ValueText;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns an {@link Answer} into a response that names its snapshot. */
final class AnswerEncoder {
  private static final long MAX_BUFFERED_BYTES = 1 << 20;
  private static final int CHUNK_BYTES = 56 * 1024;
  private static final int MAX_ENVELOPE_BYTES = 160;
  private static final String RESULT_SEPARATOR = "},{";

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

  /** Returns whether the JSON of {@code answer} is too large for one buffer. */
  static boolean needsStream(Answer answer) {
    return estimateBodyBytes(answer) > MAX_BUFFERED_BYTES;
  }

  private static long estimateBodyBytes(Answer answer) {
    long byteCount = MAX_ENVELOPE_BYTES;
    for (int i = 0; i < answer.results().size(); i++) {
      byteCount += answer.results().get(i).estimateJsonBytes() + RESULT_SEPARATOR.length();
    }
    return byteCount;
  }

  static ApiResponse streamSingle(Answer answer, WorkLimits limits) {
    return streamJson(answer, new JsonStream(answer, "", "}"), limits);
  }

  /** Other threads format the chunks, so transient results are copied first. */
  private static ApiResponse streamJson(Answer answer, JsonStream stream, WorkLimits limits) {
    for (QueryResult result : answer.results()) {
      if (result.isTransient()) {
        limits.reserve(result.estimateJsonBytes());
        result.retainJson();
      }
    }
    return nameSnapshot(answer, ApiResponse.ofStream(ApiResponse.JSON_TYPE, stream, limits));
  }

  static ApiResponse encodeSingle(Answer answer, ByteBufAllocator allocator) {
    Envelope envelope = getEnvelope(answer);
    ByteBuf body =
        ResponseBuffers.allocateBody(allocator, (int) estimateBodyBytes(answer))
            .writeBytes(envelope.jsonPrefix());
    answer.results().getFirst().writeJson(body);
    return new ApiResponse(
        HttpResponseStatus.OK, envelope.headerLines(), body.writeByte('}'), null);
  }

  static ApiResponse encodePage(Answer answer, ByteBufAllocator allocator) {
    ByteBuf body = ResponseBuffers.allocateBody(allocator, (int) estimateBodyBytes(answer));
    createPageStream(answer).writeUntil(body, Integer.MAX_VALUE);
    return new ApiResponse(HttpResponseStatus.OK, getEnvelope(answer).headerLines(), body, null);
  }

  static ApiResponse streamPage(Answer answer, WorkLimits limits) {
    return streamJson(answer, createPageStream(answer), limits);
  }

  private static JsonStream createPageStream(Answer answer) {
    return new JsonStream(answer, "\"results\":[{", "}]}");
  }

  static ApiResponse encodeCsv(Answer answer, WorkLimits limits) {
    QueryResult result = answer.results().getFirst();
    return nameSnapshot(
        answer,
        ApiResponse.ofStream(
            "text/csv; charset=utf-8", result.createCsvWriter()::writeChunk, limits));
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

  static ApiResponse nameSnapshot(Answer answer, ApiResponse response) {
    return response.withHeader("Snapshot-Id", Long.toString(answer.snapshotId()));
  }

  /** The results of an answer between {@code prefix} and {@code suffix}, after its envelope. */
  private static final class JsonStream implements ApiResponse.BodyStream {
    private final Answer answer;
    private final String prefix;
    private final String suffix;
    private int resultIndex;
    private int rowIndex;

    JsonStream(Answer answer, String prefix, String suffix) {
      this.answer = answer;
      this.prefix = prefix;
      this.suffix = suffix;
    }

    @Override
    public boolean writeChunk(ByteBuf target) {
      return writeUntil(target, CHUNK_BYTES);
    }

    /** Writes until {@code target} has about {@code byteCount}; returns whether more follows. */
    boolean writeUntil(ByteBuf target, int byteCount) {
      List<QueryResult> results = answer.results();
      if (resultIndex == 0 && rowIndex == 0) {
        target.writeBytes(getEnvelope(answer).jsonPrefix()).writeCharSequence(prefix, ISO_8859_1);
      }
      do {
        QueryResult result = results.get(resultIndex);
        rowIndex = result.writeJson(target, rowIndex, byteCount);
        if (rowIndex == result.rowCount()) {
          rowIndex = 0;
          target.writeCharSequence(
              ++resultIndex < results.size() ? RESULT_SEPARATOR : suffix, ISO_8859_1);
        }
      } while (resultIndex < results.size() && target.readableBytes() < byteCount);
      return resultIndex < results.size();
    }
  }
}
