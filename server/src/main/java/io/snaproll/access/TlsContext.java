package io.snaproll.access;

import io.netty.channel.Channel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import javax.net.ssl.SSLException;

/**
 * Adds TLS to connections, and bounds their handshakes in time and number. At the limit the oldest
 * handshake is ended, not the newest refused, so silent connections cannot lock others out.
 * Thread-safe.
 */
public final class TlsContext {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  private final int maxHandshakeCount;
  private final SequencedSet<Channel> handshakingChannels = new LinkedHashSet<>();
  private SslContext context;

  TlsContext(SslContextBuilder builder, int maxHandshakeCount) throws SSLException {
    this.maxHandshakeCount = maxHandshakeCount;
    context = build(builder);
  }

  /** Puts TLS first in the pipeline, so later handlers see only what follows a valid handshake. */
  public void secure(Channel channel) {
    SslHandler handler;
    Channel oldest;
    synchronized (this) {
      handler = context.newHandler(channel.alloc());
      handshakingChannels.add(channel);
      oldest =
          handshakingChannels.size() > maxHandshakeCount ? handshakingChannels.removeFirst() : null;
    }
    if (oldest != null) {
      var _ = oldest.close();
    }
    handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT.toMillis());
    handler.handshakeFuture().addListener(_ -> endHandshake(channel));
    channel.pipeline().addFirst(handler);
  }

  /** Applies {@code builder} to new connections; an open one keeps a reference to its context. */
  void replace(SslContextBuilder builder) throws SSLException {
    SslContext replacement = build(builder);
    synchronized (this) {
      ReferenceCountUtil.release(context);
      context = replacement;
    }
  }

  private synchronized void endHandshake(Channel channel) {
    handshakingChannels.remove(channel);
  }

  /** BoringSSL is bundled for Linux on x86-64; journal/access-control.md compares the providers. */
  private static SslContext build(SslContextBuilder builder) throws SSLException {
    return builder
        .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
        .build();
  }
}
