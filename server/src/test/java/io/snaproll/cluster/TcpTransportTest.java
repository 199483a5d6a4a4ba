package io.snaproll.cluster;

import static io.snaproll.access.TestCredentials.createSecrets;
import static io.snaproll.cluster.LocalCluster.TIMEOUT;
import static io.snaproll.cluster.LocalCluster.waitUntil;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.PeerTls;
import io.snaproll.lake.Member;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TcpTransportTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int MEBIBYTE = 1 << 20;

  record Payload(int index, byte[] content) implements Message {}

  record Text(String value) implements Message {}

  private final List<TcpTransport> transports = new ArrayList<>();

  @AfterEach
  void closeTransports() {
    transports.forEach(TcpTransport::close);
  }

  @Test
  void refusesANodeOfAnotherLake() throws Exception {
    Member recipient = createMember("recipient");
    Set<String> senderIds = ConcurrentHashMap.newKeySet();
    AtomicInteger receivedCount = new AtomicInteger();
    startTransport("lake", recipient)
        .register(
            Payload.class,
            Runnable::run,
            (sender, _) -> {
              senderIds.add(sender.nodeId());
              receivedCount.incrementAndGet();
            });
    TcpTransport foreign = startTransport("other-lake", createMember("foreign"));
    TcpTransport peer = startTransport("lake", createMember("peer"));

    waitUntil(
        () -> {
          foreign.send(recipient, new Payload(0, new byte[0]));
          peer.send(recipient, new Payload(0, new byte[0]));
          return receivedCount.get() >= 50;
        },
        TIMEOUT);

    assertThat(senderIds).containsExactly("peer");
  }

  @Test
  void dropsAMessageThatCannotBeEncoded() throws Exception {
    Member recipient = createMember("recipient");
    List<String> texts = new CopyOnWriteArrayList<>();
    startTransport("lake", recipient)
        .register(Text.class, Runnable::run, (_, message) -> texts.add(message.value()));
    TcpTransport sender = startTransport("lake", createMember("sender"));
    waitUntil(
        () -> sendAndTest(sender, recipient, new Text("first"), () -> !texts.isEmpty()), TIMEOUT);

    sender.send(recipient, new Text("\ud83d"));
    sender.send(recipient, new Text("last"));

    waitUntil(() -> texts.contains("last"), TIMEOUT);
    assertThat(texts).containsOnly("first", "last");
  }

  /** Both a browser's HTTP and its TLS would otherwise begin a frame. */
  @ParameterizedTest
  @ValueSource(strings = {"POST / HTTP/1.1\r\n", "\26\3\1\2\0\1\0\1", "\0\3\0\10!\22\0B"})
  void closesAConnectionOfAnotherProtocol(String firstBytes) throws Exception {
    Member recipient = createMember("recipient");
    startTransport("lake", recipient);
    try (Socket socket = new Socket(LOOPBACK, recipient.clusterPort())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write(firstBytes.getBytes(US_ASCII));
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void refusesANodeWithoutTheSecret(@TempDir Path directory) throws Exception {
    Member recipient = createMember("recipient");
    List<String> senderIds = new CopyOnWriteArrayList<>();
    PeerTls tls = PeerTls.create(createSecrets(directory, "secret"), "lake");
    PeerTls otherTls = PeerTls.create(createSecrets(directory, "other"), "lake");
    startTransport("lake", recipient, tls)
        .register(Payload.class, Runnable::run, (sender, _) -> senderIds.add(sender.nodeId()));
    List<TcpTransport> senders =
        List.of(
            startTransport("lake", createMember("plain")),
            startTransport("lake", createMember("foreign"), otherTls),
            startTransport("lake", createMember("peer"), tls));

    waitUntil(
        () -> {
          senders.forEach(sender -> sender.send(recipient, new Payload(0, new byte[100_000])));
          return senderIds.size() >= 50;
        },
        TIMEOUT);

    assertThat(senderIds).containsOnly("peer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsMessagesForAPeerThatDoesNotRead(boolean usesTls, @TempDir Path directory)
      throws Exception {
    PeerTls tls = usesTls ? PeerTls.create(createSecrets(directory, "secret"), "lake") : null;
    Member recipient = createMember("recipient");
    Semaphore readPermits = new Semaphore(0);
    List<Integer> receivedIndexes = new CopyOnWriteArrayList<>();
    startTransport("lake", recipient, tls)
        .register(
            Payload.class,
            Runnable::run,
            (_, payload) -> {
              readPermits.acquireUninterruptibly();
              receivedIndexes.add(payload.index());
            });
    TcpTransport sender = startTransport("lake", createMember("sender"), tls);
    Payload marker = new Payload(0, new byte[0]);
    waitUntil(() -> sendAndTest(sender, recipient, marker, readPermits::hasQueuedThreads), TIMEOUT);

    for (int i = 0; i < 128; i++) {
      sender.send(recipient, new Payload(1, new byte[MEBIBYTE]));
    }
    readPermits.release(Integer.MAX_VALUE);
    Payload last = new Payload(2, new byte[0]);
    waitUntil(
        () -> sendAndTest(sender, recipient, last, () -> receivedIndexes.contains(2)), TIMEOUT);

    // The send buffer takes 32 MiB, and the socket buffers a few more.
    assertThat(Collections.frequency(receivedIndexes, 1)).isLessThan(64);
  }

  @Test
  void reconnectsAfterTheProcessRanOutOfFileDescriptors() throws Exception {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 400 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FileDescriptorShortage.class.getName())
            .redirectErrorStream(true)
            .start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Runs in a process of its own, whose limit of file descriptors is low. */
  static final class FileDescriptorShortage {
    public static void main(String[] arguments) throws Exception {
      TcpTransportTest test = new TcpTransportTest();
      TcpTransport sender = test.startTransport("lake", createMember("sender"));
      Set<Member> reachedMembers = ConcurrentHashMap.newKeySet();
      Member first = createMember("first");
      test.startTransport("lake", first)
          .register(Payload.class, Runnable::run, (_, _) -> reachedMembers.add(first));
      Member second = createMember("second");
      test.startTransport("lake", second)
          .register(Payload.class, Runnable::run, (_, _) -> reachedMembers.add(second));
      Payload payload = new Payload(0, new byte[0]);
      // Loads the classes of a connection while files can still be opened.
      waitUntil(
          () -> sendAndTest(sender, first, payload, () -> reachedMembers.contains(first)), TIMEOUT);

      List<InputStream> files = new ArrayList<>();
      try {
        while (true) {
          files.add(new FileInputStream("/dev/null"));
        }
      } catch (IOException exhausted) {
        sender.send(second, payload);
      }
      for (InputStream file : files) {
        file.close();
      }

      waitUntil(
          () -> sendAndTest(sender, second, payload, () -> reachedMembers.contains(second)),
          TIMEOUT);
    }
  }

  private static boolean sendAndTest(
      TcpTransport sender, Member recipient, Message message, BooleanSupplier condition) {
    sender.send(recipient, message);
    return condition.getAsBoolean();
  }

  private TcpTransport startTransport(String lakeId, Member member) throws IOException {
    return startTransport(lakeId, member, null);
  }

  private TcpTransport startTransport(String lakeId, Member member, PeerTls tls)
      throws IOException {
    transports.add(new TcpTransport(lakeId, member, LOOPBACK, tls, 1));
    return transports.getLast();
  }

  private static Member createMember(String nodeId) throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, LOOPBACK)) {
      return new Member(nodeId, 1, LOOPBACK.getHostAddress(), probe.getLocalPort() - 1, List.of());
    }
  }
}
