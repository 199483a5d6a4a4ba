package io.snaproll.access;

import static io.snaproll.access.TestCredentials.createSecrets;
import static io.snaproll.access.TestCredentials.writeCertificate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.snaproll.access.ServerCertificate.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Handshakes between in-memory channels. */
final class TlsTest {
  private static final String MESSAGE = "net_cents=1999";

  private final List<EmbeddedChannel> channels = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void nodesConnectExactlyIfTheyShareASecretAndALake() throws IOException {
    PeerTls node = createPeer("lake", "old", "new");

    assertThat(deliversMessage(createPeer("lake", "old").outbound(), node.inbound())).isTrue();
    assertThat(deliversMessage(node.outbound(), createPeer("lake", "new").inbound())).isTrue();
    for (PeerTls other : List.of(createPeer("lake", "other"), createPeer("staging", "old"))) {
      assertThat(deliversMessage(other.outbound(), node.inbound())).isFalse();
      assertThat(deliversMessage(node.outbound(), other.inbound())).isFalse();
    }
  }

  /** The other end accepts anyone, so only the node's own check can end the handshake. */
  @Test
  void eachEndChecksTheOther() throws IOException {
    PeerTls node = createPeer("lake", "secret");
    KeyPair keys = PeerTls.generateKeyPair();
    X509Certificate foreign =
        new PeerCertificates(createSecrets(directory, "other"), "lake").issue(keys);
    SslContextBuilder identified = createClientBuilder().keyManager(keys.getPrivate(), foreign);
    SslContextBuilder server = SslContextBuilder.forServer(keys.getPrivate(), foreign);

    assertThat(deliversMessage(new TlsContext(createClientBuilder(), 10), node.inbound()))
        .isFalse();
    assertThat(deliversMessage(new TlsContext(identified, 10), node.inbound())).isFalse();
    assertThat(deliversMessage(node.outbound(), new TlsContext(server, 10))).isFalse();
  }

  @Test
  void endsAHandshakeThatIsTooSlowOrTheOldestOfTooMany() throws IOException {
    KeyPair keys = PeerTls.generateKeyPair();
    X509Certificate certificate =
        new PeerCertificates(createSecrets(directory, "secret"), "lake").issue(keys);
    TlsContext server =
        new TlsContext(SslContextBuilder.forServer(keys.getPrivate(), certificate), 2);
    EmbeddedChannel established = openChannel(server);
    exchange(openChannel(new TlsContext(createClientBuilder(), 10)), established);
    List<EmbeddedChannel> silent =
        List.of(openChannel(server), openChannel(server), openChannel(server));

    assertThat(silent).map(EmbeddedChannel::isOpen).containsExactly(false, true, true);
    for (EmbeddedChannel channel : channels) {
      channel.advanceTimeBy(10, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }
    assertThat(silent).noneMatch(EmbeddedChannel::isOpen);
    assertThat(established.isOpen()).isTrue();
  }

  @Test
  void presentsARenewedCertificateOnlyOnceItsKeyIsThere() throws Exception {
    PemFiles files = writeCertificate(directory, "first", PeerTls.generateKeyPair());
    PemFiles renewed =
        writeCertificate(
            directory, "second", KeyPairGenerator.getInstance("RSA").generateKeyPair());
    ServerCertificate certificate = new ServerCertificate(files);
    EmbeddedChannel earlier = openChannel(certificate.getContext());
    assertThat(certificate.reload()).isFalse();

    Files.writeString(
        files.certificateFile(),
        "\uFEFF" + Files.readString(renewed.certificateFile()).replace("\n", "\r\n"));
    assertThatIOException().isThrownBy(certificate::reload).withMessageContaining("is not the");
    assertThat(fetchSubject(openChannel(certificate.getContext()))).isEqualTo("CN=first");

    Files.copy(renewed.keyFile(), files.keyFile(), REPLACE_EXISTING);
    assertThat(certificate.reload()).isTrue();
    assertThat(fetchSubject(openChannel(certificate.getContext()))).isEqualTo("CN=second");
    assertThat(fetchSubject(earlier)).isEqualTo("CN=first");
  }

  @Test
  void namesTheOptionOfAnUnusableFile() throws Exception {
    PemFiles files = writeCertificate(directory, "node", PeerTls.generateKeyPair());
    Path missing = directory.resolve("missing");
    String pem = Files.readString(files.certificateFile());
    Path truncated = Files.writeString(directory.resolve("truncated"), pem.substring(0, 100));
    Path garbled =
        Files.writeString(directory.resolve("garbled"), pem.replaceFirst("\nMI", "\n!!"));

    for (Path file : List.of(missing, truncated, garbled, files.keyFile())) {
      assertThatIOException()
          .isThrownBy(() -> new ServerCertificate(new PemFiles(file, files.keyFile())))
          .withMessageContaining("--tls-cert " + file);
    }
    assertThatIOException()
        .isThrownBy(
            () ->
                new ServerCertificate(
                    new PemFiles(files.certificateFile(), files.certificateFile())))
        .withMessageContaining("--tls-key " + files.certificateFile());
  }

  private PeerTls createPeer(String lakeId, String... secretNames) throws IOException {
    return PeerTls.create(createSecrets(directory, secretNames), lakeId);
  }

  private static SslContextBuilder createClientBuilder() {
    return SslContextBuilder.forClient()
        .trustManager(InsecureTrustManagerFactory.INSTANCE)
        .endpointIdentificationAlgorithm(null);
  }

  private String fetchSubject(EmbeddedChannel server) throws IOException {
    EmbeddedChannel client = openChannel(new TlsContext(createClientBuilder(), 10));
    exchange(client, server);
    return client
        .pipeline()
        .get(SslHandler.class)
        .engine()
        .getSession()
        .getPeerPrincipal()
        .getName();
  }

  private boolean deliversMessage(TlsContext sender, TlsContext recipient) {
    EmbeddedChannel client = openChannel(sender);
    EmbeddedChannel server = openChannel(recipient);
    var _ = client.writeAndFlush(Unpooled.copiedBuffer(MESSAGE, UTF_8));
    exchange(client, server);
    return server.inboundMessages().stream()
        .anyMatch(message -> ((ByteBuf) message).toString(UTF_8).equals(MESSAGE));
  }

  private EmbeddedChannel openChannel(TlsContext context) {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
                var _ = handlerContext.close();
              }
            });
    context.secure(channel);
    channels.add(channel);
    return channel;
  }

  private static void exchange(EmbeddedChannel client, EmbeddedChannel server) {
    while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
      transfer(client, server);
      transfer(server, client);
    }
  }

  private static void transfer(EmbeddedChannel source, EmbeddedChannel target) {
    for (ByteBuf bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
      assertThat(ByteBufUtil.indexOf(Unpooled.copiedBuffer(MESSAGE, UTF_8), bytes)).isNegative();
      if (target.isOpen()) {
        target.writeInbound(bytes);
      } else {
        bytes.release();
      }
    }
  }
}
