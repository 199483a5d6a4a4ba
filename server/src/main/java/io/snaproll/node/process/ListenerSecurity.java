package io.snaproll.node.process;

import io.snaproll.access.IdentityProvider;
import io.snaproll.access.PeerTls;
import io.snaproll.access.ProviderKeys;
import io.snaproll.access.Secrets;
import io.snaproll.access.ServerCertificate;
import io.snaproll.access.TlsContext;
import io.snaproll.access.TokenAuthenticator;
import io.snaproll.access.Tokens;
import io.snaproll.api.http.HttpAuthenticator;
import io.snaproll.api.http.SameOriginAuthenticator;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The protections that {@link ListenerSettings} ask for, which last as long as the process.
 *
 * @param tokens null if callers need none
 * @param tokenIssuer null if callers need none; it serves the node's own requests
 * @param peerTls null without a secret
 * @param clientTls null without a certificate
 */
record ListenerSecurity(
    HttpAuthenticator authenticator,
    @Nullable TokenAuthenticator tokens,
    @Nullable Tokens tokenIssuer,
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
    IdentityProvider provider = settings.provider();
    if (secrets == null && provider == null) {
      return new ListenerSecurity(
          new SameOriginAuthenticator(settings.advertiseHost()), null, null, null, clientTls);
    }
    if (clientTls == null && !settings.address().isLoopbackAddress()) {
      LOG.warn("Without --tls-cert, tokens and answers cross the network in plain text");
    }
    if (provider != null) {
      watchKeys(provider.keys(), environment);
    }
    Secrets tokenSecrets = secrets == null ? Secrets.createRandom() : secrets;
    TokenAuthenticator tokens =
        new TokenAuthenticator(tokenSecrets, provider, lakeId, environment::currentTimeMillis);
    return new ListenerSecurity(
        HttpAuthenticator.ofBearerTokens(tokens),
        tokens,
        new Tokens(tokenSecrets),
        secrets == null ? null : PeerTls.create(secrets, lakeId),
        clientTls);
  }

  /** The first reload precedes every request. The node starts even if the provider is down. */
  private static void watchKeys(ProviderKeys keys, Environment environment) {
    FailureLog failureLog = new FailureLog(environment);
    Runnable reload =
        () -> {
          try {
            keys.reloadIfDue(environment.monotonicMillis());
          } catch (IOException e) {
            failureLog.report("reload the identity provider's keys", e);
          }
        };
    reload.run();
    environment.repeat(
        ProviderKeys.MIN_RELOAD_INTERVAL_MILLIS, environment.createExecutor("jwks", 1), reload);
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
