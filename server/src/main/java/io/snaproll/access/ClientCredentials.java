package io.snaproll.access;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * What a client command presents to a node, and which certificates it trusts.
 *
 * @param sslContext null for the JDK's certificate authorities
 */
public record ClientCredentials(@Nullable String token, @Nullable SSLContext sslContext) {
  /** Reads the variables SNAPROLL_TOKEN and SNAPROLL_CA_FILE, both of which are optional. */
  public static ClientCredentials read(Map<String, String> environment) throws IOException {
    String token = environment.getOrDefault("SNAPROLL_TOKEN", "").strip();
    if (!token.matches("[\\w.-]*")) {
      throw new IOException("SNAPROLL_TOKEN is not the output of `snaproll token`");
    }
    String caFile = environment.getOrDefault("SNAPROLL_CA_FILE", "");
    return new ClientCredentials(
        token.isEmpty() ? null : token,
        caFile.isEmpty() ? null : createSslContext(readTrustManagers(Path.of(caFile))));
  }

  public static SSLContext createSslContext(TrustManager[] trustManagers) {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks TLS", e);
    }
  }

  public HttpClient.Builder configure(HttpClient.Builder client) {
    return sslContext == null ? client : client.sslContext(sslContext);
  }

  public HttpRequest.Builder authorize(HttpRequest.Builder request) {
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  /** Omits the token, which must not reach a log. */
  @Override
  public String toString() {
    return "ClientCredentials";
  }

  private static TrustManager[] readTrustManagers(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate ca : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca" + store.size(), ca);
      }
      if (store.size() == 0) {
        throw new IOException("it has no certificate");
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return factory.getTrustManagers();
    } catch (IOException | GeneralSecurityException e) {
      throw new IOException("cannot read SNAPROLL_CA_FILE=%s: %s".formatted(caFile, e), e);
    }
  }
}
