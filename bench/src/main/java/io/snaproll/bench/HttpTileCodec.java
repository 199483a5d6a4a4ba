package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.net.URI;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tiles over HTTP/1.1. It frames responses without allocating, and reads only the status, {@code
 * Content-Length} and {@code Snapshot-Id}. The buffer holds at most one response.
 */
final class HttpTileCodec implements TileCodec {
  private static final int STATUS_OFFSET = "HTTP/1.1 ".length();

  private final String requestSuffix;
  private final Function<Tile, @Nullable String> tokenChooser;
  private byte[] buffer = new byte[1024];
  private int length;
  private int lineStart;
  private int bodyStart = -1;
  private long contentLength = -1;
  private long snapshotId = -1;

  /** {@code tokenChooser} returns the bearer token of a tile, or null for none. */
  HttpTileCodec(URI nodeUrl, Function<Tile, @Nullable String> tokenChooser) {
    requestSuffix = " HTTP/1.1\r\nHost: " + nodeUrl.getAuthority() + "\r\n";
    this.tokenChooser = tokenChooser;
  }

  @Override
  public void writeRequest(Tile tile, long minSnapshotId, boolean isSampled, ByteBuf output) {
    length = 0;
    lineStart = 0;
    bodyStart = -1;
    contentLength = -1;
    snapshotId = -1;
    StringBuilder request = tile.appendTarget(new StringBuilder(512).append("GET "));
    request.append("&min_snapshot=").append(minSnapshotId).append(requestSuffix);
    String token = tokenChooser.apply(tile);
    if (token != null) {
      request.append("Authorization: Bearer ").append(token).append("\r\n");
    }
    output.writeBytes(request.append("\r\n").toString().getBytes(ISO_8859_1));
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
    return (int) parseNumber(STATUS_OFFSET);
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
    if (buffer[lineStart] == '\r') {
      if (contentLength < 0) {
        throw new RunFailedException(
            "a tile response with status " + getStatus() + " has no Content-Length header");
      }
      bodyStart = lineEnd;
    }
    contentLength = parseHeader("content-length:", contentLength);
    snapshotId = parseHeader("snapshot-id:", snapshotId);
    lineStart = lineEnd;
  }

  /** The line ends in a newline, which matches no name and so bounds the comparison. */
  private long parseHeader(String lowerCaseName, long defaultValue) {
    for (int index = 0; index < lowerCaseName.length(); index++) {
      if (Character.toLowerCase((char) buffer[lineStart + index]) != lowerCaseName.charAt(index)) {
        return defaultValue;
      }
    }
    return parseNumber(lineStart + lowerCaseName.length());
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
