package io.snaproll.ingest.source.mysql;

import io.snaproll.ingest.source.SourceStoppedException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The messages that a MySQL server sends. The stream ends with the current message, which may span
 * many packets, so a message of a gigabyte needs no memory of that size. One thread owns it.
 */
final class PacketInput extends InputStream {
  /** The size of the largest row or statement that is read into memory. */
  static final int MAX_MESSAGE_BYTES =
      (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);

  private static final int MAX_PACKET_BYTES = 0xFFFFFF;
  private static final int BUFFER_BYTES = 128 << 10;

  private final Socket socket;
  private final InputStream input;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position;
  private int limit;
  private int remainingPacketBytes;
  private boolean hasNextPacket;
  private long lastReceiveNanos = System.nanoTime();

  PacketInput(Socket socket) throws IOException {
    this.socket = socket;
    input = socket.getInputStream();
  }

  /** Returns whether a byte is available or arrives within {@code timeoutMillis}. */
  boolean awaitData(long timeoutMillis) throws IOException {
    if (position < limit) {
      return true;
    }
    int readTimeoutMillis = socket.getSoTimeout();
    socket.setSoTimeout(Math.clamp(timeoutMillis, 1, readTimeoutMillis));
    try {
      fillBuffer();
      return true;
    } catch (SocketTimeoutException e) {
      return false;
    } finally {
      socket.setSoTimeout(readTimeoutMillis);
    }
  }

  long getIdleMillis() {
    return (System.nanoTime() - lastReceiveNanos) / 1_000_000;
  }

  /** Discards the rest of the current message, and starts the next. */
  void startMessage() throws IOException {
    skipMessage();
    readPacketHeader();
  }

  void skipMessage() throws IOException {
    while (hasRemaining()) {
      int count = Math.min(limit - position, remainingPacketBytes);
      position += count;
      remainingPacketBytes -= count;
    }
  }

  /** Returns the rest of the message in little-endian order, valid until the next read. */
  ByteBuffer readRemaining() throws IOException {
    if (!hasNextPacket && remainingPacketBytes <= limit - position) {
      ByteBuffer message = ByteBuffer.wrap(buffer, position, remainingPacketBytes);
      position += remainingPacketBytes;
      remainingPacketBytes = 0;
      return message.order(ByteOrder.LITTLE_ENDIAN);
    }
    byte[] bytes = readNBytes(MAX_MESSAGE_BYTES);
    if (hasRemaining()) {
      throw createSizeError();
    }
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  static SourceStoppedException createSizeError() {
    return new SourceStoppedException(
        "MySQL sent a row or statement of more than %d bytes, an eighth of the heap; raise -Xmx"
            .formatted(MAX_MESSAGE_BYTES));
  }

  @Override
  public int read() throws IOException {
    if (!hasRemaining()) {
      return -1;
    }
    remainingPacketBytes--;
    return buffer[position++] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (!hasRemaining()) {
      return -1;
    }
    int count = Math.min(length, Math.min(limit - position, remainingPacketBytes));
    System.arraycopy(buffer, position, target, offset, count);
    position += count;
    remainingPacketBytes -= count;
    return count;
  }

  /** Returns whether the message has another byte, which is then in the buffer. */
  private boolean hasRemaining() throws IOException {
    if (remainingPacketBytes == 0 && hasNextPacket) {
      readPacketHeader();
    }
    if (remainingPacketBytes > 0 && position == limit) {
      fillBuffer();
    }
    return remainingPacketBytes > 0;
  }

  private void readPacketHeader() throws IOException {
    int header = 0;
    for (int i = 0; i < Integer.BYTES; i++) {
      if (position == limit) {
        fillBuffer();
      }
      header |= (buffer[position++] & 0xFF) << (i * Byte.SIZE);
    }
    remainingPacketBytes = header & MAX_PACKET_BYTES;
    hasNextPacket = remainingPacketBytes == MAX_PACKET_BYTES;
  }

  private void fillBuffer() throws IOException {
    int count = input.read(buffer);
    if (count < 0) {
      throw new EOFException("MySQL closed the connection");
    }
    position = 0;
    limit = count;
    lastReceiveNanos = System.nanoTime();
  }
}
