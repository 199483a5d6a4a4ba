package io.snaproll.node.process;

import io.snaproll.access.PeerTls;
import io.snaproll.access.Secrets;
import io.snaproll.access.ServerCertificate;
import io.snaproll.access.TlsContext;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.api.http.HttpAuthenticator;
import io.snaproll.api.http.SameOriginAuthenticator;
import io.snaproll.runtime.Environment;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The protections that {@link ListenerSettings} ask for, which last as long as the process.
 *
 * @param tokens null without a secret
 * @param peerTls null without a secret
 * @param clientTls null without a certificate
 */
record ListenerSecurity(
    HttpAuthenticator authenticator,
    @Nullable TokenAuthenticator tokens,
    @Nullable PeerTls peerTls,
    @Nullable TlsContext clientTls) {
  private static final Logger LOG = LoggerFactory.getLogger(ListenerSecurity.class);
  private static final long RELOAD_INTERVAL_MILLIS = 5_000;

  static ListenerSecurity create(ListenerSettings settings, String lakeId, Environment environment)
      throws IOException {
    TlsContext clientTls =
        settings.certificate() == null
            ? null
            : watchCertificate(settings.certificate(), environment);
    Secrets secrets = settings.secrets();
    if (secrets == null) {
      return new ListenerSecurity(
          new SameOriginAuthenticator(settings.advertiseHost()), null, null, clientTls);
    }
    if (clientTls == null && !settings.address().isLoopbackAddress()) {
      LOG.warn("Without --tls-cert, tokens and answers cross the network in plain text");
    }
    TokenAuthenticator tokens =
        new TokenAuthenticator(secrets, lakeId, environment::currentTimeMillis);
    return new ListenerSecurity(
        HttpAuthenticator.ofBearerTokens(tokens),
        tokens,
        PeerTls.create(secrets, lakeId),
        clientTls);
  }

  private static TlsContext watchCertificate(
      ServerCertificate certificate, Environment environment) {
    environment.repeat(
        RELOAD_INTERVAL_MILLIS,
        environment.createExecutor("certificate", 1),
        () -> {
          try {
            if (certificate.reload()) {
              LOG.info("New connections get the renewed TLS certificate");
            }
          } catch (IOException e) {
            environment.recordJobFailure();
            LOG.atWarn()
                .addKeyValue("error", e.getMessage())
                .log("Keeping the previous TLS certificate");
          }
        });
    return certificate.getContext();
  }
}
