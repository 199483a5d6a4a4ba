package io.snaproll.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.primitives.Bytes;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An HTTP proxy on loopback that fails chosen requests. It serves one request per connection. */
final class FaultProxy implements AutoCloseable {
  private static final Pattern CONTENT_LENGTH = Pattern.compile("\r\ncontent-length: (\\d+)");

  /** Returns the bytes to send to the client. */
  interface Fault {
    byte[] respond(Request request) throws Exception;
  }

  /** {@code head} is the request line and the headers, with the empty line. */
  record Request(String head, byte[] body, int serverPort) {
    /** Returns the server's response. */
    byte[] forward() throws IOException {
      try (Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
        String closingHead =
            head.replaceAll("(?i)\r\nconnection: [^\r]*", "")
                .replaceFirst("\r\n", "\r\nConnection: close\r\n");
        // A body that arrives after a refusal of its head would reset the connection.
        server.getOutputStream().write(Bytes.concat(closingHead.getBytes(ISO_8859_1), body));
        return server.getInputStream().readAllBytes();
      }
    }
  }

  private record Rule(Pattern pattern, AtomicInteger remainingCount, Fault fault) {}

  /** The server executes the request, and the client gets no response. */
  static final Fault LOST_RESPONSE = request -> Arrays.copyOf(request.forward(), 0);

  static final Fault TRUNCATED_RESPONSE =
      request -> {
        byte[] response = request.forward();
        return Arrays.copyOf(response, response.length - 1);
      };

  private final int serverPort;
  private final ServerSocket listener = new ServerSocket(0, 1024, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Rule> rules = new CopyOnWriteArrayList<>();
  private final List<String> requestLines = new CopyOnWriteArrayList<>();

  FaultProxy(int serverPort) throws IOException {
    this.serverPort = serverPort;
    var _ = executor.submit(this::acceptConnections);
  }

  /** Answers with an error document of S3, and does not forward the request. */
  static Fault respondWithError(int status, String errorCode) {
    return respond(
        status, "<Error><Code>%s</Code><Message>Injected.</Message></Error>".formatted(errorCode));
  }

  static Fault respond(int status, String body) {
    return _ ->
        "HTTP/1.1 %d Injected\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(status, body.length(), body)
            .getBytes(ISO_8859_1);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  /** Applies {@code fault} to the next {@code count} requests whose head contains {@code regex}. */
  void inject(String regex, int count, Fault fault) {
    rules.add(new Rule(Pattern.compile(regex), new AtomicInteger(count), fault));
  }

  /** Returns the request lines since the last call. */
  List<String> takeRequestLines() {
    List<String> lines = List.copyOf(requestLines);
    requestLines.clear();
    return lines;
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      var _ = executor.submit(() -> serveConnection(client));
    }
  }

  private Void serveConnection(Socket client) throws Exception {
    try (client) {
      Request request = readRequest(new BufferedInputStream(client.getInputStream()));
      requestLines.add(request.head().lines().findFirst().orElseThrow());
      client.getOutputStream().write(selectFault(request).respond(request));
      return null;
    }
  }

  private Fault selectFault(Request request) {
    for (Rule rule : rules) {
      if (rule.pattern().matcher(request.head()).find()
          && rule.remainingCount().getAndDecrement() > 0) {
        return rule.fault();
      }
    }
    return Request::forward;
  }

  private Request readRequest(InputStream input) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = input.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
    }
    Matcher length = CONTENT_LENGTH.matcher(Ascii.toLowerCase(head));
    byte[] body = input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
    return new Request(head.toString(), body, serverPort);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdownNow();
    executor.close();
  }
}
