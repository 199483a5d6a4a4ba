package io.snaproll.acceptance.kafka;

import static io.snaproll.acceptance.harness.Waiting.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A proxy for a producer with one request in flight, which loses responses or delays requests. */
final class ProduceProxy implements AutoCloseable {
  private static final short PRODUCE_API_KEY = 0;
  private static final int DROP_INTERVAL = 3;

  private final ServerSocket listener;
  private final int brokerPort;
  private final AtomicLong produceCount = new AtomicLong();
  private final Semaphore pendingDrops = new Semaphore(0);
  private final List<byte[]> heldRequests = new CopyOnWriteArrayList<>();
  private volatile @Nullable String heldText;

  ProduceProxy(int port, int brokerPort) throws IOException {
    this.brokerPort = brokerPort;
    listener = new ServerSocket(port, 128, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(this::acceptConnections);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Closes the connection in place of every third Produce response, and waits for the last. */
  void dropResponses(int responseCount) {
    pendingDrops.release(responseCount);
    waitUntil(responseCount + " responses are lost", () -> pendingDrops.availablePermits() == 0);
  }

  /** Neither forwards nor answers the requests that contain {@code text}. */
  void holdRequests(String text) {
    heldText = text;
  }

  void waitForHeldRequest() {
    waitUntil("a request contains " + heldText, () -> !heldRequests.isEmpty());
  }

  void stopHoldingRequests() {
    heldText = null;
  }

  void sendHeldRequests() throws IOException {
    try (Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
      for (byte[] request : heldRequests) {
        writeMessage(broker, request);
        var _ = readMessage(broker);
      }
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> forwardMessages(client));
      }
    } catch (IOException _) {
      // close() closed the listener.
    }
  }

  private void forwardMessages(Socket client) {
    try (client;
        Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
      while (true) {
        byte[] request = readMessage(client);
        String text = heldText;
        if (text != null && new String(request, ISO_8859_1).contains(text)) {
          heldRequests.add(request);
          continue;
        }
        writeMessage(broker, request);
        byte[] response = readMessage(broker);
        if (ByteBuffer.wrap(request).getShort() == PRODUCE_API_KEY
            && produceCount.incrementAndGet() % DROP_INTERVAL == 0
            && pendingDrops.tryAcquire()) {
          return;
        }
        writeMessage(client, response);
      }
    } catch (IOException _) {
      // One end closed; closing both sockets propagates that to the other.
    }
  }

  private static byte[] readMessage(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    byte[] message = new byte[input.readInt()];
    input.readFully(message);
    return message;
  }

  private static void writeMessage(Socket socket, byte[] message) throws IOException {
    socket.setTcpNoDelay(true);
    socket.getOutputStream().write(Bytes.concat(Ints.toByteArray(message.length), message));
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
