package io.snaproll.bench;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The bearer token of the benchmark's requests, and the certificates that it trusts. The contexts
 * for tiles use BoringSSL where it is available.
 */
record Credentials(
    @Nullable String token,
    SSLContext jdkContext,
    SslContext http1Context,
    SslContext http2Context) {
  /** For servers that the benchmark starts. */
  static final Credentials NONE = readEnvironment(Map.of());

  /** Reads SNAPROLL_TOKEN and SNAPROLL_CA_FILE, both of which are optional. */
  static Credentials readEnvironment(Map<String, String> environment) {
    String token = environment.getOrDefault("SNAPROLL_TOKEN", "").strip();
    if (!token.matches("[\\w.-]*")) {
      throw new RunFailedException("SNAPROLL_TOKEN is not the output of `snaproll token`");
    }
    String caFile = environment.getOrDefault("SNAPROLL_CA_FILE", "");
    try {
      SslContextBuilder tls = SslContextBuilder.forClient();
      if (!caFile.isEmpty()) {
        tls.trustManager(new File(caFile));
      }
      return new Credentials(
          token.isEmpty() ? null : token,
          ((JdkSslContext) tls.sslProvider(SslProvider.JDK).build()).context(),
          tls.sslProvider(SslContext.defaultClientProvider()).build(),
          tls.applicationProtocolConfig(TileProtocol.createHttp2Negotiation()).build());
    } catch (IllegalArgumentException | SSLException e) {
      throw new RunFailedException(
          "cannot read SNAPROLL_CA_FILE=%s: %s".formatted(caFile, e.getMessage()));
    }
  }

  Credentials withToken(String otherToken) {
    return new Credentials(otherToken, jdkContext, http1Context, http2Context);
  }

  /** Omits the token, which must not reach a log. */
  @Override
  public String toString() {
    return "Credentials";
  }
}
