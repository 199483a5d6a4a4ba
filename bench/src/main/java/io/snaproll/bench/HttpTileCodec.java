package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.net.URI;
import java.util.Arrays;

/**
 * Tiles over HTTP/1.1. It frames responses without allocating, and reads only the status, {@code
 * Content-Length}, {@code Connection} and {@code Snapshot-Id}. The buffer holds at most one
 * response.
 */
class HttpTileCodec implements TileCodec {
  private static final int STATUS_OFFSET = "HTTP/1.1 ".length();

  private final String requestSuffix;
  private final TileQuery.TokenChooser tokenChooser;
  private byte[] buffer = new byte[1024];
  private int length;
  private int headStart;
  private int lineStart;
  private int bodyStart = -1;
  private long contentLength = -1;
  private long snapshotId = -1;
  private boolean isLastResponse;

  HttpTileCodec(URI nodeUrl, TileQuery.TokenChooser tokenChooser) {
    requestSuffix = " HTTP/1.1\r\nHost: " + nodeUrl.getAuthority() + "\r\n";
    this.tokenChooser = tokenChooser;
  }

  @Override
  public void writeRequest(TileQuery query, ByteBuf output) {
    length = 0;
    headStart = 0;
    lineStart = 0;
    bodyStart = -1;
    contentLength = -1;
    snapshotId = -1;
    output.writeBytes(formatRequest(query).toString().getBytes(ISO_8859_1));
  }

  StringBuilder formatRequest(TileQuery query) {
    return appendHeaders(query.appendTarget(new StringBuilder(512).append("GET ")), query)
        .append("\r\n");
  }

  /** Ends the request line, and appends the headers that every request has. */
  final StringBuilder appendHeaders(StringBuilder request, TileQuery query) {
    request.append(requestSuffix);
    String token = tokenChooser.chooseToken(query.tiles());
    return token == null
        ? request
        : request.append("Authorization: Bearer ").append(token).append("\r\n");
  }

  @Override
  public boolean isLastResponse() {
    return isLastResponse;
  }

  @Override
  public boolean readResponse(ByteBuf bytes) {
    int newLength = length + bytes.readableBytes();
    if (newLength > buffer.length) {
      buffer = Arrays.copyOf(buffer, Math.max(newLength, 2 * buffer.length));
    }
    bytes.readBytes(buffer, length, newLength - length);
    for (int index = length; bodyStart < 0 && index < newLength; index++) {
      if (buffer[index] == '\n') {
        parseLine(index + 1);
      }
    }
    length = newLength;
    if (bodyStart >= 0 && length - bodyStart > contentLength) {
      throw new RunFailedException(
          "a tile response with Content-Length %d has %d bytes after its headers"
              .formatted(contentLength, length - bodyStart));
    }
    return bodyStart >= 0 && length - bodyStart == contentLength;
  }

  @Override
  public int getStatus() {
    return (int) parseNumber(headStart + STATUS_OFFSET);
  }

  @Override
  public long getSnapshotId() {
    return snapshotId;
  }

  @Override
  public int getBodyLength() {
    return length - bodyStart;
  }

  @Override
  public byte[] copyBody() {
    return Arrays.copyOfRange(buffer, bodyStart, length);
  }

  private void parseLine(int lineEnd) {
    if (buffer[lineStart] == '\r' && getStatus() == 100) {
      headStart = lineEnd;
    } else if (buffer[lineStart] == '\r') {
      if (contentLength < 0) {
        throw new RunFailedException(
            "a tile response with status " + getStatus() + " has no Content-Length header");
      }
      bodyStart = lineEnd;
    }
    contentLength = parseHeader("content-length:", contentLength);
    snapshotId = parseHeader("snapshot-id:", snapshotId);
    isLastResponse |= startsLine("connection: close");
    lineStart = lineEnd;
  }

  /** The line ends in a newline, which matches no name and so bounds the comparison. */
  private boolean startsLine(String lowerCasePrefix) {
    for (int index = 0; index < lowerCasePrefix.length(); index++) {
      if (Character.toLowerCase((char) buffer[lineStart + index])
          != lowerCasePrefix.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  private long parseHeader(String lowerCaseName, long defaultValue) {
    return startsLine(lowerCaseName)
        ? parseNumber(lineStart + lowerCaseName.length())
        : defaultValue;
  }

  private long parseNumber(int start) {
    int index = start;
    while (buffer[index] == ' ') {
      index++;
    }
    long number = 0;
    for (; buffer[index] >= '0' && buffer[index] <= '9'; index++) {
      number = number * 10 + buffer[index] - '0';
    }
    return number;
  }
}
