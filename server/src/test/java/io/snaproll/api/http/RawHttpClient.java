package io.snaproll.api.http;

import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;

/** One HTTP connection with a small receive buffer, which reads only when it is told to. */
public final class RawHttpClient implements AutoCloseable {
  private static final int RECEIVE_BUFFER_BYTES = 64 * 1024;

  record Head(int status, int contentLength) {}

  public record Response(int status, String body) {}

  private final Socket socket;
  private final InputStream input;

  public RawHttpClient(int port) throws IOException {
    this(new Socket(), port);
  }

  RawHttpClient(Socket socket, int port) throws IOException {
    this.socket = socket;
    socket.setReceiveBufferSize(RECEIVE_BUFFER_BYTES);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    socket.setTcpNoDelay(true);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    input = new BufferedInputStream(socket.getInputStream());
  }

  public static String formatGet(String target) {
    return "GET " + target + " HTTP/1.1\r\n\r\n";
  }

  static String formatPostHead(String target, int contentLength) {
    return "POST " + target + " HTTP/1.1\r\nContent-Length: " + contentLength + "\r\n\r\n";
  }

  public static String formatPost(String target, String body) {
    return formatPostHead(target, body.length()) + body;
  }

  public void send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  Head readHead() throws IOException {
    int status =
        Integer.parseInt(readLine().substring("HTTP/1.1 ".length(), "HTTP/1.1 200".length()));
    int contentLength = 0;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      if (line.startsWith("content-length: ")) {
        contentLength = Integer.parseInt(line.substring(line.indexOf(' ') + 1));
      }
    }
    return new Head(status, contentLength);
  }

  public Response readResponse() throws IOException {
    Head head = readHead();
    return new Response(head.status(), read(head.contentLength()));
  }

  /** Returns fewer than {@code byteCount} bytes only if the server has closed the connection. */
  String read(int byteCount) throws IOException {
    return new String(input.readNBytes(byteCount), UTF_8);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the server closed the connection after '" + line + "'");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
