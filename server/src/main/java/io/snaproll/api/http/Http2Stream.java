package io.snaproll.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An exchange on one stream of HTTP/2. The memory that is free for a request of HTTP/1.1 is bounded
 * by the connection limit, which does not count streams. A stream that outlives its HEADERS frame
 * therefore charges that memory to its owner. Runs on the connection's event loop.
 */
final class Http2Stream extends Exchange {
  private static final int OVERHEAD_BYTES = 2 * 1024;
  private static final int HEADER_OVERHEAD_BYTES = 160;

  /** The part of a body that its context does not charge. */
  private static final int UNCHARGED_BODY_BYTES = 16 * 1024;

  private final Http2Connection connection;
  private final int id;
  private int windowBytes;
  private long requestLength = UNKNOWN_LENGTH;
  private boolean isRequestComplete;
  private boolean hasReservation;
  private @Nullable ByteBuf unsentData;

  Http2Stream(
      Http2Connection connection,
      int id,
      HttpRequest head,
      int windowBytes,
      boolean isRequestComplete) {
    super(connection, head);
    this.connection = connection;
    this.id = id;
    this.windowBytes = windowBytes;
    this.isRequestComplete = isRequestComplete;
  }

  void receiveHead() {
    try {
      requestLength = Http2RequestDecoder.readContentLength(head);
      beginRequest(isRequestComplete ? 0 : requestLength);
      if (isRequestComplete) {
        completeRequest();
      }
      if (getState() != State.ENDED) {
        reserveRequestMemory();
      }
    } catch (RequestException e) {
      if (getState() == State.SENDING) {
        abortResponse(e.detail());
      } else {
        sendRefusal(e);
      }
    }
  }

  void receiveData(ByteBuf data, boolean endsStream) {
    if (isRequestComplete) {
      resetStream(Http2Error.STREAM_CLOSED);
      return;
    }
    isRequestComplete = endsStream;
    if (getState() != State.RECEIVING) {
      return;
    }
    try {
      addBodyChunk(data);
      if (endsStream) {
        completeRequest();
      }
    } catch (RequestException e) {
      sendRefusal(e);
    }
  }

  void increaseWindow(int incrementBytes) throws Http2Exception {
    windowBytes = Http2Output.addToWindow(windowBytes, incrementBytes);
  }

  /** Writes what the windows and the socket now take of the data that waited for them. */
  void resumeWriting() {
    if (unsentData != null && writeChunk(unsentData)) {
      continueSending();
    }
  }

  void resetStream(Http2Error error) {
    closeStream();
    connection.output.writeReset(id, error);
  }

  /** Ends the stream without a frame. */
  void closeStream() {
    endExchange();
    releaseUnsentData();
    connection.removeStream(id);
  }

  @Override
  void reserveRequestMemory() {
    if (!hasReservation && !tryReserveOverhead(estimateRequestBytes())) {
      throw new RequestException(ErrorCode.OVERLOADED, "the caller has too many open requests");
    }
    hasReservation = true;
  }

  @Override
  void writeInterimResponse(HttpResponseStatus status) {
    writeHead(new ApiResponse(status, "", Unpooled.EMPTY_BUFFER, null), -1, false);
  }

  @Override
  boolean writeResponse(ApiResponse response, int contentLength) {
    ByteBuf body = response.body();
    writeHead(response, contentLength, !body.isReadable() && !hasMoreChunks());
    if (!body.isReadable()) {
      body.release();
      return true;
    }
    boolean isWritten = writeChunk(body);
    if (!isWritten && !tryReserveOverhead(UNCHARGED_BODY_BYTES)) {
      resetStream(Http2Error.ENHANCE_YOUR_CALM);
    }
    return isWritten;
  }

  @Override
  boolean writeChunk(ByteBuf chunk) {
    int writtenBytes = connection.output.writeData(id, chunk, windowBytes, !hasMoreChunks());
    windowBytes -= writtenBytes;
    if (!chunk.isReadable()) {
      if (unsentData == null) {
        chunk.release();
      }
      releaseUnsentData();
      return true;
    }
    if (unsentData == null || writtenBytes > 0) {
      recordProgress();
      unsentData = chunk;
      connection.blockedStreams.addLast(this);
    }
    return false;
  }

  /** The rest of a refused body is discarded: after RST_STREAM, curl drops the response. */
  @Override
  void handleCompletion() {
    connection.removeStream(id);
  }

  @Override
  void handleAbort() {
    resetStream(Http2Error.INTERNAL_ERROR);
  }

  private void completeRequest() {
    if (requestLength != UNKNOWN_LENGTH && requestLength != getBodyBytes()) {
      throw Http2RequestDecoder.refuseMalformed(
          "content-length=%d, but the body has %d bytes".formatted(requestLength, getBodyBytes()));
    }
    dispatchRequest(true);
  }

  private void writeHead(ApiResponse response, int contentLength, boolean endsStream) {
    byte[] block = connection.eventLoop.heads().encodeForHttp2(response);
    connection.output.writeHeaders(id, block, contentLength, endsStream);
  }

  private void releaseUnsentData() {
    if (unsentData != null) {
      unsentData.release();
      unsentData = null;
      connection.blockedStreams.remove(this);
    }
  }

  private long estimateRequestBytes() {
    long byteCount =
        (long) OVERHEAD_BYTES
            + head.uri().length()
            + (isRequestComplete ? 0 : UNCHARGED_BODY_BYTES);
    for (Map.Entry<String, String> header : head.headers()) {
      byteCount += HEADER_OVERHEAD_BYTES + header.getKey().length() + header.getValue().length();
    }
    return byteCount;
  }
}
