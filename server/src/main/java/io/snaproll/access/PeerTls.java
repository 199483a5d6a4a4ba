package io.snaproll.access;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;

/**
 * Mutual TLS 1.3 between the nodes of one lake. Each process has a key pair of its own, which never
 * leaves its memory, and a certificate that {@link PeerCertificates} binds to the secret.
 */
public record PeerTls(TlsContext outbound, TlsContext inbound) {
  private static final int MAX_HANDSHAKE_COUNT = 1_024;

  public static PeerTls create(Secrets secrets, String lakeId) throws IOException {
    PeerCertificates certificates = new PeerCertificates(secrets, lakeId);
    KeyPair keys = generateKeyPair();
    X509Certificate certificate = certificates.issue(keys);
    return new PeerTls(
        new TlsContext(
            SslContextBuilder.forClient()
                .keyManager(keys.getPrivate(), certificate)
                .trustManager(certificates)
                .endpointIdentificationAlgorithm(null)
                .protocols(SslProtocols.TLS_v1_3),
            MAX_HANDSHAKE_COUNT),
        new TlsContext(
            SslContextBuilder.forServer(keys.getPrivate(), certificate)
                .trustManager(certificates)
                .clientAuth(ClientAuth.REQUIRE)
                .protocols(SslProtocols.TLS_v1_3),
            MAX_HANDSHAKE_COUNT));
  }

  static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks the curve secp256r1", e);
    }
  }
}
